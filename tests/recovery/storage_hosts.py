"""A job whose servers run on several hosts, each with its own directory and disk faults."""

import shutil
import sys
from pathlib import Path

from tests.recovery import disk_faults
from tests.recovery.support import EXACT, wait_for_next_checkpoint, write_job
from tests.support.jobs import run_ltps, wait_until


class StorageHosts:
    """Host "a" also runs the coordinator and the workers."""

    def __init__(self, jobs, server_counts, settings=None):
        self._jobs, self._server_counts, self.launchers = jobs, server_counts, {}
        defaults = {"cluster.sites": ["main"], "cluster.server_count": sum(server_counts.values())}
        self._job_file = write_job(jobs, EXACT | defaults | (settings or {}))

    @property
    def job(self):
        return self.launchers["a"]

    def get_directory(self, name):
        return self._jobs.directory / name

    def get_fault_path(self, name, fault):
        (directory := self._jobs.directory / f"faults-{name}").mkdir(exist_ok=True)
        return directory / fault

    def get_server_host(self, node):
        directory = Path(self.job.get_process(node)["data_directory"])
        return directory.relative_to(self._jobs.directory).parts[0]

    def start_hosts(self, names=None, *flags, **options):
        for name in names or self._server_counts:
            fault_directory = str(self.get_fault_path(name, ""))
            self.launchers[name] = self._jobs.start_node(
                self._job_file,
                name,
                *flags,
                worker_count=3 * (name == "a"),
                server_count=self._server_counts[name],
                run_coordinator=name == "a",
                command_prefix=[sys.executable, disk_faults.__file__],
                environment={"DISK_FAULT_DIRECTORY": fault_directory, "COMPUTE_TIME_S": "0.1"},
                **options,
            )
        return self.job

    def start_training(self):
        wait_for_next_checkpoint(job := self.start_hosts())
        return job

    def kill_hosts(self, names=None):
        for name in names or self._server_counts:
            self.launchers[name].kill_host()

    def erase_host(self, name):
        self.kill_hosts(name)
        directory = self.get_directory(name)
        wait_until(lambda: shutil.rmtree(directory, ignore_errors=True) or not directory.exists())

    def drain_host(self, name, expected_exit_code=0):
        host_id = next(self.get_directory(name).glob("hosts/*/")).name
        arguments = "drain", self.job.output_directory, host_id
        return run_ltps(*arguments, expected_exit_code=expected_exit_code)

    def list_part_hosts(self, saved, part):
        checkpoint = f"generation-{saved['generation']}-step-{saved['step']}"
        pattern = f"hosts/*/server-*/checkpoints/{checkpoint}/{part}.safetensors"
        return [name for name in self.launchers if any(self.get_directory(name).glob(pattern))]

    def has_parts_on_two_hosts(self, saved):
        return all(len(self.list_part_hosts(saved, part)) > 1 for part in saved["replicas"])
