"""The logging of gradient blocks that are never applied."""

import numpy as np

from ltps.exchange.context import DataContext
from ltps.exchange.push.step_sum import ORIGIN_FACTOR
from ltps.exchange.wire.chunks import ALL_SHARDS, read_keys
from ltps.link.interfaces import ChunkBatch
from ltps.logs.exchange_events import DiscardReason, GradientDiscarded
from ltps.tensors.layout import DENSE_SEGMENT, Ids

MAX_LOGGED_ROW_COUNT = 128


def log_discarded_blocks(
    context: DataContext,
    shard: int,
    origin_step: int,
    keys: tuple[Ids, Ids],
    reason: DiscardReason,
    is_in_account: bool,
) -> None:
    (stripes, ids), rows, counts = keys, {}, {}
    for segment, indices in context.stripes.group_blocks(stripes):
        if segment != DENSE_SEGMENT:
            name, row_ids = context.layout.segments[segment].name, np.unique(ids[indices])
            if len(row_ids) <= MAX_LOGGED_ROW_COUNT:
                rows[name] = row_ids.tolist()
            else:
                counts[name] = len(row_ids)
    logged_shard = None if shard == ALL_SHARDS else shard
    context.events.emit(
        GradientDiscarded(
            context.generation,
            logged_shard,
            origin_step,
            reason,
            len(ids),
            rows,
            is_in_account,
            counts,
        )
    )


def log_discarded_chunks(
    context: DataContext, shard: int, chunks: ChunkBatch, reason: DiscardReason, is_in_account: bool
) -> None:
    groups, ids = read_keys(chunks.payloads, context.stripes.widths, ORIGIN_FACTOR)
    origin_steps, stripes = np.divmod(groups, ORIGIN_FACTOR)
    # A message without blocks has a chunk too, which only one side may have counted as accepted.
    empty_steps = [] if reason == "expired" else [context.first_step]
    for step in np.unique(origin_steps).tolist() or empty_steps:
        mask = origin_steps == step
        keys = stripes[mask], ids[mask]
        log_discarded_blocks(context, shard, step, keys, reason, is_in_account)
