"""Keeps a job from outrunning a test that reads its logs and then injects a fault.

As a script, this is a command prefix that runs `python -m ltps ...` with the delay installed.
"""

import contextlib
import runpy
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from ltps.launcher.runtime import configure_environment

STEP_DELAY_S = 0.2
"""Well below the tests' values of `sync.step_deadline_ms`."""
MARKER_NAME = "first-delayed-step"


@contextlib.contextmanager
def delay_steps(directory: Path, first_step: int) -> Iterator[list[str]]:
    """Yield a command prefix that delays each step from `first_step` on, until the block ends.

    Blocks with the same `directory` yield the same prefix, and may be nested.
    """
    marker_path = directory / f"{MARKER_NAME}.{first_step}"
    marker_path.touch()
    yield [sys.executable, "-P", __file__, str(directory)]
    marker_path.unlink()


def install_delay(directory: Path) -> None:
    from ltps.worker.client import WorkerClient

    begin_step = WorkerClient.begin_step

    def begin_delayed_step(*arguments: object, **options: object) -> object:
        start = begin_step(*arguments, **options)
        first_steps = (int(path.suffix[1:]) for path in directory.glob(f"{MARKER_NAME}.*"))
        if start and any(start.step >= first_step for first_step in first_steps):
            time.sleep(STEP_DELAY_S)
        return start

    WorkerClient.begin_step = begin_delayed_step


if __name__ == "__main__":
    configure_environment()
    install_delay(Path(sys.argv[1]))
    sys.argv = sys.argv[sys.argv.index("ltps") :]
    runpy.run_module("ltps", run_name="__main__")
