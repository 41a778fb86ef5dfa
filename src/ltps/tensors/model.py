"""The framework-independent description of a model's trained parameters."""

from typing import Any, Literal

import msgspec

OptimizerKind = Literal[
    "sgd", "adagrad", "rowwise_adagrad", "adam", "adamw", "sparse_adam", "rmsprop"
]
Hyperparameters = list[dict[str, Any]]
"""The numerical options of each parameter group, under their `torch.optim` names."""


class Initializer(msgspec.Struct, frozen=True):
    """`arguments` is (mean, std) for normal, (low, high) for uniform and (value,) for constant."""

    kind: Literal["normal", "uniform", "constant"]
    arguments: tuple[float, ...]


class ParameterSpec(msgspec.Struct, frozen=True):
    name: str
    shape: tuple[int, ...]
    group_index: int | None
    """Index into `ModelSpec.groups`; None for a frozen parameter."""
    is_table: bool = False
    """A table is two-dimensional, and is pulled and pushed by row."""
    initializer: Initializer | None = None
    aliases: tuple[str, ...] = ()
    """Other state_dict keys of a shared parameter."""


class GroupSpec(msgspec.Struct, frozen=True):
    optimizer: OptimizerKind
    options: dict[str, Any]
    """The group's hyperparameters at step 0."""


class ModelSpec(msgspec.Struct, frozen=True):
    parameters: tuple[ParameterSpec, ...]
    groups: tuple[GroupSpec, ...]
