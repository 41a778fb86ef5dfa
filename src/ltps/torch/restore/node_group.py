"""Polls many unchanged objects, such as a model's modules, without a Python call for each."""

import itertools
import operator
import weakref
from collections import OrderedDict
from collections.abc import Iterable
from typing import Any

from ltps.torch.restore.object_kinds import Kind, read_members

_GET_VALUE, _GET_FLAG = operator.attrgetter("value"), operator.attrgetter("requires_grad")


class NodeGroup:
    """It keeps no node alive. The signature of a dict is the ids of its values and of its keys."""

    def __init__(self, nodes: Iterable[Any], parameters: Iterable[Any]) -> None:
        """Take `parameters`, and those of `nodes` whose members are in a plain dict."""
        nodes = list(filter(_has_plain_members, nodes))
        objects = [node for node in nodes if node.kind is Kind.OBJECT]
        dicts = [node for node in nodes if node.kind is Kind.DICT]
        parts = objects, dicts, list(parameters)
        self._references = [list(map(weakref.ref, part)) for part in parts]
        self.node_ids = set(map(id, itertools.chain(*parts)))
        signatures = [node.signature for node in (*objects, *dicts)]
        self._sizes = [len(signature) // 2 for signature in signatures]
        self._ids = list(itertools.chain.from_iterable(signatures))
        self._flags = [node.signature for node in parts[2]]

    def is_unchanged(self) -> bool:
        """Return whether each node is alive, and has the signature that it had at the start."""
        parts = [list(map(operator.call, references)) for references in self._references]
        if not all(map(all, parts)):
            return False
        objects, dicts, parameters = (map(_GET_VALUE, part) for part in parts)
        members = [*map(object.__getattribute__, objects, itertools.repeat("__dict__")), *dicts]
        views = itertools.chain.from_iterable(zip(map(dict.values, members), members, strict=True))
        return (
            list(map(len, members)) == self._sizes
            and list(map(id, itertools.chain.from_iterable(views))) == self._ids
            and list(map(_GET_FLAG, parameters)) == self._flags
        )


def _has_plain_members(node: Any) -> bool:
    if not isinstance(node.signature, list):  # It is sampled.
        return False
    if node.kind is Kind.OBJECT and type(node.value).__dictoffset__:
        variables = object.__getattribute__(node.value, "__dict__")
        return type(variables) is dict and read_members(node.value, node.kind) is variables
    return node.kind is Kind.DICT and type(node.value) in (dict, OrderedDict)
