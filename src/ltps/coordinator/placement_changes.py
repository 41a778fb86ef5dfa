"""Changes the placement of a running generation: moves shards, and the slots of aggregators.

A change copies its shards, has every owner hold a step, and commits the next routing by sending it.
It ends once the owners of that routing have started. All servers agree on its first step, because:
- Only the leader that started a change commits it, and never after it has cancelled it.
- A later leader first hears from every server that is not lost, and adopts the highest epoch. A
  server that has registered with it no longer obeys the earlier leader.
"""

import itertools
from collections import Counter
from dataclasses import dataclass, field

import msgspec

from ltps.control import placement_messages as messages
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import format_names
from ltps.coordinator.generation import RunningGeneration
from ltps.coordinator.member import Member
from ltps.coordinator.placement_standbys import choose_standbys
from ltps.coordinator.rebalancing import plan_aggregators, plan_shard_moves
from ltps.exchange.routing import Routing, SlotRange
from ltps.link.interfaces import Message, Peer
from ltps.logs.control_events import HandoverCancelled, HandoverStarted, PlacementChanged
from ltps.tensors.layout import Layout

_PROBATION_TIMEOUT_COUNT = 4
"""Exceeds the time that it takes to detect a partition around a server that has just joined."""
_LINGER_TICK_COUNT = 2
"""The previous routing delivers its last version in this time. Later, clients request it again."""
_MAX_DIRECT_WORKER_COUNT = 4
"""A larger site keeps aggregators on a slow server, instead of multiplying its link's traffic."""


@dataclass
class _Change:
    """One that is not committed."""

    number: int
    handovers: dict[messages.Handover, bool]
    """Whether each has caught up."""
    first_steps: dict[Peer, int | None] = field(default_factory=dict)
    """By current owner, once it is asked: the earliest that it allows."""


