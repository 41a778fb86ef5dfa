"""Derives a ModelSpec from a module, and refuses what the shards cannot train."""

import itertools
import math
from collections import defaultdict
from collections.abc import Container, Mapping

import msgspec
import numpy as np
import torch
from torch import Tensor, nn

from ltps.tensors.model import Initializer, ModelSpec, ParameterSpec, get_plain_name
from ltps.tensors.optimizers import find_restriction, validate_optimizers
from ltps.torch.dynamic_embedding import DynamicModule
from ltps.torch.initializers import check_initializer
from ltps.torch.model.dense_embeddings import find_torchrec_tables
from ltps.torch.model.dense_parameters import describe_view
from ltps.torch.model.module_names import get_owner
from ltps.torch.model.remote_table import get_norm_limit
from ltps.torch.model.schedule import Schedule
from ltps.torch.model.table_aliases import get_trained_tables, refuse_numpy_views
from ltps.torch.model.table_gradient import has_gradient_hooks

_Lookup = nn.Embedding | nn.EmbeddingBag
_UNSUPPORTED_MODULES = {
    nn.parallel.DistributedDataParallel: "pass the module that it wraps",
    nn.DataParallel: "pass the module that it wraps",
    nn.SyncBatchNorm: "use BatchNorm or LayerNorm",
    torch.jit.ScriptModule: "pass the module without TorchScript",
}


def describe_model(
    model: nn.Module,
    schedule: Schedule,
    initializers: Mapping[str, Initializer],
    has_warm_start: bool,
    seed: int = 0,
) -> ModelSpec:
    """Return the spec of the float32 parameters. Other state_dict entries stay on the workers."""
    for name, module in model.named_modules():
        _check_module(name or "model", module)
    for name, buffer in model.named_buffers():
        if not buffer.is_cpu:
            raise ValueError(f"buffer {name!r} is on device {buffer.device}; it must be on the CPU")
    names_by_parameter: dict[Tensor, list[str]] = defaultdict(list)
    for name, parameter in model.named_parameters(remove_duplicate=False):
        names_by_parameter[parameter].append(get_plain_name(name))
    initializers = {get_plain_name(name): value for name, value in initializers.items()}
    if unknown := set(initializers).difference(*names_by_parameter.values()):
        raise ValueError(f"`initializers` names {sorted(unknown)}, which are not parameters")
    group_indices = _get_group_indices(schedule, names_by_parameter)
    groups, torchrec_tables = schedule.get_group_specs(), find_torchrec_tables(model)
    specs = []
    for tensor, names in names_by_parameter.items():
        _check_parameter(names[0], tensor)
        if tensor.dtype != torch.float32:
            if tensor.is_meta or (tensor.requires_grad and tensor in group_indices):
                raise ValueError(f"parameter {names[0]!r} has dtype {tensor.dtype}; use float32")
            continue
        initializer = next((initializers[name] for name in names if name in initializers), None)
        if tensor.is_meta and initializer is None:
            initializer = torchrec_tables.get(tensor)
        if tensor.is_meta and initializer is None and not has_warm_start:
            raise ValueError(
                f"parameter {names[0]!r} is on the meta device, so it needs an entry in "
                "`initializers`, or job.initial_state or job.initial_checkpoint"
            )
        group_index = group_indices.get(tensor)
        # TorchRec has no `sparse` option. The optimizers of tables give the same result either way.
        is_sparse = (
            tensor in torchrec_tables
            and not has_gradient_hooks(tensor)  # They expect a dense gradient.
            and (group_index is None or not find_restriction(groups[group_index], is_table=True))
        )
        specs.append(_describe_parameter(model, names, group_index, initializer, is_sparse, seed))
    _check_shared_memory(model, group_indices)
    spec = ModelSpec(tuple(specs), groups)
    validate_optimizers(spec)
    _check_state_dict(model)
    refuse_numpy_views(get_trained_tables(model, spec))
    return spec


