"""Error feedback: a sender adds each block's rounding error to that block of its next step.

Otherwise the errors are a random walk in the directions of low curvature, as with uncentered
features (journal/number-formats.md). A dense value keeps its error until its next nonzero gradient,
late or not, unless clipping intervenes. The error of a table's block that the next step lacks is
dropped, which is unbiased, because the rounding is stochastic.
"""

from collections.abc import Callable

import numpy as np
from numba import njit

from ltps.exchange.push.gradient_norms import compute_clipping_scale
from ltps.exchange.wire.chunk_writer import Feedback
from ltps.exchange.wire.stripes import DENSE_STRIPE
from ltps.tensors.alignment import allocate_rows
from ltps.tensors.id_index import IdIndex
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import DENSE_SEGMENT, MAX_BLOCK_WIDTH, Ids, Layout, Values
from ltps.tensors.memory import NO_ALLOCATION

AveragedNormGetter = Callable[[], tuple[int, float] | None]


@njit(
    "void(i4[::1], i4[::1], i8, i8, i8[::1], i8[::1], i8[::1], i8[::1])",
    cache=True,
    nogil=True,
    **NO_ALLOCATION,
)
def _locate_dense_errors(
    steps: np.ndarray,
    local_rows: np.ndarray,
    min_step: int,
    step: int,
    stripes: Ids,
    ids: Ids,
    sources: Ids,
    targets: Ids,
) -> None:
    """`steps` holds the step of each dense row's error. Other blocks get ABSENT.

    `local_rows` maps ids to its indices, or is empty if they are equal.
    """
    for index in range(len(ids)):
        sources[index] = targets[index] = ABSENT
        if stripes[index] == DENSE_STRIPE:
            row = targets[index] = local_rows[ids[index]] if len(local_rows) else ids[index]
            sources[index] = targets[index] if steps[row] >= min_step else ABSENT
            steps[row] = step


class RoundingErrors:
    def __init__(self, layout: Layout, has_all_shards: bool, get_norm: AveragedNormGetter) -> None:
        """`get_norm` returns `DenseCopy.averaged_norm`."""
        self.norm_limit: tuple[float, float] | None = None
        """Of the latest step that was sent."""
        self._get_norm = get_norm
        self._local_rows = np.empty(0, np.int32) if has_all_shards else layout.dense_local_rows
        row_count = layout.segments[DENSE_SEGMENT].row_count
        row_count = row_count if has_all_shards else layout.max_dense_row_count
        self._dense_steps = np.full(row_count, -2, np.int32)
        self._values: Values = allocate_rows(row_count, MAX_BLOCK_WIDTH)
        """The dense blocks, and then those of tables by position, alternating between two steps."""
        self._keys, self._previous_keys = IdIndex(), IdIndex()
        self._step, self._scale = -2, 1.0
        self._min_step = 0
        """Of the dense errors that are still valid."""

    def locate_errors(self, stripes: Ids, ids: Ids, includes_tables: bool) -> Feedback:
        """Return the feedback for distinct blocks, which are encoded before the next call."""
        step = self._step
        sources, targets = np.empty((2, len(ids)), np.int64)
        dense_state = self._dense_steps, self._local_rows, self._min_step
        _locate_dense_errors(*dense_state, step, stripes, ids, sources, targets)
        if includes_tables and len(indices := (stripes > DENSE_STRIPE).nonzero()[0]):
            keys, start = (ids[indices], stripes[indices]), len(self._dense_steps)
            positions = self._previous_keys.find_positions(*keys)
            rows = start + 2 * positions + (step - 1) % 2
            sources[indices] = np.where(positions == ABSENT, ABSENT, rows)
            targets[indices] = start + 2 * self._keys.insert_keys(*keys) + step % 2
            if start + 2 * self._keys.count > len(self._values):
                stored = self._values
                self._values = allocate_rows(start + 3 * self._keys.count, MAX_BLOCK_WIDTH)
                self._values[: len(stored)] = stored
        return Feedback(self._values, sources, targets, self._scale)

    def begin_step(self, step: int) -> None:
        if step == self._step:
            return
        self._previous_keys = self._keys if step == self._step + 1 else IdIndex()
        # Only the previous step's errors get its scale, and only in this step.
        drops_errors = self._scale < 1 or (bool(self.norm_limit) and step != self._step + 1)
        self._step, self._keys, self._scale = step, IdIndex(), 1.0
        if self.norm_limit:  # Clipping has scaled the previous step's errors with its gradient.
            norm_step, norm = self._get_norm() or (None, 0.0)
            is_known = norm_step == step - 1
            self._scale = compute_clipping_scale(self.norm_limit[0], norm) if is_known else 0.0
        if drops_errors or self._scale < 1:
            self._min_step = step - 1
