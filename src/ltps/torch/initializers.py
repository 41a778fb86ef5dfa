"""Distributions from which shards draw the initial values of meta-device parameters."""

from ltps.tensors.model import Initializer


def normal_initializer(mean: float = 0.0, std: float = 1.0) -> Initializer:
    if not std >= 0:
        raise ValueError(f"std must be at least 0, got {std}")
    return Initializer("normal", (float(mean), float(std)))


def uniform_initializer(low: float, high: float) -> Initializer:
    if not low <= high:
        raise ValueError(f"low must be at most high, got low={low} and high={high}")
    return Initializer("uniform", (float(low), float(high)))


def constant_initializer(value: float) -> Initializer:
    return Initializer("constant", (float(value),))


def check_initializer(name: str, value: object) -> None:
    if not isinstance(value, Initializer):
        raise TypeError(
            f"{name} must come from normal_initializer, uniform_initializer or constant_initializer"
        )