def _describe_parameter(
    model: nn.Module,
    names: list[str],
    group_index: int | None,
    initializer: Initializer | None,
    is_sparse: bool,
    seed: int,
) -> ParameterSpec:
    owners = [get_owner(model, name) for name in names]
    lookups = [
        owner
        for name, owner in zip(names, owners, strict=True)
        if isinstance(owner, _Lookup | DynamicModule) and name.rpartition(".")[2] == "weight"
    ]
    if initializer is not None:
        check_initializer(f"initializers[{names[0]!r}]", initializer)
        if lookups and (padding_index := lookups[0].padding_idx) is not None:
            initializer = msgspec.structs.replace(initializer, padding_row=int(padding_index))
    if module := next((item for item in lookups if isinstance(item, DynamicModule)), None):
        if any(owner is not module for owner in owners):
            raise ValueError(f"{names[0]!r}: to share a dynamic table, share its module")
        return ParameterSpec(
            name=names[0],
            shape=(0, module.embedding_dim),
            group_index=group_index,
            is_table=True,
            initializer=initializer or module.initializer,
            aliases=tuple(names[1:]),
            dynamic=msgspec.structs.replace(
                module.options, seed=seed if module.seed is None else module.seed
            ),
        )
    # A weight tied to any other kind of module has a dense gradient in PyTorch too.
    is_table = sum(is_sparse or lookup.sparse for lookup in lookups) == len(owners)
    norm_limits = {get_norm_limit(vars(lookup)) for lookup in lookups}
    if any(norm_limits) and (len(norm_limits) > 1 or not is_table):
        raise ValueError(
            f"{names[0]!r}: max_norm requires sparse=True, and the same max_norm in every module "
            "that shares the weight"
        )
    norm_limit = next(iter(norm_limits), None)
    if norm_limit and not all(map(math.isfinite, norm_limit)):
        raise ValueError(f"{names[0]!r}: max_norm and norm_type must be finite, got {norm_limit}")
    return ParameterSpec(
        name=names[0],
        shape=tuple(model.get_parameter(names[0]).shape),
        group_index=group_index,
        is_table=is_table,
        initializer=initializer,
        aliases=tuple(names[1:]),
        norm_limit=norm_limit,
        is_meta=model.get_parameter(names[0]).is_meta,
    )


def _get_group_indices(
    schedule: Schedule, names_by_parameter: dict[Tensor, list[str]]
) -> dict[Tensor, int]:
    group_indices: dict[Tensor, int] = {}
    for index, parameters in enumerate(schedule.get_group_parameters()):
        for parameter in parameters:
            if parameter not in names_by_parameter:
                raise ValueError(
                    f"parameter group {index} has a tensor of shape {tuple(parameter.shape)} "
                    "that is not a parameter of the model"
                )
            if parameter in group_indices:
                name = names_by_parameter[parameter][0]
                raise ValueError(f"parameter {name!r} appears more than once in the optimizers")
            group_indices[parameter] = index
    return group_indices


def _check_shared_memory(model: nn.Module, trained: Container[Tensor]) -> None:
    """Each parameter gets its own storage, so an update would not reach a view of its old one."""
    arrays_by_storage = defaultdict(list)
    for name, tensor in itertools.chain(model.named_parameters(), model.named_buffers()):
        if tensor.is_cpu and tensor.dtype == torch.float32 and tensor.layout == torch.strided:
            entry = name, tensor.detach(), tensor in trained
            arrays_by_storage[tensor.untyped_storage().data_ptr()].append(entry)
    for entries in arrays_by_storage.values():
        for first, second in itertools.combinations(entries, 2):
            # `numpy()` makes a storage non-resizable, and all empty ones have the address 0.
            is_candidate = (first[2] or second[2]) and first[1].numel() and second[1].numel()
            if is_candidate and np.shares_memory(first[1].numpy(), second[1].numpy()):
                raise ValueError(
                    f"{first[0]!r} and {second[0]!r} share memory, but the shards would train them "
                    "apart; use one Parameter for both, or clone() one of them"
                )


def _check_state_dict(model: nn.Module) -> None:
    """The export has the parameters as they are, so no hook may convert them."""
    parameters = {
        get_plain_name(name): parameter
        for name, parameter in model.named_parameters(remove_duplicate=False)
    }
    for name, value in model.state_dict(keep_vars=True).items():
        parameter = parameters.get(get_plain_name(name), value)
        if parameter is not value and not _is_same_view(parameter, value):
            raise ValueError(
                f"model.state_dict() converts parameter {name!r}, which the export cannot do; "
                "remove that hook or override, and apply it to the exported model"
            )


def _is_same_view(parameter: Tensor, value: object) -> bool:
    return isinstance(value, Tensor) and describe_view(value) == describe_view(parameter)


def _check_module(name: str, module: nn.Module) -> None:
    for module_class, advice in _UNSUPPORTED_MODULES.items():
        if isinstance(module, module_class):
            raise ValueError(f"{name!r}: {module_class.__name__} is not supported; {advice}")
    if not isinstance(module, _Lookup):
        return
    if not module.sparse:
        return
    if module.scale_grad_by_freq:
        raise ValueError(f"{name!r}: scale_grad_by_freq requires sparse=False, as in PyTorch")
    if isinstance(module, nn.EmbeddingBag) and module.mode == "max":
        raise ValueError(f"{name!r}: mode='max' requires sparse=False, as in PyTorch")


def _check_parameter(name: str, parameter: Tensor) -> None:
    if nn.parameter.is_lazy(parameter):
        raise ValueError(f"parameter {name!r} is lazy; run a forward pass before the Trainer")
    if not (parameter.is_cpu or parameter.is_meta):
        raise ValueError(f"parameter {name!r} is on device {parameter.device}; use cpu or meta")
    if parameter.layout != torch.strided:
        raise ValueError(f"parameter {name!r} has layout {parameter.layout}; use a dense tensor")
