"""Chooses which workers move to which spares (journal/worker-moves.md)."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection
from typing import Generic, TypeVar

from ltps.coordinator.cluster import Cluster
from ltps.coordinator.member import Member, Spare

_SLOW_RATIO = 1.25
"""Of a slow worker's script time to the median worker's."""
_MIN_GAIN_RATIO, _MIN_GAIN_S = 1.1, 0.03
"""Of a slow worker's script time over the one that is expected of its spare."""
_MEMORY_STEP_COUNT = 500
"""The time constant with which a former worker's excess time is forgotten."""
_PROBE_TOLERANCE = 1.1
_BACKOFF_STEP_COUNT = 25
_MAX_PAUSE_FRACTION = 0.1
"""Of the job's time, for the restores of successors."""

Key = TypeVar("Key")
Pairs = list[tuple[Member, Spare]]


class Backoff(Generic[Key]):
    """Each consecutive failure of a key doubles the steps for which it is blocked."""

    def __init__(self) -> None:
        self._counts: Counter[Key] = Counter()
        self._stop_steps: dict[Key, int] = {}

    def record_result(self, key: Key, is_success: bool, step: int) -> None:
        self._stop_steps[key] = (
            0 if is_success else step + (_BACKOFF_STEP_COUNT << self._counts[key])
        )
        self._counts[key] = 0 if is_success else self._counts[key] + 1

    def is_blocked(self, key: Key, step: int) -> bool:
        return step < self._stop_steps.get(key, 0)


def get_script_time(member: Member) -> float:
    """Return 0 if it is unknown."""
    return member.heartbeat.script_s if member.heartbeat else 0.0


