"""Converts the times of all processes to the wall clock of the median process."""

import statistics
from collections import defaultdict
from collections.abc import Collection

import numpy as np

from ltps.analysis.node_summaries import ClockSample, ProcessSummary


class Clocks:
    def __init__(self, processes: Collection[ProcessSummary]) -> None:
        offsets: dict[int, list[float]] = defaultdict(list)
        self._samples: dict[str, list[ClockSample]] = defaultdict(list)
        for process in processes:
            for sample in process.clock_samples:
                offsets[sample.term].append(sample.offset_s)
                self._samples[process.header.node].append(sample)
        self._median_offsets = {term: statistics.median(items) for term, items in offsets.items()}

    def _select_samples(self, process: ProcessSummary) -> list[ClockSample]:
        """A relay sends no heartbeats, and has the index of a worker of its host."""
        samples = process.clock_samples
        if process.header.node.startswith("relay:"):
            samples = self._samples[process.header.node.replace("relay", "worker")]
            samples = [sample for sample in samples if sample.time >= process.start_time]
        max_error_ms = 2 * min((sample.max_error_ms for sample in samples), default=0) + 1
        return sorted(sample for sample in samples if sample.max_error_ms <= max_error_ms)

    def estimate_correction(self, process: ProcessSummary, time: float) -> float:
        """Return the seconds to add to the wall clock of `process` around `time`."""
        if not (samples := self._select_samples(process)):
            return 0.0
        corrections = [sample.offset_s - self._median_offsets[sample.term] for sample in samples]
        return float(np.interp(time, [sample.time for sample in samples], corrections))

    def get_max_error_ms(self, process: ProcessSummary) -> float | None:
        """Return None if the clock of `process` was never compared."""
        return max((sample.max_error_ms for sample in self._select_samples(process)), default=None)
