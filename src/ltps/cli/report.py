"""`ltps report`."""

import contextlib
import sys
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

from ltps.analysis.phases.rendering import render_phases
from ltps.analysis.phases.table import build_phase_table
from ltps.analysis.report import JobReport, build_report, read_best_checkpoint
from ltps.analysis.status import has_live_process
from ltps.analysis.summary import JobSummary
from ltps.analysis.summary_file import load_summary
from ltps.analysis.terminal import truncate_items
from ltps.analysis.verification import VerificationResult
from ltps.analysis.verification.incremental import verify_directory
from ltps.checkpoint.format import FAILURE_KEY
from ltps.cli.log_commands import JsonOption, OutputDirectoryArgument, print_json, print_line
from ltps.cli.options import parse_path
from ltps.config.loading import ConfigError
from ltps.launcher.directories import MODEL_FILE_NAME
from ltps.launcher.run_trace import COORDINATOR_DIRECTORY_NAME
from ltps.tensors.safetensors_header import InvalidHeaderError, read_header

PIPED_WIDTH = 160


def write_report(
    output_directory: OutputDirectoryArgument,
    as_json: JsonOption = False,
    output_file: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", parser=parse_path, help="The HTML file.", show_default="DIR/report.html"
        ),
    ] = None,
    verify: Annotated[bool, typer.Option(help="Include `ltps verify` in the verdict.")] = True,
    check: Annotated[
        bool,
        typer.Option(
            "--check", help="Exit with 1 unless the job has finished with the verdict `good`."
        ),
    ] = False,
    phases: Annotated[
        bool, typer.Option("--phases", help="Print only the phases of the last steps.")
    ] = False,
) -> None:
    """Write a self-contained HTML report with a verdict, or print its figures as JSON."""
    if phases and (check or output_file):
        raise ConfigError("--phases cannot be combined with --check or --output-file")
    summary = load_summary(output_directory)
    if phases:
        _print_phases(output_directory, summary, as_json)
        return
    verification = verify_directory(output_directory) if verify else None
    best = read_best_checkpoint(output_directory)
    report = build_report(summary, has_live_process(summary), verification, best)
    report.phases = build_phase_table(output_directory, summary)
    _add_model_path(report, output_directory.resolve())
    if check and report.state == "finished":
        _check_model(report, summary, output_directory, best.step if best else None)
    if as_json:
        print_json(report)
    else:
        print_line(f"{report.verdict.level}: {report.verdict.headline}")
        problems = report.verdict.problems
        if report.state in ("starting", "running"):
            problems = ["the job has not finished", *problems]
        for problem in truncate_items(problems) if check else ():
            print_line(f"  {problem}")
        if not check or output_file:
            _write_html(output_directory, output_file, summary, report, verification)
        elif find_spec("plotly"):  # A gate depends on neither optional packages nor a free disk.
            try:
                _write_html(output_directory, None, summary, report, verification)
            except OSError as error:
                print_line(f"warning: cannot write the HTML report: {error}")
    if check and (report.verdict.level, report.state) != ("good", "finished"):
        raise typer.Exit(1)


def _print_phases(output_directory: Path, summary: JobSummary, as_json: bool) -> None:
    if (table := build_phase_table(output_directory, summary)) is None:
        raise ConfigError(f"the logs in {output_directory} have the phases of fewer than 2 steps")
    remote_rows = summary.row_locality.summarize_rows()
    if as_json:
        print_json({"phases": table, "remote_rows": remote_rows})
        return
    Console(width=None if sys.stdout.isatty() else PIPED_WIDTH).print(render_phases(table))
    if remote_rows.sites:
        print_line(f"Remote rows: {remote_rows.format_message()}")


def _write_html(
    output_directory: Path,
    output_file: Path | None,
    summary: JobSummary,
    report: JobReport,
    verification: VerificationResult | None,
) -> None:
    try:
        from ltps.analysis.html_report import render_html
    except ModuleNotFoundError as error:
        raise ConfigError(f"the HTML report needs {error.name}: install ltps[report]") from None
    output_file = output_file or output_directory / "report.html"
    page = render_html(output_directory.resolve().name, summary, report, verification)
    output_file.write_text(page, encoding="utf-8")
    print_line(f"wrote {output_file}")


def _add_model_path(report: JobReport, output_directory: Path) -> None:
    # Only a finished job exports a model; any other file is from an earlier run.
    if report.state == "finished" and (output_directory / MODEL_FILE_NAME).exists():
        report.model_path = str(output_directory / MODEL_FILE_NAME)


def _check_model(
    report: JobReport, summary: JobSummary, output_directory: Path, best_step: int | None
) -> None:
    """The logs describe the job, whose model may be on another coordinator's host only."""
    if not (output_directory / COORDINATOR_DIRECTORY_NAME).exists():  # A copy of the logs.
        return
    steps = {summary.saved_step} | ({best_step} & {summary.model_step})
    path, step, failure = output_directory / MODEL_FILE_NAME, "", None
    with contextlib.suppress(OSError, InvalidHeaderError), path.open("rb") as file:
        metadata = read_header(file.read).metadata
        step, failure = metadata.get("step", ""), metadata.get(FAILURE_KEY)
    is_rejected = failure and report.verdict.level == "good"  # An earlier launch exported it.
    if is_rejected or not (step.isdecimal() and int(step) in steps):
        problem = f"{path} is missing or is not the job's model; use another coordinator's host"
        report.verdict.problems.insert(0, problem)
        if report.verdict.level == "good":
            report.verdict.level, report.verdict.title = "warning", "Warning: check the model"
