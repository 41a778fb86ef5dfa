"""A relay or an aggregator: it sums its clients' gradients, and merges and caches their reads."""

import math

import msgspec
import numpy as np

from ltps.exchange.assignment import Delivery
from ltps.exchange.client.upstream import create_tile_plan
from ltps.exchange.client.upstreams import Upstreams
from ltps.exchange.context import Context
from ltps.exchange.hop.hop import Hop
from ltps.exchange.hop.inbox import Gathering
from ltps.exchange.hop.roster import Client
from ltps.exchange.plans.plan import Rows
from ltps.exchange.plans.step_plans import StepPlan
from ltps.exchange.routing import Routing
from ltps.exchange.wire.messages import ClientState, HopState, JoinOffer, Member
from ltps.exchange.wire.payloads import (
    FIRST_TILE,
    PRIVATE,
    Header,
    Provenance,
    Reply,
    Request,
    Stage,
    StepSummary,
    TileValues,
    encode_workers,
)
from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import Peer, PeerId
from ltps.logs.exchange_events import DiscardReason, WorkerDropped
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values

MAX_PRIVATE_DELAY_S = 1.0
"""An owner that clips needs the private bucket first, also of a worker that does not clip."""
MERGE_STEP_FRACTION, MAX_MERGE_DELAY_S, READ_MERGE_DELAY_S = 0.25, 0.1, 0.002
"""How long an announcement, and a read that a script waits for, wait for the other clients'."""
MAX_CACHED_VALUE_COUNT = 64 << 20
"""Of one step. A validation may read a whole table."""


