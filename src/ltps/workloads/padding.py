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
    for layer, sleep in _divide_sleep(layers, FORWARD_FRACTION * duration_ms):
        layer.register_forward_pre_hook(sleep)
    for layer, sleep in _divide_sleep(layers, WEIGHT_GRADIENT_FRACTION * duration_ms):
        layer.weight.register_hook(sleep)
    # A bias gets its gradient together with the layer's input.
    layers = [layer for layer in layers if layer.bias is not None]
    for layer, sleep in _divide_sleep(layers, INPUT_GRADIENT_FRACTION * duration_ms):
        layer.bias.register_hook(sleep)


def _divide_sleep(
    layers: list[nn.Linear], duration_ms: float
) -> list[tuple[nn.Linear, Callable[..., None]]]:
    value_s = duration_ms / 1000 / sum(layer.weight.numel() for layer in layers)
    return [(layer, _create_hook(value_s * layer.weight.numel())) for layer in layers]


def _create_hook(duration_s: float) -> Callable[..., None]:
    return lambda *_: time.sleep(duration_s)
