"""`ltps run` and `ltps node`."""

import errno
import time
from pathlib import Path
from typing import Annotated

import typer

from ltps.cli.options import (
    SECRET_FILE_OPTION,
    FaultsPath,
    ForcedResume,
    Job,
    Overrides,
    PortRange,
    Restart,
    load_faults,
    parse_path,
)
from ltps.config.loading import PATH_KEYS, ConfigError, load_config
from ltps.config.schema import JobConfig
from ltps.launcher import addresses
from ltps.launcher.launch_record import LaunchRecord, read_secret
from ltps.launcher.output import print_error
from ltps.launcher.startup import HostOptions, launch_host
from ltps.link.interfaces import Address

PEER_TIMEOUT_S = 60.0
"""How long a coordinator with an ambiguous address waits to see which one other hosts use."""


def run_job(
    job: Job,
    output_directory: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            parser=parse_path,
            envvar="LTPS_OUTPUT_DIRECTORY",
            help="For logs, checkpoints and the final model.",
            show_default="runs/JOB",
        ),
    ] = None,
    overrides: Overrides = None,
    faults_path: FaultsPath = None,
    port_range: PortRange = None,
    is_resume_forced: ForcedResume = False,
    should_restart: Restart = False,
) -> None:
    """Run a whole cluster on this machine. Running the same command again resumes the job."""
    # A resumed job does not read its warm start.
    required_paths = [key for key in PATH_KEYS if not key.startswith("initial_")]
    config = load_config(job, overrides or (), required_paths)
    faults = load_faults(faults_path, config)
    host = addresses.LOOPBACK_HOST
    ports = addresses.parse_port_range(port_range) if port_range else addresses.STABLE_PORTS
    coordinator_address = host, addresses.find_free_port(host, ports)
    record = LaunchRecord(
        config=config,
        coordinator_addresses=[coordinator_address],
        host=host,
        site=config.cluster.sites[0],
        port_range=port_range,
        secret_file=None,
    )
    options = HostOptions(
        output_directory or Path("runs", Path(job).stem),
        config.cluster.worker_count,
        config.cluster.get_server_count(),
        coordinator_address,
        faults=faults,
        is_resume_forced=is_resume_forced,
        should_restart=should_restart,
    )
    raise typer.Exit(launch_host(record, options))


