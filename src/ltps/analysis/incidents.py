"""Failures, recoveries and placement changes, and what each of them cost."""

import bisect
import math

import msgspec
import numpy as np

from ltps.analysis.pauses import Pauses
from ltps.analysis.series import StepSeries
from ltps.analysis.text import format_clock_time, format_seconds
from ltps.exchange.assignment import MAX_REWIND_STEP_COUNT
from ltps.logs import control_events
from ltps.logs.exchange_events import StepClosed

LONG_STEP_FACTOR = 1.5
MAX_LONG_STEP_COUNT = 1000
CLOCK_TOLERANCE_S = 0.5
_LOSS_TEXT = " was lost: "


class Incident(msgspec.Struct):
    time: float
    description: str
    generation: int | None = None
    """The generation that it started, if it is a restore."""
    lost_time_s: float | None = None
    """Waiting and recomputing. Set in reports; None if an earlier incident's figure includes it."""
    recomputed_step_count: int = 0
    recomputed_time_s: float = 0.0
    """The part of `lost_time_s` in which training was not paused."""
    is_rewind: bool = False
    """Whether `generation` continues from memory, so that no surviving worker computes again."""


class GenerationSpan(msgspec.Struct):
    """The steps that the shards applied in one generation, and the Unix times of the closes."""

    first_step: int
    stop_step: int
    first_time: float
    last_time: float
    first_times: dict[int, float] = {}
    """By step, for those that a rewind can have undone."""


