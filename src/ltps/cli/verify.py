"""`ltps verify`."""

from typing import Annotated

import typer

from ltps.analysis.records import require_logs
from ltps.analysis.verification import VerificationExitCode, VerificationResult
from ltps.analysis.verification.incremental import verify_directory
from ltps.cli.log_commands import JsonOption, OutputDirectoryArgument, print_json, print_line

_STATUS_COLORS = {"passed": "green", "violated": "red"}


def verify_logs(
    output_directory: OutputDirectoryArgument,
    as_json: JsonOption = False,
    is_from_scratch: Annotated[
        bool, typer.Option("--from-scratch", help="Ignore what was checked while the job ran.")
    ] = False,
) -> None:
    """Check a job's logs against the promises.

    Exits with 1 on a violation, with 2 if the logs are insufficient for a result, and with 3 if
    steps missed the deadline while its assumptions did not hold.
    """
    require_logs(output_directory)
    result = verify_directory(output_directory, is_from_scratch)
    if as_json:
        print_json(result)
    else:
        _print_result(result)
    raise typer.Exit(int(result.exit_code))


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
            print_line(f"   {line}")
    for gap in result.gaps:
        print_line(f"Not checkable: {gap}")
    if result.exit_code == VerificationExitCode.DEADLINE_MISSED:
        typer.echo("error: steps missed the deadline while its assumptions did not hold", err=True)
    elif result.exit_code == VerificationExitCode.INSUFFICIENT_LOGS:
        typer.echo("error: the logs are insufficient to verify the promises", err=True)