class PlacementController:
    def __init__(self, cluster: Cluster, generation: RunningGeneration, term: int) -> None:
        self._cluster = cluster
        self._membership = cluster.membership
        self._clock = cluster.clock
        self._generation = generation
        self._term = term
        self._numbers = itertools.count()
        self._change: _Change | None = None
        self._probation_starts: dict[Peer, float] = {}
        """When each server joined, or last failed to receive a shard."""
        self._failure_count = 0
        self._retry_time = 0.0
        self._pending_time = cluster.clock.now
        """When the next routing was last seen with an owner that had not started."""
        self._eligible: tuple[list[Peer], list[Peer]] = [], []
        self._balanced_inputs: object = None
        """Those for which the current routing needs no change."""
        self._standby_inputs: object = None
        self._layout: Layout | None = None
        self._speeds: dict[Peer, float] = {}

    @property
    def is_changing(self) -> bool:
        return bool(self._change) or len(self._generation.placement.routings) > 1

    def handle_report(
        self, member: Member, report: messages.HandoverReport | messages.StepsHeld
    ) -> None:
        if (change := self._change) is None:
            return
        if isinstance(report, messages.StepsHeld):
            if (report.generation, report.number) == (self._generation.number, change.number):
                change.first_steps[member.peer] = report.first_step
        elif (handover := report.handover) not in change.handovers:
            return
        elif report.phase == "accepted":
            self._send_message(handover.source, messages.StartHandover(handover))
        elif report.phase == "caught_up":
            change.handovers[handover], self._failure_count = True, 0
        else:
            backoff_s = self._clock.failure_timeout_s * 2 ** min(self._failure_count, 6)
            self._failure_count += 1
            self._retry_time = self._clock.now + backoff_s
            self._probation_starts[handover.target] = self._clock.now
            self._cancel_change(change, report.error)

    def update_placement(self, is_ending: bool) -> None:
        """Drop lost servers, add new ones, and advance the running change."""
        generation = self._generation
        if not generation.is_placement_known:
            return
        previous, reasons = generation.placement, []
        servers, routings = previous.servers, previous.routings
        if lost := generation.evict_lost_spares():
            servers = [peer for peer in servers if peer not in lost]
            reasons.append(f"lost {format_names(peer.name for peer in lost)}")
        if not is_ending and (joined := generation.admit_servers(servers)):
            servers = servers + joined
            self._probation_starts |= dict.fromkeys(joined, self._clock.now)
            reasons.append(f"{format_names(peer.name for peer in joined)} joined")
        self._eligible = self._select_eligible(servers)
        if len(routings) > 1:
            if not self._has_started(routings[-1]):
                self._pending_time = self._clock.now
            elif (
                self._clock.now - self._pending_time
                >= _LINGER_TICK_COUNT * self._clock.tick_interval_s
            ):
                routings = routings[1:]
        elif (change := self._change) and (routing := self._advance_change(change, is_ending)):
            routings = [*routings, routing]
            reasons += [
                f"shard {item.shard} moved from {item.source.name} to {item.target.name}"
                for item in change.handovers
            ] or ["aggregators moved"]
            reasons += [
                f"{peer.name} is slow, and has {share:.0%} of the slots of site {peer.site}"
                for peer in self._speeds
                if peer in self._eligible[1]
                for share in [routing.compute_shares(peer.site).get(peer, 0)]
            ]
        standbys, inputs = previous.standby_indexes, (routings[0].shard_servers, self._eligible[0])
        if inputs != self._standby_inputs and not is_ending:
            self._standby_inputs, standbys = inputs, choose_standbys(self._cluster, *inputs)
        is_unchanged = servers is previous.servers and routings is previous.routings
        if is_unchanged and standbys == previous.standby_indexes:
            return
        epoch = previous.epoch + 1
        if reasons:
            indexes = [peer.index for peer in routings[-1].shard_servers]
            first_step = routings[-1].first_step if routings[-1].epoch == epoch else None
            self._cluster.events.emit(
                PlacementChanged(generation.number, epoch, "; ".join(reasons), indexes, first_step)
            )
        generation.set_placement(
            msgspec.structs.replace(
                previous, epoch=epoch, routings=routings, servers=servers, standby_indexes=standbys
            )
        )

    def _has_started(self, routing: Routing) -> bool:
        """Every server must also know `routing`, so that none skips a change."""
        members, generation = self._membership.members, self._generation
        expected = messages.RoutingStarted(generation.number, routing.number)
        return generation.is_assignment_applied() and all(
            peer.peer_id in members and members[peer.peer_id].started_routing == expected
            for peer in routing.shard_servers
        )

    def _advance_change(self, change: _Change, is_ending: bool) -> Routing | None:
        """Return the routing to commit."""
        generation, targets = self._generation, [item.target for item in change.handovers]
        current = generation.placement.routings[0]
        if lost := [peer for peer in targets if peer not in self._eligible[0]]:
            self._cancel_change(change, f"{lost[0].name} is no longer available")
        elif is_ending:
            self._cancel_change(change, "the job is ending")
        elif not all(change.handovers.values()):
            return None
        elif not change.first_steps:
            change.first_steps = dict.fromkeys(current.shard_servers)
            for peer in change.first_steps:
                self._send_message(peer, messages.HoldSteps(generation.number, change.number))
        elif None not in change.first_steps.values():
            moves = {item.shard: item.target for item in change.handovers}
            owners = [moves.get(shard, peer) for shard, peer in enumerate(current.shard_servers)]
            self._change = None
            return Routing(
                max(filter(None, change.first_steps.values())),
                owners,
                self._plan_aggregators(owners),
                current.number + 1,
                generation.placement.epoch + 1,
            )
        return None

    def start_change(self, speeds: dict[Peer, float]) -> None:
        """Start the next batch of moves, at most one per server. See `SpeedSelector.speeds`."""
        self._speeds = speeds
        generation, config, model = self._generation, self._cluster.config, self._cluster.model
        current, inputs = generation.placement.routings[0], (self._eligible, self._speeds)
        if self.is_changing or model is None or (current, inputs) == self._balanced_inputs:
            return
        layout = self._layout = self._layout or Layout.from_config(model, config)
        sites = [config.cluster.sites[layout.get_home(i)] for i in range(layout.shard_count)]
        moves = plan_shard_moves(current.shard_servers, self._eligible[0], sites)
        has_new_slots = self._plan_aggregators(current.shard_servers) != current.aggregators
        if not (moves or has_new_slots):
            self._balanced_inputs = current, inputs
        # Without its slots, a slow server has more time for its copy.
        if self._clock.now < self._retry_time or (has_new_slots and self._has_slow_aggregator()):
            moves = {}
        if moves or has_new_slots:
            self._change = _Change(next(self._numbers), {})
            self._start_handovers(self._change, moves)
            self._advance_change(self._change, is_ending=False)

    def _has_slow_aggregator(self) -> bool:
        ranges = self._generation.placement.routings[0].aggregators.values()
        servers = {item.server for items in ranges for item in items} - set(self._eligible[1])
        members = self._generation.servers
        return any(item.peer in servers and item.exclusion in ("cpu", "link") for item in members)

    def _start_handovers(self, change: _Change, moves: dict[int, Peer]) -> None:
        generation, busy = self._generation, set[Peer]()
        for shard, target in moves.items():
            source = generation.placement.shard_servers[shard]
            if busy.isdisjoint((source, target)):
                busy.update((source, target))
                fields = generation.number, change.number, shard, source, target
                change.handovers[handover := messages.Handover(self._term, *fields)] = False
                self._cluster.events.emit(
                    HandoverStarted(generation.number, shard, source.name, target.name)
                )
                self._send_message(target, messages.StartHandover(handover))

    def _plan_aggregators(self, owners: list[Peer]) -> dict[str, list[SlotRange]]:
        if self._layout is None:
            raise RuntimeError("aggregators were planned before the model was declared")
        return plan_aggregators(self._layout, owners, self._eligible[1], self._speeds)

    def _select_eligible(self, servers: list[Peer]) -> tuple[list[Peer], list[Peer]]:
        """Return the `servers` that may own shards, and those that may host aggregators."""
        placement, peer_ids = self._generation.placement, {peer.peer_id for peer in servers}
        self._probation_starts = {
            peer: start
            for peer, start in self._probation_starts.items()
            if not self._clock.has_elapsed(start, _PROBATION_TIMEOUT_COUNT)
        }
        # A silent server keeps its work until it counts as lost.
        available = {
            *self._cluster.connectivity.usable_servers,
            *self._generation.get_active_members(),
        }
        members = sorted(
            (
                item
                for item in available
                if item.peer.peer_id in peer_ids and item.generation == placement.generation
            ),
            key=lambda member: member.peer.index,
        )
        healthy = [member.peer for member in members if not member.exclusion]
        if not self._failure_count and not set(healthy).issuperset(placement.shard_servers):
            # Otherwise a rolling restart would pile all shards on the servers that it reaches last.
            for member in members:
                if member.heartbeat and member.heartbeat.has_reached_all_servers:
                    self._probation_starts.pop(member.peer, None)
        unproven = self._probation_starts.keys() - set(placement.shard_servers)
        proven = [peer for peer in healthy if peer not in unproven]
        eligible = proven or healthy
        if not self._cluster.config.sync.aggregation:
            return eligible, []
        sites = {peer.site for peer in eligible}
        aggregator_servers = eligible + [peer for peer in healthy if peer.site not in sites]
        if slow := [item.peer for item in members if item.exclusion not in (None, "drain")]:
            sites, counts = {peer.site for peer in healthy}, Counter(placement.partition_sites)
            aggregator_servers += [
                peer
                for peer in slow
                if peer.site not in sites and counts[peer.site] > _MAX_DIRECT_WORKER_COUNT
            ]
        return eligible, aggregator_servers

    def _cancel_change(self, change: _Change, reason: str) -> None:
        self._change, number, peers = None, self._generation.number, list(change.first_steps)
        for handover in change.handovers:
            self._cluster.events.emit(HandoverCancelled(number, handover.shard, reason))
            peers += handover.source, handover.target
        for peer in dict.fromkeys(peers):
            self._send_message(peer, messages.CancelChange(number))

    def _send_message(self, peer: Peer, message: Message) -> None:
        if member := self._membership.members.get(peer.peer_id):
            self._membership.send_message(member, message)
