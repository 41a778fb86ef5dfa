"""Checks the promises on the values that shards hold and workers receive."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from ltps.config.schema import JobConfig
from ltps.control.rewind_messages import MAX_REWIND_STEP_COUNT
from ltps.exchange.assignment import ExitCode, WorkerState
from ltps.link.interfaces import Peer, PeerId
from ltps.logs.base import Event
from ltps.logs.control_events import CheckpointSaved, GenerationStarted, ShardActivated
from ltps.logs.exchange_events import StepClosed
from ltps.server.node import ServerNode
from ltps.simulation.batch_oracle import Batch, BatchOracle
from ltps.simulation.checkpoint_oracle import CheckpointOracle
from ltps.simulation.counter_oracle import CounterOracle
from ltps.simulation.process import SimulatedProcess
from ltps.simulation.value_history import ValueHistory
from ltps.simulation.workload import EMBEDDING_SEGMENT, Cell, CountingWorkload
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values
from ltps.tensors.shard_state import ShardState
from ltps.worker.node import StepStart, WorkerNode

ALL_ROWS = range(2**62)
EXACT_TOLERANCE = 1e-5
QUANTIZED_TOLERANCE = 0.004
"""Half a level of int8."""


@dataclass
class _Generation:
    batches: BatchOracle
    counters: CounterOracle
    histories: dict[int, ValueHistory]
    first_step: float = math.inf
    versions: dict[int, int] = field(default_factory=dict)
    closed_steps: dict[int, StepClosed] = field(default_factory=dict)
    servers: dict[int, PeerId] = field(default_factory=dict)
    frozen_versions: dict[tuple[int, PeerId], int] = field(default_factory=dict)
    """By shard and previous owner, which may still hold it, but never change it."""
    moved_shards: set[int] = field(default_factory=set)
    members: dict[PeerId, list[Peer]] = field(default_factory=dict)
    """The workers of each server's assignment."""


