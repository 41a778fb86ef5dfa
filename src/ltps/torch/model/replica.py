"""A worker's view of the model: dense parameters in the snapshot, tables on the shards."""

import contextlib
import math
from collections.abc import Callable, Container, Iterator

import numpy as np
import torch
from torch import Tensor, nn

from ltps.exchange.worker.gradient import Gradient, TableGradients
from ltps.tensors.layout import Ids, Layout, Values
from ltps.tensors.model import ModelSpec
from ltps.torch.model.dense_embeddings import find_torchrec_tables
from ltps.torch.model.dense_parameters import DenseParameters
from ltps.torch.model.id_prediction import IdPredictor
from ltps.torch.model.id_remappers import check_remappers_frozen, find_id_remappers
from ltps.torch.model.module_names import get_owner
from ltps.torch.model.nested_ids import support_nested_ids
from ltps.torch.model.optimizers.worker_optimizers import WorkerOptimizers
from ltps.torch.model.overlap.pending import PendingParameters
from ltps.torch.model.overlap.products import WeightProduct
from ltps.torch.model.overlap.tiles import PushViews, TileSender
from ltps.torch.model.remote_table import RemoteTable, RemoteWeight
from ltps.torch.model.table_aliases import get_trained_tables, invalidate_aliases

_NORM_SAMPLE_ROW_COUNT = 256


