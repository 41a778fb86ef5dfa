import os
import subprocess
import sys

from ltps.launcher.addresses import LOOPBACK_HOST
from tests.support.jobs import TIMEOUT_S
from tests.support.ports import find_free_tcp_port


def run_two_ranks(*arguments):
    """Return the standard output of torchrun."""
    command = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2"]
    command += [f"--master-addr={LOOPBACK_HOST}", f"--master-port={find_free_tcp_port()}"]
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo"}
    return subprocess.check_output(
        [*command, *arguments], env=environment, text=True, timeout=TIMEOUT_S
    )
