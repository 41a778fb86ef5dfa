"""The rows of a dynamic table in plain PyTorch, where `torch.optim` optimizers update them.

`weight` holds the rows in the order of their admission, with spare rows at its end. The backward
pass admits ids and sets the sparse `weight.grad`. Hooks on `Optimizer.step` keep the optimizer's
state aligned with `weight`, and count the steps for admission and expiry.
"""

import functools
import warnings
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import msgspec
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.optimizer import (
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)

from ltps.logs.base import Event
from ltps.logs.table_events import ModelNotice
from ltps.tensors.dynamic_table import DynamicTable
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import IDS, LAST_STEPS, KeyedRowStore
from ltps.tensors.layout import Ids
from ltps.tensors.model import ParameterSpec, SeededInitializer
from ltps.tensors.row_kernels import generate_dynamic_rows
from ltps.torch.model.table_gradient import create_observer_error, track_gradient

_trained_tables: "weakref.WeakValueDictionary[int, LocalTable]" = weakref.WeakValueDictionary()
"""By `id(table.weight)`."""


class _WarningSink:
    def emit(self, event: Event) -> None:
        if isinstance(event, ModelNotice):
            warnings.warn(event.message, stacklevel=1)

    def set_node_name(self, name: str) -> None:
        """A single process has no node name."""


class LocalTable:
    def __init__(self, weight: nn.Parameter, spec: ParameterSpec) -> None:
        self.weight = weight
        self._table = DynamicTable(spec, events=_WarningSink())
        self.generator = SeededInitializer(self._table.initializer, self._table.options.seed)
        self._step = 0
        self._new_rows: list[Ids] = []
        """The rows whose optimizer state the next step resets."""
        self._optimizers: weakref.WeakSet[Optimizer] = weakref.WeakSet()
        """Those that have stepped since they were built or loaded."""

    def get_id_count(self) -> int:
        return self._table.rows.id_count

    def look_up_ids(self, ids: Ids) -> Tensor:
        """Return the rows of `ids` (unique). Only a backward pass through them stores any."""
        rows = self._table.rows.find_rows(ids)
        is_stored, width = rows != ABSENT, self.weight.shape[1]
        initializer, seed = msgspec.structs.astuple(self.generator)
        values = self.weight.new_empty((len(ids), width))
        values[is_stored] = self.weight.detach()[rows[is_stored]]
        generated = generate_dynamic_rows(initializer, seed, ids[~is_stored], width)
        values[~is_stored] = torch.from_numpy(generated).to(values)
        add_gradient = functools.partial(self._add_gradient, ids, values)
        return track_gradient(values, self.weight, add_gradient)

    def sort_rows(self) -> Ids:
        """Make `weight` exactly the unexpired rows in ascending order of id, and return the ids."""
        rows = self._table.rows.list_live_rows()
        ids = self._table.rows.columns[IDS][rows]
        if len(rows) != len(self.weight) or (ids[1:] < ids[:-1]).any():
            order = ids.argsort()
            ids = ids[order]
            self.replace_rows(ids, self.weight.detach()[rows[order]])
        return ids

    def replace_rows(self, ids: Ids, values: Tensor) -> None:
        """Store exactly `ids` (unique). Those that remain keep their gradient and state."""
        old_store, store = self._table.rows, KeyedRowStore()
        old_rows = old_store.find_rows(ids)
        kept_rows = store.insert_ids(ids, self._step - 1)[old_rows != ABSENT]
        old_rows = old_rows[kept_rows]
        store.columns[LAST_STEPS][kept_rows] = old_store.columns[LAST_STEPS][old_rows]

        def move_rows(state: Tensor, initial_value: float) -> Tensor:
            moved = state.new_full((len(ids), state.shape[1]), initial_value)
            moved[kept_rows] = self._reset_new_rows(state, initial_value)[old_rows]
            return moved

        for optimizer in self._optimizers:
            self._transform_state(optimizer, move_rows)
        gradient, self.weight.grad = self.weight.grad, None
        if gradient is not None:
            gradient = gradient.index_select(0, torch.as_tensor(old_rows)).coalesce()
        self.weight.data = values
        if gradient is not None:
            self._set_gradient(torch.as_tensor(kept_rows)[gradient.indices()[0]], gradient.values())
        self._table.rows, self._new_rows = store, []
        self._follow_optimizer_steps()

    def begin_step(self, optimizer: Optimizer) -> None:
        self._transform_state(optimizer, self._reset_new_rows)
        self._optimizers.add(optimizer)
        self._new_rows = []

    def end_step(self) -> None:
        self._table.end_step(self._step)
        self._step += 1
        self._check_failure()

    def forget_optimizer(self, optimizer: Optimizer) -> None:
        self._optimizers.discard(optimizer)

    @torch.no_grad()
    def _add_gradient(self, ids: Ids, values: Tensor, gradient: Tensor, is_observed: bool) -> None:
        if is_observed:
            raise create_observer_error(self._table.name)
        self._follow_optimizer_steps()
        if (padding_id := self.generator.initializer.padding_row) is not None:
            is_used = ids != padding_id
            ids, values, gradient = ids[is_used], values[is_used], gradient[is_used]
        rows, new_indices = self._table.use_ids(ids, self._step)
        previous, self.weight.grad = self.weight.grad, None
        if (row_count := self._table.rows.row_count) > len(self.weight):
            self.weight.data = _extend_rows(self.weight.data, row_count + row_count // 4, 0)
        self.weight.data[rows[new_indices]] = values[new_indices]
        self._new_rows.append(rows[new_indices])
        indices, gradient = torch.from_numpy(rows[rows != ABSENT]), gradient[rows != ABSENT]
        if previous is not None:
            indices = torch.cat([previous._indices()[0].cpu(), indices])
            gradient = torch.cat([previous._values(), gradient])
        self._set_gradient(indices, gradient)
        self._check_failure()

    def _follow_optimizer_steps(self) -> None:
        _register_step_hooks()
        _trained_tables[id(self.weight)] = self

    def _check_failure(self) -> None:
        failure, self._table.failure = self._table.failure, None
        if failure:
            raise RuntimeError(failure)

    def _set_gradient(self, rows: Tensor, values: Tensor) -> None:
        self.weight.grad = torch.sparse_coo_tensor(
            rows[None], values, self.weight.shape, device=values.device, check_invariants=False
        )

    def _reset_new_rows(self, state: Tensor, initial_value: float) -> Tensor:
        state = _extend_rows(state, len(self.weight), initial_value)
        for rows in self._new_rows:
            state[rows] = initial_value
        return state

    def _transform_state(
        self, optimizer: Optimizer, transform: Callable[[Tensor, float], Tensor]
    ) -> None:
        """Replace each per-row tensor of the optimizer by `transform(tensor, initial value)`."""
        state = optimizer.state.get(self.weight, {})
        for group in optimizer.param_groups:
            if any(parameter is self.weight for parameter in group["params"]):
                initial_value = group.get("initial_accumulator_value", 0)
                for name, value in list(state.items()):
                    if isinstance(value, Tensor) and value.dim() == 2:
                        value = transform(value.to_dense(), initial_value)
                        # Nesterov's update adds the buffer to the sparse gradient.
                        state[name] = value.to_sparse(1) if group.get("nesterov") else value

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "_optimizers"}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _optimizers=weakref.WeakSet())
        self._follow_optimizer_steps()


