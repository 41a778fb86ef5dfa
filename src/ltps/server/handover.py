"""A server's part in the placement changes of one generation; see docs/control-protocol.md."""

from collections.abc import Callable

from ltps.control import placement_messages as messages
from ltps.exchange.assignment import Assignment
from ltps.exchange.routing import Routing
from ltps.link.interfaces import Message
from ltps.logs.control_events import ShardActivated, ShardReleased
from ltps.logs.exchange_events import PlacementAwaited
from ltps.server.shard_copy import IncomingCopy, OutgoingCopy, ShardHost


class HandoverService:
    """At most one change runs at a time."""

    def __init__(self, host: ShardHost, send_persistent: Callable[[Message], None]) -> None:
        self._host = host
        self._exchange = host.exchange
        self._send_persistent = send_persistent
        self._outgoing: dict[messages.Handover, OutgoingCopy] = {}
        self._incoming: dict[messages.Handover, IncomingCopy] = {}
        self._undecided_term: int | None = None
        """Of the leader whose change this server does not know to be committed or cancelled."""

    def handle_leader_message(
        self,
        message: messages.StartHandover | messages.HoldSteps | messages.CancelChange,
        term: int,
    ) -> None:
        host = self._host
        subject = message.handover if isinstance(message, messages.StartHandover) else message
        if subject.generation != self._exchange.assignment.generation:
            return
        self._undecided_term = term
        match message:
            case messages.StartHandover(handover):
                if handover.target.peer_id == host.context.network.peer_id:
                    self._incoming[handover] = IncomingCopy(host, handover)
                else:
                    self._outgoing[handover] = OutgoingCopy(host, handover)
            case messages.HoldSteps(generation, number):
                first_step = self._exchange.hold_steps(host.clock.tick_interval_s)
                host.context.events.emit(PlacementAwaited(generation, first_step - 1))
                host.send_to_leader(messages.StepsHeld(generation, number, first_step))
            case messages.CancelChange():
                self._cancel_change()

    def _cancel_change(self) -> None:
        self._outgoing, self._incoming, self._undecided_term = {}, {}, None
        self._exchange.release_steps()

    def handle_peer_message(
        self, message: messages.HandoverData | messages.HandoverDataAcknowledged
    ) -> None:
        if isinstance(message, messages.HandoverData):
            if incoming := self._incoming.get(message.handover):
                incoming.handle_data(message)
        elif outgoing := self._outgoing.get(message.handover):
            outgoing.handle_acknowledgment()

    def apply_assignment(self, assignment: Assignment, term: int) -> None:
        """A later leader's first assignment has the change if any server knows it as committed."""
        exchange, current = self._exchange, assignment.routings[0]
        if assignment.routings[-1].number > exchange.assignment.routings[-1].number:
            self._undecided_term, step = None, assignment.routings[-1].first_step
            self._host.context.events.emit(PlacementAwaited(assignment.generation, step))
            exchange.incoming_states = {
                handover.shard: copy.state for handover, copy in self._incoming.items()
            }
        elif self._undecided_term not in (None, term):
            self._cancel_change()
        if current.number > exchange.assignment.routings[0].number:
            self._release_shards(assignment.generation, current)
        exchange.update_assignment(assignment)

    def _release_shards(self, generation: int, routing: Routing) -> None:
        host = self._host
        for handover, copy in self._outgoing.items():
            frozen_s = copy.frozen_s or host.clock.now - (copy.freeze_time or 0)
            fields = generation, routing.epoch, handover.shard, routing.first_step
            host.context.events.emit(ShardReleased(*fields, 1000 * frozen_s))
        self._outgoing = {}

    def advance_change(self) -> bool:
        """Call this after every poll of the exchange. Return whether that needs another one."""
        for outgoing in self._outgoing.values():
            if outgoing.freeze_time is None and (history := self._exchange.get_history()):
                outgoing.send_last_round(history)
            outgoing.advance_copy()
        if (routing := self._exchange.find_startable_routing()) is None:
            return False
        final_states = [copy.final_state for copy in self._incoming.values() if copy.final_state]
        if len(final_states) < len(self._incoming):
            return False
        generation, events = self._exchange.assignment.generation, self._host.context.events
        for handover, copy in self._incoming.items():
            for table in copy.state.dynamic_tables.values():
                table.start_logging(events)
            if copy.final_state and (encoded_table := copy.final_state.worker_states):
                self._host.worker_states.load_table(
                    encoded_table, copy.worker_states, routing.first_step
                )
            events.emit(
                ShardActivated(generation, routing.epoch, handover.shard, routing.first_step)
            )
        self._incoming = {}
        self._exchange.start_routing([state.history for state in final_states])
        self._send_persistent(messages.RoutingStarted(generation, routing.number))
        return True
