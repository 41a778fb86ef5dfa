"""Promise 7: no batch is trained twice or overweighted, and too few readers stop training."""

import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from ltps.analysis.records import parse_node_index
from ltps.analysis.text import format_names
from ltps.analysis.verification.at_most_once import AtMostOnceCheck
from ltps.analysis.verification.check import PromiseCheck, PromiseStatus, describe_step
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.masks import create_mask, list_indices
from ltps.analysis.verification.rewinds import RewindAudit
from ltps.logs.base import Event
from ltps.logs.exchange_events import GradientDiscarded, StepClosed, StepsSkipped, WorkerStep
from ltps.logs.training_events import BatchesSkipped, DataEnded, ReadersChanged

WEIGHT_TOLERANCE = 1.01


@dataclass(slots=True)
class _Step:
    """Sets of worker indices are bit masks."""

    own_readers: int = 0
    """The workers that trained their own partition."""
    substitutes: tuple[tuple[int, ProcessLog], ...] = ()
    """The partition and the worker of each other batch."""
    starting_workers: int = 0
    """Those for which this was the first step of a process, or the first that it skipped."""
    accepted_workers: int = 0
    """By any hop."""
    is_trained: bool = False
    """Whether a shard applied a gradient of this step."""


@dataclass
class _Generation:
    steps: dict[int, _Step] = field(default_factory=lambda: defaultdict(_Step))
    last_steps: dict[ProcessLog, int] = field(default_factory=dict)
    """Of workers."""
    stop_steps: dict[int, int] = field(default_factory=dict)
    """By worker: the first step for which it had no data."""
    readers: ReadersChanged | None = None
    substitution_starts: dict[int, int] = field(default_factory=lambda: defaultdict(int))
    """By step: the unread partitions that the leader assigned to other workers then."""
    divisors: dict[int, str] = field(default_factory=dict)
    """A step that used each divisor."""
    unlisted_step: float = math.inf
    """From which on a hop has summed messages that none of its steps lists."""


def _mask_partitions(by_site: dict[str, list[int]]) -> int:
    return create_mask((index, index) for index in itertools.chain(*by_site.values()))


