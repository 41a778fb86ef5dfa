"""Makes one worker of each site late by one step, whatever the speed of the machine.

The worker sleeps with its batch until another worker has begun a later step, which proves that
the step closed without it. The workers share their progress in a memory-mapped file.

A hop waits for a worker that has spent its own lateness budget. That worker's sleep times out, and
it is then punctual until it has earned more late steps. If a model needs complete steps, every
sleep is expected to time out, and the timeout is shorter.
"""

import time
from pathlib import Path
from typing import Literal

import numpy as np

from benchmarks.quality_suite.task import SITES

LateWorkers = Literal["random", "first"]
"""Which worker of each site is late: each in turn, in a random order, or always the first."""
FIRST_LATE_STEP = 20
"""Until then hops have no step timer, so they wait for a worker that their budget excludes."""
ON_TIME_PERIOD = 25
"""Nobody is late in one step out of this many, so 1 worker of 16 is 6.0% of a site's gradient."""
MIN_LATE_RATIOS = {"random": 0.8, "first": 0.4}
"""A run in which a smaller share of the sleeps made a gradient late does not test its condition.

The first worker exceeds its own budget, so every third sleep times out.
"""
RECOVERY_STEP_COUNT = 34
"""A sender earns two late steps in this many. The load of the machine can spend one of them."""
SLEEP_TIMEOUT_S = 3.0
AWAITED_SLEEP_TIMEOUT_S = 0.4
_POLL_INTERVAL_S = 0.002
_PROGRESS = np.dtype([("step", "i8"), ("sleep_count", "i8"), ("late_count", "i8")])


def create_progress_file(path: Path, worker_count: int) -> None:
    np.zeros(worker_count, _PROGRESS).tofile(path)


def compute_late_ratio(path: Path) -> float:
    """Return the share of the sleeps during which the step closed."""
    progress = np.fromfile(path, _PROGRESS)
    return float(progress["late_count"].sum() / max(1, progress["sleep_count"].sum()))


class LatenessInjector:
    def __init__(
        self,
        path: Path,
        late_workers: LateWorkers,
        seed: int,
        step_count: int,
        is_awaited: bool = False,
    ) -> None:
        self._is_awaited = is_awaited
        self._progress = np.memmap(path, _PROGRESS, "r+")
        self._late_workers, self._seed = late_workers, seed
        # The last step has no successor that a late gradient could join.
        self._late_steps = range(FIRST_LATE_STEP, step_count - 1)

    def is_selected(self, worker_index: int, step: int) -> bool:
        if step not in self._late_steps or step % ON_TIME_PERIOD == 0:
            return False
        site_size = len(self._progress) // len(SITES)
        site_index, index_in_site = divmod(worker_index, site_size)
        if self._late_workers == "first":
            return index_in_site == 0
        round_index, turn = divmod(step - step // ON_TIME_PERIOD, site_size)
        generator = np.random.default_rng([4, self._seed, round_index, site_index])
        return index_in_site == int(generator.permutation(site_size)[turn])

    def delay_step(self, worker_index: int, step: int) -> None:
        """Every worker calls this in every step, before it computes its gradient."""
        own_progress = self._progress[worker_index]
        own_progress["step"] = step
        if not self.is_selected(worker_index, step):
            return
        own_progress["sleep_count"] += 1
        deadline = time.monotonic() + (
            AWAITED_SLEEP_TIMEOUT_S if self._is_awaited else SLEEP_TIMEOUT_S
        )
        while self._progress["step"].max() <= step:
            if time.monotonic() > deadline:
                if not self._is_awaited:
                    self._late_steps = range(step + RECOVERY_STEP_COUNT, self._late_steps.stop)
                return
            time.sleep(_POLL_INTERVAL_S)
        own_progress["late_count"] += 1
