"""The launcher subprocess of a ForegroundJob, which passes its arguments on stdin."""

import pickle
import sys

from ltps.launcher import runtime


def main() -> None:
    parent_pid, record_data, output_directory = pickle.load(sys.stdin.buffer)
    runtime.exit_with_parent(parent_pid)
    runtime.configure_environment()  # Must precede the first import of NumPy.
    from ltps.launcher.startup import HostOptions, exit_on_errors, launch_host

    record = pickle.loads(record_data)
    options = HostOptions(output_directory, 0, 1, record.coordinator_addresses[0])
    with exit_on_errors():
        sys.exit(launch_host(record, options))


if __name__ == "__main__":
    main()
