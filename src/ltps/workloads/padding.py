"""Sleep that stands for the computation of a larger batch (journal/backward-split.md).

Each layer sleeps where it would compute, so the sleep hides as much of the exchange as real
computation, in any order of the backward pass. The durations are fixed: sleeping until a target
time would absorb the overhead of ltps.
"""

import time
from collections.abc import Callable

from torch import nn

FORWARD_FRACTION = 0.335
INPUT_GRADIENT_FRACTION = 0.35
WEIGHT_GRADIENT_FRACTION = 0.315
"""Measured for the `full` tower with 350 ms of real computation."""


def add_padding(model: nn.Module, duration_ms: float) -> None:
    """Divide `duration_ms` per step among the linear layers, by their multiplications."""
    if not duration_ms:
        return
    layers = [module for module in model.modules() if isinstance(module, nn.Linear)]
    forward_s, weight_s = (
        _compute_value_time(layers, fraction * duration_ms)
        for fraction in (FORWARD_FRACTION, WEIGHT_GRADIENT_FRACTION)
    )
    for layer in layers:
        # A pre-hook would sleep while the layer's weight is still on its way.
        layer.register_forward_hook(_create_hook(forward_s * layer.weight.numel()))
        # It gets the whole gradient, or each tile of it.
        layer.weight.register_hook(lambda gradient: time.sleep(weight_s * gradient.numel()))
    # A bias gets its gradient together with the layer's input.
    layers = [layer for layer in layers if layer.bias is not None]
    input_s = _compute_value_time(layers, INPUT_GRADIENT_FRACTION * duration_ms)
    for layer in layers:
        layer.bias.register_hook(_create_hook(input_s * layer.weight.numel()))


def _compute_value_time(layers: list[nn.Linear], duration_ms: float) -> float:
    """Return the seconds per value of the weights of `layers`."""
    return duration_ms / 1000 / sum(layer.weight.numel() for layer in layers)


def _create_hook(duration_s: float) -> Callable[..., None]:
    return lambda *_: time.sleep(duration_s)
