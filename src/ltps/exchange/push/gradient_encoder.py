"""Divides gradients among shards and stages, and encodes them."""

import functools
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ltps.exchange.context import DataContext
from ltps.exchange.pull.row_plan import Mask
from ltps.exchange.push.rounding_errors import AveragedNormGetter, RoundingErrors
from ltps.exchange.push.step_sum import ORIGIN_FACTOR
from ltps.exchange.push.worker_gradient import Gradient
from ltps.exchange.wire.chunk_writer import NO_FEEDBACK, Bucket, ChunkWriter, Feedback
from ltps.exchange.wire.chunks import PRIVATE, ChunkKind, concatenate_chunks
from ltps.exchange.wire.stripes import BlockTable
from ltps.link.interfaces import ChunkBatch
from ltps.tensors.codec import BF16, E4M3, FP32, find_finite_rows
from ltps.tensors.layout import DENSE_SEGMENT, Ids, Values

SLICE_ROW_COUNT = 32_768
"""Large dense gradients leave in slices, so that summing overlaps with encoding."""
RELAY_SLICE_ROW_COUNT = 7680
"""A slice of this size stays in the cache, and fills one slot of the relay's shared memory."""
SUM_THREAD_COUNT = 4
"""They encode a sum of several slices, while the workers that it came from are idle."""
SliceCallback = Callable[[list[ChunkBatch]], None]


class EncodedGradient:
    """A worker's gradient. Chunks are listed by shard; there are none unless it is finite."""

    def __init__(
        self,
        critical: list[ChunkBatch],
        encode_private: Callable[[], list[ChunkBatch]],
        segments: list[int],
        private_segments: list[int],
        non_finite_block_count: int = 0,
    ) -> None:
        self.critical = critical
        self._encode_private = functools.cache(encode_private)
        self._lock = threading.Lock()
        self.segments = segments
        self.private_segments = private_segments
        self.non_finite_block_count = non_finite_block_count

    def encode_private(self) -> list[ChunkBatch]:
        """Safe on any thread. The first call reads the `Gradient`, so it precedes the next step."""
        with self._lock:
            return self._encode_private()

    @property
    def is_finite(self) -> bool:
        return not self.non_finite_block_count


