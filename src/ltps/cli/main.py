"""The `ltps` command."""

import typer

from ltps.launcher.runtime import configure_environment


def create_app() -> typer.Typer:
    from ltps.cli import doctor, drain, export, faults, launch, report, status, verify

    app = typer.Typer(
        help="A loss-tolerant parameter server for PyTorch.",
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
    return app


def main() -> None:
    configure_environment()  # Must precede the first import of NumPy.
    from ltps.launcher.startup import exit_on_errors

    with exit_on_errors():
        create_app()(prog_name="ltps")
