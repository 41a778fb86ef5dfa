"""Embedding modules whose ids are any int64; see docs/nightly.md."""

import operator
from typing import Any, Literal, SupportsIndex

import msgspec
import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from ltps.tensors.model import DynamicOptions, Initializer, ParameterSpec, SeededInitializer
from ltps.torch.initializers import check_initializer, normal_initializer
from ltps.torch.model.local_table import LocalTable
from ltps.torch.model.remote_table import RemoteWeight
from ltps.torch.model.tracing import refuse_tracing

_DEFAULT_INITIALIZER = normal_initializer(std=0.01)
"""Smaller than `nn.Embedding`'s, because a model also serves the ids that it never trained."""
_MIN_ID, _MAX_ID = -(2**63), 2**63 - 1


def _convert_integer(name: str, value: SupportsIndex, minimum: int, maximum: int = _MAX_ID) -> int:
    """Like `nn.Embedding`, accept NumPy's and PyTorch's integers too."""
    try:
        if minimum <= (integer := operator.index(value)) <= maximum:
            return integer
    except TypeError:
        pass
    raise ValueError(f"{name} must be an int from {minimum} to {maximum}, got {value!r}")


def _convert_optional(name: str, value: SupportsIndex | None, minimum: int) -> int | None:
    return None if value is None else _convert_integer(name, value, minimum)


def _is_nested(ids: Any) -> bool:
    """`ids` is a proxy while `convert_for_serving` traces the module."""
    return isinstance(ids, Tensor) and ids.is_nested


class DynamicModule(nn.Module):
    """The table of a DynamicEmbedding or a DynamicEmbeddingBag.

    A *use* of an id is an optimizer step in which it has a gradient.

    Args:
        embedding_dim: The width of a row.
        padding_idx: An id whose row is zero and is never stored.
        initializer: The distribution of rows that are not stored; `initializers` overrides it.
        seed: Determines those rows, with their ids. Default: `job.seed`, or 0 without a Trainer.
        admission_use_count: The use at which an id gets a row. Earlier gradients are dropped.
        expiry_step_count: Remove a row, or an id's use count, after this many steps without a use.
        max_row_count: The row limit, of which each shard gets an equal share.
        overflow: At the limit, stop with an "error", or "evict" the least recently used rows.
        sparse, device, dtype: As in `nn.Embedding`. An empty table needs no meta device, so
            "meta" means the CPU.
    """

    sparse = True

    def __init__(
        self,
        embedding_dim: int,
        *,
        padding_idx: int | None = None,
        initializer: Initializer = _DEFAULT_INITIALIZER,
        seed: int | None = None,
        admission_use_count: int = 1,
        expiry_step_count: int | None = None,
        max_row_count: int | None = None,
        overflow: Literal["error", "evict"] = "error",
        sparse: bool = True,
        device: torch.device | str | None = None,
        dtype: torch.dtype | None = None,
    ) -> None:
        super().__init__()
        embedding_dim = _convert_integer("embedding_dim", embedding_dim, 1)
        padding_idx = _convert_optional("padding_idx", padding_idx, _MIN_ID)
        seed = None if seed is None else _convert_integer("seed", seed, _MIN_ID, 2**64 - 1)
        admission_use_count = _convert_integer("admission_use_count", admission_use_count, 1)
        expiry_step_count = _convert_optional("expiry_step_count", expiry_step_count, 1)
        max_row_count = _convert_optional("max_row_count", max_row_count, 1)
        if not sparse:
            raise ValueError(f"a dynamic table has sparse gradients, got sparse={sparse!r}")
        if overflow not in ("error", "evict"):
            raise ValueError(f"overflow must be 'error' or 'evict', got {overflow!r}")
        if overflow == "evict" and max_row_count is None:
            raise ValueError("overflow='evict' requires max_row_count")
        check_initializer("initializer", initializer)
        self.embedding_dim = embedding_dim
        self.padding_idx = padding_idx
        self.seed = seed
        self.options = DynamicOptions(
            seed or 0, admission_use_count, expiry_step_count, max_row_count, overflow
        )
        if device is None or torch.device(device).type == "meta":
            device = "cpu"
        self.weight = nn.Parameter(torch.empty(0, embedding_dim, device=device, dtype=dtype))
        """The rows' storage, for optimizers. `state_dict()` has the rows with their ids."""
        initializer = msgspec.structs.replace(initializer, padding_row=padding_idx)
        spec = ParameterSpec(
            type(self).__name__, (0, embedding_dim), None, True, initializer, dynamic=self.options
        )
        self._local = LocalTable(self.weight, spec)

    @property
    def initializer(self) -> Initializer:
        return self._local.generator.initializer

    def extra_repr(self) -> str:
        return f"{self.embedding_dim}, {self.options}"

    def __getstate__(self) -> dict[str, Any]:
        if not isinstance(self.weight, RemoteWeight):
            with torch.inference_mode(False):
                self._local.sort_rows()  # A copy must match the optimizer's state_dict.
        return super().__getstate__()

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        if type(self.weight) is nn.Parameter and len(self.weight) != self._local.get_id_count():
            raise RuntimeError("copy or pickle a dynamic table before its weight and its optimizer")

    @torch.compiler.disable
    def _resolve_ids(self, ids: Tensor) -> tuple[Tensor, Tensor, int | None]:
        """Return the `input`, `weight` and `padding_idx` of a lookup function."""
        if isinstance(self.weight, RemoteWeight):
            return ids, self.weight, self.padding_idx
        refuse_tracing(type(self).__name__)
        if self.weight is not self._local.weight:
            raise RuntimeError("a dynamic table's weight cannot be replaced; share the module")
        if ids.dtype not in (torch.int32, torch.int64):
            raise TypeError(f"ids must be int32 or int64, got {ids.dtype}")
        unique_ids, positions = torch.unique(ids, return_inverse=True)
        id_array, padding = unique_ids.long().cpu().numpy(), None
        if self.padding_idx is not None and self.padding_idx in id_array:
            padding = int(id_array.searchsorted(self.padding_idx))
        return positions, self._local.look_up_ids(id_array), padding

    def _save_to_state_dict(self, destination: Any, prefix: str, keep_vars: bool) -> None:
        if not isinstance(self.weight, RemoteWeight):
            with torch.inference_mode(False):
                destination[f"{prefix}ids"] = torch.from_numpy(self._local.sort_rows())
            text = bytearray(msgspec.json.encode(self._local.generator))
            destination[f"{prefix}initializer"] = torch.frombuffer(text, dtype=torch.uint8)
        super()._save_to_state_dict(destination, prefix, keep_vars)

    def _load_from_state_dict(
        self,
        state_dict: dict[str, Tensor],
        prefix: str,
        local_metadata: dict[str, Any],
        strict: bool,
        missing_keys: list[str],
        unexpected_keys: list[str],
        error_msgs: list[str],
    ) -> None:
        entries = dict(state_dict)
        ids, weight, generator = (
            entries.pop(prefix + name, None) for name in ("ids", "weight", "initializer")
        )
        # The base class loads what a subclass adds, and reports the weight as missing.
        super()._load_from_state_dict(
            entries, prefix, local_metadata, True, missing_keys, unexpected_keys, error_msgs
        )
        if ids is None and weight is None:
            missing_keys.append(f"{prefix}ids")
            return
        missing_keys.remove(f"{prefix}weight")
        try:
            if ids is None or weight is None:
                raise ValueError("a dynamic table needs both ids and weight")
            self._load_rows(ids, weight, local_metadata.get("assign_to_params_buffers", False))
            if generator is not None:
                text = generator.cpu().numpy().tobytes()
                self._local.generator = msgspec.json.decode(text, type=SeededInitializer)
                self.seed = self._local.generator.seed
        except (ValueError, msgspec.DecodeError) as error:
            error_msgs.append(f"cannot load {prefix}weight: {error}")

    def _load_rows(self, ids: Tensor, weight: Tensor, is_assignment: bool) -> None:
        if isinstance(self.weight, RemoteWeight):
            raise ValueError("the table is on the shards; load it before the Trainer")
        if ids.dtype != torch.int64 or weight.shape != (*ids.shape, self.embedding_dim):
            raise ValueError(
                f"expected int64 ids of shape (N,) and weight of shape (N, {self.embedding_dim}), "
                f"got {ids.dtype} {tuple(ids.shape)} and {tuple(weight.shape)}"
            )
        id_array = ids.cpu().numpy()
        if ids.dim() != 1 or not np.diff(np.sort(id_array)).all():
            raise ValueError("ids must be a vector without duplicates")
        values = weight.detach() if is_assignment else weight.detach().to(self.weight, copy=True)
        self._local.replace_rows(id_array, values)


