"""Replaces dynamic tables by graphs of PyTorch operations, which run without this package."""

import copy
import functools
import inspect
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor, fx, nn
from torch.nn import functional

from ltps.tensors.row_kernels import compute_quantiles, derive_key
from ltps.torch.dynamic_embedding import DynamicEmbeddingBag, DynamicModule
from ltps.torch.model.remote_table import RemoteWeight

M = TypeVar("M", bound=nn.Module)

_INCREMENT = 0x9E3779B97F4A7C15
"""Between the states of SplitMix64."""
fx.wrap("getattr")  # Makes the call in `_flatten_ids` a node of the graph.


def convert_for_serving(model: M) -> M:
    """Return a copy of `model` without ltps classes, which `torch.export` accepts.

    Each dynamic table becomes a frozen `torch.fx.GraphModule` that gives the result of evaluation
    mode for every id, stored or not. Load the exported state_dict into `model` first.
    """
    for name, parameter in model.named_parameters():
        if isinstance(parameter, RemoteWeight) or parameter.is_meta:
            location = "the meta device" if parameter.is_meta else "the shards"
            raise ValueError(
                f"parameter {name!r} is on {location}; convert a new model, after "
                "load_state_dict(exported_state, assign=True)"
            )
    replacements = {
        id(module): _convert_table(name or "model", module)
        for name, module in model.named_modules()
        if isinstance(module, DynamicModule)
    }
    return copy.deepcopy(model, replacements)


@torch.inference_mode(False)
@torch.no_grad()
def _convert_table(name: str, module: DynamicModule) -> fx.GraphModule:
    forward = type(module).forward
    if forward is not DynamicEmbeddingBag.forward and any(
        item.default is not item.empty for item in inspect.signature(forward).parameters.values()
    ):
        raise ValueError(
            f"cannot convert {name!r}: torch.fx cannot trace the optional arguments of "
            f"{forward.__qualname__}; make the table a submodule instead of a base class"
        )
    template = _create_template(module)
    try:
        graph = fx.Tracer().trace(template)
    except (fx.proxy.TraceError, RuntimeError, TypeError) as error:
        raise ValueError(
            f"cannot convert {name!r}: torch.fx cannot trace {forward.__qualname__} ({error}); "
            "make the table a submodule instead of a base class"
        ) from error
    for node in graph.nodes:
        node.type = None
    converted = fx.GraphModule(template, graph, "ServingTable")
    for key, value in vars(template).items():
        if key.startswith("_forward_") or not key.startswith("_"):  # Hooks and plain attributes.
            vars(converted)[key] = value
    return converted


