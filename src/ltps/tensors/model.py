"""The framework-independent description of a model's trained parameters."""

import re
from typing import Any, Literal

import msgspec

OptimizerKind = Literal[
    "sgd", "adagrad", "rowwise_adagrad", "adam", "adamw", "sparse_adam", "rmsprop", "worker"
]
"""With "worker", the shards store and publish the averaged gradient, which every worker applies."""
Hyperparameters = list[dict[str, Any]]
"""The numerical options of each parameter group, under their `torch.optim` names."""
NormLimit = tuple[float, float, *tuple[int, ...]]
"""`max_norm`, `norm_type`, and the indexes of the parameters that the clipping omits."""

_MAX_DIFFERENCE_COUNT = 8
_WRAPPER_PATTERN = re.compile(r"(?<![^.])(_orig_mod|_checkpoint_wrapped_module)\.")


def get_plain_name(name: str) -> str:
    """Return a state_dict key without the wrappers of `torch.compile` and of checkpointing."""
    return _WRAPPER_PATTERN.sub("", name)


def get_sibling_name(weight_name: str, attribute: str) -> str:
    """Return the state_dict key of a dynamic table's `attribute`, given that of its weight."""
    return weight_name.removesuffix("weight") + attribute


class Initializer(msgspec.Struct, frozen=True):
    """`arguments` is (mean, std) for normal, (low, high) for uniform and (value,) for constant."""

    kind: Literal["normal", "uniform", "constant"]
    arguments: tuple[float, ...]
    padding_row: int | None = None
    """A table row that starts as zero, like `padding_idx` of `nn.Embedding`."""


class SeededInitializer(msgspec.Struct, frozen=True):
    """A dynamic table's state_dict entry "initializer", as JSON: the source of its absent rows."""

    initializer: Initializer
    seed: int


class DynamicOptions(msgspec.Struct, frozen=True):
    """The options of a table that is keyed by any int64; see `ltps.torch.DynamicEmbedding`."""

    seed: int = 0
    admission_use_count: int = 1
    expiry_step_count: int | None = None
    max_row_count: int | None = None
    overflow: Literal["error", "evict"] = "error"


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
    norm_limit: tuple[float, float] | None = None
    """A table's `max_norm` and `norm_type`, as in `nn.Embedding`."""
    dynamic: DynamicOptions | None = None
    """Set for a dynamic table, whose shape is (0, width) and which always has an initializer."""
    is_meta: bool = False
    """Whether the script built the parameter on the meta device, and so without values."""

    def __post_init__(self) -> None:
        # Format 1 manifests of compiled models contain the wrapper's prefix.
        msgspec.structs.force_setattr(self, "name", get_plain_name(self.name))
        msgspec.structs.force_setattr(self, "aliases", tuple(map(get_plain_name, self.aliases)))

    def describe_storage(self) -> str:
        return "dynamic table" if self.dynamic else "sparse table" if self.is_table else "dense"


class GroupSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    optimizer: OptimizerKind
    options: dict[str, Any]
    """The group's hyperparameters at step 0."""
    class_name: str = ""
    """Of an optimizer that the workers run."""

    @property
    def name(self) -> str:
        return self.class_name or self.optimizer

    @property
    def has_momentum(self) -> bool:
        is_adam = self.optimizer in ("adam", "adamw", "sparse_adam")
        return is_adam or bool(self.options.get("momentum"))


class ModelSpec(msgspec.Struct, frozen=True):
    parameters: tuple[ParameterSpec, ...]
    groups: tuple[GroupSpec, ...]

    @property
    def has_worker_optimizers(self) -> bool:
        return any(group.optimizer == "worker" for group in self.groups)

    def describe_optimizer(self, parameter: ParameterSpec) -> str:
        index = parameter.group_index
        return "none (frozen)" if index is None else self.groups[index].name


def describe_model_difference(expected: ModelSpec, actual: ModelSpec) -> str | None:
    """Return why the state of `expected` cannot be used for `actual`, or None if it can.

    Hyperparameters and initializers may differ.
    """
    expected_parameters = _describe_parameters(expected)
    actual_parameters = _describe_parameters(actual)
    differences = [
        f"parameter {name!r} is unexpected"
        for name in actual_parameters
        if name not in expected_parameters
    ]
    for name, attributes in expected_parameters.items():
        if name not in actual_parameters:
            differences.append(f"parameter {name!r} is missing")
            continue
        differences += [
            f"parameter {name!r} has {key} {actual_parameters[name][key]}, expected {value}"
            for key, value in attributes.items()
            if actual_parameters[name][key] != value
        ]
    if not differences:
        differences = [
            f"parameter order differs: found {actual_name!r}, expected {name!r}"
            for name, actual_name in zip(expected_parameters, actual_parameters, strict=True)
            if name != actual_name
        ][:1]
    if len(differences) > _MAX_DIFFERENCE_COUNT:
        differences[_MAX_DIFFERENCE_COUNT:] = [f"{len(differences) - _MAX_DIFFERENCE_COUNT} more"]
    return "; ".join(differences) or None


def _describe_parameters(model: ModelSpec) -> dict[str, dict[str, object]]:
    return {
        parameter.name: {
            "shape": tuple(parameter.shape),
            "storage": parameter.describe_storage(),
            "optimizer": model.describe_optimizer(parameter),
            "aliases": sorted(parameter.aliases),
        }
        for parameter in model.parameters
    }
