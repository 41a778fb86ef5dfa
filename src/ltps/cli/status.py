"""`ltps status`."""

import contextlib
import time
from typing import Annotated

import typer
from rich.console import Console
from rich.live import Live

from ltps.analysis.status import read_status
from ltps.analysis.terminal import render_status
from ltps.cli.log_commands import JsonOption, OutputDirectoryArgument, print_json

REFRESH_INTERVAL_S = 1.0


def show_status(
    output_directory: OutputDirectoryArgument,
    as_json: JsonOption = False,
    once: Annotated[bool, typer.Option("--once", help="Do not refresh on a terminal.")] = False,
) -> None:
    """Show a job's progress, checkpoint age and worst links; live on a terminal."""
    console = Console()
    status = read_status(output_directory)
    if as_json:
        print_json(status)
    elif once or not console.is_interactive:
        console.print(render_status(status))
    else:
        with (
            contextlib.suppress(KeyboardInterrupt),
            Live(render_status(status), console=console, auto_refresh=False) as live,
        ):
            while status.is_active:
                time.sleep(REFRESH_INTERVAL_S)
                status = read_status(output_directory)
                live.update(render_status(status), refresh=True)
