"""Moves workers to spares inside a running generation (docs/control-protocol.md).

Invariants:
- Every hop holds the successor's first step from before the source may stop there, until it knows
  that the successor is due. So each step has exactly one process of the index.
- Only the source decides: it hands over at the start of that step, or declines. A successor that
  holds a planned step is removed only after a decline.
- Any other loss of either process, or of the leader, ends the generation.
"""

import enum
from dataclasses import dataclass, field

from ltps.control import move_messages as messages
from ltps.control.script_messages import MetricsOffered
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.generation import MOVE_REASON, RunningGeneration
from ltps.coordinator.member import Member, Spare
from ltps.coordinator.slow_workers import MovePolicy, Pairs, get_host_key
from ltps.logs.control_events import DRAIN_REASON, WorkerMoveCancelled, WorkerMoved

_LEAD_STEP_COUNT = 2
"""From the newest version to the held step. The successor announces its rows meanwhile."""
_MIN_REMAINING_STEP_COUNT = 20
_OFFER_TIMEOUT_COUNT = 3
_SPARE_TIMEOUT_COUNT = 3
"""A drain waits this long for a spare, which may be restarting."""


class _Stage(enum.IntEnum):
    PREPARING = enum.auto()
    """The successors' scripts build their models."""
    JOINING = enum.auto()
    """The servers know them, and the scripts run up to their first loop."""
    OFFERING = enum.auto()
    PLANNING = enum.auto()
    """The sources may know the step."""
    PLANNED = enum.auto()


@dataclass(eq=False)
class _Move:
    source: Member
    successor: Member
    phases: dict[messages.MovePhase, int] = field(default_factory=dict)
    """The reported ones, each with its `step`."""
    cancel_reason: str | None = None
    commit_time: float | None = None


@dataclass(eq=False)
class _HostMove:
    """The moves of one host's workers, which all take effect in the same step."""

    moves: list[_Move]
    reason: str
    stage_time: float
    stage: _Stage = _Stage.PREPARING
    step: int = 0
    is_sequential: bool = False

    def has_reached(self, phase: messages.MovePhase) -> bool:
        return all(phase in move.phases for move in self.moves)


