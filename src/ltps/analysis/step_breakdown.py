"""Where a step's time goes, from durations that each process measured on its own clock.

Every receiver logs how long before its close the first message ended. The first workers to push
reach all hops at about the same time, so the longest such time of each hop places that hop's last
close on one time axis, without comparing clocks.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

import msgspec

from ltps.analysis.series import divide_or_zero
from ltps.logs.exchange_events import StepClosed, WorkerStep

MAX_SAMPLE_COUNT = 200
RECENT_STEP_COUNT = 60
MIN_LAST_NODE_FRACTION = 0.2
MIN_PART_FRACTION = 0.1
"""The last node is named only if its part takes this much of the step."""
MIN_LAST_SHARD_FRACTION = 0.75
"""Higher, because a slow aggregator also makes the shards behind it the last."""
MIN_STALLED_FRACTION = 0.25
MAX_STALLED_NODE_COUNT = 3
_HOPS = ("relay", "aggregator", "shard")


class StepSample(msgspec.Struct, array_like=True):
    """Sums and maxima over the nodes in one step, in milliseconds."""

    worker_count: int = 0
    interval_sum: float = 0.0
    script_sum: float = 0.0
    wait_sum: float = 0.0
    max_script: float = 0.0
    spreads: dict[str, tuple[float, int]] = {}
    """By hop that only workers send to: the sum and count of the first-to-median message times."""
    max_lag: float | None = None
    """The longest time from the median worker's message to the last worker's."""
    closes: dict[str, tuple[float, str]] = {}
    """By hop: the longest time from a first message to a close, and that receiver's last sender."""
    last_shards: dict[int, int] = {}
    """The number of workers that waited last for each shard's parameters."""
    stalls: dict[str, float] = {}
    """By node: the time for which it was paused, starved of CPU or blocked."""
    has_pause: bool = False
    """Whether a script validated before this step, so that the others wait in it or in the next."""


class LastNode(msgspec.Struct):
    receiver: str
    """A hop, or "worker"."""
    node: str
    step_fraction: float
    """Each step is weighted by the duration of the part that the node ended."""


class StepBreakdown(msgspec.Struct):
    step_time_ms: float
    parts_ms: dict[str, float]
    """Means that add up to `step_time_ms`."""
    last_nodes: list[LastNode]
    """The node that each kind of receiver most often waited for last."""
    stalled_nodes: dict[str, float]
    """The fraction of the time, for the servers, relays and workers that stalled the longest."""


class StepSamples(msgspec.Struct):
    """Every `stride`-th step of the job, and the most recent steps, by generation and step."""

    samples: dict[tuple[int, int], StepSample] = {}
    stride: int = 1
    newest: tuple[int, int] = (-1, 0)

    def add_worker_step(
        self, event: WorkerStep, interval_ms: float, script_ms: float, paused_ms: float
    ) -> None:
        for step in (event.step, event.step + 1) if paused_ms else ():
            if sample := self._get_sample((event.generation, step)):
                sample.has_pause = True
        if sample := self._get_sample((event.generation, event.step)):
            sample.worker_count += 1
            sample.interval_sum += interval_ms
            sample.script_sum += script_ms
            sample.wait_sum += event.wait_ms
            sample.max_script = max(sample.max_script, script_ms)
            if (shard := event.last_shard) is not None:
                sample.last_shards[shard] = sample.last_shards.get(shard, 0) + 1

    def add_closed_step(self, event: StepClosed) -> None:
        if not event.last_sender:
            return
        # The exchange of a step lies in the workers' intervals of the next one.
        if sample := self._get_sample((event.generation, event.step + 1)):
            first_ms, median_ms = event.first_message_ms or 0.0, event.median_message_ms or 0.0
            close = (first_ms, event.last_sender)
            sample.closes[event.hop] = max(sample.closes.get(event.hop, close), close)
            if all(group.sender_role == "worker" for group in event.messages):
                total_ms, count = sample.spreads.get(event.hop, (0.0, 0))
                sample.spreads[event.hop] = (total_ms + first_ms - median_ms, count + 1)
                sample.max_lag = max(sample.max_lag or 0, median_ms - (event.last_message_ms or 0))

    def add_stall(self, generation: int, closed_step: int, node: str, duration_ms: float) -> None:
        if sample := self._get_sample((generation, closed_step + 1)):
            sample.stalls[node] = sample.stalls.get(node, 0.0) + duration_ms

    def _get_sample(self, key: tuple[int, int]) -> StepSample | None:
        if sample := self.samples.get(key):
            return sample
        self.newest = max(self.newest, key)
        if self._is_sampled(key) or self._is_recent(key):
            self.samples[key] = StepSample()
            if sum(map(self._is_sampled, self.samples)) > MAX_SAMPLE_COUNT:
                self.stride *= 2
            for old in [k for k in self.samples if not (self._is_sampled(k) or self._is_recent(k))]:
                del self.samples[old]
        return self.samples.get(key)

    def _is_sampled(self, key: tuple[int, int]) -> bool:
        """A hash selects the steps, so that periodic work such as validation is not aliased."""
        return (hash(key) >> 16) % self.stride == 0

    def _is_recent(self, key: tuple[int, int]) -> bool:
        return key > (self.newest[0], self.newest[1] - RECENT_STEP_COUNT)

    def select_job_samples(self) -> list[StepSample]:
        return [sample for key, sample in sorted(self.samples.items()) if self._is_sampled(key)]

    def select_recent_samples(self) -> list[StepSample]:
        return [sample for key, sample in sorted(self.samples.items()) if self._is_recent(key)]


