"""Claims a host's directories, runs its launcher and reports the outcome."""

import contextlib
import datetime
import math
import os
import sys
import time
from collections.abc import Iterator
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple, NoReturn

import msgspec

from ltps.checkpoint.discovery import find_stores, read_history_ids
from ltps.checkpoint.format import CheckpointError
from ltps.config.loading import ConfigError
from ltps.config.schema import JobConfig, parse_stop_time
from ltps.control.run_identity import HostDescription, HostRun
from ltps.coordinator.errors import format_names
from ltps.coordinator.run_request import RunRequest
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher import addresses, directories, restart
from ltps.launcher.earlier_files import EarlierLogs, EarlierResults, RelaunchError
from ltps.launcher.fault_state import FaultState, write_active_faults
from ltps.launcher.launch_record import LOCAL_SECRET_NAME, LaunchRecord, write_launch_record
from ltps.launcher.output import print_error, print_if_slow, print_result
from ltps.launcher.run_inputs import (
    check_warm_start_exists,
    complete_run_request,
    compute_input_digests,
)
from ltps.launcher.run_trace import (
    assign_parent_id,
    find_sibling_runs,
    format_path,
    read_trace,
    update_trace,
)
from ltps.launcher.sources import SourceSnapshot
from ltps.link.interfaces import Address
from ltps.link.transport.faults_file import FaultFile

AUXILIARY_PORT_COUNT = 5
"""The launcher, the coordinator, the relay, the evaluation and `ltps export`."""
_REJECTED_STORES_VARIABLE = "LTPS_HAS_REJECTED_STORES"
"""Set by a launcher for the one that replaces it."""


class HostOptions(NamedTuple):
    output_directory: Path
    worker_count: int
    server_count: int
    coordinator_address: Address | None
    data_directory: Path | None = None
    faults: FaultFile | None = None
    is_resume_forced: bool = False
    should_restart: bool = False
    worker_log_name: str | None = None
    """Of this launch's worker, if it has started before the launcher."""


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
    sources, path = SourceSnapshot(record.config.job.script), record.config.job.evaluation_script
    evaluation_sources = SourceSnapshot(path) if path else None
    if options.should_restart and options.is_resume_forced:
        raise ConfigError("--restart and --resume exclude each other")
    scheduler_id = restart.find_scheduler_restart_id() if options.should_restart else None
    restart_id = (scheduler_id or restart.create_restart_id()) if options.should_restart else None
    request = RunRequest(is_resume_forced=options.is_resume_forced, restart_id=restart_id)
    results, coordinator_index, stop_time = None, None, math.inf
    if coordinator_address:
        if text := record.config.job.stop_time:
            stop_time = parse_stop_time(text, datetime.datetime.now()).timestamp()
        directories.lock_output_directory(output_directory)
        coordinator_index = record.coordinator_addresses.index(coordinator_address)
        request = complete_run_request(request, output_directory, record.config, sources)
        sibling_runs = find_sibling_runs(options.output_directory, coordinator_index)
        request = msgspec.structs.replace(
            request, sibling_runs=sibling_runs, is_after_stop_time=stop_time <= time.time()
        )
        results = EarlierResults(output_directory, options.worker_log_name)
        _check_output_directory(output_directory, results, record, request, stop_time)
        update_trace(results.trace_directory, coordinator_index=coordinator_index)
        write_active_faults(output_directory, options.faults)
        write_launch_record(output_directory, record)
    host_directory = directories.claim_host_directory(
        data_directory,
        output_directory,
        record.site,
        has_servers=server_count > 0,
        adoption_delay_s=0 if is_whole_cluster else directories.ADOPTION_DELAY_S,
        may_use_unowned_stores=not os.environ.pop(_REJECTED_STORES_VARIABLE, None),
        is_resume_forced=options.is_resume_forced,
        is_restart=request.would_discard_run(restart.read_restart_id(output_directory)),
    )
    if foreign_paths := host_directory.foreign_paths:
        print_error(
            f"ignoring the stores of other output directories in {foreign_paths[0].parent} "
            f"({format_names(path.name for path in foreign_paths)}); see {data_directory}/owners"
        )

    # These imports load or compile every Numba kernel, so they follow the validation.
    with print_if_slow("loading kernels; the first run after an installation compiles them"):
        from ltps.launcher.connection import Connection
        from ltps.launcher.host import HostLauncher
        from ltps.launcher.input_files import add_input_files
        from ltps.launcher.launch import Launch
        from ltps.server.store_witness import read_server_count

    if coordinator_address:
        request = add_input_files(request, record.config, evaluation_sources)
    if coordinator_address and not (is_whole_cluster or restart_id):
        count = read_server_count(output_directory, record.config.cluster.get_server_count())
        request = msgspec.structs.replace(request, witnessed_server_count=count)
    host = _describe_host(record.config, options, request, host_directory)
    host = msgspec.structs.replace(
        host, coordinator_index=coordinator_index, scheduler_restart_id=scheduler_id
    )
    request = msgspec.structs.replace(request, host_run=HostRun(host))
    has_moved_logs = bool(request.history_ids) and request.logged_saved_step is None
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
        evaluation_sources,
        request,
        EarlierLogs(host_directory.path, has_moved_logs),
        results,
        stop_time,
    )
    try:
        outcome = HostLauncher(launch).run()
    except RelaunchError as error:
        _relaunch_host(error, results, output_directory)
    if coordinator_address:
        (output_directory / LOCAL_SECRET_NAME).unlink(missing_ok=True)
    if results and results.is_preserved:  # The next launch still has to discard the run.
        options = options._replace(should_restart=False)
    _print_outcome(outcome, options, output_directory)
    return int(outcome.exit_code)


