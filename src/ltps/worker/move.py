"""A worker's side of a planned move; see coordinator/worker_moves.py."""

import math
from typing import Any, Literal

from ltps.control import move_messages as messages
from ltps.exchange.assignment import WorkerState
from ltps.exchange.worker.worker import WorkerExchange
from ltps.link.interfaces import NodeContext
from ltps.worker.control import WorkerControl

Preview = Literal["standby", "prefetch"]
"""A successor's script gets these starts before it may compute a step.

After "standby" it runs up to its first loop. After "prefetch", which only a stateless script gets,
it requests the rows of its first step. It then calls `begin_step` again.
"""


class MoveParticipant:
    """The source of a move, or its successor until that has pushed a gradient."""

    def __init__(self, context: NodeContext, control: WorkerControl) -> None:
        self._context = context
        self._control = control
        self._plane: WorkerExchange | None = None
        self._plan: messages.MovePlanned | None = None
        self._phase: messages.MovePhase | None = None
        """The last one that was reported."""
        self._preview: Preview | None = None
        self._drain_deadline = math.inf
        control.handle_move_order = self._handle_order
        self.has_taken_over = False
        """Whether this successor has yet to start its first step, but may do so."""

    def set_plane(self, plane: WorkerExchange) -> None:
        """A new generation ends a move. A source that gets one has kept its index."""
        if self._plane:
            self._plan = self._phase = None
            self._control.is_successor = self._control.has_handed_over = False
            self.has_taken_over = False
        elif self._control.is_successor:
            plane.hold_step()
        self._plane = plane

    def _report_phase(self, phase: messages.MovePhase, **fields: Any) -> None:
        assert self._plane
        self._phase = phase
        report = messages.MoveProgressed(self._plane.context.generation, phase, **fields)
        self._control.send_move_report(report)

    def _handle_order(self, order: messages.MoveOrder) -> None:
        control, plane = self._control, self._plane
        match order:
            case messages.SuccessorAdmitted(generation, int(sequential_step)):
                control.inherit_confirmation(generation, sequential_step)
            case messages.MoveEnded():
                control.leave_job(order.reason)
            case _ if plane is None or plane.context.generation != order.generation:
                return
            case messages.HoldRequested() if plane:
                plane.hold_step(order.min_step)
            case messages.MovePlanned() if plane and control.is_successor:
                self._plan, plane.next_step = order, order.step
                plane.first_absent_step = order.step
                plane.hold_step(order.step)
            case messages.MovePlanned():
                self._plan = order
                self._report_phase("planned")
            case messages.MoveCancelled() if self._phase == "planned":
                self._decline_move()
            case messages.MoveCommitted() if plane:
                plane.take_over()
                control.is_successor, self.has_taken_over = False, True
                if order.state:
                    control.restored_states = {plane.context.identity.index: order.state}
                else:
                    control.last_jump = order.generation, plane.step

    def select_preview(self, plane: WorkerExchange) -> Preview | None:
        """Return the start that a successor's `begin_step` gets now, if any."""
        if self._preview is None and (version := plane.get_oldest_version()) >= 0:
            self._preview, plane.next_step = "standby", version
        elif self._preview == "standby" and self._plan and not self._plan.is_sequential:
            self._preview = "prefetch"
        else:
            if self._preview and self._phase is None:
                self._report_phase("ready")
            return None
        return self._preview

    def is_handover_step(self, step: int) -> bool:
        return self._phase == "planned" and self._plan is not None and self._plan.step == step

    def hand_over(self, state: WorkerState | str | None) -> bool:
        """A string is why no state can serve. Return False if the script must compute the step."""
        control, plane, plan = self._control, self._plane, self._plan
        if not (plane and plan and self.is_handover_step(plane.step)):
            return False
        has_same_mode = plan.is_sequential == control.is_sequential == (state is not None)
        if isinstance(state, str) or not has_same_mode or control.is_job_stopping:
            self._decline_move(state if isinstance(state, str) else None)
            return False
        plane.hand_over()
        control.has_handed_over = True
        self._report_phase("handed_over", state=state)
        return True

    def _decline_move(self, problem: str | None = None) -> None:
        self._plan = None
        self._report_phase("declined", problem=problem)

    def poll(self, now: float) -> None:
        plane, plan = self._plane, self._plan
        if plane is None or self._phase is None:
            return
        if self._phase == "ready" and (step := plane.get_held_step()) is not None:
            self._report_phase("offered", step=step)
        elif self._phase == "offered" and plane.is_established:
            self._report_phase("started")
        elif self._phase == "planned" and plan:
            if plane.step > plan.step or not plane.has_steps_left:
                self._decline_move()
        elif self._phase == "handed_over" and plane.is_drained:
            # A checkpoint may need a state that is still on its way to a server.
            timeout_s = self._context.config.cluster.failure_timeout_s
            self._drain_deadline = min(self._drain_deadline, now + timeout_s)
            if now > self._drain_deadline or not self._context.network.has_undelivered_messages():
                self._drain_deadline = math.inf
                self._report_phase("drained")
