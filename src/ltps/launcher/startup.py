"""Claims a host's directories, runs its launcher and reports the outcome."""

import contextlib
import sys
from collections.abc import Iterator
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple

from ltps.analysis.summary_file import load_summary
from ltps.checkpoint.format import CheckpointError
from ltps.config.loading import ConfigError
from ltps.coordinator.errors import format_names
from ltps.exchange.assignment import ExitCode
from ltps.launcher import addresses, directories
from ltps.launcher.fault_state import FaultState, write_active_faults
from ltps.launcher.launch_record import LOCAL_SECRET_NAME, LaunchRecord, write_launch_record
from ltps.launcher.output import print_error, print_if_slow, print_result
from ltps.launcher.run_inputs import RunInputs
from ltps.launcher.sources import SourceSnapshot
from ltps.link.interfaces import Address
from ltps.link.transport.faults_file import FaultFile
from ltps.logs.event_log import list_logs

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
    inputs = saved_step = None
    if coordinator_address:
        directories.lock_output_directory(output_directory)
        if list_logs(output_directory):
            saved_step = load_summary(output_directory).saved_step
        digests = sources.compute_digests()
        inputs = RunInputs(
            output_directory, record.config, digests, saved_step, options.is_resume_forced
        )
        write_active_faults(output_directory, options.faults)
        write_launch_record(output_directory, record)
    host_directory = directories.claim_host_directory(
        data_directory,
        output_directory,
        record.site,
        has_servers=server_count > 0,
        adoption_delay_s=0 if is_whole_cluster else directories.ADOPTION_DELAY_S,
    )
    if foreign_paths := host_directory.foreign_paths:
        print_error(
            f"ignoring the stores of other output directories in {foreign_paths[0].parent} "
            f"({format_names(path.name for path in foreign_paths)}); see {data_directory}/owners"
        )
    if coordinator_address and server_count:
        with print_if_slow("copying the collected checkpoint to the data directory"):
            host_directory.import_store(output_directory / directories.COLLECTED_STORE_NAME)

    # These imports load or compile every Numba kernel, so they follow the validation.
    with print_if_slow("loading kernels; the first run after an installation compiles them"):
        from ltps.launcher.connection import Connection
        from ltps.launcher.host import HostLauncher
        from ltps.launcher.launch import Launch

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
        logged_saved_step=saved_step,
    )
    outcome = HostLauncher(launch).run()
    if inputs:
        (output_directory / LOCAL_SECRET_NAME).unlink(missing_ok=True)
        outcome = inputs.check_outcome(outcome, has_trained=launch.faults.time_origin is not None)
    if outcome.exit_code in (ExitCode.STOP_TIME, ExitCode.TERMINATED):
        print_error(f"stopped: {outcome.reason}; run the same command to resume")
    elif outcome.exit_code:
        print_error(f"error: {outcome.reason}")
    elif coordinator_address:
        print_result(f"model: {output_directory / directories.MODEL_FILE_NAME}")
    else:
        print_result("the job finished")
    return int(outcome.exit_code)