def run_node(
    job: Job,
    coordinators: Annotated[
        list[str],
        typer.Option(
            "--coordinator",
            metavar="HOST:PORT",
            envvar="LTPS_COORDINATOR",
            help="The coordinator. With standbys, list all: repeated or separated by commas.",
        ),
    ],
    site: Annotated[
        str, typer.Option(metavar="NAME", envvar="LTPS_SITE", help="This host's site.")
    ],
    secret_file: Annotated[Path, SECRET_FILE_OPTION],
    output_directory: Annotated[
        Path,
        typer.Option(
            metavar="DIR",
            parser=parse_path,
            envvar="LTPS_OUTPUT_DIRECTORY",
            help="On a coordinator's host, it receives all logs and the final model.",
        ),
    ],
    worker_count: Annotated[
        int, typer.Option("--workers", min=0, envvar="LTPS_WORKERS", help="Workers on this host.")
    ] = 0,
    server_count: Annotated[
        int, typer.Option("--servers", min=0, envvar="LTPS_SERVERS", help="Servers on this host.")
    ] = 0,
    run_coordinator: Annotated[
        bool,
        typer.Option("--run-coordinator", envvar="LTPS_RUN_COORDINATOR", help="Run a coordinator."),
    ] = False,
    data_directory: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            parser=parse_path,
            envvar="LTPS_DATA_DIRECTORY",
            help="For this host's checkpoint stores.",
            show_default="the output directory",
        ),
    ] = None,
    advertise_address: Annotated[
        str | None,
        typer.Option(
            metavar="IP",
            envvar="LTPS_ADVERTISE_ADDRESS",
            help="The local address that peers send to.",
            show_default="the one that routes to the coordinator",
        ),
    ] = None,
    overrides: Overrides = None,
    faults_path: FaultsPath = None,
    port_range: PortRange = None,
    is_resume_forced: ForcedResume = False,
    should_restart: Restart = False,
) -> None:
    """Run and supervise this host's part of a cluster. Hosts may start in any order."""
    path_readers = {
        "script": worker_count,
        "evaluation_script": run_coordinator,
        **{key: run_coordinator for key in PATH_KEYS if key.startswith("etcd_")},
    }
    config = load_config(
        job, overrides or (), [key for key, count in path_readers.items() if count]
    )
    faults = load_faults(faults_path, config)
    read_secret(secret_file)
    names = [
        addresses.parse_address(text, "--coordinator") for text in ",".join(coordinators).split(",")
    ]
    cluster = config.cluster
    if site not in cluster.sites:
        raise ConfigError(f"--site {site}: not in cluster.sites = {cluster.sites}")
    if not (worker_count or server_count or run_coordinator):
        raise ConfigError("nothing to run: pass --workers, --servers or --run-coordinator")
    if worker_count > cluster.worker_count:
        raise ConfigError(
            f"--workers {worker_count}: exceeds cluster.worker_count = {cluster.worker_count}"
        )
    if len(names) > 1 and not config.metadata.etcd_endpoints:
        raise ConfigError("--coordinator: standby coordinators require metadata.etcd_endpoints")
    if advertise_address and (error := addresses.get_bind_error((advertise_address, 0))):
        raise ConfigError(f"--advertise-address {advertise_address}: {error.strerror}")
    has_peers = worker_count < cluster.worker_count or not server_count
    coordinator_addresses, host = _resolve_coordinators(
        names, advertise_address, config, should_listen=run_coordinator and has_peers
    )
    local_address = _select_local_coordinator(coordinator_addresses) if run_coordinator else None
    record = LaunchRecord(
        config=config,
        coordinator_addresses=coordinator_addresses,
        coordinator_names=names,
        host=host,
        site=site,
        port_range=port_range,
        secret_file=secret_file.absolute(),
    )
    options = HostOptions(
        output_directory,
        worker_count,
        server_count,
        local_address,
        data_directory,
        faults,
        is_resume_forced,
        should_restart,
    )
    raise typer.Exit(launch_host(record, options))


def _resolve_coordinators(
    names: list[Address], advertised_host: str | None, config: JobConfig, should_listen: bool
) -> tuple[list[Address], str]:
    """Return the coordinators' addresses and this host's, waiting for DNS records and routes."""
    deadline = time.monotonic() + config.cluster.stall_timeout_s
    timeout_s = should_listen * min(PEER_TIMEOUT_S, config.cluster.stall_timeout_s)
    resolved: list[Address] = []
    reported_problem = None
    while len(resolved) < len(names):
        name = names[len(resolved)]
        try:
            address = addresses.resolve_address(name, advertised_host, timeout_s)
            advertised_host = advertised_host or addresses.find_source_host(address)
            resolved.append(address)
        except OSError as error:
            problem = f"--coordinator {name[0]}:{name[1]}: {error.strerror}"
            if time.monotonic() > deadline:
                raise ConfigError(problem) from None
            if problem != reported_problem:
                print_error(f"{problem}; retrying for cluster.stall_timeout_s")
            reported_problem = problem
            time.sleep(1)
    return resolved, advertised_host or addresses.LOOPBACK_HOST


def _select_local_coordinator(candidates: list[Address]) -> Address:
    problems = []
    for address in candidates:
        if (error := addresses.get_bind_error(address)) is None:
            return address
        is_remote = error.errno == errno.EADDRNOTAVAIL
        cause = "not an address of this host" if is_remote else error.strerror
        problems.append(f"{address[0]}:{address[1]}: {cause}")
    raise ConfigError(f"--run-coordinator: cannot bind {'; '.join(problems)}")