def _create_template(module: DynamicModule) -> nn.Module:
    """Return a copy of `module` whose lookups consist of PyTorch operations."""
    table = module._local
    initializer, seed = table.generator.initializer, table.generator.seed
    # With these rows, the table is never empty, and no generated row needs to be zero.
    extra_ids = [item for item in (0, initializer.padding_row) if item is not None]
    ids = np.union1d(table.sort_rows(), np.array(extra_ids, np.int64))
    weight = nn.Parameter(table.look_up_ids(ids), requires_grad=False)
    attributes = {
        key: value for key, value in vars(module).items() if key not in ("_local", "options")
    }
    template = object.__new__(type(module))
    vars(template).update(copy.deepcopy(attributes, {id(module.weight): weight}))
    template.eval()  # The graph has the branches of one mode.
    template.register_buffer("ids", torch.tensor(ids, device=weight.device))
    template.register_buffer("quantiles", torch.tensor(compute_quantiles(initializer)).to(weight))
    # Inductor would treat this product as index arithmetic, which must not overflow.
    increments = torch.arange(-(-module.embedding_dim // 4)) * _convert_to_signed(_INCREMENT)
    template.register_buffer("increments", increments.to(weight.device))
    key = _convert_to_signed(int(derive_key(str(seed))))
    vars(template)["_resolve_ids"] = functools.partial(_resolve_ids, template, key)
    if module.padding_idx is not None:
        vars(template)["_look_up_bags"] = functools.partial(_look_up_padded_bags, template)
    return template


def _resolve_ids(table: Any, key: int, ids: Tensor) -> tuple[Tensor, Tensor, None]:
    """`DynamicModule._resolve_ids`, with one row for each element of `ids`."""
    flat_ids = _flatten_ids(ids).bitwise_or(0).long()  # The `or` refuses floating-point ids.
    rows = torch.searchsorted(table.ids, flat_ids).clamp(max=len(table.ids) - 1)
    values = torch.where(
        (torch.index_select(table.ids, 0, rows) == flat_ids)[:, None],
        torch.index_select(table.weight, 0, rows),
        _generate_rows(table, key, flat_ids),
    )
    # Nested ids pass their offsets on. `torch.export` omits a `contiguous()` without an effect.
    positions = torch.empty_like(ids.contiguous(), memory_format=torch.contiguous_format)
    indices = _flatten_ids(positions).copy_(torch.arange(flat_ids.size(0), device=ids.device))
    # This use of `indices` keeps a dead-code elimination from removing the copy.
    return positions, values.view(indices.size(0), table.embedding_dim), None


def _flatten_ids(ids: Any) -> Tensor:
    """Return a view if `ids` is contiguous. A graph cannot branch, but can select an attribute."""
    name = ids.is_nested * "_values" + (1 - ids.is_nested) * "real"  # `real` is the tensor itself.
    return getattr(ids.contiguous(), name).reshape(-1)


def _look_up_padded_bags(
    table: Any, ids: Tensor, offsets: Tensor | None, per_sample_weights: Tensor | None
) -> Tensor:
    """`torch.export` would fix the number of ids of an `embedding_bag` with a `padding_idx`."""
    positions, values, _ = table._resolve_ids(ids)
    is_used = _flatten_ids(ids)[:, None].long() != table.padding_idx
    pool_rows = functools.partial(
        functional.embedding_bag,
        positions,
        offsets=offsets,
        include_last_offset=table.include_last_offset,
    )
    values = torch.where(is_used, values, 0)
    sums = pool_rows(values, mode="sum", per_sample_weights=per_sample_weights)
    if table.mode == "sum":
        return sums
    mask = is_used.type_as(values)
    # This call also refuses `per_sample_weights`, as the module does.
    has_ids = pool_rows(mask, mode="mean", per_sample_weights=per_sample_weights) > 0
    return torch.where(has_ids, sums / pool_rows(mask, mode="sum"), 0)


def _generate_rows(table: Any, key: int, ids: Tensor) -> Tensor:
    """`generate_dynamic_rows`: each 64-bit output selects four of the 65,536 quantiles."""
    row_keys = _mix_bits(ids * _convert_to_signed(_INCREMENT) + key)
    bits = _mix_bits(row_keys[:, None] + table.increments)
    indices = (bits[:, :, None] >> torch.arange(0, 64, 16, device=ids.device)) & 65535
    return torch.take(table.quantiles, indices.flatten(1)[:, : table.embedding_dim])


def _mix_bits(bits: Tensor) -> Tensor:
    """SplitMix64's output function in int64, whose products wrap around as those of uint64 do."""
    bits = _fold_bits(bits, 30) * _convert_to_signed(0xBF58476D1CE4E5B9)
    bits = _fold_bits(bits, 27) * _convert_to_signed(0x94D049BB133111EB)
    return _fold_bits(bits, 31)


def _fold_bits(bits: Tensor, shift: int) -> Tensor:
    """The mask turns the arithmetic shift into a logical one."""
    return bits ^ ((bits >> shift) & ((1 << 64 - shift) - 1))


def _convert_to_signed(value: int) -> int:
    return value - (value >> 63 << 64)
