"""Connects a lookup to its table's Parameter in the autograd graph, without using its storage.

The Parameter is the graph's leaf, so `requires_grad`, `backward(inputs=...)` and `autograd.grad`
select it as they select any other parameter.
"""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.autograd.function import once_differentiable
from torch.autograd.graph import Node


def has_gradient_hooks(weight: Tensor) -> bool:
    with torch._C.DisableTorchFunctionSubclass():
        return bool(weight._backward_hooks or weight._post_accumulate_grad_hooks)


def requires_gradient(weight: Tensor) -> bool:
    """Return `weight.requires_grad` without the time of a dispatch on the weight's class."""
    with torch._C.DisableTorchFunctionSubclass():
        return weight.requires_grad


def track_gradient(
    output: Tensor, weight: Tensor, backpropagate: Callable[[Tensor, bool], Tensor | None]
) -> Tensor:
    """Return `output`, with `backpropagate(output_gradient, is_observed)` as its backward pass.

    If `is_observed`, a hook or `autograd.grad` needs the weight's gradient, and the callback
    returns it. Otherwise the callback accumulates it in any way, and returns None.
    """
    if not (torch.is_grad_enabled() and requires_gradient(weight)):
        return output
    return _Lookup.apply(output, weight, backpropagate)


def is_lookup_node(node: Node) -> bool:
    return isinstance(node, _Lookup._backward_cls)


def create_observer_error(name: str) -> RuntimeError:
    return RuntimeError(
        f"gradient hooks and autograd.grad cannot use the dynamic table {name!r}, whose rows are "
        "not indexed by id; use them on the lookup's output"
    )


class _Lookup(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, output: Tensor, weight: Tensor, backpropagate: Any) -> Tensor:
        context.weight, context.backpropagate = weight, backpropagate
        return output.detach()

    @staticmethod
    @once_differentiable
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, Tensor | None, None]:
        weight, weight_gradient = context.weight, None
        try:
            is_selected = torch._C._will_engine_execute_node(context.next_functions[1][0])
            is_observed = has_gradient_hooks(weight)
        except RuntimeError:  # PyTorch raises this for a leaf among the inputs of `autograd.grad`.
            is_selected = is_observed = True
        if is_selected and requires_gradient(weight):
            weight_gradient = context.backpropagate(gradient, is_observed)
        return gradient if context.needs_input_grad[0] else None, weight_gradient, None
