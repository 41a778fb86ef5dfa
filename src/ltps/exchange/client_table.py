"""The clients of one hop: which it expects in which steps, as workers and routes change.

A worker starts a step only once every shard has that version, so no message is for a step above any
hop's open step. A hop drops what it has not sealed of an evicted worker (journal/rejoin-fence.md).
"""

import math
from collections.abc import Container

import msgspec

from ltps.exchange.context import DataContext
from ltps.exchange.pull.dense_copy import DenseCopy
from ltps.exchange.pull.dense_publisher import DensePublisher
from ltps.exchange.push.gradient_receiver import GradientReceiver
from ltps.exchange.push.inbox import Sender
from ltps.exchange.wire.chunks import Stage
from ltps.exchange.wire.messages import (
    Delivery,
    Establish,
    Established,
    Idle,
    Join,
    Leave,
    LeaveRequest,
    StepsRequested,
    Subscribe,
    Subscribed,
    Unsubscribed,
    WorkersRelayed,
)
from ltps.link.interfaces import Peer, PeerId
from ltps.logs.exchange_events import AggregatorLost, WorkerDropped


class RejoinHistory(msgspec.Struct):
    """The `first_absent_step` of `Subscribed` for a worker's next incarnation."""

    default: int
    by_index: dict[int, int] = {}


