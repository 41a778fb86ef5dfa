"""The control plane of a worker process."""

import math
from collections import deque
from collections.abc import Callable, Mapping

import msgspec
import numpy as np

from ltps.checkpoint.format import CheckpointError
from ltps.checkpoint.replication import PartExchange, PartRangeRequest
from ltps.config.schema import DataScope
from ltps.control import messages
from ltps.control.move_messages import MoveOrder, MoveProgressed
from ltps.control.optimizer_messages import OptimizerSnapshotProvided, OptimizerSnapshotRequested
from ltps.control.placement_messages import DepartureRequested
from ltps.control.reader_messages import PartitionsAssigned, ReaderStatus
from ltps.control.rewind_messages import GradientsOffered, RewindQueried
from ltps.control.script_messages import (
    BuffersProvided,
    BuffersRequested,
    FinalBuffersProvided,
    FinalBuffersRequested,
)
from ltps.control.sequential_messages import (
    BEFORE_FIRST_STEP,
    GenerationEntered,
    SequentialStepsConfirmed,
    SequentialStepsRequired,
)
from ltps.exchange.assignment import Assignment, ExitCode, Outcome, WorkerState
from ltps.exchange.routing import select_routing
from ltps.exchange.worker.retained_steps import RetainedSteps
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId, Priority
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec
from ltps.worker.initial_value_source import InitialValueSource
from ltps.worker.optimizer_snapshots import OptimizerSnapshots
from ltps.worker.rotation import PartitionRotation
from ltps.worker.script_session import ScriptSession
from ltps.worker.speed import DurationWindow
from ltps.worker.step_records import StepRecords

SECOND_TRAINER_MESSAGE = (
    "a job has one Trainer; train all phases in its `with` block, or start another job from this "
    "one's model"
)
SUBSTITUTION_REASON = "has read the partition of an absent worker"
_MAX_CONTROL_STATE_SIZE = 4096
"""A larger state is sent as bulk data, so that it does not delay step boundaries."""
_OFFER_DELAY_TICK_COUNT = 5
"""How long a stopping job waits for the script's state before it uses an offered one."""


