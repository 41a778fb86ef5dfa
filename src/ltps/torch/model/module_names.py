"""Finds modules by the plain names of a ModelSpec, which omit the wrapper of `torch.compile`."""

from torch import nn


def get_owner(model: nn.Module, parameter_name: str) -> nn.Module:
    """Return the module that has the parameter as its own attribute."""
    owner = model.get_submodule(parameter_name.rpartition(".")[0])
    return getattr(owner, "_orig_mod", owner)
