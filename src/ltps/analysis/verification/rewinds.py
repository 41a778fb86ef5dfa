"""The part of promise 7 on rewinds: each batch is in the model once, although steps were undone."""

from array import array
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from ltps.analysis.records import parse_node_index
from ltps.analysis.text import format_names
from ltps.analysis.verification.history import History, ProcessLog
from ltps.logs.base import Event
from ltps.logs.control_events import GenerationStarted, ShardRewound
from ltps.logs.exchange_events import StepClosed, WorkerStep
from ltps.logs.training_events import BatchesSkipped, DataEnded

RETAINED_VERSION_COUNT = 300
"""More than a rewind can undo."""


@dataclass(slots=True)
class _Pushes:
    """The steps of one worker process in one generation."""

    first_step: int
    stop_step: int
    resent_stop_step: int
    first_missing_count: int
    last_missing_count: int
    """The log's missing event count at the first and the last of them."""
    has_ended: bool = False


@dataclass(slots=True)
class _Versions:
    """The latest consecutive versions of one shard in one process and generation."""

    first_version: int
    checksums: "array[int]" = field(default_factory=lambda: array("q"))

    @property
    def stop_version(self) -> int:
        return self.first_version + len(self.checksums)

    def add_version(self, checksum: int) -> None:
        self.checksums.append(checksum)
        if len(self.checksums) >= 2 * RETAINED_VERSION_COUNT:
            del self.checksums[:RETAINED_VERSION_COUNT]
            self.first_version += RETAINED_VERSION_COUNT


