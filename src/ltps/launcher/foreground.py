"""`python SCRIPT`: the script's own process is the only worker, so debuggers and profilers work.

A launcher subprocess runs the coordinator and one server.
"""

import atexit
import contextlib
import os
import pickle
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import Future
from pathlib import Path

from ltps.config.loading import parse_local_path
from ltps.config.schema import JobConfig, MetadataSection
from ltps.config.script_config import load_script_config
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from ltps.launcher.connection import Connection
from ltps.launcher.launch_record import LaunchRecord
from ltps.launcher.output import print_error
from ltps.launcher.scripts import describe_exception, set_rank_variables
from ltps.logs.event_log import EventWriter
from ltps.worker.client import WorkerClient
from ltps.worker.node import WorkerNode

DEBUGGER_TIMEOUT_S = 1e6
"""Replaces every timeout that a script at a breakpoint would exceed."""


def _reduce_to_one_worker(config: JobConfig) -> JobConfig:
    sections: dict[str, dict[str, object]] = {
        "job": {"script": Path(sys.argv[0]).absolute(), "arguments": sys.argv[1:]},
        "cluster": {
            **dict.fromkeys(("worker_count", "shard_count", "server_count"), 1),
            **dict.fromkeys(("failure_timeout_s", "stall_timeout_s"), DEBUGGER_TIMEOUT_S),
            "sites": config.cluster.sites[:1],
        },
        "data": {"max_partition_absence_s": DEBUGGER_TIMEOUT_S},
        "sync": {"step_deadline_ms": None},
    }
    update = {name: getattr(config, name).model_copy(update=sections[name]) for name in sections}
    return config.model_copy(update=update | {"metadata": MetadataSection()})


class ForegroundJob:
    def __init__(self) -> None:
        if os.environ.get("WORLD_SIZE", "1") != "1":
            raise RuntimeError(
                f"WORLD_SIZE={os.environ['WORLD_SIZE']}, but this process is no ltps worker: "
                "start a job of several workers with `ltps run` or `ltps node`"
            )
        config = _reduce_to_one_worker(load_script_config("script"))
        name = f"{config.job.script.stem}-{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}"
        text = os.environ.get("LTPS_OUTPUT_DIRECTORY") or f"runs/{name}"
        directory = parse_local_path(text, "LTPS_OUTPUT_DIRECTORY").absolute()
        print_error(f"running as a job with one worker; output directory: {directory}")
        record = LaunchRecord(
            config=config,
            coordinator_addresses=[(LOOPBACK_HOST, find_free_port())],
            host=LOOPBACK_HOST,
            site=config.cluster.sites[0],
        )
        connection = Connection(record)
        incarnation = os.urandom(8).hex()
        self._log_name = f"worker-{incarnation}"
        self._events = EventWriter(
            directory, "worker", record.site, incarnation, config.logs.get_max_bytes()
        )
        self._loop = connection.open_loop(self._events)
        self._node = WorkerNode(connection.create_context(self._loop, "foreground", self._events))
        self._launcher_exit_code: Future[int] = Future()
        self._pid = os.getpid()
        self.client = WorkerClient(self._node, self._loop)
        set_rank_variables(0, 1, 0, 1)
        threading.Thread(target=self._run_loop, daemon=True).start()
        threading.Thread(target=self._run_launcher, args=[record, directory], daemon=True).start()
        atexit.register(self._finish_job)

    def _run_loop(self) -> None:
        try:
            self._loop.run(self._node)
        except Exception:  # The script would wait for the loop forever.
            print_error(traceback.format_exc().rstrip())
            os._exit(ExitCode.FAILED)

    def _run_launcher(self, record: LaunchRecord, directory: Path) -> None:
        # In its own session, it does not receive the Ctrl-C that is meant for a debugger.
        command = [sys.executable, "-P", "-u", "-m", "ltps.launcher.foreground_host"]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
        ) as process:
            assert process.stdin and process.stdout
            with process.stdin:
                arguments = self._pid, pickle.dumps(record), directory, self._log_name
                pickle.dump(arguments, process.stdin)
            printed_step = None
            for line in process.stdout:
                step = line.split()[1] if line.startswith(b"step ") else None
                if step is None or step != printed_step:  # No progress lines at a breakpoint.
                    print_error(line.decode(errors="replace").rstrip())
                printed_step = step or printed_step
        self._launcher_exit_code.set_result(process.returncode)
        exit_codes = {code.value: code for code in ExitCode}
        exit_code = exit_codes.get(process.returncode, ExitCode.FAILED)
        control = self._node.control
        control.outcome = control.outcome or Outcome(exit_code, "the launcher has exited")

    def _finish_job(self) -> None:
        if os.getpid() != self._pid:
            return
        outcome = self._node.control.job_outcome
        if outcome is None:
            error = getattr(sys, "last_value", None)
            exit_code = ExitCode.TERMINATED if type(error) is KeyboardInterrupt else ExitCode.FAILED
            cause = (
                f"raised {describe_exception(error)}" if error else "exited before the job's end"
            )
            self.client.fail(exit_code, f"the script {cause}")
        else:
            self._loop.call_soon(lambda _: self._node.release_shards())
        with contextlib.closing(self._events):
            return_code = self._launcher_exit_code.result()
        if return_code and outcome and outcome.exit_code == ExitCode.FINISHED:
            sys.stdout.flush()
            os._exit(return_code)  # The export or the evaluation failed.