class WorkerControl(ScriptSession):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self.assignment: Assignment | None = None
        self.restored_states: dict[int, WorkerState] = {}
        self.optimizer_snapshots = OptimizerSnapshots(context.network)
        self.checkpoint_step: int | None = None
        """The announced step for which this worker has not yet submitted a state."""
        self.flushed_version: int | None = None
        """That of the latest announced checkpoint."""
        self._overdue_step = 0
        self.step: int | None = None
        """Set by the owner: the step that the script is computing."""
        self.has_final_parameters: Callable[[int], bool] = lambda step: True
        """Set by the owner: whether the worker holds the dense parameters of a version."""
        self.needs_shards = False
        """Set by the owner: whether the script may pull rows after the job has finished."""
        self.is_retaining_shards = False
        """Whether the job has finished, and servers keep running because of `needs_shards`."""
        self.is_script_waiting: Callable[[], bool] = lambda: False
        """Set by the owner: whether the script is blocked in a call to this node."""
        self.get_retained_steps: Callable[[], RetainedSteps | None] = lambda: None
        """Set by the owner. None unless the script has begun a step since the latest restore."""
        self.handle_move_order: Callable[[MoveOrder], None] = lambda order: None
        self.script_times, self.probe_times = DurationWindow(), DurationWindow()
        """Filled by the owner; the second one only while this process is a spare."""
        self._rotation: PartitionRotation | None = None
        self._data_scope: DataScope = "worker"
        self.reader_orders = PartitionsAssigned(0, 0, {}, False)
        self._order_term = 0
        """Of the leader that decided `reader_orders.is_waiting`."""
        self.inherited_wait_count = 0
        """How often a new leader has decided on an earlier leader's wait for readers."""
        self._is_loading = False
        self.first_step: int | None = None
        """Of a rejoining worker."""
        self.is_departing = False
        """Whether its host leaves the job, so that it begins no further step."""
        self.is_sequential = False
        self.has_script_started = False
        """Set by the owner: whether a `begin_step` has returned."""
        self._confirmed_generation = self._entered_generation = 0
        self._incomplete_generation = 0
        """The latest one that this worker knows to have lacked a worker at some time."""
        self._unconfirmed_states: list[tuple[WorkerState, bool]] = []
        self.last_jump = (0, 0)
        """Set by the owner; see `SequentialStepsRequired`."""
        self.renormalized_version = (0, 0)
        """Set by the owner: the generation and step whose rows the script has last changed."""
        self._announcement_time = 0.0
        self._is_immediate = False
        self._is_validated = False
        """Whether the announced checkpoint has the best metric, so that it has not diverged."""
        self._sent_states: deque[tuple[WorkerState, bool]] = deque(maxlen=3)
        """Sent again when shard 0 moves, since its old server may have received them too late."""
        self._next_assignment: Assignment | None = None
        """Becomes `assignment` when its restored states arrive."""
        self._announced_step: int | None = None
        self._exchange = PartExchange(context.network, context.executor, self._read_initial_range)
        self._initial_values: InitialValueSource | None = None
        self._final_request: tuple[BuffersRequested, float] | None = None
        """A request that the server of shard 0 has yet to answer, and its time."""
        self._has_finished = False
        self.records = StepRecords(context.network)
        self._deferred_outcome: tuple[Outcome, float] | None = None
        """An outcome, and the time at which it takes effect at the latest."""

    def declare_model(
        self,
        model: ModelSpec,
        initial_values: Mapping[str, np.ndarray],
        data_scope: DataScope,
        initial_state: WorkerState | None = None,
    ) -> None:
        """Until a checkpoint is saved, `initial_values` is kept for rollbacks, without a copy."""
        if messages.ModelDeclared in self._persistent_messages:
            raise RuntimeError(SECOND_TRAINER_MESSAGE)
        if self.saved_step is None:
            layout = Layout.from_config(model, self._context.config)
            self._initial_values = InitialValueSource(layout, initial_values, initial_state)
        self.restrict_data_scope(model, data_scope)

    def restrict_data_scope(self, model: ModelSpec, data_scope: DataScope) -> None:
        self._data_scope = data_scope
        self._send_persistent(messages.ModelDeclared(model, data_scope))
        self._create_rotation()

    def require_sequential_steps(self, step: int) -> None:
        if not self.is_sequential:
            self.is_sequential = True
            self._send_persistent(SequentialStepsRequired(step, self.last_jump))
            self._send_persistent(GenerationEntered(self._entered_generation))

    def inherit_confirmation(self, generation: int, sequential_step: int) -> None:
        """The successor in a planned move gets its source's state, and so misses no step."""
        self.last_jump, self._confirmed_generation = (generation, BEFORE_FIRST_STEP), generation
        self.require_sequential_steps(sequential_step)

    def send_move_report(self, report: MoveProgressed) -> None:
        self._send_to_leader(report)

    def _get_script_time(self) -> float:
        return (self.script_times if self.identity else self.probe_times).compute_mean()

    @property
    def is_awaiting_confirmation(self) -> bool:
        """Whether a further rollback may be needed, so that this worker must not train yet."""
        may_have_gap = self._generation in (self._incomplete_generation, self.last_jump[0])
        return (may_have_gap or not self.has_script_started) and self._is_unconfirmed()

    def enter_generation(self) -> None:
        if self._entered_generation != self._generation:
            self._entered_generation = self._generation
            if self.is_sequential:
                self._send_persistent(GenerationEntered(self._generation))

    def request_buffers(self, request: BuffersRequested) -> None:
        """Once the job has finished, the other workers may have exited or trained further."""
        if self.job_outcome and self.assignment:
            self.buffer_reply, self._final_request = None, (request, self._clock.now)
            message = FinalBuffersRequested(self.saved_step or 0)
            self._network.send_message(self.assignment.shard_servers[0].peer_id, message)
        else:
            self.enter_generation()  # A restarted worker cannot reply before the confirmation.
            super().request_buffers(request)

    def _end_final_request(self, buffers: bytes | None) -> None:
        if self._final_request:
            self.buffer_reply = BuffersProvided(self._final_request[0], buffers)
            self.lacks_exported_buffers, self._final_request = buffers is None, None

    def _is_unconfirmed(self) -> bool:
        return self.is_sequential and self._confirmed_generation != self._generation

    def get_wait_step(self) -> float:
        """Return the first step that lacks readers; infinite if training does not wait."""
        orders = self.reader_orders
        if orders.generation > self._generation:  # A rollback has replaced this generation.
            return 0
        if orders.is_waiting is False or orders.generation != self._generation:
            return math.inf
        return orders.stop_step or 0

    def must_wait_for_readers(self, step: int) -> bool:
        """`may_rejoin` covers one step: a later one can need a worker that is not admitted yet."""
        is_rejoining = self.reader_orders.may_rejoin and self._is_loading and self.step is None
        return step >= self.get_wait_step() + is_rejoining

    @property
    def is_initial_worker(self) -> bool:
        return bool(self.assignment and self._network.peer_id in self.assignment.initial_workers)

    def get_partition(self, script_generation: int | None, step: int) -> int:
        """An interrupted step makes no choice, which would keep a worker from rejoining."""
        if (rotation := self._rotation) is None or self.identity is None:
            raise RuntimeError("a partition was requested before the first assignment")
        is_current = script_generation == self.script_generation
        return rotation.get_partition(step) if is_current else self.identity.index

    def record_step_start(self, step: int) -> None:
        if self._rotation:
            self._rotation.discard_choices(step)

    def report_first_step(self, step: int | None, version: int) -> None:
        """Let the other workers train up to the `step` at which this one rejoins.

        If the shards reach a later `version` without it, that shows that it is still running.
        """
        step = step if self.first_step is None else max(self.first_step, version)
        if self._is_loading and step != self.first_step:
            self.first_step = step
            self._report_reader_status()

    def end_loading(self) -> None:
        """Report that this worker, if it has rejoined, reads its partition from now on."""
        if self._is_loading:
            self._is_loading = False
            self._report_reader_status()

    def is_flushed(self, version: int) -> bool:
        """Return whether a checkpoint may be taken at `version`, which must then be complete."""
        is_overdue = (self.saved_step or 0) < self._overdue_step
        return version == self.flushed_version or self._reply.is_stopping or is_overdue

    def submit_state(self, state: WorkerState) -> None:
        if self.checkpoint_step is not None and state.step >= self.checkpoint_step:
            self.checkpoint_step = None
        self._send_state(state, is_final=False)

    def report_finished(self, state: WorkerState) -> None:
        if self.assignment:
            self._has_finished = True
            earlier_states = [item for item, _ in self._sent_states]
            if self.identity and self.identity.index in self.restored_states:
                earlier_states.append(self.restored_states[self.identity.index])
            has_new_rows = self.renormalized_version == (self._generation, state.step)
            # A shard may have taken its snapshot for a checkpoint that awaits this state.
            has_changed = has_new_rows or any(
                item.step == state.step and item.buffers != state.buffers for item in earlier_states
            )
            self._send_state(state, is_final=True)
            self.offers.add_offer(self.script_generation, state.step, lambda: state)
            # A worker that joins after the last step has only its restored, older state.
            step = max(state.step, self.step or 0)
            self._send_persistent(messages.WorkerFinished(self._generation, step, has_changed))

    def report_failure(self, exit_code: ExitCode, reason: str) -> None:
        if self.is_successor:  # The worker that it was to succeed continues.
            self.leave_job(reason)
            return
        is_state_valid = exit_code in (ExitCode.STOP_TIME, ExitCode.TERMINATED, ExitCode.FAILED)
        should_save = is_state_valid and self.job_outcome is None
        self.request_stop(exit_code, reason, should_save)
        if not should_save:
            deadline = self._clock.now + self._context.config.cluster.stall_timeout_s
            self._deferred_outcome = Outcome(ExitCode(exit_code), reason), deadline

    def leave_job(self, reason: str) -> None:
        """Make the launcher restart this process, unless the job has ended."""
        if self.job_outcome is None and self._deferred_outcome is None:
            self._set_outcome(Outcome(ExitCode.EVICTED, reason))

    def poll(self, now: float) -> float:
        timer = super().poll(now)
        if self.assignment and self.identity and not self._is_unconfirmed():
            self.records.send_records(self.assignment, self.identity)
        timeout_s = self._context.config.cluster.stall_timeout_s
        if self._final_request and self._clock.now - self._final_request[1] > timeout_s:
            self._end_final_request(None)  # No recovery replaces a server of a finished job.
        if self.checkpoint_step is not None:
            self._submit_offered_state(self.checkpoint_step)
        if self._deferred_outcome and self.outcome is None:
            outcome, deadline = self._deferred_outcome
            if outcome.exit_code == ExitCode.FINISHED and self._has_stale_parameters():
                deadline += timeout_s  # The script's final code must not run with them.
                reason = f"a worker did not receive the final parameters within {timeout_s:g} s"
                outcome = Outcome(ExitCode.FAILED, reason)
            is_ready = self.job_outcome is not None and not self._needs_parameters()
            self.is_retaining_shards = (
                is_ready and self.needs_shards and outcome.exit_code == ExitCode.FINISHED
            )
            if (is_ready or self._clock.now > deadline) and not self.is_retaining_shards:
                self._send_persistent(messages.EndAcknowledged())
                self._set_outcome(outcome)
        if self.assignment:
            self.optimizer_snapshots.send_pending(
                self.assignment, self.script_generation, self._has_finished
            )
        return timer

    def _submit_offered_state(self, step: int) -> None:
        """Answer an announcement that the script cannot answer in time."""
        is_stopping = self._reply.is_stopping
        delay_s = _OFFER_DELAY_TICK_COUNT * self._clock.tick_interval_s
        is_late = self._clock.now - self._announcement_time > delay_s
        if not (self._is_immediate or (is_stopping and is_late and (self.job_step or 0) > step)):
            return
        if self.optimizer_snapshots.is_behind(self.script_generation, step):
            return
        if state := self.offers.encode_state(self.script_generation, step, self._is_validated):
            self.checkpoint_step = None
            self._send_state(state, is_final=False)

    def _create_rotation(self) -> None:
        if self.assignment and self.identity:
            sites = self.assignment.partition_sites
            self._rotation = PartitionRotation(self.identity.index, sites, self._data_scope)
            self._report_reader_status()

    def _report_reader_status(self) -> None:
        partitions = self.reader_orders
        generation, number = partitions.generation, partitions.number
        if self._rotation and generation == self._generation:
            stop_steps = self._rotation.set_substitutions(partitions.substitutions)
            status = ReaderStatus(generation, number, stop_steps, self._is_loading, self.first_step)
        else:  # The coordinator may withhold the assignment until it has this acknowledgment.
            status = ReaderStatus(generation, number, {}, is_loading=True)
        self._send_to_leader(status)

    def _is_script_waiting(self) -> bool:
        return self.is_script_waiting()

    def _check_leader_timeout(self) -> None:
        """After the last step, a script in the `with` block may still need the coordinator."""
        is_stalled = (
            self._clock.now - self._reply_time > self._context.config.cluster.stall_timeout_s
        )
        if is_stalled or not self.is_retaining_shards:
            super()._check_leader_timeout()

    def _needs_parameters(self) -> bool:
        is_rounded = self._context.config.transport.encoding == "compact"
        version = (self.saved_step or 0) + is_rounded  # See `Owner.publish_final_values`.
        return (
            self._has_finished
            and self.job_outcome is not None
            and self.job_outcome.exit_code == ExitCode.FINISHED
            and not self._has_weights(version)
        )

    def _has_stale_parameters(self) -> bool:
        return self._needs_parameters() and not self._has_weights(self.saved_step or 0)

    def _has_weights(self, version: int) -> bool:
        snapshots, saved_step = self.optimizer_snapshots, self.saved_step or 0
        has_own_weights = snapshots.request_final_weights(self._generation, saved_step)
        return has_own_weights and self.has_final_parameters(version)

    def _defer_outcome(self, outcome: Outcome) -> None:
        self._deferred_outcome = (outcome, self._clock.now + 2 * self._clock.failure_timeout_s)

    def _get_steps(self) -> tuple[int, int] | None:
        return None if self.step is None else (self.step, self.step)

    def _select_probed_servers(self) -> list[Peer]:
        if (placement := self._assignments.placement) is None:
            return super()._select_probed_servers()
        servers = [peer for peer in placement.servers if peer.site == self._context.site]
        for routing in placement.routings:
            servers += routing.shard_servers[
                : 1 if self._context.site in routing.aggregators else None
            ]
        return servers

    def _handle_tick(self) -> None:
        if self.saved_step is not None:
            self._initial_values = None

    def _handle_leader_message(self, message: Message) -> None:
        if isinstance(message, messages.CheckpointAnnounced):
            self.flushed_version = message.checkpoint_id.step
            self._overdue_step = self.flushed_version if message.is_overdue else 0
        match message:
            case messages.AssignmentChanged():
                self._change_assignment(self._assignments.apply_change(message))
                self._update_probed_servers()
            case messages.CheckpointAnnounced() if self._next_assignment:
                self._announced_step = message.checkpoint_id.step
            case messages.CheckpointAnnounced():
                self.checkpoint_step = message.checkpoint_id.step
                self._announcement_time, self._is_immediate = self._clock.now, message.is_immediate
                self._is_validated = message.score is not None
                # All workers must answer before the means that follow the announcement.
                self._submit_offered_state(self.checkpoint_step)
            case RewindQueried():
                self._send_to_leader(self._offer_gradients(message.generation))
            case MoveOrder():
                self.handle_move_order(message)
            case DepartureRequested():
                self.is_departing = True
            case PartitionsAssigned():
                self._handle_reader_orders(message)
            case SequentialStepsRequired():
                self.require_sequential_steps(message.step)
            case SequentialStepsConfirmed():
                self._confirmed_generation = message.generation
                states, self._unconfirmed_states = self._unconfirmed_states, []
                for state, is_final in states:
                    self._send_state(state, is_final)
            case messages.EndJob():
                self._defer_outcome(message.outcome)
            case _:
                super()._handle_leader_message(message)

    def _handle_reader_orders(self, orders: PartitionsAssigned) -> None:
        previous = self.reader_orders
        if orders.keeps_substitutions and orders.generation == previous.generation:
            substitutions = orders.substitutions | previous.substitutions
            orders = msgspec.structs.replace(orders, substitutions=substitutions)
        if orders.is_waiting is None and orders.generation == previous.generation:
            orders = msgspec.structs.replace(
                previous, number=orders.number, substitutions=orders.substitutions
            )
        elif self._order_term != self._reply.term:
            self._order_term = self._reply.term
            self.inherited_wait_count += previous.is_waiting is not False
        self.reader_orders = orders
        self._report_reader_status()

    def _handle_peer_message(self, source: PeerId, message: Message) -> None:
        if isinstance(message, FinalBuffersProvided):
            self._end_final_request(message.buffers)
        elif isinstance(message, OptimizerSnapshotRequested | OptimizerSnapshotProvided):
            self.optimizer_snapshots.handle_message(source, message)
        elif not isinstance(message, messages.WorkerStatesReply):
            self._exchange.handle_message(source, message)
        elif self._next_assignment and self._next_assignment.generation == message.generation:
            self.restored_states, self.step, assignment = (
                _spread_shared_state(message.states),
                None,
                self._next_assignment,
            )
            self._begin_generation(message.generation, assignment.first_step)
            self._reset_generation(assignment)
            self.records.begin_generation(None)
            if self.lacks_record:
                self._set_last_jump(assignment.first_step)
            if not self.has_script_started:
                self.enter_generation()
            self._create_rotation()

    def _reset_generation(self, assignment: Assignment) -> None:
        self.assignment, self._next_assignment = assignment, None
        self.checkpoint_step = self._announced_step
        self._unconfirmed_states.clear()
        self._sent_states.clear()
        self._has_finished = self._is_immediate = self._is_validated = False
        self._is_loading, self.first_step = not (self.is_initial_worker or self.is_successor), None

    def _set_last_jump(self, step: int) -> None:
        self.last_jump = self._generation, step
        requirement = self._persistent_messages.get(SequentialStepsRequired)
        if isinstance(requirement, SequentialStepsRequired):
            self._send_persistent(SequentialStepsRequired(requirement.step, self.last_jump))

    @property
    def lacks_record(self) -> bool:
        """Whether this successor in a rewind has only the state of an earlier checkpoint."""
        rewind = self.assignment.rewind if self.assignment and self.is_initial_worker else None
        return bool(rewind and self.identity and self.identity.index not in rewind.record_servers)

    def _offer_gradients(self, generation: int) -> GradientsOffered:
        if (steps := self.get_retained_steps()) is None:
            return GradientsOffered(generation, 0)
        if self._rotation and (step := self._rotation.find_last_substitution()) is not None:
            steps.exclude_step(step, SUBSTITUTION_REASON)
        steps.pin_steps()
        (first_step, last_step), reason = steps.get_step_range(), steps.gap_reason
        if self.is_awaiting_confirmation:
            last_step, reason = -1, "may have missed a step that the script's state depends on"
        return GradientsOffered(
            generation,
            self._generation,
            first_step,
            last_step,
            self.first_repeatable_step,
            self.records.problem,
            reason,
            self.optimizer_snapshots.get_version(),
        )

    def _follow_rewind(self, assignment: Assignment) -> bool:
        """Return False if the script must restore its state instead."""
        offer, rewind = self._offer_gradients(assignment.generation), assignment.rewind
        if not (rewind and offer.source_generation):
            return False
        if not (
            offer.source_generation == rewind.source_generation
            and offer.covers_step(assignment.first_step)
            and self._network.peer_id in assignment.initial_workers
        ):
            self.leave_job(f"it cannot continue from step {assignment.first_step}")
            return True
        has_jumped = self.last_jump[0] == self._generation and not self.is_sequential
        self._announced_step = None
        self._continue_generation(assignment.generation)
        self._reset_generation(assignment)
        self.records.begin_generation(assignment.first_step)
        if has_jumped:
            self._set_last_jump(self.last_jump[1])
        self.enter_generation()
        if self._rotation:
            self._rotation.set_substitutions({})
        self._report_reader_status()
        return True

    def _record_absence(self, assignment: Assignment) -> None:
        earlier = self._next_assignment or self.assignment or assignment
        if (
            assignment.worker_summary.count < len(assignment.partition_sites)
            or self._network.peer_id not in assignment.initial_workers
            or (
                earlier.generation == assignment.generation
                and earlier.worker_summary != assignment.worker_summary
            )
        ):
            self._incomplete_generation = assignment.generation

    def _change_assignment(self, assignment: Assignment) -> None:
        is_rewound = assignment.generation > self._generation and self._follow_rewind(assignment)
        self._record_absence(assignment)
        if is_rewound:
            return
        if assignment.generation == self._generation:
            previous, self.assignment = self.assignment, assignment
            if previous and previous.shard_servers[0] != assignment.shard_servers[0]:
                self._network.add_peer(assignment.shard_servers[0])
                self._repeat_states()
        elif assignment.generation > self._generation and self.identity:
            previous, self._next_assignment = self._next_assignment, assignment
            if previous is None or previous.generation != assignment.generation:
                self._announced_step = previous = None
            if previous is None or previous.shard_servers[0] != assignment.shard_servers[0]:
                server, index = assignment.shard_servers[0], self.identity.index
                is_initial = self.identity.peer_id in assignment.initial_workers
                if is_initial and assignment.rewind:
                    server = assignment.rewind.record_servers.get(index, server)
                request = messages.WorkerStatesRequest(assignment.generation, index, is_initial)
                self._network.add_peer(server)
                self._network.send_message(server.peer_id, request)

    def _repeat_states(self) -> None:
        """Send the recent states again, except those before the one of the saved checkpoint."""
        states, saved_step = list(self._sent_states), self.saved_step or 0
        min_step = max((state.step for state, _ in states if state.step <= saved_step), default=0)
        self._sent_states.clear()
        for state, is_final in states:
            if is_final or state.step >= min_step:
                self._send_state(state, is_final)

    def _send_state(self, state: WorkerState, is_final: bool) -> None:
        if self.assignment is None or self.identity is None:
            raise RuntimeError("a worker state was submitted before the first assignment")
        state = self.optimizer_snapshots.attach_snapshot(self.script_generation, state)
        if self.identity.index:
            state = msgspec.structs.replace(state, shared_state=b"")
        if self._is_unconfirmed():
            self._unconfirmed_states.append((state, is_final))
            return
        self._sent_states.append((state, is_final))
        is_large = state.get_byte_count() > _MAX_CONTROL_STATE_SIZE
        server = select_routing(self.assignment.routings, state.step).shard_servers[0]
        self._network.add_peer(server)
        self._network.send_message(
            server.peer_id,
            messages.WorkerStateSubmitted(self._generation, self.identity.index, state, is_final),
            Priority.BULK if is_large else Priority.CONTROL,
        )

    def _read_initial_range(self, request: PartRangeRequest) -> tuple[int, bytes]:
        if (source := self._initial_values) is None or self.identity is None:
            raise CheckpointError(f"initial values were released after step {self.saved_step}")
        return source.read_range(request, self.identity.index)


def _spread_shared_state(states: dict[int, WorkerState]) -> dict[int, WorkerState]:
    data = max((state.shared_state for state in states.values()), key=len, default=b"")
    return {key: msgspec.structs.replace(item, shared_state=data) for key, item in states.items()}