class WorkerMover:
    def __init__(self, cluster: Cluster) -> None:
        self.drain_errors: dict[Member, str] = {}
        """By source of a requested move that has failed."""
        self._cluster = cluster
        self._membership = cluster.membership
        self._clock = cluster.clock
        self._policy = MovePolicy(cluster)
        self._generation: RunningGeneration | None = None
        self._host_moves: list[_HostMove] = []
        self._requests: dict[Member, float] = {}
        """The sources to drain, and since when."""
        self._drained_slots: set[object] = set()
        self._selection_time = cluster.clock.now
        self._problem: str | None = None
        """Why no successor can continue the job's script."""

    @property
    def holds_steps(self) -> bool:
        """Whether a placement change must wait."""
        return any(item.stage >= _Stage.OFFERING for item in self._host_moves)

    def request_moves(self, sources: list[Member]) -> None:
        for source in sources:
            self._requests.setdefault(source, self._clock.now)
            self.drain_errors.pop(source, None)

    def is_requested(self, source: Member) -> bool:
        return source in self._requests

    def _send_order(self, member: Member, order: messages.MoveOrder) -> None:
        self._membership.send_message(member, order)

    def handle_report(self, member: Member, message: messages.MoveProgressed) -> None:
        for host_move in self._host_moves:
            for move in host_move.moves:
                if member in (move.source, move.successor):
                    move.phases[message.phase] = message.step
                    if message.phase == "handed_over" and not self._is_lost(move.successor):
                        self._commit_move(host_move, move, message)
                    elif message.phase == "started" and move.commit_time is not None:
                        first_step_s = self._clock.now - move.commit_time
                        self._policy.record_move(move.source, move.successor, first_step_s)
                    elif message.problem:
                        self._problem = message.problem

    def answer_call(self, successor: Member, offer: MetricsOffered) -> None:
        """The other workers passed this call before their first loop."""
        if result := self._cluster.retained_calls.find_first_result(successor.peer.index, offer):
            self._membership.send_message(successor, result)
        else:
            self._problem = "the results of the script's calls before its first loop are lost"

    def _commit_move(
        self, host_move: _HostMove, move: _Move, report: messages.MoveProgressed
    ) -> None:
        assert self._generation
        source, successor, move.commit_time = move.source, move.successor, self._clock.now
        self._membership.assign_index(successor)
        self._generation.swap_workers(source.peer, successor.peer)
        self._send_order(successor, messages.MoveCommitted(report.generation, report.state))
        hosts = source.slot.host_id, successor.slot.host_id
        self._cluster.events.emit(
            WorkerMoved(
                report.generation, host_move.step, source.peer.name, *hosts, host_move.reason
            )
        )

    def update_moves(
        self, generation: RunningGeneration | None, is_ending: bool, is_placement_changing: bool
    ) -> None:
        if generation is not self._generation:
            self._generation, self._problem = generation, None
        if generation is None or generation.move_failure:
            return
        self._policy.step = generation.get_step_range()[1]
        for host_move in self._host_moves:
            if reason := self._find_cancel_reason(host_move, is_ending):
                for move in host_move.moves:
                    self._cancel_move(generation, host_move, move, reason)
            else:
                self._advance_stage(generation, host_move, is_placement_changing)
            host_move.moves = [
                move for move in host_move.moves if not self._end_move(generation, host_move, move)
            ]
        self._host_moves = [item for item in self._host_moves if item.moves]
        if generation.move_failure:
            self._abandon_moves(generation.move_failure)
        elif self._clock.now - self._selection_time >= self._clock.tick_interval_s:
            self._selection_time = self._clock.now
            if not is_ending and generation.is_complete():
                self._start_moves(generation)

    def interrupt_moves(self) -> None:
        """Call this before a recovery, which needs one process per index."""
        if self._generation and self._host_moves:
            reason = self._generation.move_failure = f"a worker {MOVE_REASON}"
            self._abandon_moves(reason)

    def _is_lost(self, member: Member) -> bool:
        return self._membership.is_lost(member.peer.peer_id)

    def _find_cancel_reason(self, host_move: _HostMove, is_ending: bool) -> str | None:
        if is_ending or self._problem:
            return self._problem or "the job is ending"
        for move in host_move.moves:
            source, successor = move.source, move.successor
            if self._is_lost(successor):
                cause = self._membership.eviction_reasons.get(
                    successor.peer.peer_id, "no heartbeat"
                )
                self._block_host(move)
                return f"the spare on host {successor.slot.host_id} was lost: {cause}"
            if self._is_lost(source) or source.finish:
                return f"{source.peer.name} was lost, or has no data left"
        cluster, stage = self._cluster, host_move.stage
        if (
            stage > _Stage.PREPARING
            and host_move.is_sequential != cluster.sequential_steps.is_required
        ):
            return "the script's steps have become dependent on each other"
        timeout_s = cluster.config.cluster.stall_timeout_s
        if stage == _Stage.OFFERING:
            timeout_s = _OFFER_TIMEOUT_COUNT * self._clock.failure_timeout_s
        if stage < _Stage.PLANNING and self._clock.now - host_move.stage_time > timeout_s:
            for move in host_move.moves:
                self._block_host(move)
            return f"the spare was not ready within {timeout_s:g} s"
        return None

    def _block_host(self, move: _Move) -> None:
        hosts, host_id, step = (
            self._policy.failed_hosts,
            move.successor.slot.host_id,
            self._policy.step,
        )
        if not hosts.is_blocked(host_id, step):
            hosts.record_result(host_id, False, step)

    def _cancel_move(
        self, generation: RunningGeneration, host_move: _HostMove, move: _Move, reason: str
    ) -> None:
        if move.cancel_reason is None and move.commit_time is None:
            move.cancel_reason = reason
            if host_move.stage >= _Stage.PLANNING and not self._is_lost(move.source):
                self._send_order(move.source, messages.MoveCancelled(generation.number))

    def _can_join(self, successor: Member, generation: RunningGeneration) -> bool:
        """A path with a smaller MTU would end the generation."""
        is_probed = successor.count_probed_servers() >= len(generation.servers)
        has_mtu = is_probed and successor.chunk_size >= generation.placement.chunk_size
        return has_mtu and self._cluster.connectivity.can_join(successor, generation.servers)

    def _advance_stage(
        self, generation: RunningGeneration, host_move: _HostMove, is_placement_changing: bool
    ) -> None:
        number, stage, order = generation.number, host_move.stage, messages.MoveOrder(0)
        members = [move.successor for move in host_move.moves]
        if stage == _Stage.PREPARING and generation.is_complete():
            if not all(self._can_join(member, generation) for member in members):
                return
            host_move.is_sequential = self._cluster.sequential_steps.is_required
            order = messages.SuccessorAdmitted(number, self._cluster.sequential_steps.required_step)
            generation.add_extra_workers([member.peer for member in members])
        elif stage == _Stage.JOINING and host_move.has_reached("ready"):
            if is_placement_changing:
                host_move.stage_time = self._clock.now
                return
            order = messages.HoldRequested(number, self._policy.step + _LEAD_STEP_COUNT)
        elif stage == _Stage.OFFERING and host_move.has_reached("offered"):
            # A source may have begun the held step, but no later one.
            host_move.step = max(move.phases["offered"] for move in host_move.moves) + 1
            order = messages.MovePlanned(number, host_move.step, host_move.is_sequential)
            members = [move.source for move in host_move.moves]
        elif stage == _Stage.PLANNING and host_move.has_reached("planned"):
            order = messages.MovePlanned(number, host_move.step, host_move.is_sequential)
        else:
            return
        host_move.stage, host_move.stage_time = _Stage(stage + 1), self._clock.now
        for member in members:
            self._send_order(member, order)

    def _end_move(self, generation: RunningGeneration, host_move: _HostMove, move: _Move) -> bool:
        """Return whether `move` has ended."""
        source, phases, name = move.source, move.phases, move.source.peer.name
        if move.commit_time is not None and "started" in phases and "drained" in phases:
            self._remove_process(generation, source, f"{name} has moved to a spare")
            if self._requests.pop(source, None) is not None:
                self._drained_slots.add(source.slot)
            return True
        if "declined" in phases or (move.cancel_reason and host_move.stage < _Stage.PLANNING):
            reason = (
                move.cancel_reason or f"{name} did not begin step {host_move.step} with a batch"
            )
            self._remove_process(generation, move.successor, f"the move of {name} was cancelled")
            self._log_cancellation(move, reason)
            if move.cancel_reason is None:
                self._policy.futile_indexes.record_result(
                    source.peer.index, False, self._policy.step
                )
            return True
        if self._is_lost(source) or ("handed_over" in phases and self._is_lost(move.successor)):
            generation.move_failure = f"{name} {MOVE_REASON}"
        return False

    def _remove_process(self, generation: RunningGeneration, member: Member, reason: str) -> None:
        if member.peer.peer_id in self._membership.members:
            self._send_order(member, messages.MoveEnded(generation.number, reason))
        self._membership.evict_process(member.peer.peer_id, reason)
        generation.remove_extra_worker(member)

    def _log_cancellation(self, move: _Move, reason: str) -> None:
        event = WorkerMoveCancelled(move.source.peer.name, move.successor.slot.host_id, reason)
        self._cluster.events.emit(event)
        if self._requests.pop(move.source, None) is not None:
            self.drain_errors[move.source] = reason

    def _abandon_moves(self, reason: str) -> None:
        """Leave one process per index. The servers keep the others until the generation ends."""
        for move in (move for item in self._host_moves for move in item.moves):
            if move.commit_time is None:
                self._log_cancellation(move, reason)
            else:
                self._membership.evict_process(move.source.peer.peer_id, reason)
                self._requests.pop(move.source, None)
            if "started" not in move.phases:
                self._membership.evict_process(move.successor.peer.peer_id, reason)
        self._host_moves = []

    def _find_problem(self) -> str | None:
        """Return why no worker of this job can move."""
        if self._cluster.config.data.scope == "worker":
            return 'no other host can read its partition, since data.scope = "worker"'
        if self._cluster.model and self._cluster.model.has_worker_optimizers:
            return "the workers run an optimizer, whose state a spare lacks"
        return self._problem

    def _start_moves(self, generation: RunningGeneration) -> None:
        config, policy = self._cluster.config, self._policy
        spares = self._membership.list_spares()
        if not (spares or self._requests):
            return
        busy_hosts = {
            member.slot.host_id
            for item in self._host_moves
            for move in item.moves
            for member in (move.source, move.successor)
        }
        spares = [
            item
            for item in spares
            if item.slot.host_id not in busy_hosts and item.slot not in self._drained_slots
        ]
        if waiting := [item for item in self._requests if item.slot.host_id not in busy_hosts]:
            key = get_host_key(waiting[0])
            self._start_drain([item for item in waiting if get_host_key(item) == key], spares)
            return
        workers = self._membership.get_members("worker")
        remaining_count = (config.job.step_count or float("inf")) - policy.step
        if (
            config.cluster.move_slow_workers
            and remaining_count >= _MIN_REMAINING_STEP_COUNT
            and not self._find_problem()
            # The step of a move waits for the coordinator.
            and not self._membership.detector.was_recently_overloaded()
            and (selection := policy.select_move(workers, spares, busy_hosts))
        ):
            self._add_host_move(*selection)

    def _start_drain(self, sources: list[Member], spares: list[Spare]) -> None:
        first, error = sources[0], self._find_problem()
        if any(self._is_lost(item) or item.finish for item in sources):
            error = "it was lost, or has no data left"
        policy = self._policy
        pairs = policy.select_spares(sources, policy.omit_failed_hosts(spares))
        if error is None and (pairs := pairs or policy.select_spares(sources, spares)):
            self._add_host_move(pairs, DRAIN_REASON)
        elif error or (
            not self._host_moves
            and self._clock.has_elapsed(self._requests[first], _SPARE_TIMEOUT_COUNT)
        ):
            for source in sources:
                del self._requests[source]
                self.drain_errors[source] = error or (
                    f"the other hosts of site {first.peer.site} have too few spare workers; start "
                    "more than cluster.worker_count"
                )

    def _add_host_move(self, pairs: Pairs, reason: str) -> None:
        moves = [
            _Move(source, self._membership.admit_successor(spare, source.peer.index))
            for source, spare in pairs
        ]
        self._host_moves.append(_HostMove(moves, reason, self._clock.now))
