from pathlib import Path
from types import SimpleNamespace

import numpy as np
from ltps.exchange.wire.chunks import NO_SCALES, add_values, read_keys

from ltps.config.schema import ClusterSection, JobConfig, JobSection
from ltps.exchange.assignment import Assignment
from ltps.exchange.context import DataContext
from ltps.link.interfaces import NodeContext, Peer
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec, ParameterSpec

GENERATION = 70_000


def create_context(
    row_count=5000, width=8, dense_row_count=0, shard_count=1, chunk_size=1400, table_group=None
):
    """Return a context without I/O for a model with one table."""
    parameters = (
        ParameterSpec("tower", (dense_row_count, 64), None),
        ParameterSpec("table", (row_count, width), table_group and 0, is_table=True),
    )
    cluster = ClusterSection(worker_count=1, shard_count=shard_count)
    job, transport = JobSection(script=Path(__file__)), {"encoding": "compact"}
    config = JobConfig(job=job, cluster=cluster, transport=transport)
    peer = Peer(bytes(16), ("127.0.0.1", 1), "worker", 0, "main")
    node_context = NodeContext(config, SimpleNamespace(), None, None, [], "main", "", 0)
    assignment = Assignment(GENERATION, 0, chunk_size, [peer] * shard_count, [], frozenset(), [])
    return DataContext(
        node_context,
        peer,
        assignment,
        Layout(ModelSpec(parameters, (table_group,) if table_group else ()), shard_count),
    )


def decode_chunks(context, chunks):
    """Return the stripes, ids and values of the blocks."""
    stripes, ids = read_keys(chunks.payloads, context.stripes.widths, 0)
    values = np.zeros((len(ids), 64), np.float32)
    add_values(chunks.payloads, context.stripes.widths, 0, NO_SCALES, values, np.arange(len(ids)))
    return stripes, ids, values