class Oracle:
    def __init__(
        self, config: JobConfig, workload: CountingWorkload, report_violation: Callable[[str], None]
    ) -> None:
        self.workload = workload
        self.counts: Counter[str] = Counter()
        """How much was checked."""
        self.checkpoints = CheckpointOracle(self.counts, report_violation)
        self.worker_sites: dict[int, str] = {}
        self._config = config
        self._report_violation = report_violation
        self._generations: dict[int, _Generation] = {}
        self._finished_workers: dict[PeerId, WorkerNode] = {}
        self._pushes: dict[PeerId, deque[tuple[int, Batch, list[Cell]]]] = defaultdict(
            lambda: deque(maxlen=2 * MAX_REWIND_STEP_COUNT)
        )
        """Each with the latest generation that had to apply it."""
        self._worker_generations: dict[PeerId, int] = {}
        self._is_exact = config.transport.encoding == "fp32"
        self._row_tolerance = EXACT_TOLERANCE if self._is_exact else QUANTIZED_TOLERANCE

    @staticmethod
    def create_worker_state(worker_index: int, step: int) -> WorkerState:
        return WorkerState(step, b"", b"worker %d at step %d" % (worker_index, step))

    def _get_generation(self, number: int) -> _Generation:
        if number not in self._generations:
            sync, layout, options = self._config.sync, self.workload.layout, self.workload.options
            batches = BatchOracle(
                self._config, self.workload, self.worker_sites, self.counts, self._report_violation
            )
            self._generations[number] = _Generation(
                batches,
                CounterOracle(self.workload, sync, batches, self.counts, self._report_violation),
                {
                    DENSE_SEGMENT: ValueHistory(
                        layout, DENSE_SEGMENT, options.weight_row_count, not self._is_exact
                    ),
                    EMBEDDING_SEGMENT: ValueHistory(
                        layout, EMBEDDING_SEGMENT, options.embedding_row_count, False
                    ),
                },
            )
        return self._generations[number]

    def observe_event(self, process: SimulatedProcess, event: Event) -> None:
        match event:
            case StepClosed(hop="shard"):
                self.checkpoints.check_closed_step(event)
                # The event precedes the update, and one poll may close several steps.
                self.observe_shards(process)
                generation = self._get_generation(event.generation)
                generation.closed_steps[event.shard] = event
                members = generation.members[process.peer_id]
                generation.batches.check_closed_step(event.shard, event.step, members)
            case StepClosed(hop="aggregator") if identity := process.endpoint.identity:
                self.observe_shards(process)
                generation = self._get_generation(event.generation)
                members = generation.members[process.peer_id]
                generation.batches.record_aggregation(
                    event.shard, event.step, identity.site, members
                )
            case ShardActivated(shard=shard):
                generation = self._get_generation(event.generation)
                generation.frozen_versions[shard, generation.servers[shard]] = event.step
                generation.servers[shard] = process.peer_id
                generation.moved_shards.add(shard)
            case GenerationStarted():
                self.checkpoints.check_generation(event)
                self.counts["rewinds"] += event.is_rewind
                if event.is_rewind and event.restored_generation is not None:
                    source = self._get_generation(event.restored_generation).counters
                    counters = self._get_generation(event.generation).counters
                    counters.continue_rewound(source, event.first_step)
            case CheckpointSaved():
                self.checkpoints.check_saved_checkpoint(event)

    def observe_shards(self, process: SimulatedProcess) -> None:
        """Record and check the new version of each shard that `process` hosts."""
        if not isinstance(process.node, ServerNode) or not (plane := process.node.data_plane):
            return
        number = plane.assignment.generation
        generation = self._get_generation(number)
        generation.first_step = plane.assignment.first_step
        if (workers := generation.members.get(process.peer_id)) is not plane.assignment.workers:
            generation.members[process.peer_id] = plane.assignment.workers
            for worker in plane.assignment.workers:
                if worker.peer_id in plane.assignment.initial_workers:
                    generation.batches.record_due_worker(worker, plane.assignment.first_step)
            evicted = set(workers or ()).difference(plane.assignment.workers)
            generation.batches.record_evictions(evicted)
            # A server cannot tell whether a relay holds the open step of an evicted worker.
            # That step is the published version, which leads `get_steps` between its stages.
            for worker in evicted if self._config.transport.host_relay else ():
                for shard in plane.get_steps():
                    generation.batches.record_due_worker(worker, plane.get_published_version(shard))
        for version, rows in plane.list_kept_rows():
            if len(positions := np.flatnonzero(rows.plan.groups == EMBEDDING_SEGMENT)):
                values = rows.gather_rows(positions).reshape(len(positions), -1)
                history = generation.histories[EMBEDDING_SEGMENT]
                history.record_values(rows.plan.ids[positions], values, version)
        for shard, version in plane.get_steps().items():
            if generation.servers.setdefault(shard, process.peer_id) != process.peer_id:
                if generation.frozen_versions.get((shard, process.peer_id)) != version:
                    self._report_violation(f"shard {shard} of generation {number} has two servers")
                continue
            if shard in generation.moved_shards:
                generation.moved_shards.remove(shard)
                self.checkpoints.check_moved_state(number, version, plane.states[shard])
            tiles = plane.get_tile_versions(shard)
            if (previous_version := generation.versions.get(shard)) == version:
                if plane.get_published_version(shard) > version:
                    newer_tiles = [rows for rows, item in tiles.items() if item > version]
                    self._record_version(generation, plane.states[shard], version + 1, newer_tiles)
                continue
            self._record_version(generation, plane.states[shard], version, list(tiles))
            generation.versions[shard], state = version, plane.states[shard]
            if previous_version is None:
                self.checkpoints.check_restored_state(number, version, state)
            elif version != previous_version + 1:
                self._report_violation(
                    f"shard {shard} has version {version} after {previous_version}"
                )
            self.checkpoints.record_state(number, version, state)
            generation.counters.observe_state(state, version, generation.closed_steps.get(shard))

    def _record_version(
        self, generation: _Generation, state: ShardState, version: int, tiles: list[range]
    ) -> None:
        for segment, history in generation.histories.items():
            parts = tiles if segment == DENSE_SEGMENT else [ALL_ROWS]
            if rows := [
                row for ids in parts for row in history.record_version(state, version, ids)
            ]:
                self._report_violation(
                    f"a later stage of step {version - 1} changed rows {rows} of segment "
                    f"{segment}, which an earlier one had changed or the next step had read"
                )

    def observe_process(self, process: SimulatedProcess) -> None:
        """Call this after every poll."""
        if not isinstance(node := process.node, WorkerNode):
            self.observe_shards(process)
            return
        assignment, worker = node.control.assignment, node.control.identity
        if not (assignment and worker):
            return
        if node.control.first_step is not None:
            self.record_due_worker(worker, assignment.generation, node.control.first_step)
        if self._worker_generations.get(worker.peer_id) == assignment.generation:
            return
        self._worker_generations[worker.peer_id] = assignment.generation
        pushes, first_number = self._pushes[worker.peer_id], node.control.script_generation
        for index, (number, batch, cells) in enumerate(list(pushes)):
            is_undone = batch.step >= assignment.first_step
            if is_undone and first_number <= number < assignment.generation:
                pushes[index] = assignment.generation, batch, cells
                self._expect_resent_batch(assignment.generation, batch, cells)

    def _expect_resent_batch(self, number: int, batch: Batch, cells: list[Cell]) -> None:
        """A worker that has survived a rewind owes each batch that the shards have undone."""
        self.counts["resent_batches"] += 1
        self._get_generation(number).counters.record_push(batch, cells)
        self.record_read(number, batch.step, [batch.partition])
        self.record_due_worker(batch.worker, number, batch.step + 1)

    def record_due_worker(self, worker: Peer, generation: int, step: int) -> None:
        self._get_generation(generation).batches.record_due_worker(worker, step)

    def record_read(self, generation: int, step: int, partitions: list[int]) -> None:
        self._get_generation(generation).batches.record_read(step, partitions)

    def record_push(self, generation: int, batch: Batch, cells: list[Cell]) -> None:
        self._pushes[batch.worker.peer_id].append((generation, batch, cells))
        self._get_generation(generation).counters.record_push(batch, cells)

    def check_pull(
        self,
        worker: Peer,
        generations: range,
        step: int,
        segment: int,
        rows: Ids,
        values: Values,
    ) -> None:
        histories = [
            item.histories[segment] for key, item in self._generations.items() if key in generations
        ]
        if any(history.has_evicted(step) for history in histories):
            return
        self.counts["pulled_rows"] += len(rows)
        tolerance = EXACT_TOLERANCE if segment == DENSE_SEGMENT else self._row_tolerance
        for history in histories:
            is_stale = np.isin(rows, history.find_stale_rows(rows, values, step, tolerance))
            rows, values = rows[is_stale], values[is_stale]
        if len(rows):
            self._report_violation(
                f"{worker.name} computed step {step} of generation {generations[-1]} with "
                f"rows {rows.tolist()} of segment {segment}, whose values match no version from "
                f"{step} on"
            )

    def check_final_rows(self, worker: Peer, rows: Ids, values: Values) -> None:
        self.counts["final_rows"] += len(rows)
        history = self._generations[max(self._generations)].histories[EMBEDDING_SEGMENT]
        if history.find_stale_rows(rows, values, self.workload.final_step, self._row_tolerance):
            self._report_violation(f"{worker.name} read stale rows after the last step")

    def check_restored_states(self, worker: Peer, start: StepStart) -> None:
        if not start.restored_states:
            self._report_violation(f"{worker.name} got no worker state for step {start.step}")
        for index, state in start.restored_states.items():
            if state != self.create_worker_state(index, state.step) or state.step > start.step:
                self._report_violation(
                    f"{worker.name} got {state} as that of worker {index} for step {start.step}"
                )

    def check_sequential_step(self, worker: Peer, start: StepStart, next_step: int) -> None:
        """Check that `worker` has missed no iteration that changes its state."""
        if start.is_restore:
            state = start.restored_states.get(worker.index)
            is_stateless = start.first_step <= (self.workload.options.sequential_step or 0) + 1
            next_step = start.first_step if is_stateless else state.step if state else 0
        if start.step != next_step:
            self._report_violation(
                f"{worker.name} began step {start.step} with the state of step {next_step}"
            )

    def record_exit(self, process: SimulatedProcess) -> None:
        outcome, node = process.outcome, process.node
        if isinstance(node, WorkerNode) and outcome and outcome.exit_code == ExitCode.FINISHED:
            self._finished_workers[process.peer_id] = node

    def check_finished_job(self, saved_step: int, has_all_workers: bool) -> None:
        """`has_all_workers`: no recent fault can have kept the final parameters from a worker."""
        final_step, number = self.workload.final_step, max(self._generations)
        generation = self._generations[number]
        if saved_step < final_step or set(generation.versions.values()) != {saved_step}:
            self._report_violation(
                f"the job finished with saved step {saved_step} and shard versions "
                f"{generation.versions}, expected {final_step}"
            )
        stop_step: float = math.inf
        for _, item in sorted(self._generations.items(), reverse=True):
            if item.first_step < stop_step:
                item.counters.check_unapplied_increments(set(self._finished_workers), stop_step)
                item.counters.check_partial_batches(min(stop_step, saved_step))
            stop_step = min(stop_step, item.first_step)
        history = generation.histories[DENSE_SEGMENT]
        rows = np.arange(self.workload.options.weight_row_count)
        for node in self._finished_workers.values() if has_all_workers else ():
            # A worker that restarts after the end of its data is not admitted again.
            is_member = node.control.assignment and node.control.assignment.generation == number
            if is_member and history.find_stale_rows(
                rows, node.dense[rows], saved_step, EXACT_TOLERANCE
            ):
                self._report_violation(f"{node.control.identity} lacks the final parameters")
