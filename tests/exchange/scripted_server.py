"""A server whose clients and clock a test plays. Each gradient adds its value to the parameters."""

import msgspec
import numpy as np

from ltps.exchange.assignment import Assignment
from ltps.exchange.context import Context
from ltps.exchange.routing import Routing, SlotRange
from ltps.exchange.server import ServerExchange
from ltps.exchange.wire.messages import ClientState, Member
from ltps.exchange.wire.payloads import (
    FIRST_TILE,
    PRIVATE,
    SHARED,
    Description,
    GradientHeader,
    Keys,
    Level,
    Provenance,
    encode_workers,
)
from ltps.link.flows import ChunkCounts, PartialPayload
from ltps.tensors.layout import DENSE_SEGMENT
from ltps.tensors.model import GroupSpec
from ltps.tensors.shard_state import ShardState
from ltps.tensors.slots import SLOT_COUNT
from tests.exchange.support import (
    CHUNK_SIZE,
    GENERATION,
    TABLE_SEGMENT,
    build_payload,
    create_layout,
    create_node_context,
    create_peer,
)

BUCKETS = SHARED, FIRST_TILE, PRIVATE
ROW_COUNT = 220
"""Of each bucket. Their message has 41 chunks."""
BUCKET_ROWS = {
    SHARED: (TABLE_SEGMENT, np.arange(ROW_COUNT)),
    FIRST_TILE: (DENSE_SEGMENT, np.arange(ROW_COUNT)),
    PRIVATE: (TABLE_SEGMENT, ROW_COUNT + np.arange(ROW_COUNT)),
}
DEADLINE_S = 1.0


class ScriptedServer:
    """It has the only shard, and has applied step 0, in which every gradient was zero."""

    def __init__(
        self, client_sizes, remote_size=0, group=None, unread_count=0, is_shared=False, **sync
    ):
        """Each client has that many workers; with more than one, it is a relay.

        With a `remote_size`, the last of `clients` is the aggregator of as many workers in site b.
        With `is_shared`, it also sums some rows of site a's workers, which have no aggregator.
        """
        self.now, self.clients, self.workers = 0.0, [], {}
        for size, site in [*((size, "a") for size in client_sizes), (remote_size, "b")]:
            if size:
                self._add_client(size, site)
        workers = [worker for group in self.workers.values() for worker in group]
        if is_shared:
            self.workers[self.clients[-1]] = workers
        sites = [worker.site for worker in workers] + ["a"] * unread_count
        cluster = {"worker_count": len(sites), "shard_count": 1, "sites": sorted(set(sites))}
        sync = {"step_deadline_ms": 1000 * DEADLINE_S} | sync
        self.node_context = create_node_context(cluster=cluster, sync=sync)
        self._partials = {}
        self.node_context.flows.get_partial_payload = lambda *key: self._partials.get(key)
        group = group or GroupSpec("sgd", {"lr": len(sites), "maximize": True})
        self._description = Description(msgspec.msgpack.encode([group.options]))
        layout, identity = (
            create_layout(2 * ROW_COUNT, 64, ROW_COUNT, group),
            create_peer("server", 0),
        )
        aggregators = {"b": [SlotRange(self.clients[-1], SLOT_COUNT)]} if remote_size else {}
        worker_ids = frozenset(worker.peer_id for worker in workers)
        routings = [Routing(0, [identity], aggregators)]
        assignment = Assignment(GENERATION, 0, CHUNK_SIZE, routings, workers, worker_ids, sites)
        self._state = ShardState(layout, 0)
        self._context = Context(self.node_context, identity, assignment, layout)
        self.exchange = ServerExchange(
            self.node_context, identity, assignment, layout, {0: self._state}
        )
        for client, group in self.workers.items():
            members = [Member(worker.peer_id, worker.index, 0) for worker in group]
            state = ClientState(GENERATION, 0, self._get_level(client), client, members, 0)
            self.exchange.handle_message(client.peer_id, state, self.now)
        self.push_step(self.clients, 0, value=0)
        assert self.version == 1

    def _add_client(self, size, site):
        start = sum(map(len, self.workers.values()))
        role = "server" if site == "b" else "relay" if size > 1 else "worker"
        client = create_peer(role, start, site)
        relay_id = client.peer_id if role == "relay" else None
        self.clients.append(client)
        self.workers[client] = [
            create_peer("worker", index, site, relay_id) for index in range(start, start + size)
        ]

    def _get_level(self, client):
        return Level.OWNER if client.role == "server" else Level.FORWARDER

    @property
    def version(self):
        return self.exchange.get_steps()[0]

    def advance_clock(self, duration_s=0.0):
        """Poll at each time that the exchange asks for."""
        stop_time = self.now + duration_s
        while (timer := self.exchange.poll(self.now)) <= stop_time:
            self.now = max(self.now, timer)
        self.now = stop_time

    def update_assignment(self, **fields):
        assignment = msgspec.structs.replace(self.exchange.assignment, **fields)
        self.exchange.update_assignment(assignment)
        self.advance_clock()

    def create_header(
        self, client, step, bucket, late_count=0, number=0, lost_fraction=0.0, **description
    ):
        """The client's first `late_count` workers have not contributed."""
        mask = sum(1 << worker.index for worker in self.workers[client][late_count:])
        is_last = not (late_count or lost_fraction)
        provenance = Provenance(number, is_last, encode_workers(mask), lost_fraction)
        segment, ids = BUCKET_ROWS[bucket]
        keys = None if bucket == FIRST_TILE else Keys.from_arrays(np.full_like(ids, segment), ids)
        description = msgspec.structs.replace(self._description, **description)
        return GradientHeader(step, bucket, description, provenance, [], None, keys)

    def deliver_payload(self, client, header, data, lost_count=0):
        """With a `lost_count`, the last chunks have not arrived."""
        payload = build_payload(header, data)
        tag = self._context.get_gradient_tag(
            self._get_level(client), header.step, getattr(header, "bucket", 0)
        )
        chunk_count = self._context.count_chunks(payload)
        self._partials.pop((client.peer_id, tag), None)
        if lost_count:
            is_received = np.arange(chunk_count) < chunk_count - lost_count
            payload[(chunk_count - lost_count) * CHUNK_SIZE :] = 255
            self._partials[client.peer_id, tag] = PartialPayload(payload, CHUNK_SIZE, is_received)
        else:
            counts = ChunkCounts(chunk_count, 0)
            self.exchange.handle_payload(client.peer_id, tag, payload, counts, self.now)
        self.advance_clock()

    def push_step(self, clients, step, buckets=BUCKETS, value=1, lost_count=0, **options):
        """`options` are those of `create_header`."""
        data = np.full(64 * ROW_COUNT, value, np.float32).tobytes()
        for bucket in buckets:
            for client in clients:
                header = self.create_header(client, step, bucket, **options)
                self.deliver_payload(client, header, data, lost_count)

    def read_values(self, bucket):
        """Return the value of each row of `bucket`."""
        rows = self._state.read_rows(*BUCKET_ROWS[bucket])
        assert (rows == rows[:, :1]).all()
        return rows[:, 0]

    def list_events(self, event_type, hop="aggregator"):
        events = (call.args[0] for call in self.node_context.events.emit.call_args_list)
        return [event for event in events if isinstance(event, event_type) and event.hop == hop]
