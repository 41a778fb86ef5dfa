"""Promise 7: no batch is trained twice or overweighted, and too few readers stop training."""

import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from ltps.analysis.records import parse_node_index
from ltps.analysis.text import format_names
from ltps.analysis.verification.check import PromiseCheck, PromiseStatus, describe_step
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.masks import create_mask, list_indices
from ltps.logs.base import Event
from ltps.logs.exchange_events import StepClosed, StepsSkipped, WorkerStep
from ltps.logs.training_events import BatchesSkipped, DataEnded, ReadersChanged

WEIGHT_TOLERANCE = 1.01
MIN_UNREAD_STEP_COUNT = 8
"""Beyond the staleness bound. Steps in flight may close after the readers are gone."""


@dataclass(slots=True)
class _Step:
    """Sets of worker indices are bit masks."""

    own_readers: int = 0
    """The workers that trained their own partition."""
    substitutes: tuple[tuple[int, int], ...] = ()
    """The partition and the worker of each other batch."""
    accepted_workers: int = 0
    worker_count: int | None = None
    """The most that any shard counted; None if no shard logged the step."""


@dataclass
class _Generation:
    steps: dict[int, _Step] = field(default_factory=lambda: defaultdict(_Step))
    last_steps: dict[int, int] = field(default_factory=dict)
    """By worker."""
    stop_steps: dict[int, int] = field(default_factory=dict)
    """By worker: the first step for which it had no data."""
    readers: ReadersChanged | None = None
    divisors: dict[int, str] = field(default_factory=dict)
    """A step that used each divisor."""


class SameDataCheck(PromiseCheck):
    number = 7
    title = "Same data"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._generations: dict[int, _Generation] = defaultdict(_Generation)
        self._site_masks: Counter[str] = Counter()
        self._next_steps: dict[tuple[ProcessLog, int, int], int] = {}
        """By log, generation and the log's missing event count."""
        self._skipped_counts: Counter[str] = Counter()

    def check_event(self, log: ProcessLog, event: Event) -> None:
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

    def _advance_worker(self, log: ProcessLog, generation: int, step: int, count: int) -> None:
        key = (log, generation, log.missing_event_count)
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
        generation.last_steps[worker] = max(event.step, generation.last_steps.get(worker, 0))
        self._site_masks[log.header.site] |= 1 << worker
        if event.partition == worker:
            generation.steps[event.step].own_readers |= 1 << worker
        else:
            generation.steps[event.step].substitutes += ((event.partition, worker),)

    def _add_closed_step(self, log: ProcessLog, event: StepClosed) -> None:
        generation = self._generations[event.generation]
        for group in event.messages:
            if group.sender_role == "worker" and group.accepted_chunk_count:
                generation.steps[group.step].accepted_workers |= create_mask(group.senders)
        if event.hop == "shard":
            step = generation.steps[event.step]
            step.worker_count = max(step.worker_count or 0, event.worker_count)
            if event.summed_chunk_count and event.divisor not in generation.divisors:
                generation.divisors[event.divisor] = describe_step(log, event)

    def _check_readers(self, event: ReadersChanged) -> None:
        self._generations[event.generation].readers = event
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
            self._check_unread_partitions(number, generation)
        self._check_weights()
        if self._skipped_counts:
            counts = [f"{n} in site {site}" for site, n in sorted(self._skipped_counts.items())]
            self.notes.append(f"lagging or restarted workers skipped batches: {', '.join(counts)}")
        if self.get_status() != "passed":
            self.notes.append("no logged step applied a gradient")

    def _check_repeated_batches(self, number: int, generation: _Generation) -> None:
        for index, step in generation.steps.items():
            readers = defaultdict(set)
            for partition, worker in step.substitutes:
                readers[partition].add(worker)
                if step.own_readers >> partition & 1:
                    readers[partition].add(partition)
            for partition, workers in readers.items():
                names = [f"worker:{w}" for w in workers if step.accepted_workers >> w & 1]
                if len(names) > 1:
                    self.add_violation(
                        f"generation {number}, step {index}: the batch of partition {partition} "
                        f"was trained twice, by {format_names(names)}"
                    )

    def _check_unread_partitions(self, number: int, generation: _Generation) -> None:
        """Look for consecutive closed steps that lack the same unfinished partitions."""
        settings = self.history.get_settings(number)
        count, limit = settings.cluster.worker_count, settings.sync.loss_limit
        # The evicted workers may reach the limit, and so may the late ones among the rest.
        min_read_count = (1 - limit) ** 2 * count
        absent = generation.readers.absent.values() if generation.readers else ()
        absent_mask = create_mask((index, index) for index in itertools.chain(*absent))
        window: list[_Step] = []
        for index, step in sorted(generation.steps.items()):
            is_short = step.worker_count is not None and step.worker_count < min_read_count
            window = [*window, step] if is_short and (step.own_readers or step.substitutes) else []
            if len(window) < settings.sync.staleness_bound + MIN_UNREAD_STEP_COUNT:
                continue
            # A finished worker that restarts is absent until it finds the end of its data again.
            finished_mask = create_mask(
                (worker, worker) for worker, stop in generation.stop_steps.items() if stop <= index
            )
            unfinished_mask = absent_mask & ~finished_mask | create_mask(
                (worker, worker) for worker, last in generation.last_steps.items() if last > index
            )
            read_mask = self._find_read_partitions(window, settings.data.scope)
            unread = list_indices(unfinished_mask & ~read_mask)
            if count - len(unread) < min_read_count:
                self.add_violation(
                    f"generation {number}: steps {index - len(window) + 1}-{index} were trained "
                    f"while {len(unread)} of {count} partitions had no reader "
                    f"({format_names(map(str, unread))}; loss_limit = {limit:g})"
                )
            window = []

    def _find_read_partitions(self, steps: list[_Step], scope: str) -> int:
        """A worker that substitutes for another reads all partitions of its scope in rotation."""
        mask = 0
        for step in steps:
            mask |= step.own_readers | step.accepted_workers
            if step.substitutes and scope == "global":
                return -1
            for _, worker in step.substitutes:
                mask |= next(site for site in self._site_masks.values() if site >> worker & 1)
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