def build_breakdown(
    samples: Iterable[StepSample], shard_servers: Mapping[int, str]
) -> StepBreakdown | None:
    samples = [sample for sample in samples if sample.worker_count]
    samples = [sample for sample in samples if not sample.has_pause] or samples
    if not samples:
        return None
    parts = dict.fromkeys(("computation", "push", "slow_workers", *_HOPS, "transfer"), 0.0)
    last_times: dict[str, dict[str, float]] = {
        key: defaultdict(float) for key in (*_HOPS, "worker")
    }
    stalled_ms: dict[str, float] = defaultdict(float)
    intervals_ms = [sample.interval_sum / sample.worker_count for sample in samples]
    for index, sample in enumerate(samples):
        step_parts = _split_step(sample)
        for name, duration_ms in step_parts.items():
            parts[name] += duration_ms / len(samples)
        for hop, (_, sender) in sample.closes.items():
            last_times[hop][sender] += step_parts[_get_delayed_part(hop, sender)]
        for shard, count in sample.last_shards.items():
            server = shard_servers.get(shard, f"shard {shard}")
            last_times["worker"][server] += count * step_parts["transfer"]
        # The time between two closes lies within two worker intervals. Any excess accumulated
        # during a step that never completed, whose duration is in no sample.
        max_stall_ms = sum(intervals_ms[index : index + 2])
        for node, duration_ms in sample.stalls.items():
            stalled_ms[node] += min(duration_ms, max_stall_ms) / len(samples)
    step_ms = sum(parts.values())
    stalled_nodes, stalled_workers = (
        {
            node: round(min(1.0, duration_ms / step_ms), 3)
            for node, duration_ms in Counter(
                {key: ms for key, ms in stalled_ms.items() if key.startswith("worker") == is_worker}
            ).most_common(MAX_STALLED_NODE_COUNT)
            if duration_ms > MIN_STALLED_FRACTION * step_ms
        }
        for is_worker in (False, True)
    )
    last_nodes = []
    for receiver, times in last_times.items():
        min_fraction = MIN_LAST_SHARD_FRACTION if receiver == "worker" else MIN_LAST_NODE_FRACTION
        for node, duration_ms in Counter(times).most_common(1):
            part = _get_delayed_part(receiver, node)
            fraction = round(divide_or_zero(duration_ms, sum(times.values())), 3)
            # A stalled server also makes the servers that wait for it late.
            is_cause = not stalled_nodes or node in stalled_nodes or part == "slow_workers"
            if is_cause and fraction >= min_fraction and parts[part] >= MIN_PART_FRACTION * step_ms:
                last_nodes.append(LastNode(receiver, node, fraction))
    parts = {name: round(ms, 2) for name, ms in parts.items() if last_times.get(name, True)}
    return StepBreakdown(round(step_ms, 2), parts, last_nodes, stalled_nodes | stalled_workers)


def _get_delayed_part(receiver: str, sender: str) -> str:
    if receiver == "worker":
        return "transfer"
    return "slow_workers" if sender.startswith("worker") else receiver


def _split_step(sample: StepSample) -> dict[str, float]:
    """Return the parts of one step. Each ends at a time since the start of the computation."""
    interval_ms = sample.interval_sum / sample.worker_count
    script_ms = sample.script_sum / sample.worker_count
    push_ms = interval_ms - sample.wait_sum / sample.worker_count
    lag_ms = sample.max_lag or 0.0
    if not sample.closes:
        lag_ms = sample.max_script - script_ms
    ends = {"computation": script_ms, "push": push_ms, "slow_workers": push_ms + lag_ms}
    spread_ms = max((total / count for total, count in sample.spreads.values()), default=0.0)
    for hop in _HOPS:
        if hop in sample.closes:
            ends[hop] = push_ms - spread_ms + sample.closes[hop][0]
    # A whole slow host or site shows in no single receiver's spread.
    slowest_ms = min(push_ms + sample.max_script - script_ms, max(ends.values()))
    ends["slow_workers"] = max(ends["slow_workers"], slowest_ms)
    parts, start_ms = {}, 0.0
    for name, end_ms in (ends | {"transfer": interval_ms}).items():
        parts[name] = min(max(end_ms, start_ms), interval_ms) - start_ms
        start_ms += parts[name]
    return parts