class MovePolicy:
    def __init__(self, cluster: Cluster) -> None:
        self.step = 0
        """Set by the owner."""
        self.failed_hosts: Backoff[str] = Backoff()
        """Those whose spares could not take over."""
        self.futile_indexes: Backoff[int] = Backoff()
        """Those that declined, or stayed equally slow, as with expensive batches."""
        self._cluster = cluster
        self._median_s = 0.0
        self._fastest_probe_s = math.inf
        self._former_ratios: dict[str, tuple[float, int]] = {}
        """By host: its script time over the median when work last left it, and that step."""
        self._trials: dict[Member, float] = {}
        """By successor without a script time: its source's."""
        self._next_move_time = -math.inf

    def record_move(self, source: Member, successor: Member, first_step_s: float) -> None:
        """`first_step_s` lasted from the handover to the successor's first gradient."""
        self.failed_hosts.record_result(successor.slot.host_id, True, self.step)
        if (script_s := get_script_time(source)) and self._median_s:
            previous_ratio, step = self._former_ratios.get(source.slot.host_id, (0.0, -1))
            ratio = max(script_s / self._median_s, previous_ratio * (self.step - step < 5))
            self._former_ratios[source.slot.host_id] = ratio, self.step
            self._trials[successor] = script_s
            wait_s = (first_step_s - script_s) / _MAX_PAUSE_FRACTION
            self._next_move_time = max(self._next_move_time, self._cluster.clock.now + wait_s)

    def _estimate_ratio(self, spare: Spare) -> float:
        """Return the expected script time on `spare`, over the median worker's."""
        ratio, step = self._former_ratios.get(spare.slot.host_id, (1.0, 0))
        ratio = 1 + (ratio - 1) * math.exp(-max(self.step - step, 0) / _MEMORY_STEP_COUNT)
        return max(ratio, spare.probe_s / self._fastest_probe_s / _PROBE_TOLERANCE)

    def omit_failed_hosts(self, spares: list[Spare]) -> list[Spare]:
        return [s for s in spares if not self.failed_hosts.is_blocked(s.slot.host_id, self.step)]

    def select_spares(
        self, workers: list[Member], spares: Collection[Spare], max_ratio: float = math.inf
    ) -> Pairs:
        """Return a spare for each of one host's `workers`, all on one host if possible, or none."""
        membership, first = self._cluster.membership, workers[0]
        by_host: defaultdict[str, list[Spare]] = defaultdict(list)
        for spare in spares:
            if (
                spare.registration.site == first.peer.site
                and spare.slot.host_id != first.slot.host_id
            ):
                by_host[spare.slot.host_id].append(spare)
        ratios = {
            host_id: statistics.median(map(self._estimate_ratio, items))
            for host_id, items in by_host.items()
        }
        host_ids = sorted(
            (host_id for host_id, ratio in ratios.items() if ratio < max_ratio),
            key=lambda key: (len(by_host[key]) < len(workers), ratios[key], len(by_host[key])),
        )
        candidates = [
            spare for key in host_ids for spare in sorted(by_host[key], key=_get_local_index)
        ]
        pairs = []
        for worker in workers:
            index = worker.peer.index
            readers = (
                s for s in candidates if membership.can_read_partition(s.registration, index)
            )
            if (reader := next(readers, None)) is None:
                return []
            candidates.remove(reader)
            pairs.append((worker, reader))
        return pairs

    def select_move(
        self, workers: list[Member], spares: list[Spare], busy_hosts: Collection[str]
    ) -> tuple[Pairs, str] | None:
        """Return the move of the slowest host that can have one, and its reason."""
        times = {member: script_s for member in workers if (script_s := get_script_time(member))}
        if 2 * len(times) <= len(workers):
            return None
        median_s = self._median_s = statistics.median_low(times.values())
        self._fastest_probe_s = min(
            [self._fastest_probe_s, *(spare.probe_s for spare in spares if spare.probe_s)]
        )
        self._end_trials(times)
        if self._cluster.clock.now < self._next_move_time:
            return None
        spares = self.omit_failed_hosts(spares)
        slow_hosts: dict[tuple[str, str], list[Member]] = {}
        for member in sorted(times, key=times.__getitem__, reverse=True):
            if times[member] < max(_SLOW_RATIO * median_s, median_s + _MIN_GAIN_S):
                break
            if member.slot.host_id not in busy_hosts:
                slow_hosts.setdefault(get_host_key(member), []).append(member)
        for key, slow in slow_hosts.items():
            if all(self.futile_indexes.is_blocked(item.peer.index, self.step) for item in slow):
                continue
            script_s = times[slow[0]]
            max_ratio = min(script_s / _MIN_GAIN_RATIO, script_s - _MIN_GAIN_S) / median_s
            # If a host's workers stay together, the sums stay the same to the bit.
            pairs = self.select_spares(
                [member for member in workers if get_host_key(member) == key], spares, max_ratio
            )
            if len({spare.slot.host_id for _, spare in pairs}) != 1:
                pairs = self.select_spares(sorted(slow, key=_get_index), spares, max_ratio)
            if pairs:
                return pairs, (
                    f"a script on its host took {1000 * script_s:.0f} ms per step, "
                    f"and the median worker's {1000 * median_s:.0f} ms"
                )
        return None

    def _end_trials(self, times: dict[Member, float]) -> None:
        for successor, source_s in list(self._trials.items()):
            if successor in times or successor.peer.peer_id not in self._cluster.membership.members:
                del self._trials[successor]
                script_s = times.get(successor, 0)
                limit_s = max(source_s / _MIN_GAIN_RATIO, _SLOW_RATIO * self._median_s)
                # A script that is slower than before the move shows a slow host, not its batches.
                is_futile = limit_s <= script_s <= _MIN_GAIN_RATIO * source_s
                self.futile_indexes.record_result(successor.peer.index, not is_futile, self.step)


def get_host_key(member: Member) -> tuple[str, str]:
    """Return what the workers of one relay have in common."""
    return member.slot.host_id, member.peer.site


def _get_index(member: Member) -> int:
    return member.peer.index


def _get_local_index(spare: Spare) -> int:
    return spare.slot.local_index
