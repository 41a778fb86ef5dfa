"""The choice of a data partition while some workers are absent (journal/same-data.md)."""

import itertools
import math
import threading

from ltps.config.schema import DataScope

_GOLDEN_RATIO_FRACTION = (math.sqrt(5) - 1) / 2


class PartitionRotation:
    """One generation's choices of one worker. Thread-safe.

    In each step, the workers of a scope map one-to-one to candidate partitions, whoever is absent.
    A worker reads its candidate if that partition's worker is absent, and else its own partition.
    Workers that disagree on who is absent therefore never choose the same partition, and every
    partition is read equally often.
    """

    def __init__(self, worker_index: int, partition_sites: list[str], scope: DataScope) -> None:
        self._worker_index = worker_index
        self._partitions = [
            index
            for index, site in enumerate(partition_sites)
            if index == worker_index
            or scope == "global"
            or (scope == "site" and site == partition_sites[worker_index])
        ]
        self._rank = self._partitions.index(worker_index)
        count = len(self._partitions)
        # With a stride of 1, an absent site would displace one other site for many steps in a row.
        strides = itertools.count(round(count * _GOLDEN_RATIO_FRACTION))
        self._stride = next(stride for stride in strides if math.gcd(stride, count) == 1)
        self._lock = threading.Lock()
        self._substitutions: dict[int, int] = {}
        self._choices: dict[int, int] = {}
        self._stop_steps: dict[int, int] = {}

    def set_substitutions(self, substitutions: dict[int, int]) -> dict[int, int]:
        """Apply `PartitionsAssigned.substitutions`, and return `substitution_stop_steps`."""
        with self._lock:
            self._substitutions = substitutions
            return dict(self._stop_steps)

    def get_partition(self, step: int) -> int:
        """Return the partition to read for `step`. Later substitutions do not alter an answer."""
        with self._lock:
            if step not in self._choices:
                rank = (self._rank + step * self._stride) % len(self._partitions)
                partition, self._choices[step] = self._partitions[rank], self._worker_index
                if step >= self._substitutions.get(partition, math.inf):
                    self._choices[step] = partition
                    self._stop_steps[partition] = max(self._stop_steps.get(partition, 0), step + 1)
            return self._choices[step]

    def find_last_substitution(self) -> int | None:
        """Return the last step for which another worker's partition was chosen, if it is recent."""
        with self._lock:
            return max(self._stop_steps.values(), default=0) - 1 if self._stop_steps else None

    def discard_choices(self, stop_step: int) -> None:
        """Forget the steps below `stop_step`, which every shard has closed."""
        with self._lock:
            self._stop_steps = {
                key: step for key, step in self._stop_steps.items() if step > stop_step
            }
            self._choices = {key: item for key, item in self._choices.items() if key >= stop_step}
