"""`ltps doctor`."""

import contextlib
import importlib
from collections.abc import Iterator
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from ltps.analysis.records import require_logs
from ltps.cli.options import SECRET_FILE_OPTION, Overrides, parse_path
from ltps.config.loading import ConfigError, load_config
from ltps.config.schema import ClusterSection, JobConfig, JobSection
from ltps.launcher.addresses import get_bind_error, parse_address
from ltps.launcher.launch_record import read_secret
from ltps.link.interfaces import Address

if TYPE_CHECKING:
    from ltps.launcher.diagnostics import Finding

_DEFAULT_CONFIG = JobConfig(
    job=JobSection(script=Path()), cluster=ClusterSection(worker_count=1, shard_count=1)
)


def run_checks(
    job: Annotated[
        str | None,
        typer.Argument(
            metavar="[JOB]", help="Run some steps of this job to estimate its traffic and deadline."
        ),
    ] = None,
    earlier_run: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            parser=parse_path,
            help="Recommend a deadline from the step times in this output directory.",
            show_default="job.initial_checkpoint",
        ),
    ] = None,
    peers: Annotated[
        list[str] | None,
        typer.Option("--peer", metavar="HOST:PORT", help="Measure the path to a listening doctor."),
    ] = None,
    listen: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Answer other hosts until interrupted.")
    ] = None,
    secret_file: Annotated[Path | None, SECRET_FILE_OPTION] = None,
    overrides: Overrides = None,
) -> None:
    """Check this host, a job and the paths to other hosts. Exits with 1 if a check fails."""
    if overrides and not job:
        raise ConfigError("--set requires JOB")
    config = load_config(job, overrides or ()) if job else _DEFAULT_CONFIG
    peer_addresses = [parse_address(peer, "--peer") for peer in peers or ()]
    listen_address = parse_address(listen, "--listen") if listen else None
    if (peers or listen) and not secret_file:
        raise ConfigError("--peer and --listen require --secret-file")
    secret = read_secret(secret_file) if secret_file else b""
    if listen_address and (error := get_bind_error(listen_address)):
        raise ConfigError(f"--listen {listen}: {error.strerror}")
    if earlier_run:
        require_logs(earlier_run)
    has_error = False
    for finding in _collect_findings(config, secret, peer_addresses, earlier_run):
        typer.echo(f"{finding.level:<8}{finding.message}")
        has_error |= finding.level == "error"
    if listen_address:
        _answer_probes(config, secret, listen_address)
    raise typer.Exit(int(has_error))


def _collect_findings(
    config: JobConfig, secret: bytes, peers: list[Address], earlier_run: Path | None
) -> Iterator["Finding"]:
    from ltps.launcher import diagnostics
    from ltps.launcher.scripts import describe_exception
    from ltps.launcher.traffic_estimate import estimate_traffic

    importlib.import_module("ltps.launcher.host")  # Compiles and caches every kernel.
    if find_spec("torch"):
        importlib.import_module("ltps.torch")
    yield from diagnostics.check_host()
    estimate = None if config is _DEFAULT_CONFIG else estimate_traffic(config)
    if isinstance(estimate, BaseException):
        yield diagnostics.Finding("error", f"job.script: {describe_exception(estimate)}")
        estimate = None
    elif estimate:
        yield from diagnostics.check_traffic(config, estimate)
        yield diagnostics.check_server_memory(config, estimate.model)
    yield from diagnostics.check_deadline(config, estimate, earlier_run)
    for address in peers:
        yield from diagnostics.check_path(config, secret, address, estimate)


def _answer_probes(config: JobConfig, secret: bytes, address: Address) -> None:
    from ltps.launcher.connection import NULL_SINK
    from ltps.launcher.path_probe import ProbeResponder
    from ltps.link.transport.event_loop import EventLoop

    loop = EventLoop(config, secret, address, NULL_SINK)
    typer.echo(f"listening on {loop.address[0]}:{loop.address[1]}")
    with contextlib.suppress(KeyboardInterrupt):
        loop.run(ProbeResponder(loop.network))