class ClientTable:
    def __init__(
        self,
        context: DataContext,
        shard: int,
        receiver: GradientReceiver,
        publisher: DensePublisher,
        dense: DenseCopy,
    ) -> None:
        self._context = context
        self._shard = shard
        self._receiver = receiver
        self._publisher = publisher
        self._dense = dense
        self._idle_steps: dict[PeerId, int] = {}
        """By relay: the step for which it awaits a request."""
        self._requested_stop_step = 0
        self.history = RejoinHistory(receiver.open_step)
        self.subscribers: set[PeerId] = set()
        self._routed: dict[PeerId, Peer] = {}
        self._deferred_clients: list[Peer] | None = None
        """The argument of `set_clients`, while a later stage still needs previous clients."""
        self._departing: set[PeerId] = set()
        """Aggregators that still deliver what they accepted before their route changed."""
        self._relays: dict[PeerId, Sender] = {}
        """By worker."""
        self._early_subscriptions: dict[PeerId, Subscribe] = {}

    def set_clients(self, peers: list[Peer], joining_workers: Container[PeerId]) -> None:
        """Serve `peers`. Steps wait for each new one, except `joining_workers`."""
        context, senders = self._context, self._receiver.senders
        previous, self._routed = self._routed, {peer.peer_id: peer for peer in peers}
        self._deferred_clients = None
        # Rerouted workers send a later stage's messages only to this hop.
        if self._receiver.later_stages and context.identity.role == "server":
            for worker in context.assignment.workers:
                if worker.peer_id in previous and worker.peer_id not in self._routed:
                    self._routed[worker.peer_id], self._deferred_clients = worker, peers
        departures = [
            (previous[peer_id], self._relays.pop(peer_id, None) or senders.get(peer_id))
            for peer_id in sorted(previous.keys() - self._routed.keys())
            if previous[peer_id].role == "worker"
        ]
        used_relays = set(self._relays.values())
        for worker, sender in departures:
            if sender:
                self._record_departure(worker, sender, sender in used_relays)
        for peer_id, sender in list(senders.items()):
            if peer_id in self._routed or sender in used_relays:
                continue
            if peer_id not in context.server_ids:
                if (peer := sender.peer).role == "server":
                    step = min(sender.last_ended_step + 1, self._receiver.open_step)
                    context.events.emit(
                        AggregatorLost(context.generation, self._shard, step, peer.name, peer.site)
                    )
                self._remove_sender(peer_id)
                context.outbox.add_message(peer_id, Unsubscribed(self._shard))
            elif peer_id not in self._departing:
                self._departing.add(peer_id)
                context.outbox.add_message(peer_id, LeaveRequest(self._shard))
        self._add_routed_senders(joining_workers)

    def _add_routed_senders(self, joining_workers: Container[PeerId]) -> None:
        for peer_id, peer in self._routed.items():
            if peer_id not in self._receiver.senders and peer_id not in self._relays:
                self._add_sender(peer, is_expected=peer_id not in joining_workers)
        subscriptions, self._early_subscriptions = self._early_subscriptions, {}
        for subscription in subscriptions.values():
            self.subscribe_client(subscription)
        self._receiver.select_expected_senders()

    def _add_sender(self, peer: Peer, is_expected: bool) -> None:
        step = self._receiver.open_step
        if peer.peer_id != self._context.identity.peer_id:
            self._context.network.add_peer(peer)
        self._receiver.senders[peer.peer_id] = Sender(
            peer, step if is_expected else math.inf, is_expected, last_ended_step=step - 1
        )

    def _remove_sender(self, peer_id: PeerId) -> None:
        """Drop a client and its unsealed messages."""
        sender = self._receiver.senders.pop(peer_id)
        for stream in sender.streams.values():
            stream.messages.clear()
        self.subscribers.discard(peer_id)
        self._departing.discard(peer_id)
        self._idle_steps.pop(peer_id, None)
        self._publisher.remove_subscriber(peer_id)

    def _record_departure(self, worker: Peer, sender: Sender, is_retained: bool) -> None:
        """`is_retained`: `sender` is a relay that still serves other workers."""
        context, open_step, history = self._context, self._receiver.open_step, self.history
        is_evicted = context.identity.role == "relay" or worker not in context.assignment.workers
        if is_evicted and sender.peer.role == "worker":
            self._record_incomplete_steps(sender)
        if not sender.is_established:  # This hop has accepted none of its messages.
            return
        absent_step = history.by_index.get(worker.index, history.default)
        history.by_index[worker.index] = max(
            absent_step, min(sender.last_ended_step + 1, open_step)
        )
        if is_evicted:
            # A relay can still deliver any step that the worker may have begun.
            relayed_step = self._dense.get_oldest_version() + 1 if is_retained else 0
            self._raise_fence_step(worker, max(open_step, relayed_step))

    def _record_incomplete_steps(self, sender: Sender) -> None:
        context, worker = self._context, sender.peer
        step, earlier_steps = sender.find_incomplete_steps(self._receiver.hop)
        lacking_steps = [*earlier_steps, step if step < sender.stop_step else math.inf]
        stream = sender.streams[Stage.FIRST]
        accepted_stop_step: float = max(sender.accepted_stop_step, stream.min_step)
        is_rerouted = context.identity.role == "server" and context.outbox.epoch > 0
        if is_rerouted and sender.is_established and stream.last_marked is None:
            accepted_stop_step = math.inf  # Only its previous next hop has had its messages.
        delivery = Delivery(worker.name, accepted_stop_step, min(lacking_steps))
        context.record_delivery(worker.peer_id, delivery)
        if step < sender.stop_step or earlier_steps:
            context.events.emit(
                WorkerDropped(
                    context.generation,
                    self._shard,
                    worker.index,
                    worker.peer_id.hex(),
                    int(step),
                    int(min(self._receiver.open_step, sender.stop_step)),
                    sorted(earlier_steps),
                )
            )

    def record_accepted_steps(self) -> None:
        """Before this hop retires: the next route does not know which steps it has passed on."""
        for peer_id, worker in self._routed.items():
            sender = self._relays.get(peer_id) or self._receiver.senders.get(peer_id)
            if sender and sender.is_established:
                self._raise_fence_step(worker, sender.last_ended_step + 1)

    def _raise_fence_step(self, worker: Peer, step: int) -> None:
        steps = self._context.fence_steps
        steps[worker.index] = max(steps.get(worker.index, 0), step)

    def remove_departed_clients(self) -> None:
        if self._deferred_clients is not None:
            self.set_clients(self._deferred_clients, ())
        senders, open_step = self._receiver.senders, self._receiver.open_step
        if departed := [key for key in self._departing if senders[key].stop_step <= open_step]:
            for peer_id in departed:
                if senders[peer_id].last_ended_step + 1 >= senders[peer_id].stop_step:
                    self._remove_sender(peer_id)
            self._add_routed_senders(())

    def request_steps(self, stop_step: int) -> None:
        """Record that the steps below `stop_step` are to close."""
        if stop_step > self._requested_stop_step:
            self._requested_stop_step = stop_step
            for sender in self._receiver.senders.values():
                self._send_step_request(sender.peer)

    def request_step_for_late_messages(self) -> None:
        """Request the step that they have joined, unless a worker's own message for it will.

        An earlier request would close that step at an aggregator whose workers are about to rejoin.
        """
        step = self._receiver.open_step
        if self._requested_stop_step > step or not self._receiver.has_joined_messages:
            return
        if not any(
            sender.peer.role != "server"
            and sender.first_step <= step < sender.stop_step
            and peer_id not in self._idle_steps
            and not sender.get_ended_message(step)
            for peer_id, sender in self._receiver.senders.items()
        ):
            self.request_steps(step + 1)

    def _send_step_request(self, peer: Peer) -> None:
        is_idle = self._idle_steps.get(peer.peer_id, math.inf) < self._requested_stop_step
        if is_idle or (peer.role == "server" and peer.peer_id in self.subscribers):
            self._idle_steps.pop(peer.peer_id, None)
            request = StepsRequested(self._shard, self._requested_stop_step)
            self._context.outbox.add_message(peer.peer_id, request)

    def list_aggregators(self) -> list[Peer]:
        return [item.peer for item in self._receiver.senders.values() if item.peer.role == "server"]

    def unsubscribe_clients(self) -> None:
        for peer_id in [*self._receiver.senders, *self._early_subscriptions]:
            if peer_id in self.subscribers or peer_id in self._early_subscriptions:
                self._context.outbox.add_message(peer_id, Unsubscribed(self._shard))
            self._publisher.remove_subscriber(peer_id)
        self.subscribers = set()

    def subscribe_client(self, request: Subscribe) -> None:
        context, receiver, peer = self._context, self._receiver, request.client
        workers = [self._routed[key] for key in request.relayed_workers if key in self._routed]
        if workers and peer.peer_id not in receiver.senders:
            self._add_sender(peer, is_expected=False)
        if (sender := receiver.senders.get(peer.peer_id)) is None:
            self._hold_subscription(request)
            return
        self._replace_workers(sender, request.relayed_workers)
        history, is_aggregator = self.history, peer.role == "server"
        indexes = [item.index for item in workers or [peer]]
        # Aggregators and relays apply the fence of each of their workers themselves.
        fence_steps = context.assignment.fence_steps if peer.role == "worker" else {}
        if context.identity.role == "relay":  # Servers must assume that it holds a further step.
            fence_steps = fence_steps | context.fence_steps
        first_step = max(receiver.open_step, fence_steps.get(peer.index, 0))
        absent_step = max(history.by_index.get(index, history.default) for index in indexes)
        sender.is_joining = request.next_step is None and not is_aggregator
        if request.next_step is not None:
            sender.first_step, sender.is_established = request.next_step, True
            sender.streams[Stage.FIRST].min_step = request.next_step
            sender.last_ended_step = request.next_step - 1
        else:  # Steps wait for the client from now, so that its first gradient is not late.
            sender.first_step, sender.is_established = first_step, is_aggregator
        self.subscribers.add(peer.peer_id)
        reply = Subscribed(self._shard, first_step, absent_step)
        context.outbox.add_message(peer.peer_id, reply)
        self._publisher.add_subscriber(peer, request.dense_version)
        self._send_step_request(peer)
        if request.stop_step is not None:
            self.update_client(sender, Leave(self._shard, request.stop_step))
        receiver.select_expected_senders()

    def _hold_subscription(self, request: Subscribe) -> None:
        """Hold the request of a worker that learned of its membership before this hop did."""
        context, peer = self._context, request.client
        if peer.peer_id != context.identity.peer_id:
            context.network.add_peer(peer)
        is_relay = context.identity.role == "relay"
        if peer.role != "server" and (
            is_relay or context.get_route(peer.site, self._shard) == context.identity
        ):
            self._early_subscriptions[peer.peer_id] = request
        else:
            context.outbox.add_message(peer.peer_id, Unsubscribed(self._shard))

    def _replace_workers(self, relay: Sender, worker_ids: list[PeerId]) -> None:
        new_ids = (self._routed.keys() & worker_ids) - self._relays.keys()
        if new_ids and relay.streams[Stage.FIRST].last_marked:
            relay.min_worker_count = relay.get_worker_count() + len(new_ids)
        relay.worker_count = max(sum(peer_id in self._routed for peer_id in worker_ids), 1)
        for peer_id in worker_ids:
            if peer_id in self._routed:
                self._relays[peer_id] = relay
                self._receiver.senders.pop(peer_id, None)

    def update_client(
        self, sender: Sender, message: Join | Establish | Idle | Leave | WorkersRelayed
    ) -> None:
        if isinstance(message, WorkersRelayed):
            self._replace_workers(sender, message.relayed_workers)
        elif isinstance(message, Leave):
            sender.stop_step = message.stop_step
            if sender.peer.role == "server":
                self._departing.add(sender.peer.peer_id)
                self.remove_departed_clients()
        elif isinstance(message, Idle):
            self._idle_steps[sender.peer.peer_id] = message.step
            self._send_step_request(sender.peer)
        elif isinstance(message, Establish):
            sender.is_established = True
            self._context.outbox.add_message(sender.peer.peer_id, Established(self._shard))
        elif sender.is_joining:
            sender.first_step, sender.is_joining = message.first_step, False
        self._receiver.select_expected_senders()
