"""Keeps the import of PyTorch out of a short timeout, since its duration depends on the load.

Start each launcher with `command_prefix=PRELOAD_PREFIX`, then call `continue_launchers`.
"""

import os
import signal
import sys

from tests.support.jobs import Job

PRELOAD_AND_STOP = """
import os, runpy, signal, sys
import torch._dynamo, ltps.launcher.host

os.kill(os.getpid(), signal.SIGSTOP)
sys.argv = sys.argv[sys.argv.index("ltps") :]
runpy.run_module("ltps", run_name="__main__")
"""
PRELOAD_PREFIX = (sys.executable, "-c", PRELOAD_AND_STOP)


def wait_for_imports(job: Job) -> None:
    """Afterwards the launcher is stopped. It has yet to read its job file."""
    state = os.waitid(os.P_PID, job.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    assert state and state.si_code == os.CLD_STOPPED, job.read_output()


def continue_launchers(*launchers: Job) -> None:
    for job in launchers:
        wait_for_imports(job)
    for job in launchers:
        job.process.send_signal(signal.SIGCONT)
