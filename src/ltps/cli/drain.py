"""`ltps drain`."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer

from ltps.analysis.summary_file import load_summary
from ltps.cli.options import parse_path
from ltps.config.loading import ConfigError
from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import resolve_address
from ltps.launcher.launch_record import find_running_job
from ltps.launcher.output import print_error


def _resolve_node(directory: Path, node: str, local_host: str) -> str:
    """Replace a host name, which the coordinator does not know, by its IP address."""
    processes = load_summary(directory).processes.values()
    host_ids = {Path(item.started.data_directory).parent.name for item in processes if item.started}
    if ":" not in node and node not in host_ids:
        with contextlib.suppress(OSError, UnicodeError):
            return resolve_address((node, 0), local_host)[0]
    return node


def drain_node(
    directory: Annotated[
        Path, typer.Argument(metavar="DIR", parser=parse_path, help="A job's output directory.")
    ],
    node: Annotated[
        str,
        typer.Argument(
            metavar="NODE", help="server:N, worker:N, or a host's name, id or IP address."
        ),
    ],
) -> None:
    """Move the work of a server, a worker or a host elsewhere without a rollback."""
    if (record := find_running_job(directory)) is None:
        raise ConfigError(f"{directory}: no job is running")

    from ltps.launcher.connection import Connection

    target = _resolve_node(directory, node, record.host)
    with Connection(record).open_client("drain") as (loop, client, wait_until):
        loop.call_soon(lambda _: client.request_drain(target))
        wait_until(lambda: client.drain_result or client.outcome)
    if (result := client.drain_result) is None or result.error:
        cause = result.error if result else client.outcome and client.outcome.reason
        print_error(f"error: cannot drain {node}: {cause}")
        is_unknown = result is not None and not result.servers
        raise typer.Exit(int(ExitCode.INVALID_INPUT if is_unknown else ExitCode.FAILED))
    typer.echo(
        f"drained {', '.join(result.servers)}" if result.servers else f"{node} has no server"
    )
