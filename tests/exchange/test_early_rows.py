"""Rows that a shard sends while a cold stage is open."""

import numpy as np
import pytest

from benchmarks.peers.message_sizes import create_cluster
from ltps.exchange import chunks, shard_rows, step_rows
from ltps.exchange.worker_gradient import Gradient
from ltps.link.interfaces import ChunkBatch
from ltps.simulation import create_config
from ltps.tensors.layout import Layout
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec

ROW_COUNT, WIDTH, STEP_COUNT = 3000, 80, 16
OPTIONS = {"lr": 0.1, "eps": 1e-10}


def train_with_late_cold_gradients():
    """Return every row that was read, and how many blocks arrived during a cold stage."""
    settings = {"cluster.worker_count": 4, "cluster.shard_count": 2, "cluster.sites": ["a", "b"]}
    config = create_config(settings | {"sync.min_hot_row_count": 0, "job.step_count": 100})
    parameters = (
        ParameterSpec("tower", (2, 64), 0),
        ParameterSpec("table", (ROW_COUNT, WIDTH), 0, is_table=True),
    )
    model = ModelSpec(parameters, (GroupSpec("adagrad", OPTIONS),))
    cluster = create_cluster(config, Layout(model, 2))
    deliver_item, held_items = cluster.deliver_item, []

    def hold_cold_gradient(source, destination, item):
        if isinstance(item, ChunkBatch):
            is_cold = item.payloads[0, chunks.KIND[0]] == chunks.ChunkKind.COLD_GRADIENT
        else:
            is_cold = any(getattr(message, "is_cold", False) for message in item.messages)
        if is_cold:
            held_items.append((source, destination, item))
        else:
            deliver_item(source, destination, item)

    generator, dense = np.random.default_rng(0), np.zeros((2, 64), np.float32)

    def request_rows(worker, step):
        ids = np.unique((ROW_COUNT ** generator.random(400)).astype(np.int64))
        return worker.request_rows(step, "table", ids)

    workers, read_rows, early_count = list(cluster.workers.values()), [], 0
    next_lookups = [request_rows(worker, 0) for worker in workers]
    cluster.run_for(0.001)
    for step in range(STEP_COUNT):
        for worker in workers:
            assert worker.prepare_step(cluster.now) == cluster.now
            worker.start_step(dense)
        lookups, next_lookups = next_lookups, [request_rows(item, step + 1) for item in workers]
        cluster.run_for(0.001)
        for rows in [item.rows for item in next_lookups] if held_items else ():
            early_count += (rows.entries[: rows.count, 0] >= 0).sum()
        cluster.deliver_item = deliver_item
        while held_items:
            deliver_item(*held_items.pop(0))
        cluster.run_for(0.001)
        cluster.deliver_item = hold_cold_gradient
        for worker, lookup in zip(workers, lookups, strict=True):
            read_rows.append(rows := lookup.gather_rows(lookup.ids))
            tables = {"table": (lookup.ids, generator.standard_normal(rows.shape, np.float32))}
            encoded = worker.encode_gradient(Gradient(np.arange(2), dense + 1, tables), step)
            worker.push_gradient(encoded, [OPTIONS], False, False, 0, cluster.now)
        cluster.run_for(0.001)
    return np.concatenate(read_rows), early_count


@pytest.mark.parametrize("max_recorded_count", [shard_rows.MAX_RECORDED_BLOCK_COUNT, 1000])
def test_early_rows_equal_those_read_after_the_cold_stage(monkeypatch, max_recorded_count):
    monkeypatch.setattr(shard_rows, "MAX_RECORDED_BLOCK_COUNT", max_recorded_count)
    rows, early_count = train_with_late_cold_gradients()
    monkeypatch.setattr(step_rows, "EARLY", 0)
    expected_rows, baseline_count = train_with_late_cold_gradients()
    assert np.array_equal(rows, expected_rows)
    assert rows.any(axis=1).mean() > 0.5
    assert baseline_count == 0
    if max_recorded_count == 1000:
        assert early_count == 0
    else:  # Aggregators hold the early rows of the other half of the shards.
        assert early_count > len(rows) / 4