class GradientEncoder:
    """`shards` is one shard, every shard in order, or ALL_SHARDS alone."""

    def __init__(
        self, context: DataContext, shards: list[int], get_norm: AveragedNormGetter = lambda: None
    ) -> None:
        self._context = context
        self._shards = shards
        self._slice_row_count = RELAY_SLICE_ROW_COUNT if context.relay else SLICE_ROW_COUNT
        self._encoding = FP32 if context.is_exact else BF16 if context.relay else E4M3
        self.errors = RoundingErrors(context.layout, len(shards) > 1, get_norm)
        identity = context.identity
        self._generator = np.random.default_rng(
            (context.config.job.seed, context.generation, *identity.name.encode(), shards[0] + 1)
        )
        self._view_shards: dict[tuple[int, int], np.ndarray] = {}
        """The shard indices of a range of dense rows, by its first id and length."""
        self._dense_keys: tuple[Ids, ...] = (np.empty(0, np.int64),) * 4

    def _create_writer(self, origin_steps: range, flags: int) -> ChunkWriter:
        buckets = [Bucket(shard, 0, flags, step) for shard in self._shards for step in origin_steps]
        seed = 1 + int(self._generator.random() * 2**32)
        return ChunkWriter(self._context, ChunkKind.GRADIENT, self._encoding, buckets, seed)

    def _locate_errors(self, stripes: Ids, ids: Ids, includes_tables: bool = True) -> Feedback:
        if self._encoding != E4M3:
            return NO_FEEDBACK
        return self.errors.locate_errors(stripes, ids, includes_tables)

    def encode_sum(self, table: BlockTable, step: int | None = None) -> list[ChunkBatch]:
        """Encode a table of `StepSum`. Blocks of different origin steps share no chunk.

        Dense blocks get error feedback, and so do the table blocks of `step`. Omit it for a late
        message, and for private rows, which the next step lacks.
        """
        origins, stripes = table.groups // ORIGIN_FACTOR, table.groups & ORIGIN_FACTOR - 1
        steps = range(origins.min(), origins.max() + 1) if table.count else range(1)
        if step is not None and self._encoding == E4M3:
            self.errors.begin_step(step)

        def add_blocks(writer: ChunkWriter, positions: Ids, feedback: Feedback) -> None:
            ids = table.ids[positions]
            buckets = locate_shards(self._context, self._shards, stripes[positions], ids)
            if len(steps) > 1:
                buckets = buckets * len(steps) + origins[positions] - steps.start
            blocks = stripes[positions], ids, buckets, table.values, positions
            writer.add_blocks(*blocks, feedback=feedback)

        writers = [self._create_writer(steps, 0)]
        # A dense row has one error for all origin steps, so those are encoded in turn.
        for origin in reversed(steps):
            positions = (origins == origin).nonzero()[0]
            keys = stripes[positions], table.ids[positions]
            feedback = self._locate_errors(*keys, includes_tables=origin == step)
            if len(positions) < 2 * SLICE_ROW_COUNT:
                add_blocks(writers[0], positions, feedback)
                continue
            starts = range(0, len(positions), SLICE_ROW_COUNT)
            parts = [slice(start, start + SLICE_ROW_COUNT) for start in starts]
            writers += [self._create_writer(steps, 0) for _ in parts]
            slices = [positions[part] for part in parts], map(feedback.select_blocks, parts)
            with ThreadPoolExecutor(SUM_THREAD_COUNT) as pool:
                list(pool.map(add_blocks, writers[-len(parts) :], *slices))
        if len(writers) == 1:
            return writers[0].build_messages(len(steps))
        with ThreadPoolExecutor(SUM_THREAD_COUNT) as pool:
            messages = pool.map(lambda writer: writer.build_messages(len(steps)), writers)
            return list(pool.map(concatenate_chunks, map(list, zip(*messages, strict=True))))

    def encode_gradient(
        self,
        gradient: Gradient,
        step: int,
        find_private_rows: Callable[[str, Ids], Mask],
        send_slice: SliceCallback | None = None,
    ) -> EncodedGradient:
        """`send_slice` takes the first chunks of a large gradient, which the result then lacks."""
        layout = self._context.layout
        rows = {layout.table_segments[name]: item for name, item in gradient.tables.items()}
        if len(gradient.dense_rows) or gradient.dense_views:
            rows = {DENSE_SEGMENT: (gradient.dense_rows, gradient.dense_values)} | rows
        rows = {
            segment: (np.ascontiguousarray(ids), np.ascontiguousarray(values))
            for segment, (ids, values) in rows.items()
        }
        critical, private = (
            self._create_writer(range(step, step + 1), flags) for flags in (0, PRIVATE)
        )
        views = gradient.dense_views
        if not all(
            find_finite_rows(values, gradient.is_clipped).all()
            for _, values in [*rows.values(), *views]
        ):
            count = sum(len(values) for _, values in views) + sum(
                len(ids) * layout.segments[i].blocks_per_row for i, (ids, _) in rows.items()
            )
            return EncodedGradient(critical.build_messages(), private.build_messages, [], [], count)
        if self._encoding == E4M3:
            self.errors.begin_step(step)
        if views:
            critical = self._encode_views(views, step, send_slice)
        private_indices = {}
        for segment, (ids, values) in rows.items():
            if segment == DENSE_SEGMENT:
                self._add_dense_rows(critical, ids, values)
            else:
                is_private = find_private_rows(layout.segments[segment].name, ids)
                indices = (~is_private).nonzero()[0]
                self._add_table_rows(critical, segment, ids, values, indices, True)
                private_indices[segment] = is_private.nonzero()[0]

        def encode_private() -> list[ChunkBatch]:
            for segment, indices in private_indices.items():
                self._add_table_rows(private, segment, *rows[segment], indices, False)
            return private.build_messages()

        segments = [key for key, indices in private_indices.items() if len(indices)]
        return EncodedGradient(critical.build_messages(), encode_private, sorted(rows), segments)

    def _encode_views(
        self, views: list[tuple[int, Values]], step: int, send_slice: SliceCallback | None
    ) -> ChunkWriter:
        """Return the writer of the last slice."""
        parts = [
            (first_row + start, values[start : start + self._slice_row_count])
            for first_row, values in views
            for start in range(0, len(values), self._slice_row_count)
        ]
        writer, row_count = self._create_writer(range(step, step + 1), 0), 0
        # In a random order, loss at the end of a message does not always hit the same rows.
        for index in self._generator.permutation(len(parts)):
            if send_slice and row_count >= self._slice_row_count:
                send_slice(writer.build_messages())
                writer, row_count = self._create_writer(range(step, step + 1), 0), 0
            first_row, values = parts[index]
            indices, key = np.arange(len(values)), (first_row, len(values))
            ids = first_row + indices
            if key not in self._view_shards:
                shards = locate_shards(self._context, self._shards, np.zeros_like(ids), ids)
                self._view_shards[key] = shards.astype(np.uint16)
            buckets, stripes = self._view_shards[key].astype(np.int64), np.zeros_like(ids)
            feedback = self._locate_errors(stripes, ids)
            writer.add_blocks(stripes, ids, buckets, values, indices, feedback=feedback)
            row_count += len(ids)
        return writer

    def _add_dense_rows(self, writer: ChunkWriter, ids: Ids, values: Values) -> None:
        if not np.array_equal(ids, self._dense_keys[1]):
            buckets = locate_shards(self._context, self._shards, np.zeros_like(ids), ids)
            self._dense_keys = np.zeros_like(ids), ids.copy(), buckets, np.arange(len(ids))
        stripes, ids, buckets, indices = self._dense_keys
        feedback = self._locate_errors(stripes, ids)
        writer.add_blocks(stripes, ids, buckets, values, indices, feedback=feedback)

    def _add_table_rows(
        self,
        writer: ChunkWriter,
        segment: int,
        ids: Ids,
        values: Values,
        indices: Ids,
        has_feedback: bool,
    ) -> None:
        if len(indices):
            stripes, indices = self._context.stripes.list_keys(segment, indices)
            ids = ids.take(indices)
            buckets = locate_shards(self._context, self._shards, stripes, ids)
            feedback = self._locate_errors(stripes, ids) if has_feedback else NO_FEEDBACK
            writer.add_blocks(stripes, ids, buckets, values, indices, feedback=feedback)


def locate_shards(context: DataContext, shards: list[int], stripes: Ids, ids: Ids) -> Ids:
    """Return the index in `shards` of the shard of each block."""
    if len(shards) == 1:
        return np.zeros(len(ids), np.int64)
    return context.layout.locate_rows(context.stripes.segments.take(stripes), ids)
