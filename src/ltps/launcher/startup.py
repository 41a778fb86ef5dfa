"""Claims a host's directories, runs its launcher and reports the outcome."""

import contextlib
import sys
from collections.abc import Iterator
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple

from ltps.checkpoint.discovery import COLLECTED_STORE_NAME, find_stores
from ltps.checkpoint.format import CheckpointError
from ltps.config.loading import ConfigError
from ltps.coordinator.errors import format_names
from ltps.coordinator.run_request import RunRequest
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher import addresses, directories, restart
from ltps.launcher.fault_state import FaultState, write_active_faults
from ltps.launcher.launch_record import LOCAL_SECRET_NAME, LaunchRecord, write_launch_record
from ltps.launcher.output import print_error, print_if_slow, print_result
from ltps.launcher.run_inputs import check_warm_start_exists, complete_run_request
from ltps.launcher.sources import SourceSnapshot
from ltps.link.interfaces import Address
from ltps.link.transport.faults_file import FaultFile

AUXILIARY_PORT_COUNT = 5
"""The launcher, the coordinator, the relay, the evaluation and `ltps export`."""


class HostOptions(NamedTuple):
    output_directory: Path
    worker_count: int
    server_count: int
    coordinator_address: Address | None
    data_directory: Path | None = None
    faults: FaultFile | None = None
    is_resume_forced: bool = False
    should_restart: bool = False


@contextlib.contextmanager
def exit_on_errors() -> Iterator[None]:
    """Report an invalid input or a failed operation without a traceback."""
    try:
        yield
    except (ConfigError, CheckpointError, OSError) as error:
        print_error(f"error: {error}")
        sys.exit(ExitCode.INVALID_INPUT if isinstance(error, ConfigError) else ExitCode.FAILED)


def launch_host(record: LaunchRecord, options: HostOptions) -> int:
    """Run this host's part of a job, and return the exit code."""
    worker_count, server_count = options.worker_count, options.server_count
    coordinator_address = options.coordinator_address
    port_count = worker_count + server_count + AUXILIARY_PORT_COUNT
    if record.port_range and len(addresses.parse_port_range(record.port_range)) < port_count:
        raise ConfigError(f"--port-range {record.port_range}: this host needs {port_count} ports")
    if coordinator_address and record.config.metadata.etcd_endpoints and not find_spec("requests"):
        raise ConfigError("metadata.etcd_endpoints: requires ltps to be installed with [etcd]")
    is_whole_cluster = record.secret_file is None
    output_directory = options.output_directory.absolute()
    data_directory = (options.data_directory or output_directory).absolute()
    sources = SourceSnapshot(record.config.job.script)
    if options.should_restart and options.is_resume_forced:
        raise ConfigError("--restart and --resume exclude each other")
    restart_id = restart.choose_restart_id() if options.should_restart else None
    request = RunRequest(is_resume_forced=options.is_resume_forced, restart_id=restart_id)
    if coordinator_address:
        directories.lock_output_directory(output_directory)
        restart.prepare_output_directory(output_directory, restart_id, options.is_resume_forced)
        request = complete_run_request(request, output_directory, record.config, sources)
        if is_whole_cluster and not find_stores([output_directory]):
            check_warm_start_exists(record.config)
        write_active_faults(output_directory, options.faults)
        write_launch_record(output_directory, record)
    is_new_run = coordinator_address and request.logged_saved_step is None
    host_directory = directories.claim_host_directory(
        data_directory,
        output_directory,
        record.site,
        has_servers=server_count > 0,
        adoption_delay_s=0 if is_whole_cluster else directories.ADOPTION_DELAY_S,
        may_adopt_legacy=options.is_resume_forced or not is_new_run,
    )
    if foreign_paths := host_directory.foreign_paths:
        print_error(
            f"ignoring the stores of other output directories in {foreign_paths[0].parent} "
            f"({format_names(path.name for path in foreign_paths)}); see {data_directory}/owners"
        )
    if coordinator_address and server_count:
        with print_if_slow("copying the collected checkpoint to the data directory"):
            host_directory.import_store(output_directory / COLLECTED_STORE_NAME)

    # These imports load or compile every Numba kernel, so they follow the validation.
    with print_if_slow("loading kernels; the first run after an installation compiles them"):
        from ltps.launcher.connection import Connection
        from ltps.launcher.host import HostLauncher
        from ltps.launcher.input_files import add_input_files
        from ltps.launcher.launch import Launch

    if coordinator_address:
        request = add_input_files(request, record.config)
    launch = Launch(
        Connection(record),
        output_directory,
        host_directory,
        worker_count,
        server_count,
        coordinator_address,
        is_whole_cluster,
        FaultState(options.faults),
        sources,
        request,
        restart.EarlierFiles(
            host_directory.path, coordinator_address and output_directory, restart_id
        ),
    )
    try:
        outcome = HostLauncher(launch).run()
    except restart.DiscardedRunError as error:
        print_error(f"{output_directory} holds a run that --restart has discarded; clearing it")
        restart.relaunch_cleared(output_directory, error.restart_id)
    if coordinator_address:
        (output_directory / LOCAL_SECRET_NAME).unlink(missing_ok=True)
    _print_outcome(outcome, options, output_directory)
    return int(outcome.exit_code)


def _print_outcome(outcome: Outcome, options: HostOptions, output_directory: Path) -> None:
    if outcome.exit_code in (ExitCode.STOP_TIME, ExitCode.TERMINATED):
        condition = " without --restart" if options.should_restart else ""
        print_error(f"stopped: {outcome.reason}; run the same command{condition} to resume")
    elif outcome.exit_code:
        print_error(f"error: {outcome.reason}")
    else:
        print_result(f"the job {outcome.reason}")
        if options.coordinator_address:
            print_result(f"model: {output_directory / directories.MODEL_FILE_NAME}")