class StepHistory(msgspec.Struct):
    generations: dict[int, GenerationSpan] = {}
    long_steps: dict[tuple[int, int], tuple[float, float]] = {}
    """The duration in seconds and the end time of the longest steps, by generation and step."""
    baseline_ms: float = math.inf
    """Follows the shortest recent steps."""
    close_times: StepSeries = msgspec.field(
        default_factory=lambda: StepSeries(1, 400, keeps_maximum=True)
    )

    def add_step(self, event: StepClosed, time: float) -> None:
        span = self.generations.get(event.generation)
        if span is None:
            span = self.generations[event.generation] = GenerationSpan(event.step, 0, time, time)
        if event.step >= span.stop_step:
            span.stop_step, span.last_time = event.step + 1, time
            if len(span.first_times) <= MAX_REWIND_STEP_COUNT:
                span.first_times[event.step] = time
            self.close_times.add_maximum(event.step, "time", time)
            if event.interval_ms:
                self.baseline_ms = min(self.baseline_ms * 1.002, event.interval_ms)
        elif event.step < span.first_step:
            span.first_step, span.first_time = event.step, time
        if event.interval_ms and event.interval_ms > LONG_STEP_FACTOR * self.baseline_ms:
            key, step = (event.generation, event.step), (event.interval_ms / 1000, time)
            self.long_steps[key] = max(self.long_steps.get(key, step), step)
            if len(self.long_steps) > MAX_LONG_STEP_COUNT:
                ranked = sorted(self.long_steps.items(), key=lambda item: item[1])
                self.long_steps = dict(ranked[MAX_LONG_STEP_COUNT // 4 :])

    def estimate_times(self, *steps: int) -> list[float]:
        """Return when `steps` last closed; nothing for a summary that lacks the times."""
        series = self.close_times
        if not series.buckets:
            return []
        last_steps = np.array(series.get_first_steps()) + series.bucket_width - 1
        return np.interp(steps, last_steps, series.to_array()[1].ravel()).tolist()

    def _is_superseded(self, generation: int, time: float) -> bool:
        """A server that was paused or cut off can close a step after the rollback."""
        return any(n > generation and s.first_time < time for n, s in self.generations.items())

    def get_end_time(self, generation: int, usual_s: float) -> float:
        span = self.generations[generation]
        if not self._is_superseded(generation, span.last_time):
            return span.last_time
        duration_s, _ = self.long_steps.get((generation, span.stop_step - 1), (usual_s, 0))
        return span.last_time - duration_s + usual_s

    def find_delays(self, usual_s: float, pauses: Pauses) -> list[list[float]]:
        """Return the start time, end time and lost seconds of each run of long steps."""
        runs: list[list[float]] = []
        for start, end in sorted(
            (end - duration_s, end)
            for (generation, _), (duration_s, end) in self.long_steps.items()
            if duration_s - pauses.measure_overlap(end - duration_s, end)
            > LONG_STEP_FACTOR * usual_s
            and not self._is_superseded(generation, end)
        ):
            if runs and start <= runs[-1][1] + usual_s / 2:
                # One delay can appear in consecutive steps on different shards.
                runs[-1][2] += max(0.0, end - max(start, runs[-1][1]) - usual_s)
                runs[-1][1] = max(runs[-1][1], end)
            else:
                runs.append([start, end, end - start - usual_s])
        return [
            [start, end, max(0.0, lost_s - pauses.measure_overlap(start, end))]
            for start, end, lost_s in runs
        ]


def assign_costs(
    incidents: list[Incident], history: StepHistory, usual_s: float, pauses: Pauses
) -> list[Incident]:
    """Return copies of `incidents` with their costs, by time. `usual_s` is the usual step time."""
    incidents = sorted(map(msgspec.structs.replace, incidents), key=lambda item: item.time)
    if not history.generations:
        return incidents
    times = [incident.time for incident in incidents]

    def select_incidents(start: float, end: float) -> list[Incident]:
        first = bisect.bisect_left(times, start - CLOCK_TOLERANCE_S)
        return incidents[first : bisect.bisect_right(times, end + CLOCK_TOLERANCE_S)]

    for incident in incidents:
        incident.lost_time_s = 0.0
    for start, end, lost_s in history.find_delays(usual_s, pauses):
        causes = [i for i in select_incidents(start, end) if i.lost_time_s is not None]
        for incident in causes:
            total_s = round((incident.lost_time_s or 0) + lost_s, 2)
            incident.lost_time_s = total_s if incident is causes[0] else None
    numbers = sorted(history.generations)
    for restore in incidents:
        if restore.generation is None or restore.generation not in numbers[1:]:
            continue
        number = numbers[numbers.index(restore.generation) - 1]
        previous, end_time = history.generations[number], history.get_end_time(number, usual_s)
        span = history.generations[restore.generation]
        for incident in select_incidents(end_time, span.first_time):
            incident.lost_time_s = incident.lost_time_s or None
        if restore.is_rewind:
            times_by_step = (
                item for item in span.first_times.items() if item[0] <= previous.stop_step
            )
            step, time = max(times_by_step, default=(span.first_step, span.first_time))
            lost_s = time - end_time + (previous.stop_step - step - 1) * usual_s
            restore.lost_time_s = round(max(lost_s, 0.0), 2)
            continue
        restore.recomputed_step_count = max(0, previous.stop_step - span.first_step)
        downtime_s = max(0.0, span.first_time - end_time - usual_s)
        restore.recomputed_time_s = round(restore.recomputed_step_count * usual_s, 2)
        restore.lost_time_s = round(downtime_s + restore.recomputed_time_s, 2)
    return incidents


def assign_final_cost(
    incidents: list[Incident], history: StepHistory, usual_s: float, end_time: float
) -> None:
    """Count the time up to the job's end if no step has followed the loss of a node."""
    if not history.generations:
        return
    step_time = history.get_end_time(max(history.generations), usual_s)
    for incident in incidents:
        if incident.time > step_time - CLOCK_TOLERANCE_S and _LOSS_TEXT in incident.description:
            if end_time - incident.time > LONG_STEP_FACTOR * usual_s + CLOCK_TOLERANCE_S:
                lost_s = (incident.lost_time_s or 0) + end_time - step_time - usual_s
                incident.lost_time_s = round(lost_s, 2)
            return


def format_cost(incidents: list[Incident]) -> str:
    lost_s = sum(incident.lost_time_s or 0 for incident in incidents)
    recomputed_s = sum(incident.recomputed_time_s for incident in incidents)
    if not (step_count := sum(incident.recomputed_step_count for incident in incidents)):
        return f"{format_seconds(lost_s)} paused"
    return (
        f"{format_seconds(lost_s)} lost: {format_seconds(max(0, lost_s - recomputed_s))} paused, "
        f"and {format_seconds(recomputed_s)} for {step_count} steps recomputed"
    )


def format_incident(incident: Incident) -> str:
    cost = f" ({format_cost([incident])})" if incident.lost_time_s else ""
    return f"{format_clock_time(incident.time)}: {incident.description}{cost}"


def describe_recovery(event: control_events.GenerationStarted) -> str:
    subject, step = f"generation {event.generation}", event.first_step
    if event.is_rewind:
        return f"{subject} continued from step {step} without a rollback: {event.reason}"
    cause = f"; a rollback was needed: {event.rollback_cause}" if event.rollback_cause else ""
    return f"{subject} resumed from step {step}: {event.reason}{cause}"


def describe_incident(event: object, node: str) -> str | None:
    """Describe an event that `node` logged, if it is an incident whatever the job's state."""
    match event:
        case control_events.HostRefused():
            return f"refused a host: {event.reason}"
        case control_events.NodeLost():
            return f"{event.name}{_LOSS_TEXT}{event.reason}"
        case control_events.RecoveryBlocked():
            return f"cannot start training yet: {event.reason}"
        case control_events.CheckpointDelayed():
            return f"checkpoint {event.step} is delayed: {event.reason}"
        case control_events.StoreFailed():
            return f"the store of {event.server or node} failed: {event.reason}"
        case control_events.SlowServerDetected():
            return f"{event.name} is slow ({event.cause}): {event.reason}"
        case control_events.PlacementChanged():
            return f"placement {event.epoch} took effect without a rollback: {event.reason}"
        case control_events.HandoverCancelled():
            return f"the handover of shard {event.shard} was cancelled: {event.reason}"
        case control_events.StandbyCopyChanged(step=None):
            return f"{node} lacks the memory for the standby copy of shard {event.shard}"
        case control_events.WorkerMoved(reason=control_events.DRAIN_REASON):  # Others are frequent.
            hosts = f"from host {event.source_host} to {event.target_host}"
            return f"{event.name} moved {hosts} at step {event.step}"
        case control_events.WorkerMoveCancelled():
            return f"the move of {event.name} to host {event.target_host} failed: {event.reason}"
        case control_events.DrainStarted():
            return f"draining {event.name}"
        case control_events.ServerDrained():
            return f"{event.name} is drained"
    return None