class RewindAudit:
    def __init__(self, history: History) -> None:
        self._history = history
        self._pushes: dict[int, dict[ProcessLog, _Pushes]] = defaultdict(dict)
        """By generation."""
        self._rejoined: set[tuple[ProcessLog, int | None]] = set()
        """Each worker and generation with a logged absence."""
        self._versions: dict[tuple[int, int], dict[ProcessLog, _Versions]] = defaultdict(dict)
        """By generation and shard."""
        self._rewound: dict[int, list[ShardRewound]] = defaultdict(list)
        self.uncompared_count = 0

    def add_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, (WorkerStep, DataEnded)):
            self._add_push(log, event)
        elif isinstance(event, StepClosed):
            if event.dense_checksum is not None:
                self._get_versions(log, event, event.step + 1).add_version(event.dense_checksum)
        elif isinstance(event, ShardRewound):
            self._rewound[event.generation].append(event)
            self._get_versions(log, event, event.step).add_version(event.dense_checksum)
        elif isinstance(event, BatchesSkipped):
            self._rejoined.add((log, event.generation))

    def _add_push(self, log: ProcessLog, event: WorkerStep | DataEnded) -> None:
        step, count = event.step, log.missing_event_count
        if (pushes := self._pushes[event.generation].get(log)) is None:
            pushes = self._pushes[event.generation][log] = _Pushes(step, step, step, count, count)
        pushes.last_missing_count = count
        if isinstance(event, DataEnded):
            pushes.has_ended = True
        else:
            if pushes.first_step == pushes.stop_step:  # `data_ended` precedes a last step.
                pushes.first_step = pushes.resent_stop_step = step
            pushes.stop_step = step + 1
            pushes.resent_stop_step = step + 1 if event.is_resent else pushes.resent_stop_step

    def _get_versions(
        self, log: ProcessLog, event: StepClosed | ShardRewound, version: int
    ) -> _Versions:
        by_log = self._versions[event.generation, event.shard]
        if log not in by_log or by_log[log].stop_version != version:
            by_log[log] = _Versions(version)
        return by_log[log]

    def check_generations(self, is_unaccepted: Callable[[int, int, int], bool]) -> Iterator[str]:
        """`is_unaccepted(generation, worker, step)`: whether the logs show that no hop got it."""
        for number, started in sorted(self._history.generations.items()):
            logs = sorted(self._pushes[number], key=lambda log: (log.node, log.header.incarnation))
            if not started.is_rewind or (source := started.restored_generation) is None:
                pushes = self._pushes[number]
                for log in (x for x in logs if pushes[x].resent_stop_step > pushes[x].first_step):
                    yield f"generation {number} is no rewind, but {log.node} resent a gradient"
                continue
            problems = [*self._check_shards(started, source), *self._check_successors(started)]
            for log in logs:
                problems += self._check_survivor(started, log)
            problems += self._check_earlier_steps(started, source, is_unaccepted)
            for problem in problems:
                yield f"generation {number}, rewind to step {started.first_step}: {problem}"

    def _has_server_logs(self, generation: int) -> bool:
        logs = self._history.list_logs("server:")
        return (
            generation in self._history.generations
            and self._history.get_servers(generation) <= {log.node for log in logs}
            and all(
                log.has_end_of(generation) and not log.missing_event_count
                for log in logs
                if min(log.generations, default=generation) <= generation
            )
        )

    def _check_shards(self, started: GenerationStarted, source: int) -> Iterator[str]:
        step, is_complete = started.first_step, self._has_server_logs(source)
        for rewound in sorted(self._rewound[started.generation], key=lambda item: item.shard):
            spans = self._versions[source, rewound.shard].values()
            checksums = {
                span.checksums[step - span.first_version]
                for span in spans
                if span.first_version <= step < span.stop_version
            }
            subject = f"shard {rewound.shard}"
            if checksums and rewound.dense_checksum not in checksums:
                yield f"{subject} differs from its version {step} of generation {source}"
            elif not checksums and step != self._history.get_first_step(source):
                if is_complete and all(span.stop_version <= step for span in spans):
                    yield f"{subject} had not reached that version in generation {source}"
                else:
                    self.uncompared_count += 1

    def _check_successors(self, started: GenerationStarted) -> Iterator[str]:
        """A later process of the same worker logs its absence, or continues after a move."""
        # No log shows the generation of a process that was lost before its first push.
        lost_nodes = {
            log.node
            for log in self._history.list_logs("worker:")
            if not any(log in pushes for pushes in self._pushes.values())
        }
        for index in started.successors:
            steps = [
                started.first_step
                if pushes.first_missing_count or (log, started.generation) in self._rejoined
                else pushes.first_step
                for log, pushes in self._pushes[started.generation].items()
                if parse_node_index(log.node) == index
            ]
            step = min(steps, default=started.first_step)
            if step < started.first_step or (
                step > started.first_step and f"worker:{index}" not in lost_nodes
            ):
                yield f"the successor of worker:{index} continued at step {step}"

    def _list_earlier_pushes(self, started: GenerationStarted, log: ProcessLog) -> list[_Pushes]:
        """Return those of the generations that `started` continues, newest first."""
        result, number = list[_Pushes](), started.generation
        while (
            (later := self._history.generations.get(number))
            and later.is_rewind
            and later.restored_generation is not None
            and later.restored_generation < number
        ):
            number = later.restored_generation
            result += filter(None, [self._pushes[number].get(log)])
        return result

    def _check_survivor(self, started: GenerationStarted, log: ProcessLog) -> Iterator[str]:
        pushes = self._pushes[started.generation][log]
        earlier = self._list_earlier_pushes(started, log)
        if pushes.last_missing_count != (earlier[-1].last_missing_count if earlier else 0):
            return
        step = started.first_step
        computed_stop = max((item.stop_step for item in earlier), default=pushes.first_step)
        if earlier and pushes.first_step != step:
            yield f"{log.node} continued at step {pushes.first_step}"
        elif computed_stop < min(step, pushes.stop_step) and pushes.stop_step > step:
            yield f"{log.node} never pushed step {computed_stop}"
        elif pushes.has_ended and pushes.stop_step < computed_stop:
            yield f"{log.node} never resent its gradient of step {pushes.stop_step}"
        elif pushes.resent_stop_step < min(computed_stop, pushes.stop_step):
            yield f"{log.node} computed step {pushes.resent_stop_step} a second time"
        # A step that the script was computing at the rewind joins the resent ones.
        elif pushes.resent_stop_step > max(computed_stop + 1, pushes.first_step):
            yield f"{log.node} resent step {pushes.resent_stop_step - 1} before it had computed it"

    def _check_earlier_steps(
        self,
        started: GenerationStarted,
        source: int,
        is_unaccepted: Callable[[int, int, int], bool],
    ) -> Iterator[str]:
        """A late gradient that was still in flight is lost with its generation."""
        if not self._history.has_settings(source):
            return
        bound = self._history.get_settings(source).sync.staleness_bound
        survivors = self._pushes[source].keys() & self._pushes[started.generation].keys()
        for step in range(started.first_step - bound, started.first_step):
            if names := [
                log.node
                for log in survivors
                if self._pushes[source][log].first_step
                <= step
                < self._pushes[source][log].stop_step
                and is_unaccepted(source, parse_node_index(log.node), step)
            ]:
                yield f"no hop had accepted step {step} of {format_names(names)}"