def _extend_rows(tensor: Tensor, row_count: int, value: float) -> Tensor:
    if len(tensor) >= row_count:  # A new optimizer's state may predate the removal of spare rows.
        return tensor[:row_count]
    return torch.cat([tensor, tensor.new_full((row_count - len(tensor), tensor.shape[1]), value)])


def _find_tables(optimizer: Optimizer) -> Iterator[LocalTable]:
    for group in optimizer.param_groups if _trained_tables else ():
        yield from filter(None, map(_trained_tables.get, map(id, group["params"])))


@functools.cache
def _register_step_hooks() -> None:
    hooked_optimizers: weakref.WeakSet[Optimizer] = weakref.WeakSet()

    def sort_state(optimizer: Optimizer) -> None:
        for table in _find_tables(optimizer):
            table.sort_rows()

    def forget_optimizer(optimizer: Optimizer) -> None:
        for table in _find_tables(optimizer):
            table.forget_optimizer(optimizer)

    def begin_step(optimizer: Optimizer, *_: object) -> None:
        for table in _find_tables(optimizer):
            table.begin_step(optimizer)
            if optimizer not in hooked_optimizers:
                hooked_optimizers.add(optimizer)
                optimizer.register_state_dict_pre_hook(sort_state)
                optimizer.register_load_state_dict_post_hook(forget_optimizer)

    def end_step(optimizer: Optimizer, *_: object) -> None:
        for table in _find_tables(optimizer):
            table.end_step()

    register_optimizer_step_pre_hook(begin_step)
    register_optimizer_step_post_hook(end_step)
