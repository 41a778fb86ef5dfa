"""What relays, aggregators and owners have in common: the service that they offer to clients."""

import abc
import math
import zlib

import msgspec
import numpy as np

from ltps.exchange import context as priorities
from ltps.exchange.compact.tile_differences import PublishedTile, encode_differences
from ltps.exchange.context import Content, Context
from ltps.exchange.hop.close_rule import CloseRule
from ltps.exchange.hop.inbox import Gathering, Inbox, Part, StepInbox
from ltps.exchange.hop.roster import Client, Roster
from ltps.exchange.hop.step_log import StepLog
from ltps.exchange.plans.plan import Plan, Rows
from ltps.exchange.plans.step_plans import Read, StepPlan, StepPlans
from ltps.exchange.wire.messages import HopState, JoinOffer, Member
from ltps.exchange.wire.payloads import (
    FIRST_TILE,
    GradientHeader,
    Header,
    Level,
    Reply,
    Request,
    Stage,
    StepSummary,
    TileValues,
    encode_mask,
)
from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import Peer, PeerId
from ltps.logs import exchange_events
from ltps.tensors.layout import Ids, Values


class Hop(abc.ABC):
    def __init__(
        self,
        context: Context,
        name: exchange_events.Hop,
        shards: list[int],
        tile_plans: dict[int, Plan],
    ) -> None:
        """`shards` identify the hop in the logs."""
        self._context = context
        self._level = Level.OWNER if name == "shard" else Level.FORWARDER
        self._tile_plans = tile_plans
        self._plans = StepPlans(context.topology.widths)
        self.roster = Roster(context.assignment.first_step)
        self._inbox = Inbox(context, self.roster, self._plans, tile_plans)
        self._log = StepLog(context, name, shards)
        self._rule = CloseRule(context, name, self.roster, self._inbox, self._log)
        self._is_rounding = context.is_compact and name != "relay"
        self._published_tiles: dict[int, PublishedTile] = {}
        self._has_roster_changed = True
        self._has_state_changed = True
        """Whether a client's `HopState` may be outdated."""
        self._flushed_version = -1
        """A job may stop at it, so clients must learn that no earlier gradient is pending."""
        self._scan_time = math.inf
        """When a bucket may close without further input."""
        self._awaits_homes = False

    @abc.abstractmethod
    def _get_open_step(self) -> int:
        """Return the step from which on no bucket has closed."""

    @abc.abstractmethod
    def _read_tile(self, bucket: int) -> tuple[TileValues, Rows] | None: ...

    @abc.abstractmethod
    def _get_summary(self) -> StepSummary | None: ...

    @abc.abstractmethod
    def _get_offer(self, worker_id: PeerId) -> JoinOffer | None: ...

    @abc.abstractmethod
    def _get_settled_step(self) -> int:
        """Return a step below which owners have applied all gradients."""

    @abc.abstractmethod
    def _handle_request(self, plan: StepPlan, client: Client, request: Request, now: float) -> None:
        """Follow the arrival of a request, which `plan.reads` has unless it is empty."""

    def continue_hop(self, previous: "Hop | None") -> None:
        """Keep the timer and the budgets of this server's hop in the previous routing."""
        if previous:
            self._rule.continue_rule(previous._rule)
            self._context.step_s = previous._context.step_s

    def _list_evicted_members(self, client: Client) -> list[PeerId]:
        return []

    def _add_client(
        self, peer: Peer, tile_positions: dict[int, Ids], workers: list[Peer]
    ) -> Client:
        """`workers` are due from the generation's first step."""
        context = self._context
        members = {
            item.peer_id: Member(item.peer_id, item.index, context.first_step) for item in workers
        }
        order = context.config.cluster.sites.index(peer.site), peer.index
        client = self.roster.clients[peer.peer_id] = Client(peer, order, tile_positions, members)
        self._has_roster_changed = True
        return client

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
        if (client := self.roster.clients.get(source)) is None or client.is_removed:
            if isinstance(header, GradientHeader):
                self._log.refused_count += self._context.count_chunks(payload)
            return
        if isinstance(header, GradientHeader):
            self._follow_roster()
            chunk_count = self._context.count_chunks(payload)
            lost_fraction = counts.lost_count / counts.chunk_count
            gathering = self._inbox.add_message(
                client, header, values, chunk_count, lost_fraction, now
            )
            if header.step >= self._get_open_step():
                self._rule.timer.record_message(now)
            self._rule.extend_relay_timer(gathering, now)
        elif isinstance(header, Request):
            plan = self._plans[header.step]
            positions = plan.insert_rows(*header.keys.decode_arrays(self._context.layout))
            plan.requests[source, header.number] = positions
            if len(positions):
                plan.reads.append(Read(source, header.number, positions, header.is_prefetch))
            self._handle_request(plan, client, header, now)

    def _follow_roster(self) -> None:
        if self._has_roster_changed:
            self._has_roster_changed, self._has_state_changed = False, True
            self.roster.apply_changes(self._get_open_step())
            self._inbox.select_outstanding_clients()

    def _take_changed_gatherings(self, now: float) -> list[Gathering]:
        self._follow_roster()
        if now >= self._scan_time:
            self._scan_time = math.inf
            self._inbox.mark_all_changed()
        changed, self._inbox.changed = self._inbox.changed, {}
        return list(changed)

    def _try_close(self, gathering: Gathering, now: float) -> bool:
        if gathering.step >= self._context.directory.known_step:
            self._awaits_homes = True
            return False
        if (retry_time := self._rule.try_close(gathering, now)) is not None:
            self._scan_time = min(self._scan_time, retry_time)
        elif not gathering.inbox.open_critical_count:
            self._scan_time = min(self._scan_time, self._rule.timer.expiry_time)
        if retry_time is None:
            self._log.record_bucket_close(gathering.step, gathering.bucket, now)
        return retry_time is None

    def follow_directory(self) -> None:
        """Call this after an announcement of moves."""
        if self._awaits_homes:
            self._awaits_homes, self._scan_time = False, -math.inf

    def _take_parts(self, gathering: Gathering) -> list[Part]:
        """Return what has arrived of a closed bucket, which the caller must sum."""
        parts = gathering.take_parts()
        self._log.record_parts(gathering.inbox, parts)
        self._inbox.finish_gathering(gathering)
        return parts

    def _log_step(self, inbox: StepInbox, now: float, estimate_ratio: float = 0.0) -> None:
        worker_count = self.roster.get_due_workers(inbox.step).bit_count()
        data = inbox.gatherings[FIRST_TILE].combine_descriptions().hyperparameters
        checksum = zlib.crc32(data) if data else None
        self._log.log_step(inbox.step, worker_count, checksum, now, estimate_ratio)
        if inbox.is_flush:
            self._flushed_version, self._has_state_changed = inbox.step + 1, True

    def _send_states(self) -> None:
        """Tell each client what has changed for it, and start or stop publishing to it."""
        if not self._has_state_changed:
            return
        self._has_state_changed, settled_step = False, self._get_settled_step()
        for client in self.roster.clients.values():
            if client.reported_members is None or client.is_removed:
                continue
            offers, settled_stop = {}, min(self._flushed_version, settled_step)
            for member in client.members.values():
                if member.first_step is None and (offer := self._get_offer(member.peer_id)):
                    offers[member.peer_id] = offer
                elif member.stop_step is not None and member.stop_step <= settled_step:
                    settled_stop = max(settled_stop, member.stop_step)
            evicted_ids = self._list_evicted_members(client)
            state = HopState(*self._context.scope, self._level, offers, settled_stop, evicted_ids)
            if state != client.sent_state:
                client.sent_state = state
                self._context.send_message(client.peer.peer_id, state)
            # A new version would let an evicted worker of a relay train on.
            had_values, client.gets_values = (
                client.gets_values,
                not (evicted_ids or client.is_suspended),
            )
            for bucket in self._tile_plans if client.gets_values > had_values else ():
                self._send_current_tile(bucket, client)

    def _publish_tile(self, bucket: int, is_exact: bool) -> None:
        """Send a new version. Unless it `is_exact`, "compact" sends rounded differences."""
        clients = [client for client in self.roster.clients.values() if client.gets_values]
        published = self._published_tiles.pop(bucket, None)
        if not clients or (tile := self._read_tile(bucket)) is None:
            return
        header, rows = tile
        if published and not (is_exact or self._context.layout.worker_rows):
            header = msgspec.structs.replace(header, base_version=published.version)
            rows, self._published_tiles[bucket] = (
                published.approach_values(header.version, rows),
                published,
            )
        elif self._is_rounding:
            self._published_tiles[bucket] = PublishedTile(header.version, rows)
        self._send_tile(header, rows, clients)

    def _send_current_tile(self, bucket: int, client: Client) -> None:
        if (tile := self._read_tile(bucket)) is not None:
            header, rows = tile
            if self._is_rounding:  # Later differences refer to what the other clients have.
                published = PublishedTile(header.version, rows)
                rows = self._published_tiles.setdefault(bucket, published).rows
            self._send_tile(header, rows, [client])

    def _send_tile(self, header: TileValues, rows: Rows, clients: list[Client]) -> None:
        context, priority = self._context, priorities.get_tile_priority(header.bucket)
        payloads: dict[int, Payload] = {}
        if header.bucket == FIRST_TILE and (summary := self._get_summary()):
            header = msgspec.structs.replace(header, summary=summary)
        for client in clients:
            if header.version >= context.stop_step and not client.knows_next_routing:
                client.gets_values = False  # Until its next state.
                continue
            peer_id, positions = client.peer.peer_id, client.tile_positions[header.bucket]
            if (payload := payloads.get(id(positions))) is None:
                content: Content = rows, positions
                if header.base_version is not None:
                    content = encode_differences(rows, positions)
                payload = payloads[id(positions)] = context.build_payload(peer_id, header, content)
            context.send_payload(peer_id, self._level, header, payload, priority)

    def _send_reply(self, plan: StepPlan, read: Read, stage: Stage, version: int) -> None:
        """Send the values that the client lacks, and remove a final read from `plan`."""
        is_new, is_final = plan.revisions[read.positions] > read.revision, stage == Stage.FINAL
        positions = read.positions.compress(is_new)
        reply = Reply(
            plan.step,
            read.number,
            read.reply_count,
            stage,
            None if len(positions) == len(is_new) else encode_mask(is_new),
            version,
            encode_mask(plan.is_private[read.positions]) if is_final else None,
        )
        read.stage, read.revision, read.reply_count = stage, plan.revision, read.reply_count + 1
        if is_final:
            plan.reads.remove(read)
        is_early = stage < Stage.UPDATED
        priority = priorities.EARLY_REPLY_PRIORITY if is_early else priorities.FINAL_REPLY_PRIORITY
        content = (
            plan.encoded_rows.gather_rows(positions)
            if self._is_rounding
            else (plan.rows, positions)
        )
        payload = self._context.build_payload(read.client_id, reply, content)
        self._context.send_payload(read.client_id, self._level, reply, payload, priority)

    def _send_redirect(self, plan: StepPlan, read: Read, step: int) -> None:
        plan.reads.remove(read)
        selection = encode_mask(np.zeros(len(read.positions), np.bool_))
        reply = Reply(
            plan.step, read.number, read.reply_count, Stage.FINAL, selection, step, None, None, True
        )
        payload = self._context.build_payload(read.client_id, reply)
        priority = priorities.FINAL_REPLY_PRIORITY
        self._context.send_payload(read.client_id, self._level, reply, payload, priority)

    def _prune_plans(self, version: int) -> None:
        """No gradient of a step beyond the staleness bound can still arrive."""
        oldest_step = version - self._context.config.sync.staleness_bound - 2
        for step in [
            key for key, plan in self._plans.items() if key < oldest_step and not plan.reads
        ]:
            del self._plans[step]
