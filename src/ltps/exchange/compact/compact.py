"""What each kind of payload may lose with `transport.encoding = "compact"`.

docs/guarantees.md states these errors, and journal/number-formats.md the reasons. Values in shared
memory are never rounded.
"""

from dataclasses import dataclass

import msgspec
import numpy as np

from ltps.exchange.compact import rounding
from ltps.exchange.compact.rounding import EncodedRows
from ltps.exchange.compact.stripes import Stripes
from ltps.exchange.context import Context
from ltps.exchange.owner.clipping import compute_clipping_scale
from ltps.exchange.plans.plan import Plan, Rows
from ltps.exchange.wire.payloads import PRIVATE, Description
from ltps.tensors.codec import BF16, E4M3, INT8
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids, Values

_DENSE_ENCODINGS = np.array([E4M3])


class GradientRounder:
    """Rounds stochastically, and adds each row's error to that row's next gradient.

    The error of a table row that the next step lacks is dropped, which is unbiased.
    """

    def __init__(self, context: Context) -> None:
        self._stripes = Stripes(context.layout)
        self._first_stripes = np.array([stripes.start for stripes in self._stripes.by_segment])
        self._generator = np.random.default_rng(
            (context.config.job.seed, context.generation, *context.identity.name.encode())
        )
        self._hyperparameters = b""
        self._errors: dict[int, Rows] = {}
        """By bucket."""
        self._source: Rows | None = None
        self._target: Rows | None = None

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
            self._stripes.record_hyperparameters(msgspec.msgpack.decode(self._hyperparameters))
        self._encodings = np.where(self._stripes.needs_bf16[self._first_stripes], BF16, E4M3)
        self._source = self._target = None
        if description.norm_limit:
            norm_step, norm = averaged_norm or (None, 0.0)
            # Clipping would scale an error and its compensation differently.
            if norm_step != step - 1 or compute_clipping_scale(description.norm_limit[0], norm) < 1:
                self._encodings[:] = BF16
                self._errors.clear()
                return
        if not (is_late or bucket == PRIVATE):
            self._source = self._errors.get(bucket)
            is_tile = self._source is not None and self._source.plan is plan
            self._target = self._errors[bucket] = (
                self._source if self._source and is_tile else Rows(plan)
            )

    def encode_rows(self, rows: Rows, positions: Ids) -> EncodedRows:
        plan, packed = rows.plan, rows.gather_rows(positions)
        errors, is_nonzero = self._gather_errors(plan, positions), packed != 0
        packed += errors * is_nonzero  # Ever smaller errors would soon exceed the range of E4M3.
        seed = 1 + int(self._generator.random() * 2**32)
        encoded = rounding.encode_rows(plan, positions, packed, self._encodings, seed=seed)
        if self._target:
            with np.errstate(invalid="ignore"):
                packed -= rounding.decode_rows(plan, positions, *encoded)[0]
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


def encode_table_rows(
    plan: Plan, positions: Ids, packed: Values, max_errors: Values
) -> EncodedRows:
    """`max_errors` is indexed by segment."""
    return rounding.encode_rows(plan, positions, packed, np.full(len(max_errors), INT8), max_errors)


def encode_differences(differences: Rows, positions: Ids) -> EncodedRows:
    packed = differences.gather_rows(positions)
    return rounding.encode_rows(differences.plan, positions, packed, _DENSE_ENCODINGS)


@dataclass(slots=True)
class PublishedTile:
    """A tile as a hop's clients have it. A rounding error is part of the next difference."""

    version: int
    rows: Rows

    def approach_values(self, version: int, target: Rows) -> Rows:
        """Return the differences from `target`, and add them as the clients will decode them."""
        plan, values = target.plan, self.rows.values
        differences, positions = Rows(plan), np.arange(plan.count)
        with np.errstate(invalid="ignore"):  # The difference of two equal infinities is NaN.
            differences.values = np.where(target.values == values, 0, target.values - values)
        values += rounding.decode_rows(
            plan, positions, *encode_differences(differences, positions)
        )[0]
        self.version = version
        return differences