def _check_output_directory(
    directory: Path,
    results: EarlierResults,
    record: LaunchRecord,
    request: RunRequest,
    stop_time: float,
) -> None:
    """Make the checks that need no other host, and preserve the results that they put at risk."""
    is_restart = request.would_discard_run(restart.read_restart_id(directory))
    if not (is_restart or request.is_resume_forced):
        restart.check_no_pending_restart(directory)
    if record.secret_file is None and not find_stores([directory]):
        check_warm_start_exists(record.config)
    if is_restart and results.has_run:
        restart.check_restart(directory, record.config, stop_time)
    if (is_restart and results.has_run) or request.is_logged_as_finished:
        results.preserve_results()


def _describe_host(
    config: JobConfig,
    options: HostOptions,
    request: RunRequest,
    directory: directories.HostDirectory,
) -> HostDescription:
    stored_ids = frozenset(read_history_ids([directory.path, *directory.adopted_paths]))
    traced_ids = filter(None, [read_trace(directory.path).history_id])
    has_shared_metadata = options.coordinator_address and config.metadata.etcd_endpoints
    return HostDescription(
        output_directory=format_path(options.output_directory),
        resolved_directory=format_path(options.output_directory.resolve()),
        input_digests=compute_input_digests(config, request.inputs),
        has_restart=options.should_restart,
        worker_count=options.worker_count,
        history_ids=stored_ids.union(request.history_ids, traced_ids),
        stored_history_ids=stored_ids,
        unowned_history_ids=frozenset(read_history_ids(directory.unowned_paths)),
        has_legacy_stores=directory.has_legacy_stores(),
        parent_id=assign_parent_id(options.output_directory) if has_shared_metadata else None,
        logged_saved_step=request.logged_saved_step,
        logged_restart_id=restart.read_restart_id(options.output_directory),
    )


def _relaunch_host(
    error: RelaunchError, results: EarlierResults | None, output_directory: Path
) -> NoReturn:
    """Replace this process with a new launcher."""
    if error.identity and results:
        print_error(f"{output_directory} holds a run that --restart has discarded; clearing it")
        results.discard_results(error.identity)
    else:
        os.environ[_REJECTED_STORES_VARIABLE] = "1"
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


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
