"""The connections of a worker, relay or aggregator to its next hops in one routing."""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.client.account import Account
from ltps.exchange.client.tile import Tile
from ltps.exchange.compact.gradient_rounder import GradientRounder
from ltps.exchange.context import (
    PREFETCH_PRIORITY,
    URGENT_PRIORITY,
    Context,
    get_gradient_priority,
)
from ltps.exchange.plans.plan import NO_POSITIONS, Plan, Rows, split_by_label
from ltps.exchange.plans.step_plans import Fetch, StepPlan, StepPlans
from ltps.exchange.wire import payloads
from ltps.exchange.wire.messages import ClientState, HopState, JoinOffer, Member
from ltps.exchange.wire.payloads import (
    Description,
    GradientHeader,
    Header,
    Keys,
    Level,
    Provenance,
    Reply,
    Request,
    Stage,
    TileValues,
)
from ltps.link.flows import Payload
from ltps.link.interfaces import Peer, PeerId
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values


@dataclass(slots=True, eq=False)
class _Connection:
    peer: Peer
    number: int
    state: HopState | None = None
    settled_step: int = -1
    backlog: list[tuple[Header, Payload, int]] = field(default_factory=list)
    """What waits for the first `state`, with its priority."""


class Upstream:
    def __init__(
        self,
        context: Context,
        plans: StepPlans,
        tile_plans: dict[int, Plan],
        account: Account,
        rounder: GradientRounder | None,
    ) -> None:
        self.context = context
        self._plans = plans
        topology, identity = context.topology, context.identity
        self._level = Level.OWNER if identity.role == "server" else Level.FORWARDER
        self._locate_rows: Callable[[Ids, Ids, int], Ids]
        """Takes segments, ids and a step."""
        if context.relay:
            peers, self._locate_rows = {0: context.relay}, lambda _, ids, step: np.zeros_like(ids)
        elif self._level == Level.OWNER:
            own_number = topology.numbers[identity.peer_id]
            numbers = [owner for source, owner in topology.connections if source == own_number]
            numbers.sort(key=own_number.__eq__)  # The remote ones are a hop further away.
            peers = {number: topology.servers[number] for number in numbers}
            self._locate_rows = context.directory.locate_owners
        else:
            numbers = topology.list_aggregators(identity.site)
            start = identity.index % len(numbers)  # Clients start at different servers.
            peers = {item: topology.servers[item] for item in numbers[start:] + numbers[:start]}
            self._locate_rows = lambda segments, ids, _: topology.locate_aggregators(
                identity.site, segments, ids
            )
        self._connections = {item.peer_id: _Connection(item, key) for key, item in peers.items()}
        self.tiles = {bucket: self._create_tile(plan) for bucket, plan in tile_plans.items()}
        self._rounder = rounder
        for peer in peers.values():
            context.add_peer(peer)
        self.dense_version = -1
        """Of the oldest tile."""
        self._newer_tile_count = 0
        self.last_shard: int | None = None
        """As in the logs: the server whose values completed `dense_version`."""
        self.redirected_steps: set[int] = set()
        """Those with rows to request again, until the caller takes them."""
        self._account = account
        self._sent_state: ClientState | None = None

    def _create_tile(self, plan: Plan) -> Tile:
        parts, connections = (
            self._split_rows(plan, np.arange(plan.count), self.context.first_step),
            self._connections.items(),
        )
        return Tile(plan, {key: parts.get(item.number, NO_POSITIONS) for key, item in connections})

    def _split_rows(self, plan: Plan, positions: Ids, step: int) -> dict[int, Ids]:
        """Return `positions` by the number of their connection."""
        numbers = self._locate_rows(plan.groups[positions], plan.ids[positions], step)
        return dict(split_by_label(positions, numbers))

    def list_peers(self) -> list[Peer]:
        return [connection.peer for connection in self._connections.values()]

    def announce_members(self, members: list[Member], empty_stop_step: int) -> None:
        context, has_left = self.context, all(item.stop_step is not None for item in members)
        version = self.dense_version if has_left and self._level == Level.FORWARDER else None
        state = ClientState(
            *context.scope,
            self._level,
            context.identity,
            members,
            empty_stop_step,
            version,
            context.stop_step < math.inf,
        )
        if state != self._sent_state:
            self._sent_state = state
            for peer_id in self._connections:
                context.send_message(peer_id, state)

    def handle_state(self, source: PeerId, state: HopState) -> None:
        if connection := self._connections.get(source):
            connection.state, backlog, connection.backlog = state, connection.backlog, []
            connection.settled_step = max(connection.settled_step, state.settled_step)
            for header, payload, priority in backlog:
                self.context.send_payload(source, self._level, header, payload, priority)

    def get_offer(self, worker_id: PeerId) -> JoinOffer | None:
        """Return the offer of all next hops together, once each has made one."""
        offers = [
            item.state.offers[worker_id]
            for item in self._connections.values()
            if item.state and worker_id in item.state.offers
        ]
        is_complete = len(offers) == len(self._connections)
        return functools.reduce(JoinOffer.merge_hops, offers) if is_complete else None

    def get_settled_step(self) -> int:
        """Return a step below which owners have applied all gradients."""
        return min(connection.settled_step for connection in self._connections.values())

    def _send_payload(
        self, connection: _Connection, header: Header, payload: Payload, priority: int
    ) -> None:
        if connection.state:
            peer_id = connection.peer.peer_id
            self.context.send_payload(peer_id, self._level, header, payload, priority)
        else:
            connection.backlog.append((header, payload, priority))

    def request_rows(self, plan: StepPlan, positions: Ids, is_prefetch: bool) -> None:
        """Request the unique `positions`. Every next hop gets a request, lest it wait for one."""
        plan.stages[positions] = Stage.REQUESTED
        parts, stage_counts = self._split_rows(plan, positions, plan.routing_step), [0] * len(Stage)
        stage_counts[Stage.REQUESTED] = len(parts)
        priority = PREFETCH_PRIORITY if is_prefetch else URGENT_PRIORITY
        for peer_id, connection in self._connections.items():
            part = parts.get(connection.number, NO_POSITIONS)
            fetches = plan.fetches.setdefault(peer_id, [])
            keys = Keys.from_arrays(plan.groups[part], plan.ids[part])
            request = Request(plan.step, len(fetches), is_prefetch, keys)
            fetches.append(Fetch(part, stage_counts, self.context.routing_number))
            payload = self.context.build_payload(peer_id, request)
            self._send_payload(connection, request, payload, priority)

    def handle_reply(self, source: PeerId, reply: Reply, values: Values) -> StepPlan | None:
        """Return the plan if all requests that left with this one have reached a further stage."""
        if (plan := self._plans.get(reply.step)) is None:
            return None
        if (fetch := plan.fetches[source][reply.number]).is_cancelled:
            return None
        fetch.held_replies[reply.index], stage = (reply, values), fetch.stage
        while item := fetch.held_replies.pop(fetch.reply_count, None):
            reply, values = item
            positions = payloads.select_positions(fetch.positions, reply.selection)
            if reply.encodings is not None:
                values = plan.encoded_rows.store_rows(positions, reply.encodings, values)
            plan.check_values(positions, values)
            # A relay reuses its shared memory only once the worker has released it.
            plan.store_values(positions, values.copy() if self.context.relay else values)
            is_final = reply.stage == Stage.FINAL and not reply.is_redirect
            if is_final and reply.selection is not None and not plan.has_values(fetch.positions):
                raise ValueError(f"request {reply.number} of step {plan.step} lacks a row")
            if reply.private_marks is not None:
                marks = payloads.decode_mask(reply.private_marks, len(fetch.positions))
                plan.is_private[fetch.positions] = marks
            if reply.stage == Stage.FINAL and (
                plan.version is None or reply.version < plan.version
            ):
                plan.version = reply.version
            plan.stages[fetch.positions] = fetch.stage = reply.stage
            if reply.is_redirect:
                plan.stages[fetch.positions], plan.routing_step = Stage.UNREQUESTED, reply.version
                self.redirected_steps.add(plan.step)
            fetch.reply_count += 1
        fetch.stage_counts[stage] -= 1
        fetch.stage_counts[fetch.stage] += 1
        return None if any(fetch.stage_counts[: stage + 1]) else plan

    def handle_tile(self, source: PeerId, header: TileValues, values: Values) -> bool:
        """Return whether the tile has a newer version."""
        connection, tile = self._connections[source], self.tiles[header.bucket]
        previous = tile.version
        connection.settled_step = max(connection.settled_step, header.settled_step)
        if not tile.add_values(source, header, values):
            return False
        self._newer_tile_count += previous == self.dense_version
        if self._newer_tile_count == len(self.tiles):
            versions = [item.version for item in self.tiles.values()]
            self.dense_version = min(versions)
            if not self.context.relay:
                self.last_shard = self.context.topology.get_log_shard(connection.number)
            self._newer_tile_count = len(versions) - versions.count(self.dense_version)
            if (state := self._sent_state) and state.dense_version is not None:
                self.announce_members(state.members, state.empty_stop_step)
        return True

    def send_gradient(
        self,
        step: int,
        bucket: int,
        rows: Rows,
        description: Description,
        provenance: Provenance,
    ) -> None:
        """Send the rows that are set, and unset them."""
        rows.reserve_rows()
        plan = rows.plan
        planned = [
            self._take_planned_rows(item, bucket, rows) for item in self._connections.values()
        ]
        unplanned = self._split_rows(plan, rest, step) if len(rest := rows.list_positions()) else {}
        priority = get_gradient_priority(bucket, description.is_urgent)
        context, rounder, messages, parts = self.context, self._rounder, [], []
        for connection, item in zip(self._connections.values(), planned, strict=True):
            (numbers, selection, positions), keys = item, None
            if (part := unplanned.get(connection.number)) is not None:
                keys = Keys.from_arrays(plan.groups[part], plan.ids[part])
                positions = np.concatenate([positions, part])
            header = GradientHeader(step, bucket, description, provenance, numbers, selection, keys)
            peer_id = connection.peer.peer_id
            if rounder and connection.peer != context.identity:
                content = rounder.encode_rows(rows, positions)
                payload = context.build_payload(peer_id, header, content)
                self._send_payload(connection, header, payload, priority)
            else:
                size = 4 * plan.count_values(positions)
                payload, values = context.allocate_payload(peer_id, header, size)
                messages.append((connection, header, payload))
                parts.append((positions, values))
            self._account.record_message(step, len(positions), context.count_chunks(payload))
            if bucket not in self.tiles:
                self._account.record_table_rows(connection.peer.site, len(positions))
        rows.gather_parts(parts)
        for message in messages:
            self._send_payload(*message, priority)

    def _take_planned_rows(
        self, connection: _Connection, bucket: int, rows: Rows
    ) -> tuple[list[int], bytes | None, Ids]:
        """Return the answered requests, their rows' selection, and the selected positions."""
        if isinstance(rows.plan, StepPlan):
            fetches = rows.plan.fetches.get(connection.peer.peer_id, [])
            final = Stage.FINAL, self.context.routing_number
            numbers = [
                key
                for key, item in enumerate(fetches)
                if (item.stage, item.routing_number) == final
            ]
            positions = np.concatenate([NO_POSITIONS, *(fetches[key].positions for key in numbers)])
        else:
            numbers, positions = [0], self.tiles[bucket].get_positions(connection.peer.peer_id)
        is_taken, taken = rows.take_rows(positions)
        return (
            numbers,
            None if len(taken) == len(positions) else payloads.encode_mask(is_taken),
            taken,
        )


def create_tile_plan(widths: Ids, ids: Ids) -> Plan:
    plan = Plan(widths, len(ids))
    plan.insert_rows(DENSE_SEGMENT, ids)
    return plan
