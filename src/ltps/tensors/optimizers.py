"""The optimizers that run on shards: their options, their state and their restrictions."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np

from ltps.tensors import optimizer_kernels as kernels
from ltps.tensors.layout import Ids, Values
from ltps.tensors.model import GroupSpec, ModelSpec, OptimizerKind

Options = Mapping[str, Any]

MAX_SLOT_COUNT = 3
NO_GRADIENT = np.finfo(np.float32).min
"""Fills a row of a "worker" group in a step without a gradient for it, which differs from zero."""

_ADAGRAD = {"lr": 1e-2, "lr_decay": 0.0, "initial_accumulator_value": 0.0, "eps": 1e-10}
_SPARSE_ADAM = {"lr": 1e-3, "betas": (0.9, 0.999), "eps": 1e-8}
_ADAM = {**_SPARSE_ADAM, "amsgrad": False, "decoupled_weight_decay": False}
_COMMON = {"weight_decay": 0.0, "maximize": False}
_DEFAULTS: dict[OptimizerKind, dict[str, Any]] = {
    "sgd": {**_COMMON, "lr": 1e-3, "momentum": 0.0, "dampening": 0.0, "nesterov": False},
    "adagrad": {**_COMMON, **_ADAGRAD},
    "rowwise_adagrad": {**_COMMON, **_ADAGRAD},
    "adam": {**_COMMON, **_ADAM},
    "adamw": {**_COMMON, **_ADAM, "weight_decay": 1e-2, "decoupled_weight_decay": True},
    "sparse_adam": {**_COMMON, **_SPARSE_ADAM},
    "rmsprop": {
        **_COMMON,
        "lr": 1e-2,
        "alpha": 0.99,
        "eps": 1e-8,
        "momentum": 0.0,
        "centered": False,
    },
    "worker": {},
}
_TABLE_ONLY_KINDS = ("rowwise_adagrad", "sparse_adam")
_DENSE_ONLY_KINDS = ("adam", "adamw", "rmsprop")
_UNUSED_SLOT = np.empty((0, 0), np.float32)
_MIN_EPSILON = 1e-30
"""With eps=0, the zero gradient of a dense row's padding would produce 0/0."""


class UnsupportedOptimizerError(ValueError):
    """Shards cannot apply an optimizer to a parameter as PyTorch would."""


def select_options(kind: OptimizerKind, parameter_group: Options) -> dict[str, Any]:
    """Return the numerical options of a `torch.optim` parameter group as built-in types."""
    options: dict[str, Any] = {}
    for name, default in _DEFAULTS[kind].items():
        value = parameter_group.get(name, default)
        options[name] = list(map(float, value)) if name == "betas" else type(default)(value)
    return options


def validate_optimizers(model: ModelSpec) -> None:
    """Raise UnsupportedOptimizerError, naming the parameter and the option."""
    for parameter in model.parameters:
        if parameter.group_index is not None:
            group = model.groups[parameter.group_index]
            if reason := find_restriction(group, parameter.is_table):
                raise UnsupportedOptimizerError(
                    f"cannot apply {group.name} to parameter {parameter.name!r}: {reason}"
                )


def get_slot_count(kind: OptimizerKind, options: Options) -> int:
    """Return the number of state arrays. Checkpoints depend on their order.

    sgd: momentum_buffer. adagrad: sum. adam: exp_avg, exp_avg_sq, max_exp_avg_sq.
    rmsprop: square_avg, momentum_buffer, grad_avg.
    """
    if kind in ("sgd", "worker"):
        return 1 if kind == "sgd" and options.get("momentum") else 0
    if kind in ("adagrad", "rowwise_adagrad"):
        return 1
    if kind == "rmsprop":
        return 3 if options.get("centered") else 2 if options.get("momentum") else 1
    return 3 if options.get("amsgrad") else 2


def apply_update(
    kind: OptimizerKind,
    options: Options,
    parameters: Values,
    slots: list[Values],
    update_counts: Ids,
    rows: Ids,
    gradient: Values,
    *,
    is_table: bool,
    is_continuation: bool = False,
) -> None:
    """Update `rows` in place. The caller has checked the bounds and allocated the slots."""
    if kind == "worker":
        parameters[rows] = gradient
        return
    options = {**_DEFAULTS[kind], **options}
    # SGD counts the updates of its momentum buffer, because the first one is not dampened.
    increment = int(kind != "sgd" or options["momentum"] != 0)
    if is_table:
        update_counts += 0 if is_continuation else increment
        counts = update_counts.repeat(len(rows))
    else:
        counts = update_counts[rows] + increment
        update_counts[rows] = counts

    slots = slots + [_UNUSED_SLOT] * (MAX_SLOT_COUNT - len(slots))
    operands = (parameters, rows, gradient, -1.0 if options["maximize"] else 1.0)
    rate, weight_decay = options["lr"], options["weight_decay"]
    epsilon = max(options.get("eps", 0.0), _MIN_EPSILON)
    settings: tuple[float, ...]
    if kind == "sgd":
        settings = (rate, options["momentum"], options["dampening"], options["nesterov"])
        kernels.update_sgd(*operands, weight_decay, counts, slots[0], *settings)
    elif kind in ("adagrad", "rowwise_adagrad"):
        settings = (rate, options["lr_decay"], epsilon)
        kernels.update_adagrad(*operands, weight_decay, counts, slots[0], *settings)
    elif kind == "rmsprop":
        settings = (rate, options["alpha"], epsilon, options["momentum"], options["centered"])
        kernels.update_rmsprop(*operands, weight_decay, *slots, *settings)
    else:
        parameter_scale = 1.0
        if options.get("decoupled_weight_decay"):
            parameter_scale, weight_decay = 1 - rate * weight_decay, 0.0
        flags = (options.get("amsgrad", False), kind == "sparse_adam")
        settings = (rate, *options["betas"], epsilon, parameter_scale, *flags)
        kernels.update_adam(*operands, weight_decay, counts, *slots, *settings)


def renormalize_rows(values: Values, rows: Ids, max_norm: float, norm_type: float) -> None:
    """Scale `rows` in place to a norm of at most `max_norm`, as `torch.embedding_renorm_` does."""
    norms = np.linalg.norm(values[rows], norm_type, axis=1)
    is_over = norms > max_norm
    values[rows[is_over]] *= (max_norm / (norms[is_over] + 1e-7))[:, None]


def find_restriction(group: GroupSpec, is_table: bool) -> str | None:
    """Return why shards cannot apply `group` to a table or to a dense parameter, or None."""
    if group.optimizer == "worker" and is_table:
        return (
            "the workers run that optimizer, and do not hold tables; give the table SparseAdam, "
            "Adagrad, RowwiseAdagrad or SGD"
        )
    for name, value in group.options.items():
        if name not in _DEFAULTS[group.optimizer]:
            return f"option {name!r} is not supported"
        if not all(map(math.isfinite, value if name == "betas" else [value])):
            return f"{name}={value} is not finite"
    if not is_table:
        if group.optimizer in _TABLE_ONLY_KINDS:
            return "it applies only to embedding tables with sparse=True"
        return None
    if group.optimizer in _DENSE_ONLY_KINDS:
        return "it does not support sparse gradients; use SparseAdam, Adagrad or SGD"
    if value := group.options.get("weight_decay"):
        return (
            f"weight_decay={value} does not support sparse gradients, as in PyTorch; "
            "move the table to a parameter group with weight_decay=0"
        )
    return None
