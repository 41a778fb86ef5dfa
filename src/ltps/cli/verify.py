"""`ltps verify`."""

import typer

from ltps.analysis.records import require_logs
from ltps.analysis.verification import VerificationResult, verify_records
from ltps.cli.log_commands import JsonOption, OutputDirectoryArgument, print_json
from ltps.exchange.assignment import ExitCode
from ltps.logs.event_log import read_events

_STATUS_COLORS = {"passed": "green", "violated": "red"}


def verify_logs(output_directory: OutputDirectoryArgument, as_json: JsonOption = False) -> None:
    """Check a job's logs against the five promises.

    Exits with 1 on a violation, and with 2 if the logs are insufficient for a result.
    """
    require_logs(output_directory)
    result = verify_records(read_events(output_directory))
    if as_json:
        print_json(result)
    else:
        _print_result(result)
    if not result.is_passed:
        raise typer.Exit(ExitCode.FAILED if result.violations else ExitCode.INVALID_INPUT)


def _print_result(result: VerificationResult) -> None:
    for promise in result.promises:
        status = typer.style(promise.status, fg=_STATUS_COLORS.get(promise.status, "yellow"))
        typer.echo(
            f"{promise.number}. {promise.title}: {status} ({promise.checked_event_count} events)"
        )
        lines = [f"violation: {violation}" for violation in promise.violations]
        if omitted_count := promise.violation_count - len(promise.violations):
            lines.append(f"and {omitted_count} more violations")
        for line in lines + promise.notes:
            typer.echo(f"   {line}")
    for gap in result.gaps:
        typer.echo(f"Not checkable: {gap}")
    if not result.is_passed and not result.violations:
        typer.echo("error: the logs are insufficient to verify the promises", err=True)
