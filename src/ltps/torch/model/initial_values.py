"""The initial values that a worker supplies, and the check that a warm start can replace them."""

import copy
import itertools

import numpy as np
import torch
from torch import Tensor, nn

from ltps.config.schema import JobSection
from ltps.tensors.model import ModelSpec, get_sibling_name
from ltps.torch.model.module_names import get_owner


def collect_initial_values(
    model: nn.Module, spec: ModelSpec, job: JobSection
) -> dict[str, np.ndarray]:
    """Return the values that neither an initializer nor `job.initial_state` supplies."""
    if job.initial_state:
        _check_load_hooks(model)
    values = {}
    for parameter in spec.parameters:
        tensor = model.get_parameter(parameter.name)
        if parameter.dynamic and len(tensor):
            rows = get_owner(model, parameter.name).state_dict()
            for key, value in rows.items():
                values[get_sibling_name(parameter.name, key)] = value.numpy()
        elif not (parameter.initializer or parameter.is_meta or job.initial_state):
            values[parameter.name] = tensor.detach().contiguous().numpy()
    return values


def update_dense_values(model: nn.Module, spec: ModelSpec, values: dict[str, np.ndarray]) -> None:
    """Include what the script has written since `collect_initial_values`."""
    for parameter in spec.parameters:
        if not parameter.is_table and parameter.name in values:
            values[parameter.name] = (
                model.get_parameter(parameter.name).detach().contiguous().numpy()
            )


def _check_load_hooks(model: nn.Module) -> None:
    """Shards copy a file's values as they are, so `load_state_dict` must not convert them."""
    for name, module in model.named_modules():
        if _has_custom_load(module) and not _is_load_identity(module):
            raise ValueError(
                f"job.initial_state cannot run the load_state_dict hooks of {name or 'the model'!r}"
                "; instead, call model.load_state_dict in the script, before the Trainer"
            )


def _has_custom_load(module: nn.Module) -> bool:
    functions = [
        type(module)._load_from_state_dict,
        type(module).load_state_dict,
        *(getattr(hook, "hook", hook) for hook in module._load_state_dict_pre_hooks.values()),
        *module._load_state_dict_post_hooks.values(),
    ]
    origins = (getattr(function, "__module__", None) or "" for function in functions)
    return not all(origin.startswith(("torch.", "ltps.")) for origin in origins)


@torch.no_grad()
def _is_load_identity(module: nn.Module) -> bool:
    """Load random values into a copy of `module`, and compare all of its tensors afterwards."""
    module, generator = copy.deepcopy(module), torch.Generator().manual_seed(0)
    for parameter in module.parameters():
        if parameter.is_meta:  # Two rows stand for a table that no worker can hold.
            sample = torch.empty_like(parameter[:2] if parameter.dim() else parameter, device="cpu")
            torch.utils.swap_tensors(parameter, nn.Parameter(sample))
    for tensor in module.state_dict(keep_vars=True).values():
        if tensor.is_floating_point():
            tensor.normal_(generator=generator)

    def copy_tensors() -> dict[str, Tensor]:
        tensors = itertools.chain(module.named_parameters(), module.named_buffers())
        return {name: tensor.clone() for name, tensor in tensors}

    expected = copy_tensors()
    module.load_state_dict(copy.deepcopy(module.state_dict()))
    actual = copy_tensors()
    return all(name in actual and actual[name].equal(tensor) for name, tensor in expected.items())