class ModelReplica:
    def __init__(
        self,
        model: nn.Module,
        spec: ModelSpec,
        pull_rows: Callable[[str, Ids], Values],
        worker_count: int = 1,
    ) -> None:
        """Convert the tables of `model` in place, which releases their storage."""
        self.tables: dict[str, RemoteTable] = {}
        self.pushed_tables: set[str] = set()
        """Those whose gradient of this step has left before the others."""
        self.has_pushed_rows = self._has_pushed_tiles = False
        self.on_reset: Callable[[], None] = lambda: None
        self.wait_for_rows: Callable[[range], bool] = lambda _: False
        """Blocks until those dense rows are current, and returns whether others are pending."""
        self.check_lookup: Callable[[bool], None] = lambda _: None
        self._dense_parameters: dict[str, Tensor] = {}
        self._dense: DenseParameters | None = None
        self.worker_optimizers: WorkerOptimizers | None = None
        self._id_remappers = find_id_remappers(model) if worker_count > 1 else {}
        # The script did not ask for these to become tables, so its other uses must keep working.
        readable_weights = find_torchrec_tables(model)
        invalidate_aliases(get_trained_tables(model, spec))
        for parameter_spec in spec.parameters:
            name = parameter_spec.name
            parameter = model.get_parameter(name)
            if parameter.is_meta:
                _move_to_cpu(parameter)
            if parameter_spec.is_table:
                self.tables[name] = RemoteTable(
                    name,
                    parameter,
                    pull_rows,
                    parameter_spec.norm_limit,
                    is_dynamic=parameter_spec.dynamic is not None,
                    is_readable=parameter in readable_weights,
                )
                for alias in (name, *parameter_spec.aliases):
                    owner = get_owner(model, alias)
                    # A lookup performs network I/O, so torch.compile must not trace it.
                    owner.forward = torch.compiler.disable(support_nested_ids(owner.forward))
            else:
                self._dense_parameters[name] = parameter
        self._local_parameters = [
            item for item in model.parameters() if type(item) is not RemoteWeight
        ]
        self.pending = PendingParameters(
            self._dense_parameters, self._receive_values, lambda: self.check_lookup(model.training)
        )
        self.has_readable_tables = any(table.is_readable for table in self.tables.values())
        self.predictor = IdPredictor(self.tables.values())
        self._clear_dense_gradients()

    def begin_batch(self, batch: object, predicted_ids: dict[str, Ids]) -> None:
        if self._dense:
            self._dense.load_deferred_values()
        self.predictor.observe_batch(batch)
        for name, ids in predicted_ids.items():
            self.tables[name].announce_ids(ids)

    def bind_snapshot(self, layout: Layout, snapshot: Values, released_bytes: int = 0) -> None:
        """`released_bytes` is the size of the initial values, tables included."""
        if self.worker_optimizers:
            snapshot = self.worker_optimizers.bind_values(layout, snapshot)
        self._dense = DenseParameters(self._dense_parameters, layout, snapshot, released_bytes)
        self._dense_rows = layout.dense_rows
        self._tiles = TileSender(self._dense_parameters, layout)

    def record_published_values(self, is_pending: bool = False) -> None:
        if self._dense:
            if self.worker_optimizers:
                self.worker_optimizers.load_published_values()
            self._dense.record_published_values(is_pending)
            if is_pending:
                self.pending.defer_values()

    def _receive_values(self, names: list[str]) -> bool:
        assert self._dense
        has_pending_values = True
        for name in names:
            has_pending_values = has_pending_values and self.wait_for_rows(self._dense_rows[name])
            self._dense.record_parameter(name)
        return has_pending_values

    @contextlib.contextmanager
    def keep_swapped_values(self) -> Iterator[None]:
        self.pending.wait_for_all()
        with self._dense.keep_swapped_values() if self._dense else contextlib.nullcontext():
            yield
            self.pending.wait_for_all()

    def has_earlier_version(self) -> bool:
        return self._dense is not None and self._dense.has_earlier_version()

    def has_other_values(self) -> bool:
        self.pending.wait_for_all()
        return self._dense is not None and self._dense.has_other_values()

    def check_unmodified(self, is_final: bool = False) -> None:
        self.pending.end_deferral()
        if self._dense:
            self._dense.check_unmodified(is_final)
        for table in self.tables.values():
            table.check_unmodified()

    def reset_step(self) -> None:
        self.on_reset()
        self.pushed_tables.clear()
        self.has_pushed_rows = self._has_pushed_tiles = False
        torch.clear_autocast_cache()
        self.predictor.release_batch()
        self._clear_dense_gradients()
        for table in self.tables.values():
            table.reset_rows()
        if self._dense:
            self._dense.trim_heap()

    def has_gradients(self) -> bool:
        has_dense = any(item.grad is not None for item in self._dense_parameters.values())
        return has_dense or bool(self.collect_row_gradients())

    def _clear_dense_gradients(self) -> None:
        for parameter in self._local_parameters:
            parameter.grad = None

    def collect_gradient(self) -> Gradient:
        """Return the accumulated gradient. Its arrays are valid until the next backward pass."""
        if self._dense is None:
            raise RuntimeError("no step has started")
        check_remappers_frozen(self._id_remappers)
        if not self.has_pushed_rows:  # No code of the script has run since the check before that.
            self.check_unmodified()
        rows, values, views = self._dense.pack_gradients(self._has_pushed_tiles)
        tables = self.collect_row_gradients()
        return Gradient(rows, values, tables, views)

    def push_tiles(self, products: list[WeightProduct], push_views: PushViews) -> None:
        """Send the whole dense gradient, which `collect_gradient` then omits."""
        self._has_pushed_tiles = True
        self._tiles.send_gradient(products, push_views)

    def collect_row_gradients(self) -> TableGradients:
        return {
            name: gradient
            for name, table in self.tables.items()
            if name not in self.pushed_tables and (gradient := table.get_gradient()) is not None
        }

    @torch.no_grad()
    def compute_gradient_norms(
        self, norm_type: float, omitted: Container[str] = ()
    ) -> dict[str, float]:
        """Return the norm of each gradient that exists, by the name of its parameter."""
        gradients = {
            name: item.grad.to_dense()
            for name, item in self._dense_parameters.items()
            if item.grad is not None and name not in omitted
        }
        for name, table in self.tables.items():
            if name not in omitted and (rows := table.get_gradient()) is not None:
                gradients[name] = torch.from_numpy(rows[1])
        return {
            name: float(torch.linalg.vector_norm(item, norm_type))
            for name, item in gradients.items()
            if item.numel()
        }


def _move_to_cpu(parameter: nn.Parameter) -> None:
    """Give a meta-device parameter one value of storage. It keeps its hooks and attributes."""
    other = nn.Parameter(torch.zeros(()).expand(parameter.shape), parameter.requires_grad)
    torch.utils.swap_tensors(parameter, other)
    vars(parameter).update(vars(other))
    for name in ("_backward_hooks", "_post_accumulate_grad_hooks"):
        if (hooks := getattr(parameter, name)) is not None:
            setattr(parameter, name, hooks)  # Registers them with the new storage.


def estimate_norm(gradient: Gradient) -> float:
    """Estimate the 2-norm of `gradient` from evenly spaced rows, in constant time."""
    total = 0.0
    parts = [*gradient.dense_views, *gradient.tables.values()]
    for values in (gradient.dense_values, *(part[1] for part in parts)):
        stride = len(values) // _NORM_SAMPLE_ROW_COUNT + 1
        total += stride * np.square(values[::stride], dtype=np.float64).sum()
    return math.sqrt(total)
