"""Rounds gradients stochastically, and adds each row's error to that row's next gradient.

The error of a table row that the next step's shared bucket lacks is dropped, which is unbiased.
"""

import msgspec
import numpy as np

from ltps.exchange.compact.row_encoding import EncodedRows, decode_rows, encode_rows
from ltps.exchange.context import Context
from ltps.exchange.owner.clipping import compute_clipping_scale
from ltps.exchange.plans.plan import Plan, Rows
from ltps.exchange.wire.payloads import FIRST_TILE, SHARED, Description
from ltps.tensors.codec import BF16, E4M3
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids, Layout, Values
from ltps.tensors.model import GroupSpec, Hyperparameters


def select_gradient_encodings(
    layout: Layout, hyperparameters: Hyperparameters | None = None
) -> Ids:
    """Return each segment's encoding. Without `hyperparameters`, the initial ones decide.

    A table with momentum needs bf16: it accumulates the errors of E4M3, which get no feedback in a
    row that the next step lacks (journal/number-formats.md).
    """
    model, encodings = layout.model, np.full(len(layout.segments), E4M3)
    for item in model.parameters:
        if item.is_table and (index := item.group_index) is not None:
            group = model.groups[index]
            if hyperparameters:
                group = GroupSpec(group.optimizer, hyperparameters[index])
            if group.has_momentum:
                encodings[layout.table_segments[item.name]] = BF16
    return encodings


class GradientRounder:
    def __init__(self, context: Context) -> None:
        self._layout = context.layout
        self._generator = np.random.default_rng(
            (context.config.job.seed, context.generation, *context.identity.name.encode())
        )
        self._hyperparameters = b""
        self._default_encodings = self._encodings = select_gradient_encodings(context.layout)
        self._errors: dict[int, Rows] = {}
        """By bucket."""
        self._source: Rows | None = None
        """The errors that the current bucket compensates."""
        self._target: Rows | None = None
        """Its own errors."""

    def begin_bucket(
        self,
        step: int,
        bucket: int,
        plan: Plan,
        description: Description,
        averaged_norm: tuple[int, float] | None,
        is_late: bool,
    ) -> None:
        if description.hyperparameters not in (b"", self._hyperparameters):
            self._hyperparameters = description.hyperparameters
            hyperparameters = msgspec.msgpack.decode(self._hyperparameters)
            self._default_encodings = select_gradient_encodings(self._layout, hyperparameters)
        self._encodings, self._source, self._target = self._default_encodings, None, None
        if description.norm_limit:
            norm_step, norm = averaged_norm or (None, 0.0)
            # Clipping would scale an error and its compensation differently.
            if norm_step != step - 1 or compute_clipping_scale(description.norm_limit[0], norm) < 1:
                self._encodings = np.full_like(self._encodings, BF16)
                self._errors.clear()
                return
        if bucket >= FIRST_TILE:
            self._source = self._target = self._errors.setdefault(bucket, Rows(plan))
        elif bucket == SHARED and not is_late:
            self._source = self._errors.get(bucket)
            self._target = self._errors[bucket] = Rows(plan)

    def encode_rows(self, rows: Rows, positions: Ids) -> EncodedRows:
        plan, packed = rows.plan, rows.gather_rows(positions)
        errors, is_nonzero = self._gather_errors(plan, positions), packed != 0
        packed += errors * is_nonzero  # Ever smaller errors would soon exceed the range of E4M3.
        seed = 1 + int(self._generator.random() * 2**32)
        encoded = encode_rows(plan, positions, packed, self._encodings, seed=seed)
        if self._target:
            with np.errstate(invalid="ignore"):
                packed -= decode_rows(plan, positions, *encoded)[0]
            np.copyto(errors, packed, where=is_nonzero & np.isfinite(packed))
            self._target.store_rows(positions, errors)
        return encoded

    def _gather_errors(self, plan: Plan, positions: Ids) -> Values:
        errors = np.zeros(plan.count_values(positions), np.float32)
        if (source := self._source) and len(source.is_set):
            sources, segments = positions, plan.groups[positions]
            if source.plan is not plan:
                sources = source.plan.find_positions(plan.ids[positions], segments)
            has_error = (sources != ABSENT) & (sources < len(source.is_set))
            has_error[has_error] = source.is_set[sources[has_error]]
            errors[has_error.repeat(plan.widths[segments])] = source.gather_rows(sources[has_error])
        return errors
