"""Contexts of the exchange without I/O, and the payloads that a test passes to them."""

from pathlib import Path
from unittest.mock import Mock

import numpy as np

from ltps.config.schema import JobConfig, JobSection
from ltps.exchange.assignment import Assignment
from ltps.exchange.context import Context
from ltps.exchange.plans.plan import Plan, Rows
from ltps.exchange.routing import Routing
from ltps.exchange.wire import payloads
from ltps.link.flows import ChunkCounts
from ltps.link.interfaces import NodeContext, Peer
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec, ParameterSpec

GENERATION, CHUNK_SIZE = 70_000, 1400
TABLE_SEGMENT = 1


def create_peer(role, index, site="a", relay_id=None):
    return Peer(f"{role}{index}".encode().ljust(16), ("127.0.0.1", 1), role, index, site, relay_id)


def create_node_context(**sections):
    flows = Mock(
        allocate_payload=lambda peer_id, size: np.empty(size, np.uint8),
        get_partial_payload=lambda peer_id, tag: None,
        get_round_trip_time=lambda peer_id: 0.001,
        get_sent_counts=lambda: ChunkCounts(0, 0),
        get_delivery_counts=lambda: ChunkCounts(0, 0),
    )
    config = JobConfig(job=JobSection(script=Path(__file__)), **sections)
    return NodeContext(config, Mock(), None, Mock(), [], "a", "", 0, flows=flows)


def create_layout(row_count=5000, width=8, dense_row_count=0, group=None):
    """The model has one table."""
    parameters = (
        ParameterSpec("tower", (dense_row_count, 64), group and 0),
        ParameterSpec("table", (row_count, width), group and 0, is_table=True),
    )
    return Layout(ModelSpec(parameters, (group,) if group else ()), 1)


def create_context(layout, identity_index=0, encoding="compact"):
    """Return that of a worker with one server."""
    cluster = {"worker_count": 1, "shard_count": 1, "sites": ["a"]}
    node_context = create_node_context(cluster=cluster, transport={"encoding": encoding})
    routing = Routing(0, [create_peer("server", 0)], {})
    assignment = Assignment(GENERATION, 0, CHUNK_SIZE, [routing], [], frozenset(), ["a"])
    return Context(node_context, create_peer("worker", identity_index), assignment, layout)


def create_rows(widths, segment, ids, values):
    """Return the rows, in a new plan."""
    rows = Rows(Plan(np.array(widths)))
    rows.store_rows(rows.plan.insert_rows(segment, ids), np.float32(values).reshape(-1))
    return rows


def build_payload(header, data=b""):
    """`data` may disagree with `header`."""
    encoded = payloads.encode_header(header)
    payload = np.empty(payloads.get_values_offset(len(encoded)) + len(data), np.uint8)
    payloads.write_header(payload, encoded).view(np.uint8)[:] = np.frombuffer(data, np.uint8)
    return payload
