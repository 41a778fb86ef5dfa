"""Follows a running job's logs and publishes its progress, warnings and metrics."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from rich.console import Console
from rich.live import Live

from ltps.analysis import terminal
from ltps.analysis.background_verification import BackgroundVerification
from ltps.analysis.bias import BiasFinding
from ltps.analysis.degraded_links import describe_degraded_links
from ltps.analysis.prometheus import MetricsServer
from ltps.analysis.report import build_report, read_best_checkpoint
from ltps.analysis.status import (
    MAX_STATUS_AGE_S,
    STATUS_FILE_NAME,
    JobStatus,
    build_status,
    find_current_bias,
)
from ltps.analysis.summary_file import read_saved_summary, replace_file, save_summary
from ltps.analysis.text import escape_control_characters
from ltps.config.schema import JobConfig
from ltps.exchange.assignment import ExitCode
from ltps.logs.event_log import EventFollower, Record

if TYPE_CHECKING:
    from ltps.analysis.tensorboard import ScalarWriter

MAX_TASK_CPU_SHARE = 0.01
"""A periodic task runs less often when it would take more than this share of the time."""
MAX_LOG_DELAY_S = 5.0
"""By then, the logs of all hosts are expected to show whether a slow step contained a pause."""


class JobMonitor:
    """Create it before the job's processes start, call `poll` periodically, then `close`.

    An output that fails, such as a full disk or a port in use, causes a warning and no exception.
    `on_traceback(node, text)` is called for each script failure of this run, on any host.
    """

    def __init__(
        self,
        config: JobConfig,
        output_directory: Path,
        console: Console,
        on_traceback: Callable[[str, str], None] | None = None,
    ) -> None:
        self._output_directory = output_directory
        self._console = console
        self._start_time = time.monotonic()
        self._due_times: dict[str, float] = {}
        self._failed_outputs: set[str] = set()
        self._findings: list[BiasFinding] = []
        self._reported_findings: set[tuple[str, str]] = set()
        self._reported_links: set[tuple[str, bool]] = set()
        self._unreported_link_count = 0
        self._reported_notice_count = 0
        self._live: Live | None = None

        self._summary = read_saved_summary(output_directory)
        self._follower = EventFollower(
            output_directory, self._summary.get_positions(), is_accepted_only=True
        )
        self._on_traceback = None  # The existing events belong to earlier runs.
        self._observe_records(self._follower.iterate_to_end())
        self._on_traceback = on_traceback
        self._summary.begin_run()
        self._summary.config = self._summary.config or config.model_dump(mode="json")
        self._first_generation = self._summary.generation + 1
        self._reported_incident_count = self._summary.incident_count
        self._reported_saved_step = self._summary.saved_step
        self._reported_metric_counts = {s: len(v) for s, v in self._summary.evaluations.items()}

        self._verification = BackgroundVerification(output_directory, self._count_events())

        self._metrics_server: MetricsServer | None = None
        host, port = config.metrics.host, config.metrics.port
        with self._warn_on_error(f"serve metrics on metrics.host = {host}, metrics.port = {port}"):
            self._metrics_server = MetricsServer(host, port)
        self._scalar_writer: ScalarWriter | None = None
        if find_spec("tensorboardX"):
            from ltps.analysis import tensorboard

            with self._warn_on_error("write TensorBoard scalars"):
                self._scalar_writer = tensorboard.ScalarWriter(output_directory / "tensorboard")
        self._publish_status()

    def poll(self) -> None:
        self._observe_records(self._follower.iterate_records())
        self._summary.count_slow_steps(time.time() - MAX_LOG_DELAY_S)
        self._report_changes()
        for name, min_interval_s, max_interval_s, task in (
            ("bias", 1.0, 60.0, self._update_findings),
            ("links", 1.0, 1.0, self._report_degraded_links),
            ("summary", 10.0, 60.0, self._save_summary),
            ("verification", 1.0, 1.0, self._poll_verification),
            ("status", 0.0, MAX_STATUS_AGE_S / 2, self._update_status),
        ):
            if (start_time := time.monotonic()) >= self._due_times.get(name, 0):
                start_cpu_s = time.thread_time()
                task()
                interval_s = (time.thread_time() - start_cpu_s) / MAX_TASK_CPU_SHARE
                interval_s = min(max(min_interval_s, interval_s), max_interval_s)
                self._due_times[name] = start_time + interval_s

    def close(self) -> None:
        """Read the remaining events and print the final summary."""
        with self._warn_on_error("stop verifying the logs"):
            self._verification.close()
        self._observe_records(self._follower.iterate_to_end())
        self._summary.count_slow_steps()
        if self._live:
            self._live.stop()
        self._report_changes()
        self._save_summary()
        self._findings = find_current_bias(self._summary)
        self._publish_status(is_alive=False)
        report = build_report(
            self._summary, False, best=read_best_checkpoint(self._output_directory)
        )
        if report.executed_step_count:
            self._console.print()
            self._console.print(terminal.render_summary(report))
            self._print_warnings(report.verdict.problems)
        if self._metrics_server:
            # Otherwise the alert for a vanished job could not tell this end from a crash.
            if report.exit_code in (ExitCode.FINISHED, ExitCode.STOP_TIME):
                self._metrics_server.wait_for_scrape()
            self._metrics_server.close()
        if self._scalar_writer:
            with self._warn_on_error("write TensorBoard scalars"):
                self._scalar_writer.close()

    def _observe_records(self, records: Iterator[Record]) -> None:
        for record in records:
            self._summary.observe(record)
            if self._on_traceback and (text := record.get("traceback")):
                self._on_traceback(record["node"], escape_control_characters(text, "\n\t"))

    @contextmanager
    def _warn_on_error(self, action: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if action not in self._failed_outputs:
                self._failed_outputs.add(action)
                self._print_warnings([f"cannot {action}: {error}"])

    def _print_line(self, line: str) -> None:
        self._console.print(terminal.render_text(line), soft_wrap=True)

    def _print_warnings(self, messages: list[str]) -> None:
        for message in terminal.truncate_items(messages):
            self._console.print(terminal.render_warning(message), soft_wrap=True)

    def _count_events(self) -> int:
        return sum(self._summary.get_positions().values())

    def _poll_verification(self) -> None:
        with self._warn_on_error("verify the logs now, so `ltps report` may take longer"):
            self._verification.poll(self._count_events())

    def _save_summary(self) -> None:
        with self._warn_on_error("save the summary"):
            save_summary(self._summary, self._output_directory)

    def _update_findings(self) -> None:
        self._findings = find_current_bias(self._summary)
        findings = {(finding.subject, finding.cause): finding for finding in self._findings}
        new_keys = [key for key in findings if key not in self._reported_findings]
        self._reported_findings.update(new_keys)
        self._print_warnings([findings[key].format_message() for key in new_keys])

    def _report_degraded_links(self) -> None:
        """Report each link once, and again if it stays degraded.

        The report waits until the number of new links stops growing, so a burst is one line.
        """
        new_links = {
            (name, link.is_persistent): link
            for name, link in self._summary.degraded_links.items()
            if (name, link.is_persistent) not in self._reported_links
            and link.generation >= self._first_generation
        }
        is_growing = len(new_links) > self._unreported_link_count
        self._unreported_link_count = len(new_links) if is_growing else 0
        if not is_growing:
            self._reported_links.update(new_links)
            self._print_warnings(describe_degraded_links(new_links.values()))

    def _report_changes(self) -> None:
        summary = self._summary
        for notice in summary.notices[self._reported_notice_count :]:
            self._reported_notice_count += 1
            if notice.is_warning:
                self._print_warnings([notice.message])
            else:
                self._print_line(notice.message)
        if new_count := summary.incident_count - self._reported_incident_count:
            self._reported_incident_count = summary.incident_count
            is_refused = summary.ended and summary.ended.refusal  # Its incidents are removed.
            descriptions = [i.description for i in summary.incidents[-new_count:] if not is_refused]
            for description in terminal.truncate_items(descriptions):
                self._print_line(description)
        if summary.saved_step != self._reported_saved_step:
            self._reported_saved_step = summary.saved_step
            self._print_line(f"checkpoint saved at step {summary.saved_step}")
        for step, values in summary.evaluations.items():
            if len(values) != self._reported_metric_counts.get(step):
                self._print_line(f"held-out at step {step}: {terminal.format_metrics(values)}")
                if self._scalar_writer:
                    with self._warn_on_error("write TensorBoard scalars"):
                        self._scalar_writer.write_scalars(step, "evaluation", values)
        self._reported_metric_counts = {s: len(v) for s, v in summary.evaluations.items()}

    def _publish_status(self, is_alive: bool = True) -> JobStatus:
        status = build_status(self._summary, self._findings, is_alive)
        if self._metrics_server:
            self._metrics_server.update(self._summary, status, self._findings)
            status.metrics_url = self._metrics_server.url
        if self._scalar_writer and status.state != "starting":
            with self._warn_on_error("write TensorBoard scalars"):
                self._scalar_writer.write_status(status)
        with self._warn_on_error(f"write {STATUS_FILE_NAME}"):
            replace_file(self._output_directory / STATUS_FILE_NAME, msgspec.json.encode(status))
        return status

    def _update_status(self) -> None:
        status, now = self._publish_status(), time.monotonic()
        if self._console.is_interactive:
            if self._live is None:
                self._live = Live(console=self._console, auto_refresh=False, transient=True)
                self._live.start()
            self._live.update(terminal.render_progress(status), refresh=True)
        elif status.state == "running" and now >= self._due_times.get("progress", 0):
            # The interval grows from 2 s to 60 s, so that a night's output stays short.
            self._due_times["progress"] = now + min(60, max(2, (now - self._start_time) / 20))
            self._print_line(terminal.format_progress(status))
