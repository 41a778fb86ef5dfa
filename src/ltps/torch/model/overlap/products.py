"""The weight gradient of a linear layer, as a product that can run after the backward pass."""

from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.graph import GradientEdge, Node

from ltps.tensors.codec import MAX_GRADIENT_MAGNITUDE

_INPUT_NAMES = {"AddmmBackward0": "mat1", "MmBackward0": "self"}
"""The nodes of `input @ weight`, whose last two edges lead to those operands."""


def is_product(node: Node) -> bool:
    return node.name() in _INPUT_NAMES and getattr(node, "_saved_alpha", 1) == 1


def may_recompute_input(node: Node) -> bool:
    """Return whether reading the saved input may run a hook, as under checkpointing."""
    saved_input = getattr(node, f"_raw_saved_{_INPUT_NAMES[node.name()]}")
    if hasattr(saved_input, "unpack_hook"):
        return saved_input.unpack_hook is not None
    # Older versions only refuse a second pair of hooks. A pair disables the check for in-place
    # changes, so it goes on the weight, which the Trainer checks.
    try:
        node._raw_saved_mat2.register_hooks(Tensor.detach, Tensor.detach)  # type: ignore[attr-defined]
    except RuntimeError:
        return True
    return False


def compute_max_magnitude(values: Tensor) -> float:
    """Return NaN if any value is NaN."""
    if not (values := values.detach().to_dense()).numel():
        return 0.0
    return float(torch.stack(torch.aminmax(values)).abs().max())


def _is_transposed(node: Any) -> bool:
    """Return whether the nodes from `node` to its only leaf transpose that."""
    if not node.next_functions:
        return False
    return _is_transposed(node.next_functions[0][0]) != (node.name() == "TBackward0")


class WeightProduct:
    """Keeps the operands of `input.T @ output_gradient`, which `node` is made to omit."""

    def __init__(self, node: Any, weight: Tensor) -> None:
        self.node: Node = node
        self.weight = weight
        self._weight_edge = GradientEdge(*node.next_functions[-1])
        self._input: Tensor = getattr(node, f"_saved_{_INPUT_NAMES[node.name()]}")
        self._output_gradient: Tensor | None = None
        self._versions: tuple[int, int] | None = None
        input_width, output_width = node._saved_mat2_sym_sizes
        self.multiply_count: int = len(self._input) * input_width * output_width
        self.has_plain_input = (
            type(self._input) in (Tensor, nn.Parameter)
            and self._input.layout == torch.strided
            and not self._input.is_complex()
        )
        self._is_transposed = _is_transposed(self._weight_edge.node)
        self._is_column_major = node._saved_mat2_sym_strides == (1, input_width)

    def record_gradient(self, gradients: tuple[Tensor | None]) -> None:
        """The node's pre-hook."""
        if (gradient := gradients[0]) is not None:
            self._output_gradient = gradient
            self._versions = gradient._version, self._input._version

    def may_overflow(self) -> bool:
        """Return False if the product is certain to be a finite gradient that shards accept."""
        if (gradient := self._output_gradient) is None:
            return False
        bound = len(gradient) * compute_max_magnitude(gradient) * compute_max_magnitude(self._input)
        # The factor allows for rounding.
        return not 2 * bound <= min(torch.finfo(gradient.dtype).max, float(MAX_GRADIENT_MAGNITUDE))

    def _get_output_gradient(self) -> Tensor:
        gradient = self._output_gradient
        if gradient is None or (gradient._version, self._input._version) != self._versions:
            raise RuntimeError(
                "the backward pass modified a linear layer's input or output gradient in place; "
                "call loss.backward() and trainer.step() instead of minimize_loss()"
            )
        return gradient

    @property
    def has_tiles(self) -> bool:
        return self._output_gradient is not None and self._output_gradient.layout == torch.strided

    @torch.no_grad()
    def compute_tile(self, rows: slice) -> Tensor:
        """Return `rows` of the weight's gradient, without autograd. Its hooks get each tile."""
        gradient = self._get_output_gradient()
        left, right = (gradient, self._input) if self._is_transposed else (self._input, gradient)
        tile = left.t()[rows].mm(right)
        for hook in (self.weight._backward_hooks or {}).values():  # Only those of ltps.
            hook(tile)
        return tile

    def backpropagate(self) -> None:
        """Compute the product as the node does, and let autograd take it to the weight."""
        if self._output_gradient is None:
            return
        gradient = self._get_output_gradient()
        with torch.no_grad():
            if self._is_column_major and gradient.layout == torch.strided:
                product = gradient.t().mm(self._input).t()
            else:
                product = self._input.t().mm(gradient)
        torch.autograd.backward([self._weight_edge], [product])
