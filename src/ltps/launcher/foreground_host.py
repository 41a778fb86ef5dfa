"""The launcher subprocess of a ForegroundJob, which passes its arguments on stdin."""

import os
import pickle
import sys

from ltps.launcher import runtime


def main() -> None:
    parent_pid, record_data, output_directory, log_name = pickle.load(sys.stdin.buffer)
    runtime.exit_with_parent(parent_pid)
    runtime.configure_environment()  # Must precede the first import of NumPy.
    from ltps.launcher.startup import HostOptions, exit_on_errors, launch_host

    record = pickle.loads(record_data)
    options = HostOptions(
        output_directory,
        worker_count=0,
        server_count=1,
        coordinator_address=record.coordinator_addresses[0],
        is_resume_forced=os.environ.get("LTPS_RESUME") == "1",
        should_restart=os.environ.get("LTPS_RESTART") == "1",
        worker_log_name=log_name,
    )
    with exit_on_errors():
        sys.exit(launch_host(record, options))


if __name__ == "__main__":
    main()
