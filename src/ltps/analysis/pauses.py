"""The times in which scripts validated, which count toward no step's time."""

import bisect

import msgspec

MAX_PAUSE_COUNT = 1000


class SlowStep(msgspec.Struct, array_like=True):
    """A step time that is withheld, since another process's log may yet show a pause in it."""

    kind: str
    generation: int
    step: int
    interval_ms: float
    end_time: float


class Pauses(msgspec.Struct):
    ranges: list[tuple[float, float]] = []
    """The latest ones, as disjoint and ascending (start, end) times."""
    total_s: float = 0.0

    def add_pause(self, start: float, end: float) -> None:
        self.total_s += end - start - self.measure_overlap(start, end)
        overlapping = self._find_overlapping(start, end)
        times = [start, end, *(time for item in self.ranges[overlapping] for time in item)]
        self.ranges[overlapping] = [(min(times), max(times))]
        del self.ranges[:-MAX_PAUSE_COUNT]

    def measure_overlap(self, start: float, end: float) -> float:
        """Return the seconds from `start` to `end` in which any script paused."""
        ranges = self.ranges[self._find_overlapping(start, end)]
        return sum(min(end, last) - max(start, first) for first, last in ranges)

    def _find_overlapping(self, start: float, end: float) -> slice:
        return slice(
            bisect.bisect_left(self.ranges, start, key=lambda item: item[1]),
            bisect.bisect_right(self.ranges, end, key=lambda item: item[0]),
        )
