"""The `ltps` command."""

from typing import Annotated

import typer

from ltps import __version__
from ltps.launcher.runtime import configure_environment


def print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"ltps {__version__}")
        raise typer.Exit


def declare_options(
    version: Annotated[
        bool, typer.Option("--version", callback=print_version, help="Print the version.")
    ] = False,
) -> None:
    """A loss-tolerant parameter server for PyTorch."""


def create_app() -> typer.Typer:
    from ltps.cli import compile, doctor, drain, export, faults, launch, report, status, verify

    app = typer.Typer(
        callback=declare_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
    )
    app.command("run")(launch.run_job)
    app.command("node")(launch.run_node)
    app.command("status")(status.show_status)
    app.command("report")(report.write_report)
    app.command("verify")(verify.verify_logs)
    app.command("export")(export.export_model)
    app.command("faults")(faults.change_faults)
    app.command("drain")(drain.drain_node)
    app.command("doctor")(doctor.run_checks)
    app.command("compile")(compile.compile_kernels)
    return app


def main() -> None:
    configure_environment()  # Must precede the first import of NumPy.
    from ltps.launcher.startup import exit_on_errors

    with exit_on_errors():
        create_app()(prog_name="ltps")
