"""Finds the weight gradients that a backward pass can omit, and the reasons against others."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import Tensor
from torch.autograd.graph import GradientEdge, Node

from ltps.torch.model.overlap.products import WeightProduct, is_product, may_recompute_input
from ltps.torch.model.table_gradient import is_lookup_node

SPLIT_COST_S, PRODUCT_COST_S, NODE_COST_S = 1e-3, 1e-4, 1e-5
"""What a split adds: further pushes, each deferred product, and the inspection of each node."""
_MULTIPLY_S = 3e-11
_ROW_VALUE_S = 4e-8
"""The time of a multiplication, and of a row value's exchange on a slow link."""
_MIN_NAMED_FRACTION = 0.1
"""Of the deferred weights' size: a smaller weight is not worth naming as an obstacle."""
_MAX_NAMED_WEIGHT_COUNT = 3
_LAYOUT_NODE_NAMES = ("TBackward0", "ToCopyBackward0")
"""A transpose and autocast's conversion, which may lie between a product and its weight."""


@dataclass
class SplitPlan:
    obstacles: list[str]
    """Why weight gradients keep the ordinary order."""
    products: list[WeightProduct] = field(default_factory=list)
    inputs: list[GradientEdge] = field(default_factory=list)
    """For `backward(inputs=...)`: selects everything except the weights of `products`."""
    is_too_small: bool = False
    """Whether a split would cost more time than it saves."""


def plan_split(root: Node, names: Mapping[Tensor, str], row_value_count: int) -> SplitPlan:
    """`names` holds the model's parameters. Any other leaf keeps the ordinary order."""
    consumers = _map_consumers(root)
    leaves = {node: node.variable for node in consumers if hasattr(node, "variable")}
    if obstacle := next(_describe_script_code(consumers, leaves, names), None):
        return SplitPlan([obstacle])
    products: dict[Node, WeightProduct] = {}
    obstacles: list[tuple[int, str]] = []
    for node, weight in leaves.items():
        if weight in names and weight.ndim > 1:
            match _find_product(node, weight, consumers):
                case str(reason):
                    obstacles.append((weight.numel(), f"{names[weight]!r} {reason}"))
                case WeightProduct() as item if item.multiply_count * _MULTIPLY_S > PRODUCT_COST_S:
                    products[node] = item
    min_size = _MIN_NAMED_FRACTION * sum(leaves[node].numel() for node in products)
    largest = sorted(obstacles, reverse=True)[:_MAX_NAMED_WEIGHT_COUNT]
    plan = SplitPlan([text for size, text in largest if size >= min_size])
    cost_s = SPLIT_COST_S + PRODUCT_COST_S * len(products) + NODE_COST_S * len(consumers)
    if _MULTIPLY_S * sum(item.multiply_count for item in products.values()) <= cost_s:
        plan.obstacles.append("the linear layers take less time than a split would")
        plan.is_too_small = True
    elif _ROW_VALUE_S * row_value_count <= cost_s:
        plan.obstacles.append("the rows take less time than a split would")
        plan.is_too_small = True
    else:
        plan.products = list(products.values())
        # A product's node is selected too, since it may lead to no other leaf.
        nodes = [products[node].node if node in products else node for node in leaves]
        plan.inputs = [GradientEdge(node, 0) for node in nodes]
    return plan


def _map_consumers(root: Node) -> dict[Any, list[Node]]:
    """Return, for each node that `root` reaches, the source of each of its incoming edges."""
    consumers: dict[Node, list[Node]] = {root: []}
    stack = [root]
    while stack:
        node = stack.pop()
        for child, _ in node.next_functions:
            if child in consumers:
                consumers[child].append(node)
            elif child is not None:
                consumers[child] = [node]
                stack.append(child)
    return consumers


def _find_product(
    node: Node, weight: Tensor, consumers: Mapping[Node, list[Node]]
) -> WeightProduct | str | None:
    """Return the product that is a leaf's only use, or else a reason, or None for an embedding."""
    while not any("Embedding" in item.name() or is_lookup_node(item) for item in consumers[node]):
        if len(consumers[node]) != 1:
            return "is used more than once"
        child, node = node, consumers[node][0]
        if node.name() in _LAYOUT_NODE_NAMES:
            continue
        if not (is_product(node) and node.next_functions[-1][0] is child):
            return f"is not a linear layer's weight ({node.name()})"
        if may_recompute_input(node):
            return "is checkpointed or has saved tensor hooks"
        product = WeightProduct(node, weight)
        return product if product.has_plain_input else "has a sparse, complex or subclass input"
    return None


def _describe_script_code(
    nodes: Mapping[Node, object], leaves: Mapping[Node, Tensor], names: Mapping[Tensor, str]
) -> Iterator[str]:
    """Such code could read a gradient that is deferred, or overwrite one of its operands."""
    for node in nodes:
        node_type = type(node)
        is_native = node_type.__module__ == "builtins" and node_type.__name__ != "CppFunction"
        if not (is_native or is_lookup_node(node)):
            yield f"the backward pass runs the compiled region or custom function {node.name()}"
    for node, leaf in leaves.items():
        for hook in _list_hooks(node, leaf):
            function = getattr(hook, "func", hook)  # Of a functools.partial.
            if not (getattr(function, "__module__", None) or "").startswith("ltps."):
                yield f"{repr(names[leaf]) if leaf in names else 'an input'} has a gradient hook"


def _list_hooks(node: Node, leaf: Tensor) -> list[Callable[..., object]]:
    with torch._C.DisableTorchFunctionSubclass():
        tensor_hooks = leaf._backward_hooks, leaf._post_accumulate_grad_hooks
    hooks = [hook for items in tensor_hooks if items for hook in items.values()]
    for register_hook in (node.register_prehook, node.register_hook):
        handle = register_hook(_list_hooks)  # Only a handle gives access to a node's hooks.
        handle.remove()
        hooks += (handle.hooks_dict_ref() or {}).values()
    return hooks
