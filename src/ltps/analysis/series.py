"""Serializable accumulators of small size. Their results do not depend on insertion order."""

import math
from collections.abc import Collection, Sequence
from itertools import chain
from operator import add

import msgspec
import numpy as np
from numpy.typing import NDArray

_LOG_BUCKET_RATIO = math.log(1.005)


def divide_or_zero(numerator: float, denominator: float) -> float:
    return float(numerator / denominator) if denominator else 0.0


class Quantiles(msgspec.Struct):
    p50: float | None = None
    p99: float | None = None
    max: float | None = None
    mean: float | None = None


class DurationHistogram(msgspec.Struct):
    """Quantiles are at most 0.5% too high; the maximum and the mean are exact."""

    counts: dict[int, int] = {}
    total: float = 0.0
    maximum: float = 0.0

    def add(self, duration: float) -> None:
        bucket = math.ceil(math.log(max(duration, 1e-3)) / _LOG_BUCKET_RATIO)
        self.counts[bucket] = self.counts.get(bucket, 0) + 1
        self.total += duration
        self.maximum = max(self.maximum, duration)

    def get_quantiles(self) -> Quantiles:
        if not self.counts:
            return Quantiles()
        buckets, counts = list(self.counts), list(self.counts.values())
        p50, p99 = (
            min(math.exp(bucket * _LOG_BUCKET_RATIO), self.maximum)
            for bucket in np.quantile(buckets, [0.5, 0.99], weights=counts, method="inverted_cdf")
        )
        return Quantiles(p50, p99, self.maximum, self.total / sum(counts))


class StepSet(msgspec.Struct):
    """A set of (generation, step) pairs, as a sparse bitmap."""

    words: dict[int, int] = {}
    count: int = 0

    def add(self, generation: int, step: int) -> None:
        key, bit = generation << 32 | step >> 6, 1 << (step & 63)
        word = self.words.get(key, 0)
        if not word & bit:
            self.words[key] = word | bit
            self.count += 1

    def count_steps_from(self, first_steps: dict[int, int]) -> int:
        """Count those from `first_steps[generation]` on, and none of other generations."""
        return sum(
            (word >> max(0, first_steps[key >> 32] - ((key & 0xFFFFFFFF) << 6))).bit_count()
            for key, word in self.words.items()
            if key >> 32 in first_steps
        )


class StepSeries(msgspec.Struct):
    """Sums of vectors by row name and step bucket, in at most `max_bucket_count` buckets.

    When it is full, a sliding series drops its oldest bucket and any other doubles `bucket_width`.
    """

    bucket_width: int
    max_bucket_count: int
    is_sliding: bool = False
    keeps_maximum: bool = False
    """Combine values by maximum instead of by sum."""
    buckets: dict[int, dict[str, tuple[float, ...]]] = {}
    """Rows are tuples, which the garbage collector stops traversing."""

    def add_pair(self, step: int, name: str, first: float, second: float) -> None:
        bucket = self.buckets.get(step // self.bucket_width)
        if bucket is None:
            self._insert_row(step, name, (first, second))
        elif row := bucket.get(name):
            bucket[name] = (row[0] + first, row[1] + second)
        else:
            bucket[name] = (first, second)

    def add_maximum(self, step: int, name: str, value: float) -> None:
        row = self.buckets.get(step // self.bucket_width, {}).get(name)
        if row is None or value > row[0]:
            self._insert_row(step, name, (value,))

    def _insert_row(self, step: int, name: str, values: Sequence[float]) -> None:
        self._combine_row(step // self.bucket_width, name, values)
        while len(self.buckets) > self.max_bucket_count:
            if self.is_sliding:
                del self.buckets[min(self.buckets)]
            else:
                self._double_width()

    def _combine_row(self, index: int, name: str, values: Sequence[float]) -> None:
        bucket = self.buckets.setdefault(index, {})
        if (row := bucket.get(name)) is None:
            bucket[name] = tuple(values)
        else:
            bucket[name] = tuple(map(max if self.keeps_maximum else add, row, values))

    def _double_width(self) -> None:
        buckets, self.buckets = self.buckets, {}
        self.bucket_width *= 2
        for index, bucket in buckets.items():
            for name, values in bucket.items():
                self._combine_row(index // 2, name, values)

    def get_first_steps(self) -> list[int]:
        return [index * self.bucket_width for index in sorted(self.buckets)]

    def get_names(self) -> list[str]:
        return sorted(set().union(*self.buckets.values()), key=lambda name: (len(name), name))

    def to_array(
        self, selection: Collection[str] | None = None
    ) -> tuple[list[str], NDArray[np.float64]]:
        """Return the selected rows' names and an array indexed by row, bucket and element."""
        names = [name for name in self.get_names() if selection is None or name in selection]
        zeros = [0.0] * (1 if self.keeps_maximum else 2)
        rows = [self.buckets[i].get(name, zeros) for i in sorted(self.buckets) for name in names]
        array = np.fromiter(chain.from_iterable(rows), np.float64)
        return names, array.reshape(len(self.buckets), len(names), len(zeros)).swapaxes(0, 1)

    def get_totals(self) -> dict[str, list[float]]:
        names, array = self.to_array()
        return dict(zip(names, array.sum(axis=1).tolist(), strict=True))

    def select_values(self, name: str, steps: range) -> list[tuple[float, ...]]:
        """Return the row's vectors in the buckets from `steps.start` to `steps.stop`, inclusive."""
        indices = range(steps.start // self.bucket_width, steps.stop // self.bucket_width + 1)
        return [self.buckets[i][name] for i in indices if name in self.buckets.get(i, ())]

    def select_last_value(self, name: str) -> list[tuple[float, ...]]:
        """Return a list of the row's newest vector, or an empty list."""
        return [bucket[name] for _, bucket in sorted(self.buckets.items()) if name in bucket][-1:]

    def get_ratio(self, name: str, steps: range) -> float:
        """Return the row's first element divided by its second, both summed over `steps`."""
        values = self.select_values(name, steps)
        return divide_or_zero(sum(value[0] for value in values), sum(value[1] for value in values))


def create_timeline() -> StepSeries:
    return StepSeries(1, 400)