class SameDataCheck(PromiseCheck):
    number = 7
    title = "Same data"

    def __init__(self, history: History, at_most_once: AtMostOnceCheck) -> None:
        super().__init__(history)
        self._at_most_once = at_most_once
        self._generations: dict[int, _Generation] = defaultdict(_Generation)
        self._rewinds = RewindAudit(history)
        self._site_masks: Counter[str] = Counter()
        self._next_steps: dict[tuple[ProcessLog, int, int], int] = {}
        """By log, generation and the log's missing event count."""
        self._skipped_counts: Counter[str] = Counter()

    def check_event(self, log: ProcessLog, event: Event) -> None:
        self._rewinds.add_event(log, event)
        if isinstance(event, WorkerStep):
            self._add_batch(log, event)
        elif isinstance(event, StepClosed):
            self._add_closed_step(log, event)
        elif isinstance(event, StepsSkipped | BatchesSkipped):
            self._skipped_counts[log.header.site] += event.step_count
            if isinstance(event, StepsSkipped):
                self._advance_worker(log, event.generation, event.first_step, event.step_count)
        elif isinstance(event, DataEnded):
            stop_steps = self._generations[event.generation].stop_steps
            worker = parse_node_index(log.node)
            stop_steps[worker] = min(event.step, stop_steps.get(worker, event.step))
        elif isinstance(event, ReadersChanged):
            self._check_readers(event)
        elif isinstance(event, GradientDiscarded) and not event.is_in_account:
            generation = self._generations[event.generation]
            generation.unlisted_step = min(generation.unlisted_step, event.origin_step)

    def _advance_worker(self, log: ProcessLog, generation: int, step: int, count: int) -> None:
        key = (log, generation, log.missing_event_count)
        if key not in self._next_steps:
            self._generations[generation].steps[step].starting_workers |= 1 << parse_node_index(
                log.node
            )
        if (expected_step := self._next_steps.get(key, step)) < step:
            self.add_violation(
                f"{log.node}, generation {generation}: the batches of steps {expected_step}-"
                f"{step - 1} were neither trained nor counted as skipped"
            )
        self._next_steps[key] = step + count

    def _add_batch(self, log: ProcessLog, event: WorkerStep) -> None:
        self.checked_event_count += 1
        self._advance_worker(log, event.generation, event.step, 1)
        generation, worker = self._generations[event.generation], parse_node_index(log.node)
        generation.last_steps[log] = event.step
        self._site_masks[log.header.site] |= 1 << worker
        if event.partition == worker:
            generation.steps[event.step].own_readers |= 1 << worker
        else:
            generation.steps[event.step].substitutes += ((event.partition, log),)

    def _add_closed_step(self, log: ProcessLog, event: StepClosed) -> None:
        generation = self._generations[event.generation]
        for group in event.messages:
            if group.sender_role == "worker":
                generation.steps[group.step].accepted_workers |= create_mask(group.senders)
        if event.hop == "shard":
            generation.steps[event.step].is_trained |= bool(
                event.worker_count and event.summed_chunk_count
            )
            if event.summed_chunk_count and event.divisor not in generation.divisors:
                generation.divisors[event.divisor] = describe_step(log, event)

    def _check_readers(self, event: ReadersChanged) -> None:
        generation = self._generations[event.generation]
        previous, generation.readers = generation.readers, event
        if previous:
            substituted = _mask_partitions(event.absent) & ~_mask_partitions(event.unread)
            generation.substitution_starts[event.step] |= substituted & _mask_partitions(
                previous.unread
            )
        settings = self.history.get_settings(event.generation)
        unread_count, count = sum(map(len, event.unread.values())), settings.cluster.worker_count
        if unread_count > settings.sync.loss_limit * count and not event.is_waiting:
            self.add_violation(
                f"generation {event.generation}, step {event.step}: {unread_count} of {count} "
                "partitions had no reader, and the coordinator did not wait"
            )

    def check_across_logs(self) -> None:
        for number, generation in sorted(self._generations.items()):
            self._check_repeated_batches(number, generation)
            if self.history.has_settings(number):
                self._check_unread_partitions(number, generation)
        self._check_weights()
        for problem in self._rewinds.check_generations(self._is_unaccepted):
            self.add_violation(problem)
        if count := self._rewinds.uncompared_count:
            self.notes.append(f"{count} rewound shards have no logged checksum to compare with")
        if self._skipped_counts:
            counts = [f"{n} in site {site}" for site, n in sorted(self._skipped_counts.items())]
            self.notes.append(f"lagging or restarted workers skipped batches: {', '.join(counts)}")
        if self.get_status() != "passed":
            self.notes.append("no logged step applied a gradient")

    def _is_unaccepted(self, generation: int, worker: int, step: int) -> bool:
        logs = self.history.list_logs("server:", generation)
        logs += self.history.list_logs("relay:", generation)
        return (
            not self._generations[generation].steps.get(step, _Step()).accepted_workers >> worker
            & 1
            and step < self._generations[generation].unlisted_step
            and self.history.forwarding[generation].has_all_logs(step)
            and self.history.get_servers(generation) <= {log.node for log in logs}
            and all(log.has_end_of(generation) and not log.missing_event_count for log in logs)
        )

    def _check_repeated_batches(self, number: int, generation: _Generation) -> None:
        for index, step in sorted(generation.steps.items()):
            readers = defaultdict(set)
            for partition, log in step.substitutes:
                if not self._is_superseded(generation, log, index):
                    readers[partition].add(parse_node_index(log.node))
                    if step.own_readers >> partition & 1:
                        readers[partition].add(partition)
            for partition, workers in (item for item in readers.items() if len(item[1]) > 1):
                names = [
                    f"worker:{worker}"
                    for worker in workers
                    if self._at_most_once.is_delivered(number, worker, index)
                ]
                if len(names) > 1:
                    self.add_violation(
                        f"generation {number}, step {index}: the batch of partition {partition} "
                        f"was trained twice, by {format_names(names)}"
                    )

    def _is_superseded(self, generation: _Generation, log: ProcessLog, step: int) -> bool:
        """Return whether a successor took over the step. Promise 1 allows it one of the two."""
        is_started = generation.steps[step].starting_workers >> parse_node_index(log.node) & 1
        return (
            bool(is_started)
            and generation.last_steps[log] == step
            and any(
                other.node == log.node and other is not log and last_step >= step
                for other, last_step in generation.last_steps.items()
            )
        )

    def _check_unread_partitions(self, number: int, generation: _Generation) -> None:
        """Find trained steps in which over `loss_limit` of the partitions had no reader."""
        settings, forwarding = self.history.get_settings(number), self.history.forwarding[number]
        count, limit = settings.cluster.worker_count, settings.sync.loss_limit
        scope = (generation.readers and generation.readers.scope) or settings.data.scope
        scopes = {"global": [(1 << count) - 1], "site": list(self._site_masks.values())}
        missed_counts: Counter[int] = Counter()
        # No log shows the step for which a process was admitted if it was lost before its push.
        lost_counts = Counter(
            parse_node_index(log.node)
            for log in self.history.list_logs("worker:")
            if not log.generations
        )
        first_step = self.history.get_first_step(number)  # Every initial worker is its reader.
        violations: list[tuple[int, list[int]]] = []
        for index, step in sorted(generation.steps.items()):
            previous = generation.steps.get(index - 1, _Step())
            # A worker that is lost after one step was the reader of the next.
            mask = step.own_readers | step.accepted_workers | step.starting_workers
            mask |= previous.own_readers | previous.accepted_workers
            has_logs = forwarding.has_all_logs(index) and forwarding.has_all_logs(index - 1)
            is_checkable = has_logs and step.is_trained and index > first_step
            if not is_checkable or count - mask.bit_count() <= limit * count:
                missed_counts.clear()
                continue
            for partition in list_indices(generation.substitution_starts.get(index, 0)):
                del missed_counts[partition]
            mask |= self._find_substituted(
                step, mask, scopes.get(scope, []), missed_counts, settings.sync.prefetch_depth
            )
            unread = list_indices(self._find_unfinished(generation, index) & ~mask)
            admitted = [partition for partition in unread if lost_counts[partition] > 0]
            if len(unread) - len(admitted) > limit * count:
                violations.append((index, unread))
            elif len(unread) > limit * count:
                lost_counts.subtract(admitted)
        if violations:
            index, unread = violations[0]
            self.add_violation(
                f"generation {number}: {len(violations)} steps from step {index} on were trained "
                f"while {len(unread)} of {count} partitions had no reader "
                f"({format_names(map(str, unread))}; loss_limit = {limit:g})"
            )

    def _find_unfinished(self, generation: _Generation, step: int) -> int:
        """A finished worker that restarts is absent until it finds the end of its data again."""
        absent = generation.readers.absent.values() if generation.readers else ()
        workers = {
            index
            for index in itertools.chain(*absent)
            if generation.stop_steps.get(index, math.inf) > step
        }
        workers.update(
            parse_node_index(log.node) for log, last in generation.last_steps.items() if last > step
        )
        return create_mask((index, index) for index in workers)

    def _find_substituted(
        self, step: _Step, readers: int, scopes: list[int], missed_counts: Counter[int], depth: int
    ) -> int:
        """Return the partitions for which the workers of their scope have missed no rotation.

        `missed_counts` has each partition's consecutive steps of absence without a substitute in
        its scope. Workers choose their partition `depth` steps ahead.
        """
        substitutes = create_mask((parse_node_index(log.node),) * 2 for _, log in step.substitutes)
        substitutes |= step.accepted_workers & ~step.own_readers  # Also those without a log.
        workers, mask = readers | substitutes, 0
        for scope in scopes:
            is_missed = readers & scope != 0 and not substitutes & scope
            for partition in list_indices(scope):
                is_absent = not readers >> partition & 1
                missed_counts[partition] = (
                    missed_counts[partition] + 1 if is_missed and is_absent else 0
                )
                if workers & scope and missed_counts[partition] <= scope.bit_count() + depth:
                    mask |= 1 << partition
        return mask

    def _check_weights(self) -> None:
        """A batch's weight is relative to its run's `worker_count`, which a rerun may change."""
        weights = [
            (self.history.get_settings(number).cluster.worker_count / max(1, divisor), number, step)
            for number, generation in self._generations.items()
            for divisor, step in generation.divisors.items()
        ]
        for weight, number, step in weights:
            ratio = weight / min(weights)[0]
            limit = self.history.get_settings(number).sync.loss_limit
            if ratio * (1 - limit) > WEIGHT_TOLERANCE:
                self.add_violation(
                    f"{step}: its batches had {ratio:.2f} times the weight of others "
                    f"(loss_limit = {limit:g})"
                )

    def get_status(self) -> PromiseStatus:
        has_trained = any(generation.divisors for generation in self._generations.values())
        return super().get_status() if has_trained else "not checkable"
