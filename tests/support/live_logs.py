"""A pytest plugin that writes failures and durations to files while the run continues."""

from pathlib import Path

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--failure-log", type=Path, help="append each failure's report to this file")
    parser.addoption(
        "--duration-log",
        type=Path,
        help="append start time, seconds, process, phase, outcome and test id to this TSV file",
    )


def pytest_configure(config: pytest.Config) -> None:
    if not hasattr(config, "workerinput"):  # The controller receives every process's reports.
        config.pluginmanager.register(
            LiveLogs(config.option.failure_log, config.option.duration_log)
        )


class LiveLogs:
    def __init__(self, failure_path: Path | None, duration_path: Path | None) -> None:
        self._failure_path = failure_path
        self._duration_path = duration_path

    def pytest_collectreport(self, report: pytest.CollectReport) -> None:
        self._log_failure(report)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._log_failure(report)
        process = getattr(report, "worker_id", "main")
        fields = f"{report.start:.2f}", f"{report.duration:.3f}", process, str(report.when)
        append_line(self._duration_path, "\t".join([*fields, report.outcome, report.nodeid]))

    def _log_failure(self, report: pytest.CollectReport | pytest.TestReport) -> None:
        if report.failed:
            sections = (f"--- {title}\n{text}" for title, text in report.sections)
            lines = f"FAILED {report.nodeid} ({report.when})", report.longreprtext, *sections
            append_line(self._failure_path, "\n".join(lines))


def append_line(path: Path | None, text: str) -> None:
    if path:
        with path.open("a", errors="backslashreplace") as file:
            print(text, file=file)
