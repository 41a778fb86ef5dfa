"""Changes the placement of a running generation: reroutes aggregators and hands shards over.

A shard has at most one running owner, because:
- Its source stays frozen from before the target has staged it until a leader decides.
- Only the leader that started a handover commits it, and never after it has cancelled it.
- A later leader cancels it only once the target has registered, and so stopped obeying the
  earlier leader. If the target is lost first, the generation is replaced.
"""

import itertools
from collections import Counter

import msgspec

from ltps.control import placement_messages as messages
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import format_names
from ltps.coordinator.generation import RunningGeneration
from ltps.coordinator.rebalancing import plan_routes, plan_shard_moves
from ltps.coordinator.retiring_aggregators import RetiringAggregators
from ltps.link.interfaces import Message, Peer
from ltps.logs.control_events import HandoverCancelled, HandoverStarted, PlacementChanged

_PROBATION_TIMEOUT_COUNT = 4
"""Exceeds the time that it takes to detect a partition around a server that has just joined."""
_MAX_DIRECT_WORKER_COUNT = 4
"""A larger site keeps aggregators on a slow server, instead of multiplying its link's traffic."""


class PlacementController:
    def __init__(self, cluster: Cluster, generation: RunningGeneration, term: int) -> None:
        self._cluster = cluster
        self._membership = cluster.membership
        self._clock = cluster.clock
        self._generation = generation
        self._term = term
        self._numbers = itertools.count()
        self._handovers: dict[messages.Handover, bool] = {}
        """Whether each is staged."""
        self._probation_starts: dict[Peer, float] = {}
        """When each server joined, or last failed to receive a shard."""
        self._failure_count = 0
        self._retry_time = 0.0
        self._plan_inputs: object = None
        self._moves: dict[int, Peer] = {}
        self._retiring = RetiringAggregators(generation)

    @property
    def has_handovers(self) -> bool:
        return bool(self._handovers)

    def handle_report(self, report: messages.HandoverReport) -> None:
        handover = report.handover
        if handover not in self._handovers:
            return
        if report.phase == "accepted":
            self._send_message(handover.source, messages.StartHandover(handover))
        elif report.phase == "staged":
            self._handovers[handover], self._failure_count = True, 0
        else:
            backoff_s = self._clock.failure_timeout_s * 2 ** min(self._failure_count, 6)
            self._failure_count += 1
            self._retry_time = self._clock.now + backoff_s
            self._probation_starts[handover.target] = self._clock.now
            self._cancel_handover(handover, report.error)

    def update_placement(self, is_ending: bool) -> None:
        """Drop lost servers, add new ones, commit or cancel handovers, and reroute."""
        generation = self._generation
        if not generation.is_placement_known:
            return
        previous, reasons = generation.placement, []
        servers, owners = previous.servers, list(previous.shard_servers)
        if lost := generation.evict_lost_spares():
            servers = [peer for peer in servers if peer not in lost]
            reasons.append(f"lost {format_names(peer.name for peer in lost)}")
        if not is_ending and (joined := generation.admit_servers(servers)):
            servers = servers + joined
            self._probation_starts |= dict.fromkeys(joined, self._clock.now)
            reasons.append(f"{format_names(peer.name for peer in joined)} joined")
        eligible, aggregator_servers = self._select_eligible(servers)
        for handover in self._take_staged_handovers(eligible, is_ending):
            owners[handover.shard] = handover.target
            names = f"{handover.source.name} to {handover.target.name}"
            reasons.append(f"shard {handover.shard} moved from {names}")
        if not reasons and generation.get_final_step() is not None:
            return  # Workers that read final rows get no further epoch once the job has ended.
        if self._retiring.remove_retired():
            self._plan_inputs = None
        if (inputs := (servers, owners, eligible, aggregator_servers)) == self._plan_inputs:
            return
        self._plan_inputs, self._moves = inputs, plan_shard_moves(owners, eligible)
        routes = plan_routes(previous, owners, aggregator_servers, should_balance=not self._moves)
        self._retiring.bypass_in_routes(routes, owners)
        if reasons or routes != previous.routes:
            placement = msgspec.structs.replace(
                previous,
                epoch=previous.epoch + 1,
                shard_servers=owners,
                spare_servers=[peer for peer in servers if peer not in owners],
                routes=routes,
            )
            reason, indexes = (
                "; ".join(reasons) or "aggregators moved",
                [peer.index for peer in owners],
            )
            self._cluster.events.emit(
                PlacementChanged(generation.number, placement.epoch, reason, indexes)
            )
            self._retiring.record_change(previous, placement, self._clock.now)
            generation.set_placement(placement)

    def start_handovers(self) -> None:
        """Start the next batch of the planned moves, with at most one for each server."""
        generation, has_batch = self._generation, bool(self._handovers)
        busy = {peer for item in self._handovers for peer in (item.source, item.target)}
        for shard, target in self._moves.items() if self._clock.now >= self._retry_time else ():
            source = generation.placement.shard_servers[shard]
            member = self._membership.members.get(source.peer_id)
            is_urgent = member is not None and member.exclusion in ("cpu", "link")
            if busy.isdisjoint((source, target)) and (is_urgent or not has_batch):
                busy.update((source, target))
                handover = messages.Handover(
                    self._term,
                    generation.number,
                    next(self._numbers),
                    shard,
                    source,
                    target,
                    is_urgent,
                )
                self._handovers[handover] = False
                self._cluster.events.emit(
                    HandoverStarted(generation.number, shard, source.name, target.name)
                )
                self._send_message(target, messages.StartHandover(handover))

    def postpone_handovers(self, reason: str) -> None:
        """Cancel the running handovers, which `start_handovers` repeats."""
        for handover in list(self._handovers):
            self._cancel_handover(handover, reason)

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

    def _take_staged_handovers(
        self, eligible: list[Peer], is_ending: bool
    ) -> list[messages.Handover]:
        """Cancel the handovers that have become pointless, and return those to commit."""
        staged = []
        for handover, is_staged in list(self._handovers.items()):
            if handover.target not in eligible:
                self._cancel_handover(handover, f"{handover.target.name} is no longer available")
            elif is_staged:
                del self._handovers[handover]
                staged.append(handover)
            elif is_ending:
                self._cancel_handover(handover, "the job is ending")
        return staged

    def _cancel_handover(self, handover: messages.Handover, reason: str) -> None:
        del self._handovers[handover]
        self._cluster.events.emit(HandoverCancelled(handover.generation, handover.shard, reason))
        for peer in (handover.source, handover.target):
            self._send_message(peer, messages.CancelHandover(handover))

    def _send_message(self, peer: Peer, message: Message) -> None:
        if member := self._membership.members.get(peer.peer_id):
            self._membership.send_message(member, message)
