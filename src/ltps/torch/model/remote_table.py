"""Embedding tables whose rows are on the shards.

A table's Parameter keeps its identity and shape but loses its storage, and becomes a RemoteWeight.
PyTorch dispatches `F.embedding` and `F.embedding_bag` on it to the RemoteTable, so modules are not
patched. The forward pass is PyTorch's own kernel on the step's rows. The backward pass adds
straight into one gradient row per id (journal/trainer.md).
"""

import threading
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.autograd.graph import get_gradient_edge
from torch.nn import functional

from ltps.tensors.id_probe import ABSENT
from ltps.tensors.keyed_store import MAX_ROW_COUNT
from ltps.tensors.layout import Ids, Values
from ltps.tensors.optimizers import renormalize_rows
from ltps.torch.model.checksum import compute_checksums
from ltps.torch.model.dense_parameters import create_modification_error
from ltps.torch.model.gradient_edits import monitor_gradient_property
from ltps.torch.model.row_cache import RowCache, get_unique_ids
from ltps.torch.model.table_gradient import create_observer_error, requires_gradient, track_gradient
from ltps.torch.model.tracing import refuse_tracing

_METADATA_PROPERTIES = (
    *("device", "dtype", "grad_fn", "is_cpu", "is_cuda", "is_leaf", "is_meta", "is_sparse"),
    *("layout", "ndim", "requires_grad", "retains_grad", "shape"),
)
METADATA_FUNCTIONS = {
    *(getattr(Tensor, name).__get__ for name in _METADATA_PROPERTIES),
    *(Tensor.__hash__, Tensor.__len__, Tensor.dim, Tensor.element_size, Tensor.is_complex),
    *(Tensor.is_floating_point, Tensor.numel, Tensor.requires_grad_, Tensor.size),
    *(Tensor.register_hook, Tensor.register_post_accumulate_grad_hook),
    vars(torch._C.TensorBase)["requires_grad"].__set__,
    torch._has_compatible_shallow_copy_type,
}
_ACCUMULATED_GRADIENT = vars(torch._C.TensorBase)["grad"]
"""The attribute in which autograd accumulates, which `RemoteWeight.grad` hides."""
_COPY_PIECE_VALUE_COUNT = 1 << 20
_NORM_TOLERANCE = 1e-6
"""Rounding leaves a renormalized row's norm above `max_norm` by less than this fraction."""
lookup_lock = threading.RLock()
"""The row caches and the worker's node serve one thread of the script at a time."""


def get_norm_limit(options: dict[str, Any]) -> tuple[float, float] | None:
    """Return `ParameterSpec.norm_limit` for the options of a lookup."""
    if options["max_norm"] is None:
        return None
    return float(options["max_norm"]), float(options["norm_type"])