class DynamicEmbedding(DynamicModule):
    """Like `nn.Embedding(sparse=True)`, for any int64 id. DynamicModule lists the arguments."""

    def forward(self, input: Tensor) -> Tensor:
        if _is_nested(input):
            ids: Any = input.contiguous()
            rows = functional.embedding(*self._resolve_ids(ids.values()))
            return torch.nested.nested_tensor_from_jagged(rows, ids.offsets())
        return functional.embedding(*self._resolve_ids(input))


class DynamicEmbeddingBag(DynamicModule):
    """Like `nn.EmbeddingBag(sparse=True)`, for any int64 id. DynamicModule lists the `options`."""

    def __init__(
        self,
        embedding_dim: int,
        mode: Literal["sum", "mean"] = "mean",
        *,
        include_last_offset: bool = False,
        **options: Any,
    ) -> None:
        if mode not in ("sum", "mean"):
            raise ValueError(f"mode must be 'sum' or 'mean', got {mode!r}")
        super().__init__(embedding_dim, **options)
        self.mode = mode
        self.include_last_offset = bool(include_last_offset)

    def forward(
        self, input: Tensor, offsets: Tensor | None = None, per_sample_weights: Tensor | None = None
    ) -> Tensor:
        return self._look_up_bags(input, offsets, per_sample_weights)

    def _look_up_bags(
        self, ids: Tensor, offsets: Tensor | None, per_sample_weights: Tensor | None
    ) -> Tensor:
        include_last_offset = self.include_last_offset
        if _is_nested(ids):
            bags: Any = ids.contiguous()
            ids, offsets, include_last_offset = bags.values(), bags.offsets(), True
            if per_sample_weights is not None:
                per_sample_weights = per_sample_weights.contiguous().values()
        positions, weight, padding_idx = self._resolve_ids(ids)
        return functional.embedding_bag(
            positions,
            weight,
            offsets,
            mode=self.mode,
            per_sample_weights=per_sample_weights,
            include_last_offset=include_last_offset,
            padding_idx=padding_idx,
        )