class Forwarder(Hop):
    def __init__(self, context: Context, shard: int) -> None:
        """`shard` identifies it in the logs."""
        topology, self._is_relay = context.topology, context.identity.role == "relay"
        if self._is_relay:
            tile_ids = {
                key: np.arange(rows.start, rows.stop) for key, rows in topology.tiles.items()
            }
        else:
            self._number = topology.numbers[context.identity.peer_id]
            tile_ids = {
                key: topology.list_aggregated_rows(key, self._number) for key in topology.tiles
            }
        tile_plans = {key: create_tile_plan(topology.widths, ids) for key, ids in tile_ids.items()}
        super().__init__(context, "relay" if self._is_relay else "aggregator", [shard], tile_plans)
        self.upstream = Upstreams(context, self._plans, tile_plans)
        if not self._is_relay:
            owners = self.upstream.list_peers()
            self._log.served_shard_count = sum(
                map(owners.__contains__, context.routing.shard_servers)
            )
        self.deliveries: dict[PeerId, Delivery] = {}
        """Of evicted workers, until the caller takes them."""
        self._site_positions: dict[str, dict[int, Ids]] = {}
        self._workers: dict[PeerId, Peer] = {}
        self._evicted_ids: set[PeerId] = set()
        self._summed_stop_steps: dict[Client, int] = {}
        self._open_step = self._unlogged_step = context.first_step
        self._merge_times: dict[int, float] = {}
        """By step: when the rows that no next hop was asked for are requested."""
        self._private_times: dict[int, float] = {}
        """By step: when a relay forwards the private bucket at the latest."""

    @property
    def has_open_reads(self) -> bool:
        """Whether a client awaits rows of the current version."""
        plan = self._plans.get(self.upstream.dense_version)
        return bool(plan and plan.reads)

    def _get_open_step(self) -> int:
        return self._open_step

    def _get_settled_step(self) -> int:
        return self.upstream.get_settled_step()

    def _get_summary(self) -> StepSummary | None:
        return self.upstream.summary

    def _get_offer(self, worker_id: PeerId) -> JoinOffer | None:
        own, other = self.roster.offers.get(worker_id), self.upstream.get_offer(worker_id)
        return own and other and own.merge_hops(other)

    def _read_tile(self, bucket: int) -> tuple[TileValues, Rows] | None:
        if (tile := self.upstream.tiles[bucket]).version < 0:
            return None
        tile.write_values(rows := self._context.create_outgoing_rows(tile.plan))
        norm = self.upstream.averaged_norm
        return TileValues(bucket, tile.version, self._get_settled_step(), norm), rows

    def _add_site_client(self, peer: Peer, workers: list[Peer]) -> Client:
        if peer.site not in self._site_positions:
            self._site_positions[peer.site] = {
                bucket: np.arange(plan.count)
                if self._is_relay
                else plan.find_positions(
                    self._context.topology.list_tile_rows(bucket, peer.site, self._number),
                    DENSE_SEGMENT,
                )
                for bucket, plan in self._tile_plans.items()
            }
        return self._add_client(peer, self._site_positions[peer.site], workers)

    def add_initial_workers(self, workers: list[Peer]) -> None:
        """A relay's `Peer` is provisional until it connects."""
        groups: dict[PeerId, list[Peer]] = {}
        for worker in sorted(workers, key=lambda peer: peer.index):
            client_id = worker.peer_id if self._is_relay else worker.relay_id or worker.peer_id
            groups.setdefault(client_id, []).append(worker)
        for client_id, group in groups.items():
            peer = group[0]
            if client_id != peer.peer_id:
                peer = Peer(client_id, peer.address, "relay", peer.index, peer.site)
            self._add_site_client(peer, group)

    def set_workers(self, workers: list[Peer], evicted_ids: set[PeerId]) -> None:
        """Serve the live `workers`, and drop the clients that had only evicted ones."""
        self._workers = {worker.peer_id: worker for worker in workers}
        self._evicted_ids |= evicted_ids
        relay_ids = {worker.relay_id for worker in workers}
        if not self._is_relay:
            self.roster.remove_succeeded_clients(self._get_settled_step())
        for peer_id, client in self.roster.clients.items():
            if client.is_removed:
                continue
            self._select_members(client)
            is_orphaned = peer_id not in relay_ids and not self._evicted_ids.isdisjoint(
                client.members
            )
            if peer_id in self._evicted_ids or is_orphaned:
                self._remove_client(client)
        self._has_roster_changed = True

    def remove_exited_worker(self, peer_id: PeerId) -> None:
        """Until its eviction, it counts against the loss limit, but no step waits for it."""
        if peer_id in self._workers:
            self.set_workers(list(self._workers.values()), {peer_id})

    def _list_evicted_members(self, client: Client) -> list[PeerId]:
        members = client.members.values()
        return [m.peer_id for m in members if m.peer_id in self._evicted_ids and not m.delivery]

    def compute_fence_steps(self) -> dict[int, int]:
        """Return, by index, the step after the last one that evicted workers may have delivered.

        Until a relay has reported that step, it may hold any that its worker could begin.
        """
        steps, relayed_step = dict[int, int](), self.upstream.tiles[FIRST_TILE].version + 1
        for member in self.roster.iterate_members():
            if member.peer_id in self._evicted_ids:
                step = relayed_step if member.stop_step is None else member.stop_step
                steps[member.index] = max(steps.get(member.index, 0), step)
        return steps

    def handle_client_state(self, state: ClientState) -> None:
        peer = state.client
        client = self.roster.clients.get(peer.peer_id) or self._add_site_client(peer, [])
        if not client.is_removed and peer.peer_id not in self._evicted_ids:
            if client.reported_members is None:
                self._context.add_peer(peer)
            client.peer, client.reported_members = peer, state.members
            client.empty_stop_step = state.empty_stop_step
            client.is_suspended &= state.dense_version == client.dense_version
            client.dense_version = state.dense_version
            client.knows_next_routing = state.knows_next_routing
            self._select_members(client)
            self._has_roster_changed = True

    def _select_members(self, client: Client) -> None:
        """A worker may learn of its membership before this hop does."""
        if client.reported_members is None:
            return
        previous, client.members = client.members, {}
        for member in client.reported_members:
            if (key := member.peer_id) in self._workers or key in self._evicted_ids:
                client.members[key] = member
                if member.delivery and not (key in previous and previous[key].delivery):
                    self.deliveries[key] = member.delivery

    def _remove_client(self, client: Client) -> None:
        """Keep the steps that a lost client has begun to contribute, and drop the later ones."""
        context, peer = self._context, client.peer
        self._follow_roster()
        summed_stop_step = self._summed_stop_steps.pop(client, 0)
        stop_step, incomplete_step = self._inbox.find_delivered_steps(client, summed_stop_step)
        self._inbox.drop_messages(client, stop_step)
        for key, member in client.members.items():
            if not member.delivery:
                client.members[key] = self._end_membership(member, stop_step, incomplete_step)
        client.is_removed, client.gets_values, client.empty_stop_step = True, False, 0
        for plan in self._plans.values():
            plan.reads = [read for read in plan.reads if read.client_id != peer.peer_id]
        if not self._is_relay:
            context.remove_peer(peer.peer_id)
        self._has_roster_changed = True

    def _end_membership(
        self, member: Member, stop_step: int, incomplete_step: int | None
    ) -> Member:
        context, offer = self._context, self.roster.offers.get(member.peer_id)
        due_stop_step = math.inf if member.stop_step is None else member.stop_step
        due_stop_step = min(due_stop_step, context.stop_step)
        first_step = member.first_step
        if first_step is None:  # Another first hop may already have its first step.
            first_step = offer.first_step if offer else None
        lacking_step: float = math.inf
        if first_step is not None:
            lacking_step = (
                max(stop_step, first_step) if incomplete_step is None else incomplete_step
            )
        if lacking_step >= due_stop_step:
            lacking_step = math.inf
        elif member.first_step is not None or member.min_step is None:  # Else its move has failed.
            worker = member.index, member.peer_id.hex()
            logged_step = max(lacking_step, context.first_step)  # Earlier routings log their own.
            steps = int(logged_step), int(min(self._open_step, due_stop_step))
            context.events.emit(
                WorkerDropped(context.generation, self._log.shards[0], *worker, *steps)
            )
        stop_step = int(min(stop_step, due_stop_step))
        delivery = Delivery(f"worker:{member.index}", stop_step, lacking_step)
        self.deliveries[member.peer_id] = delivery
        first_step = member.first_step or 0
        if (
            stop_step <= first_step
        ):  # It has contributed nothing, so its successor's gap includes it.
            first_step = stop_step = context.assignment.first_step
        return msgspec.structs.replace(
            member, first_step=first_step, stop_step=stop_step, delivery=delivery
        )

    def follow_routings(self, routings: list[Routing]) -> None:
        """Only a relay spans several."""
        self.upstream.follow_routings(routings)
        self._has_state_changed = True

    def handle_hop_state(self, source: PeerId, state: HopState) -> None:
        self.upstream.handle_state(source, state)
        self._has_state_changed = True

    def handle_payload(
        self,
        source: PeerId,
        tag: int,
        header: Header,
        values: Values,
        payload: Payload,
        counts: ChunkCounts,
        now: float,
    ) -> None:
        if isinstance(header, Reply):
            if plan := self.upstream.handle_reply(source, header, values):
                self._serve_reads(plan)
        elif isinstance(header, TileValues):
            version = self.upstream.dense_version
            if self.upstream.handle_tile(source, tag, header, values):
                self._publish_tile(header.bucket, self.upstream.tiles[header.bucket].has_whole_part)
            if self.upstream.dense_version > version:
                if version < 0:
                    self._inbox.mark_all_changed()
                self._rule.timer.record_first_version(now)
                self._begin_version(self.upstream.dense_version)
        else:
            super().handle_payload(source, tag, header, values, payload, counts, now)

    def _begin_version(self, version: int) -> None:
        self._rule.dense_version = version
        self._follow_roster()
        if self._open_step <= version < self._context.stop_step and self.roster.get_due_clients(
            version
        ):
            self._inbox.open_step(version)  # Its timer needs no message.
        for step, inbox in self._inbox.steps.items():
            if step < version and inbox.open_count:
                gatherings = inbox.gatherings.values()
                self._inbox.changed |= {item: None for item in gatherings if not item.is_closed}
        for plan in self._plans.values():
            if plan.step < version:
                self._discard_values(plan)
        self._prune_plans(version)
        self._suspend_lagging_clients(version)

    def _suspend_lagging_clients(self, version: int) -> None:
        """Bound what is queued for a paused client. The staleness bound does so for a due one."""
        oldest_version = version - self._context.config.sync.staleness_bound - 1
        for client in self.roster.clients.values():
            if client.dense_version is not None and client.dense_version < oldest_version:
                client.is_suspended, client.gets_values = True, False

    def _handle_request(self, plan: StepPlan, client: Client, request: Request, now: float) -> None:
        delay_s = min(MERGE_STEP_FRACTION * self._context.step_s, MAX_MERGE_DELAY_S)
        self._follow_roster()
        due_clients = self.roster.get_due_clients(plan.step)
        if len(plan.requests) >= len(due_clients) and all(
            (item.peer.peer_id, 0) in plan.requests for item in due_clients
        ):
            delay_s = 0
        merge_time = now + (delay_s if request.is_prefetch else min(delay_s, READ_MERGE_DELAY_S))
        self._merge_times[plan.step] = min(self._merge_times.get(plan.step, math.inf), merge_time)

    def _request_rows(self, plan: StepPlan) -> None:
        is_requested = np.zeros(plan.count, np.bool_)
        for read in plan.reads:
            is_requested[read.positions] = True
        positions = (is_requested & (plan.stages[: plan.count] == Stage.UNREQUESTED)).nonzero()[0]
        if len(positions) or not plan.fetches:
            is_prefetch = all(read.is_prefetch for read in plan.reads)
            self.upstream.request_rows(plan, positions, is_prefetch)
        if plan.revision:
            self._serve_reads(plan)

    def _serve_reads(self, plan: StepPlan) -> None:
        for read in list(plan.reads):
            if (stage := plan.stages[read.positions].min()) > read.stage:
                self._send_reply(plan, read, Stage(stage), plan.version or 0)
        if plan.stored_value_count > MAX_CACHED_VALUE_COUNT:
            self._discard_values(plan)

    def _discard_values(self, plan: StepPlan) -> None:
        if plan.stored_value_count and not plan.reads:
            fetches = (fetch for fetches in plan.fetches.values() for fetch in fetches)
            if all(fetch.stage == Stage.FINAL for fetch in fetches if len(fetch.positions)):
                plan.discard_values()
                plan.stages[:] = Stage.UNREQUESTED

    def poll(self, now: float) -> float:
        self._merge_times |= dict.fromkeys(self.upstream.take_redirected_steps(), now)
        for step in [key for key, time in self._list_merge_times() if time <= now]:
            del self._merge_times[step]
            self._request_rows(self._plans[step])
        while gatherings := self._take_changed_gatherings(now):
            for gathering in gatherings:
                self._advance_gathering(gathering, now)
        self.log_closed_steps(now, self.upstream.dense_version)
        if self._has_state_changed:
            offers = self.roster.offers
            members = self.roster.iterate_members()
            self.upstream.announce_members(
                [item for item in members if item.first_step is not None or item.peer_id in offers],
                self.roster.get_empty_stop_step(),
            )
            self._send_states()
        return min([self._scan_time, *(time for _, time in self._list_merge_times())])

    def _list_merge_times(self) -> list[tuple[int, float]]:
        """Return those of the steps whose rows have known owners."""
        items, known_step = self._merge_times.items(), self._context.directory.known_step
        return [item for item in items if self._plans[item[0]].routing_step <= known_step]

    def _advance_gathering(self, gathering: Gathering, now: float) -> None:
        if gathering.is_closed:
            # An aggregator merges late gradients, since each would cross the site links.
            is_due = not gathering.outstanding or (self._is_relay and gathering.parts)
            if is_due and not gathering.is_finished:
                self._forward_sum(gathering)
        elif (
            (gathering.inflows or gathering.outstanding)
            and self.upstream.dense_version >= 0  # Else the previous routing has not ended.
            and not self._holds_private_rows(gathering, now)
            and self._try_close(gathering, now)
        ):
            self._open_step = max(self._open_step, gathering.step + 1)
            for inbox in self._inbox.steps.values():
                earlier = inbox.gatherings[gathering.bucket]
                if inbox.step < gathering.step and earlier.is_closed and earlier.parts:
                    self._forward_sum(earlier)
            self._forward_sum(gathering)

    def _holds_private_rows(self, gathering: Gathering, now: float) -> bool:
        """Until the next version has arrived, they would compete with the critical traffic."""
        if not self._is_relay or gathering.bucket != PRIVATE or not gathering.inflows:
            return False
        if gathering.inbox.is_urgent or self.upstream.dense_version > gathering.step:
            return False
        release_time = self._private_times.setdefault(gathering.step, now + MAX_PRIVATE_DELAY_S)
        if now < release_time:
            self._scan_time = min(self._scan_time, release_time)
        return now < release_time

    def _forward_sum(self, gathering: Gathering) -> None:
        step, bucket = gathering.step, gathering.bucket
        description = gathering.combine_descriptions()
        rows = self._context.create_outgoing_rows(self._inbox.get_plan(step, bucket))
        for part in self._take_parts(gathering):
            part.add_to(rows)
            self._summed_stop_steps[part.client] = max(
                self._summed_stop_steps.get(part.client, 0), step + 1
            )
        lost_fraction = 0.0
        if gathering.outstanding:
            statuses = self._rule.limit.measure_sites(gathering)
            lost_fraction = max(item.lost_count / max(item.chunk_count, 1) for item in statuses)
        contributors = encode_workers(gathering.get_contributors())
        number, gathering.forwarded_count = gathering.forwarded_count, gathering.forwarded_count + 1
        provenance = Provenance(number, gathering.is_finished, contributors, lost_fraction)
        self.upstream.send_gradient(step, bucket, rows, description, provenance)

    def log_closed_steps(self, now: float, version: int) -> None:
        """The owners have closed the steps below `version`."""
        steps, shard = self._inbox.steps, self._log.shards[0]
        while True:
            inbox = steps.get(step := self._unlogged_step)
            if inbox and not inbox.open_count:
                self._log_step(inbox, now)
                self.upstream.account.log_forwarded_step(shard, step, self._get_settled_step())
            elif (
                step >= version
                or self.roster.get_due_clients(step)
                or (inbox and any(item.inflows for item in inbox.gatherings.values()))
            ):
                break
            else:  # The owners have closed a step in which no client of this hop was due.
                steps.pop(step, None)
                if not self._is_relay or self._open_step > self._context.first_step:
                    self._log.log_step(step, 0, None, now)
            self._private_times.pop(step, None)
            self._unlogged_step += 1
        for key in [key for key in steps if key < step and not steps[key].unfinished_count]:
            del steps[key]

    def end_routing(self, now: float) -> None:
        """Call this on an aggregator once the owners have applied all steps of its routing."""
        stop_step = int(self._context.stop_step)
        self.log_closed_steps(now, stop_step)
        for peer_id, client in self.roster.clients.items():
            if client.sent_state and not client.is_removed:
                state = msgspec.structs.replace(client.sent_state, has_ended=True)
                self._context.send_message(peer_id, state)
        self._log.close("shutdown")
        self.upstream.account.close(self._log.shards[0], stop_step, "shutdown")

    def close_account(self, reason: DiscardReason) -> None:
        self._log.close(reason)
        self.upstream.account.close(self._log.shards[0], self._get_settled_step(), reason)