class RemoteWeight(nn.Parameter):
    table: "RemoteTable"

    @classmethod
    @torch.compiler.disable
    def __torch_function__(
        cls, function: Any, types: Any, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        if function is functional.embedding:
            with lookup_lock:
                return args[1].table.look_up_rows(args[0], **kwargs)
        if function is functional.embedding_bag:
            with lookup_lock:
                return args[1].table.look_up_bags(args[0], **kwargs)
        if function in METADATA_FUNCTIONS:
            with torch._C.DisableTorchFunctionSubclass():
                return function(*args, **kwargs)
        if _keeps_weight(function, args, kwargs):
            return args[0]
        if function is torch.autograd.backward:
            return function(*args, **kwargs | {"inputs": _replace_weights(kwargs["inputs"])})
        if function is torch.autograd.grad:
            return function(args[0], _replace_weights(args[1]), *args[2:], **kwargs)
        if function is Tensor.detach and args[0].table.is_readable:
            with lookup_lock:
                return args[0].table.copy_rows()
        weights = [
            item
            for argument in (*args, *kwargs.values())
            for item in (argument if isinstance(argument, list | tuple) else [argument])
            if isinstance(item, cls)
        ]
        raise RuntimeError(
            f"{torch.overrides.resolve_name(function) or function} cannot use "
            f"{weights[0].table.name!r}: the table is on the shards and supports only embedding "
            "lookups. `ltps export` writes its values."
        )

    def _get_gradient(self) -> Tensor | None:
        return self.table.get_sparse_gradient()

    def _set_gradient(self, gradient: Tensor | None) -> None:
        self.table.set_sparse_gradient(gradient)

    grad: Any = monitor_gradient_property(property(_get_gradient, _set_gradient))

    def __repr__(self) -> str:  # type: ignore[override]
        return f"RemoteWeight({self.table.name!r}, shape={self.table.shape})"


def _keeps_weight(function: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> bool:
    """Return whether the call changes nothing, as those of `model.to("cpu")`."""
    if function == vars(torch._C.TensorBase)["data"].__set__:
        return args[0] is args[1]
    if function not in (Tensor.to, Tensor.cpu, Tensor.float) or type(args[0]) is not RemoteWeight:
        return False
    probe = torch.empty(0, 0, dtype=torch.float32, device="cpu")
    with torch._C.DisableTorchFunctionSubclass():
        return function(probe, *args[1:], **kwargs) is probe


def _replace_weights(inputs: Sequence[Any]) -> list[Any]:
    """Name tables by their graph edges, so that the backward pass still dispatches on them."""
    with torch._C.DisableTorchFunctionSubclass():
        return [
            get_gradient_edge(item) if isinstance(item, RemoteWeight) else item for item in inputs
        ]


class RemoteTable:
    def __init__(
        self,
        name: str,
        weight: nn.Parameter,
        pull_rows: Callable[[str, Ids], Values],
        norm_limit: tuple[float, float] | None = None,
        is_dynamic: bool = False,
        is_readable: bool = False,
    ) -> None:
        self.name = name
        self.is_dynamic = is_dynamic
        self.is_readable = is_readable
        """Whether `weight.detach()`, and so `state_dict()`, pulls all rows."""
        self._copy: tuple[Tensor, int] | None = None
        """The result of `copy_rows` in this step, and its checksum."""
        self.on_lookup: Callable[[RemoteTable, Ids, bool], None] | None = None
        """Receives the ids of each lookup, and whether it had to pull unannounced rows."""
        self.shape = (0 if is_dynamic else weight.shape[0], weight.shape[1])
        self._gradient_shape = (MAX_ROW_COUNT, self.shape[1]) if is_dynamic else self.shape
        """A dynamic table's `weight.grad` is indexed by position in the cache, not by id."""
        self._weight = weight
        self._norm_limit = norm_limit
        self._long_ids: Ids = np.empty(0, np.int64)
        """Of the step's rows whose stored norm exceeds `max_norm`. Some are only announced."""
        self._renormalized_ids: list[Ids] = []
        """Those of `_long_ids` that lookups have used."""
        self._pull_rows = pull_rows
        self._cache = RowCache(self.shape[1], self._pull_checked_rows)
        self._announced_ids: Ids | None = None
        self._reset_count = 0
        self._has_cached_gradient = False
        self._sparse_gradient: Tensor | None = None
        """The part of the gradient that the script has seen as `weight.grad`."""
        weight.grad = None
        weight.data = torch.tensor(torch.nan).expand(self.shape)
        weight.__class__ = RemoteWeight
        # torch.compile then ends its graph at a use of the weight, instead of inspecting it.
        torch._dynamo.config.nontraceable_tensor_subclasses.add(RemoteWeight)
        vars(weight)["table"] = self

    def reset_rows(self) -> None:
        """Drop the rows and the gradient of the previous step."""
        self._cache.clear()
        self._announced_ids = self._copy = None
        self._long_ids, self._renormalized_ids = self._long_ids[:0], []
        self._reset_count += 1
        self.set_sparse_gradient(None)

    @torch.inference_mode(False)
    @torch.no_grad()  # Otherwise a pull during a rollback returns zeros.
    def copy_rows(self) -> Tensor:
        if self._copy is None:
            values = np.empty(self.shape, np.float32)
            piece_row_count = 1 + _COPY_PIECE_VALUE_COUNT // self.shape[1]
            for start in range(0, len(values), piece_row_count):
                ids = np.arange(start, min(start + piece_row_count, len(values)))
                values[ids] = self._pull_rows(self.name, ids)
            self._copy = torch.from_numpy(values), _compute_checksum(values)
        return self._copy[0].detach()

    def check_unmodified(self) -> None:
        """In PyTorch, a write to the result of `weight.detach()` changes the weight."""
        if self._copy and _compute_checksum(self._copy[0].numpy()) != self._copy[1]:
            raise create_modification_error(self.name)

    def prepare_ids(self, ids: Ids, tensors: Sequence[Any]) -> None:
        """Shorten the lookups of `tensors` in the step that announces their `ids`."""
        self._cache.prepare_index(ids, map(_flatten_ids, tensors))

    def announce_ids(self, ids: Ids) -> None:
        """Make the next lookup pull `ids` (sorted, unique), so that later lookups pull nothing."""
        if self._announced_ids is not None:
            ids = get_unique_ids(np.concatenate([self._announced_ids, ids]))
        self._announced_ids = ids

    def get_valid_ids(self, tensors: Sequence[Any]) -> Ids:
        """Return the sorted unique ids in `tensors` that are in range."""
        arrays = list(map(_flatten_ids, tensors))
        if len(arrays) != 1:
            arrays = [np.concatenate([np.empty(0, np.int64), *arrays])]
        ids = get_unique_ids(arrays[0])
        if self.is_dynamic or not len(ids) or 0 <= ids[0] <= ids[-1] < self.shape[0]:
            return ids
        start, stop = np.searchsorted(ids, (0, self.shape[0]))
        return ids[start:stop]

    def count_trained_values(self) -> int:
        """Return an upper bound of the size of this step's gradient."""
        return len(self._cache) * self.shape[1] if requires_gradient(self._weight) else 0

    def get_gradient(self) -> tuple[Ids, Values] | None:
        """Return sorted unique ids and their gradient rows, or None without a backward pass."""
        self._merge_accumulated_gradient()
        if self._sparse_gradient is None:
            return self._cache.get_gradient() if self._has_cached_gradient else None
        self._merge_cached_gradient()
        gradient = self._sparse_gradient.coalesce()
        indices, values = gradient.indices()[0].numpy(), gradient.values().numpy()
        if not self.is_dynamic:
            return indices, values
        ids = self._cache.get_ids(indices)
        order = ids.argsort()
        return ids[order], values[order]

    def has_renormalized_ids(self) -> bool:
        return bool(self._renormalized_ids)

    def take_renormalized_ids(self, is_gradient_final: bool) -> Ids:
        """Return the ids of the rows that lookups have renormalized and the shards have not.

        The shards do so by themselves for the rows of a gradient that is pushed.
        """
        ids, self._renormalized_ids = self._renormalized_ids, []
        if not ids:
            return self._long_ids[:0]
        gradient = self.get_gradient() if is_gradient_final else None
        return np.setdiff1d(np.concatenate(ids), gradient[0] if gradient else self._long_ids[:0])

    def get_sparse_gradient(self) -> Tensor | None:
        self._merge_cached_gradient()
        return self._sparse_gradient

    def set_sparse_gradient(self, gradient: Tensor | None) -> None:
        shape = self._gradient_shape
        if gradient is not None and not (
            gradient.is_sparse and gradient.sparse_dim() == 1 and gradient.shape == shape
        ):
            raise ValueError(f"{self.name}.grad must be a row-sparse tensor of shape {shape}")
        self._merge_accumulated_gradient()
        self._cache.clear_gradient()
        self._has_cached_gradient = False
        self._sparse_gradient = gradient

    def look_up_rows(self, ids: Tensor, padding_idx: int | None, **options: Any) -> Tensor:
        positions = self._load_rows(ids, options)
        local_ids = torch.from_numpy(positions).view(ids.shape)
        return self._track_gradient(
            functional.embedding(local_ids, torch.from_numpy(self._cache.values)),
            positions,
            np.arange(len(positions) + 1),
            np.ones(len(positions), np.float32),
            self._find_padding(padding_idx),
        )

    def look_up_bags(
        self,
        ids: Tensor,
        offsets: Tensor | None,
        mode: str,
        per_sample_weights: Tensor | None,
        include_last_offset: bool,
        padding_idx: int | None,
        **options: Any,
    ) -> Tensor:
        if mode == "max":
            raise ValueError(f"{self.name!r}: mode='max' does not support sparse=True")
        positions = self._load_rows(ids, options)
        padding = self._find_padding(padding_idx)
        output = functional.embedding_bag(
            torch.from_numpy(positions).view(ids.shape),
            torch.from_numpy(self._cache.values),
            offsets,
            mode=mode,
            per_sample_weights=per_sample_weights,
            include_last_offset=include_last_offset,
            padding_idx=None if padding == ABSENT else padding,
        )
        if offsets is None:
            bounds = np.arange(len(ids) + 1) * ids.shape[1]
        else:
            bounds = np.append(offsets.numpy(), len(positions))[: len(output) + 1]
            if (np.diff(bounds) < 0).any():
                raise ValueError(f"offsets into {self.name!r} must not decrease")
        if per_sample_weights is not None:
            weights = per_sample_weights.detach().numpy().flatten()
        elif mode == "mean":
            bag_sizes = np.diff(np.append(0, np.cumsum(positions != padding))[bounds])
            weights = np.repeat(1 / np.maximum(bag_sizes, 1, dtype=np.float32), np.diff(bounds))
        else:
            weights = np.ones(len(positions), np.float32)
        return self._track_gradient(output, positions, bounds, weights, padding)

    def _load_rows(self, ids: Tensor, options: dict[str, Any]) -> Ids:
        refuse_tracing(self.name)
        if ids.dtype not in (torch.int32, torch.int64):
            raise TypeError(f"ids for {self.name!r} must be int32 or int64, got {ids.dtype}")
        if options["scale_grad_by_freq"]:
            raise ValueError(f"{self.name!r}: scale_grad_by_freq does not support sparse=True")
        if get_norm_limit(options) != self._norm_limit:
            raise ValueError(f"every lookup in {self.name!r} must use the max_norm of its module")
        if (announced := self._announced_ids) is not None:
            self._announced_ids = None
            if len(self._cache):
                announced = announced[self._cache.find_positions(announced) == ABSENT]
            if len(announced):
                self._cache.append_rows(announced)
        flat_ids, row_count = ids.reshape(-1).long().numpy(), len(self._cache)
        positions = self._cache.load_rows(flat_ids)
        if len(self._long_ids) and (is_used := np.isin(self._long_ids, flat_ids)).any():
            self._renormalized_ids.append(self._long_ids[is_used])
            self._long_ids = self._long_ids[~is_used]
        if self.on_lookup:
            self.on_lookup(self, flat_ids, len(self._cache) > row_count)
        return positions

    def _pull_checked_rows(self, ids: Ids) -> Values:
        for row_id in () if self.is_dynamic else (ids[0], ids[-1]):
            if not 0 <= row_id < self.shape[0]:
                raise IndexError(
                    f"id {row_id} is out of range for {self.name!r}, which has {self.shape[0]} rows"
                )
        values = self._pull_rows(self.name, ids)
        if self._norm_limit:  # The shard does the same to a row before it applies its gradient.
            max_norm, norm_type = self._norm_limit
            is_long = np.linalg.norm(values, norm_type, axis=1) > max_norm * (1 + _NORM_TOLERANCE)
            self._long_ids, values = np.append(self._long_ids, ids[is_long]), values.copy()
            renormalize_rows(values, np.arange(len(ids)), *self._norm_limit)
        return values

    def _find_padding(self, padding_idx: int | None) -> int:
        if padding_idx is None:
            return ABSENT
        padding_id = padding_idx if self.is_dynamic else padding_idx % self.shape[0]
        return int(self._cache.find_positions(np.array([padding_id]))[0])

    def _track_gradient(
        self, output: Tensor, positions: Ids, offsets: Ids, weights: Values, padding: int
    ) -> Tensor:
        reset_count = self._reset_count

        def backpropagate(gradient: Tensor, is_observed: bool) -> Tensor | None:
            if reset_count != self._reset_count:
                raise RuntimeError(f"backward() reached an earlier step's lookup in {self.name!r}")
            rows = gradient.detach().reshape(-1, self.shape[1]).contiguous().numpy()
            if not is_observed:
                with lookup_lock:
                    self._cache.add_gradient(positions, offsets, weights, padding, rows)
                self._has_cached_gradient = True
                return None
            if self.is_dynamic:
                raise create_observer_error(self.name)
            bags = np.repeat(np.arange(len(rows)), np.diff(offsets))
            indices = np.arange(offsets[0], offsets[-1])
            is_used = positions[indices] != padding
            indices, bags = indices[is_used], bags[is_used]
            return torch.sparse_coo_tensor(
                torch.from_numpy(self._cache.get_ids(positions[indices])[None]),
                torch.from_numpy(rows[bags] * weights[indices, None]),
                self.shape,
                check_invariants=False,
            )

        return track_gradient(output, self._weight, backpropagate)

    def _merge_accumulated_gradient(self) -> None:
        """Take over what autograd has accumulated, which it does only if the weight has hooks."""
        with torch._C.DisableTorchFunctionSubclass():
            if (gradient := _ACCUMULATED_GRADIENT.__get__(self._weight)) is None:
                return
            _ACCUMULATED_GRADIENT.__set__(self._weight, None)
        if self._sparse_gradient is not None:
            gradient = gradient + self._sparse_gradient
        self._sparse_gradient = gradient.detach()

    def _merge_cached_gradient(self) -> None:
        self._merge_accumulated_gradient()
        if not self._has_cached_gradient:
            return
        ids, values = self._cache.get_gradient()
        indices = self._cache.find_positions(ids) if self.is_dynamic else ids
        gradient = torch.sparse_coo_tensor(
            torch.tensor(indices[None]),
            torch.tensor(values),
            self._gradient_shape,
            check_invariants=False,
            is_coalesced=True,
        )
        if self._sparse_gradient is not None:
            gradient = (gradient + self._sparse_gradient).coalesce()
        self.set_sparse_gradient(gradient)


def _flatten_ids(tensor: Any) -> Ids:
    return np.asarray(tensor.numpy() if type(tensor) is Tensor else tensor, np.int64).ravel()


def _compute_checksum(values: Values) -> int:
    return int(compute_checksums(values, np.array([0, values.size]))[0])
