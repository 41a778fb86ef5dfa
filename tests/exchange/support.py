"""A context of the exchange without I/O."""

from pathlib import Path
from unittest.mock import Mock

import numpy as np

from ltps.config.schema import JobConfig, JobSection
from ltps.exchange.assignment import Assignment
from ltps.exchange.context import Context
from ltps.exchange.routing import Routing
from ltps.link.interfaces import NodeContext, Peer
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec, ParameterSpec

GENERATION = 70_000


def create_peer(role, index):
    return Peer(f"{role}{index}".encode().ljust(16), ("127.0.0.1", 1), role, index, "main")


def create_context(row_count=5000, width=8, dense_row_count=0, table_group=None):
    """Return a worker's context for a model with one table."""
    parameters = (
        ParameterSpec("tower", (dense_row_count, 64), None),
        ParameterSpec("table", (row_count, width), table_group and 0, is_table=True),
    )
    config = JobConfig(
        job=JobSection(script=Path(__file__)),
        cluster={"worker_count": 1, "shard_count": 1},
        transport={"encoding": "compact"},
    )
    flows = Mock(allocate_payload=lambda peer_id, size: np.empty(size, np.uint8))
    node_context = NodeContext(config, Mock(), None, Mock(), [], "main", "", 0, flows=flows)
    assignment = Assignment(
        GENERATION, 0, 1400, [Routing(0, [create_peer("server", 0)], {})], [], frozenset(), ["main"]
    )
    model = ModelSpec(parameters, (table_group,) if table_group else ())
    return Context(node_context, create_peer("worker", 0), assignment, Layout(model, 1))
