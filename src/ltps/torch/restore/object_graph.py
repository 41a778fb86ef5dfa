"""Observes the objects that a script can reach, and keeps their contents as of recent snapshots.

Each object has a Node, which lives while a content refers to it. A poll compares a signature of
each object, and reads only those that differ. Large objects are sampled, and the members of long
containers are not polled, until a thorough poll has seen such a change (journal/observed-state.md).
"""

import contextlib
import itertools
import operator
import time
import weakref
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator
from types import FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from ltps.torch.restore.node_group import NodeGroup
from ltps.torch.restore.object_kinds import (
    ATOM_TYPES,
    KEYED_KINDS,
    Kind,
    compute_crc,
    describe_iterator,
    get_kind,
    get_name,
    is_atom,
    read_bytes,
    read_members,
)
from ltps.torch.restore.random_state import get_generator_state
from ltps.torch.restore.script_frames import is_script_module

SAMPLE_SIZE = 1024
MAX_COPIED_BYTES = 1 << 16
"""A larger array is referenced until it is seen to change in place."""
MAX_ARRAY_BYTES = 32 << 20
_MAX_CHECKSUM_BYTES = 64 << 20
"""Of all sampled arrays, this many are compared completely by a thorough poll."""
_MAX_POLLED_MEMBER_COUNT = 256
_MAX_POLLED_NODE_COUNT = 4096
_MAX_INITIAL_OBJECT_COUNT, _MAX_OBJECT_COUNT = 1024, 50_000
"""Of one container. The objects in a longer one are only counted."""
_MIN_CARRIED_STEP_COUNT = 4
"""A loop's own variable that keeps a value for this long, and then changes, is no temporary."""
_CLOCKS = (time.time, time.monotonic, time.perf_counter)


class ArrayContent(NamedTuple):
    data: bytes | None
    array: Any
    """Detached. It has `data`, or these values while its sample equals `sample`."""
    sample: bytes
    requires_grad: bool = False
    grad: Any = None
    is_managed: bool = False
    """Whether it is a parameter, or part of the buffers or of `state`, which are saved anyway."""


class _Prefix(NamedTuple):
    """The content of a long list that grows. Its versions share `items`."""

    items: list[Any]
    length: int


class Node:
    signature: object = None
    checksum: Any = None
    """Of a sampled object, for a thorough poll."""
    initial: Any = None
    is_changed = is_exact = is_managed = False
    ignored_keys: frozenset[Any] = frozenset()
    """The members that the data source changes, such as its caches."""

    def __init__(self, value: Any, kind: Kind, path: str, is_initial: bool, step: int) -> None:
        self.value, self.kind, self.path = value, kind, path
        self.is_initial, self.first_step = is_initial, step
        self.history: list[tuple[int, Any]] = []
        """The version and content of each change that a snapshot needs."""
        self.change_steps: dict[Any, int] = {}
        """Of each member that has changed."""

    def get_content(self, version: float = float("inf")) -> Any:
        content = next((item for first, item in self.history[::-1] if first <= version), None)
        return content.items[: content.length] if type(content) is _Prefix else content


TRANSIENT = Node(None, Kind.TRANSIENT, "", False, 0)
"""Stands for all such objects, since a reference would delay their finalizers."""


class Snapshot:
    def __init__(self, version: int, step: int, frames: list[Node]) -> None:
        self.version, self.step, self.frames = version, step, frames


class ObjectGraph:
    def __init__(self, parameter_ids: Container[int], list_addresses: Callable[[], set[int]]):
        """`list_addresses` returns those of the tensors in the buffers and in `state`."""
        self.step = 0
        """Set by the owner: the steps of this run of the script."""
        self.has_carried_change = False
        """Whether an iteration has changed something that a later one can read."""
        self.initial_nodes: dict[str, Node] = {}
        """By path, until `release_initial_contents`."""
        self.nodes = weakref.WeakValueDictionary[int, Node]()
        self.changed_nodes = weakref.WeakSet[Node]()
        """Of the initial ones."""
        self.initial_arrays = weakref.WeakSet[Node]()
        self.frames: dict[str, Node] = {}
        self.constants: dict[str, Any] = {}
        """The classes and functions that the script has had, by `get_name`."""
        self._parameter_ids, self._list_addresses = parameter_ids, list_addresses
        self._addresses: set[int] | None = None
        self.scopes: dict[str, Node] = {}
        self._polled = weakref.WeakValueDictionary[int, Node]()
        self._empty: dict[int, Any] = {}
        """Initial containers, such as a module's dicts of hooks, which one call can poll."""
        self._group: NodeGroup | None = None
        """Of the polled nodes that are initial and unchanged."""
        self._unread: deque[Node] = deque()
        self._versioned = weakref.WeakSet[Node]()
        self._snapshots = weakref.WeakSet[Snapshot]()
        self._version = self._checksum_bytes = 0
        self._is_source = self._is_released = False
        self._start_times = [read_clock() for read_clock in _CLOCKS]

    def is_clock_reading(self, value: object) -> bool:
        times = zip(self._start_times, _CLOCKS, strict=True)
        return type(value) is float and any(start <= value <= read() for start, read in times)

    def exclude_object(self, value: object) -> Node:
        """Treat `value` as transient while the result or a content refers to it."""
        node = self.nodes.get(id(value)) or Node(value, Kind.TRANSIENT, "", False, self.step)
        node.kind, self.nodes[id(value)] = Kind.TRANSIENT, node
        self._polled.pop(id(value), None)
        self._empty.pop(id(value), None)
        return node

    def mark_changed(self, node: Node, keys: Iterable[Any] = ()) -> None:
        node.is_changed = True
        node.change_steps.update(dict.fromkeys(keys, self.step))
        if node.is_initial:
            self.changed_nodes.add(node)

    @contextlib.contextmanager
    def attribute_to_source(self, frames: list[FrameType]) -> Iterator[None]:
        """What this block changes belongs to the data source, and is ignored from then on."""
        self.take_snapshot(frames, is_thorough=True)
        yield
        self._is_source = True
        self.take_snapshot(frames, is_thorough=True)
        self._is_source = False

    def take_snapshot(self, frames: list[FrameType], is_thorough: bool = False) -> Snapshot:
        """`frames` are the script's, from the outermost to the innermost."""
        with torch._C.DisableTorchFunction():  # No poll may wait for a pending parameter.
            return self._poll_objects(frames, is_thorough)

    def _poll_objects(self, frames: list[FrameType], is_thorough: bool) -> Snapshot:
        is_first, self._version, self._addresses = not self._version, self._version + 1, None
        active: dict[str, Node] = {}
        for frame in frames:
            self._add_scope(frame.f_globals)
            if frame.f_locals is not frame.f_globals:
                path = f"{frame.f_code.co_qualname}()"
                while path in active:
                    path += "'"
                node = self.frames.get(path) or Node(None, Kind.SCOPE, path, is_first, self.step)
                node.value, active[path] = frame, node
                self._read_node(node)
        stale = self.find_missed_changes() if is_thorough else []
        for node in stale:
            node.is_exact = True
        if any(map(len, self._empty.values())):
            keys = [key for key, item in self._empty.items() if len(item)]
            stale += filter(None, (self.nodes.get(key) for key in keys if self._empty.pop(key)))
        self._polled.update({id(node.value): node for node in stale})
        stale += self._list_stale_nodes()
        for node in dict.fromkeys(stale):
            self._read_node(node)
        while self._unread:
            self._read_node(self._unread.popleft())
        for path, node in self.frames.items():
            if path not in active and node.get_content():
                self._add_content(node, {})
        for node in active.values():
            node.value = None
        self.frames |= active
        self._snapshots.add(snapshot := Snapshot(self._version, self.step, list(active.values())))
        self._discard_contents()
        return snapshot

    def _list_stale_nodes(self) -> list[Node]:
        polled = list(filter(None, map(operator.call, self._polled.valuerefs())))
        if self._group and self._group.is_unchanged():
            polled = [node for node in polled if id(node) not in self._group.node_ids]
            return [node for node in polled if node.history and self._sign(node) != node.signature]
        stale, unchanged = [], []
        for node in polled:
            if node.history and self._sign(node) != node.signature:
                stale.append(node)
            elif node.history and node.is_initial and not node.is_changed:
                unchanged.append(node)
        parameters = [node for node in unchanged if id(node.value) in self._parameter_ids]
        self._group = NodeGroup(unchanged, parameters) if unchanged else None
        return stale

    def find_missed_changes(self) -> list[Node]:
        """Return the nodes with a change that an ordinary poll omits. Any thread may call this."""
        nodes = filter(None, (reference() for reference in self.nodes.valuerefs()))
        polled_ids = {*list(self._polled.data), *list(self._empty)}  # type: ignore[attr-defined]
        return [
            node
            for node in nodes
            if (node.checksum is not None or id(node.value) not in polled_ids)
            and node.history
            and node.kind not in (Kind.TRANSIENT, Kind.IMMUTABLE)
            and (
                node.checksum is not None and node.checksum != _compute_checksum(node)
                if self._sign(node) == node.signature
                else id(node.value) not in polled_ids
            )
        ]

    def release_initial_contents(self) -> None:
        """Call this once no restore can follow, so that the script can free its first objects."""
        for node in (*self.initial_nodes.values(), *self.frames.values()):
            members = node.initial.items() if isinstance(node.initial, dict) else ()
            node.initial = {key: item if is_atom(item) else TRANSIENT for key, item in members}
        self.initial_nodes, self._is_released = {}, True

    def _add_scope(self, variables: dict[str, Any]) -> None:
        if (name := variables.get("__name__", "")) not in self.scopes:
            self.scopes[name] = self._add_node(variables, Kind.SCOPE, name, True, True)

    def _add_node(
        self, value: Any, kind: Kind, path: str, is_initial: bool, is_polled: bool
    ) -> Node:
        node = self.nodes[id(value)] = Node(value, kind, path, is_initial, self.step)
        node.is_managed = id(value) in self._parameter_ids
        if is_initial and kind is Kind.ARRAY:
            self.initial_arrays.add(node)
        if is_initial and not self._is_released:
            while self.initial_nodes.setdefault(node.path, node) is not node:
                node.path += "'"
        is_polled &= not is_initial or len(self._polled) < _MAX_POLLED_NODE_COUNT
        if is_initial and kind in (Kind.DICT, Kind.SEQUENCE) and not len(value):
            self._empty[id(value)] = value
        elif is_polled and kind not in (Kind.IMMUTABLE, Kind.CONSTANT, Kind.OPAQUE):
            self._polled[id(value)] = node
        self._unread.append(node)
        return node

    def _wrap_value(self, value: Any, owner: Node, key: object, is_polled: bool = True) -> Any:
        if (node := self.nodes.get(id(value))) or is_atom(value):
            return node or value
        kind = Kind.ARRAY if id(value) in self._parameter_ids else get_kind(value)
        if isinstance(value, ModuleType) and is_script_module(value.__name__):
            self._add_scope(vars(value))
        if kind is Kind.TRANSIENT:
            return TRANSIENT
        if isinstance(value, FunctionType) and is_script_module(value.__globals__.get("__name__")):
            self._add_scope(value.__globals__)
        if kind is Kind.CONSTANT or isinstance(value, type | FunctionType):
            self.constants[get_name(value)] = value
        elif kind in (Kind.OBJECT, Kind.IMMUTABLE, Kind.DICT):
            self.constants[get_name(type(value))] = type(value)
        is_attribute = owner.kind in (Kind.OBJECT, Kind.SCOPE)
        path = f"{owner.path}.{key}" if is_attribute else f"{owner.path}[{key!a:.64}]"
        is_initial = owner.is_initial and not owner.history
        if kind is Kind.ARRAY and not is_initial and value.nbytes > MAX_ARRAY_BYTES:
            return self._describe_array(value, path)
        return self._add_node(value, kind, path, is_initial, is_polled)

    def _describe_array(self, array: Any, path: str) -> Node:
        """No checkpoint can hold it, so the result must not keep its memory allocated."""
        if isinstance(array, Tensor):
            empty: Any = torch.zeros((), dtype=array.dtype).expand(array.shape)
        else:
            empty = np.broadcast_to(np.zeros((), array.dtype), array.shape)
        node = Node(empty, Kind.ARRAY, path, False, self.step)
        self._add_content(node, ArrayContent(None, empty, read_bytes(array, SAMPLE_SIZE)))
        return node

    def _sign(self, node: Node) -> object:
        value, kind = node.value, node.kind
        if kind is Kind.ARRAY:
            return self._sign_array(node)
        if kind is Kind.GENERATOR:
            return get_generator_state(value)
        if kind is Kind.ITERATOR:
            return describe_iterator(value)
        if kind not in KEYED_KINDS and kind is not Kind.SEQUENCE:
            return None
        members = read_members(value, kind)
        if len(members) > SAMPLE_SIZE and not (node.is_exact or kind is Kind.SCOPE):
            is_list = isinstance(members, list)
            return len(members), [*map(id, members[:: len(members) // 32])] if is_list else None
        return _list_ids(members)

    def _sign_array(self, node: Node) -> object:
        array = node.value
        flags: tuple[object, ...] = ()
        if id(array) in self._parameter_ids:
            return array.requires_grad
        if isinstance(array, Tensor) and not node.is_managed:
            flags = array.data_ptr(), array.shape, array.is_inference() or array._version
        data = b""
        if not node.is_managed:
            is_exact = node.is_changed and array.nbytes <= MAX_ARRAY_BYTES
            data = read_bytes(array) if is_exact else read_bytes(array, SAMPLE_SIZE)
        return data, flags, id(_get_gradient(array)), getattr(array, "requires_grad", False)

    def _read_node(self, node: Node) -> None:
        if type(node.checksum) is _Items and self._append_items(node):
            return
        kind, is_new, previous = node.kind, not node.history, node.get_content()
        if kind is Kind.ARRAY:
            content: Any = self._read_array(node)
        elif kind in (*KEYED_KINDS, Kind.SEQUENCE, Kind.IMMUTABLE):
            content = self._read_container(node)
        else:
            content = node.signature = self._sign(node)
        if is_new:
            node.initial = content if node.is_initial or kind is Kind.SCOPE else None
            if node.is_initial and kind is Kind.ITERATOR:  # No restore can rewind it.
                self.changed_nodes.add(node)
        elif isinstance(content, dict) and isinstance(previous, dict):
            keys = [key for key, item in content.items() if previous.get(key, self) is not item]
            keys += [key for key in previous if key not in content]
            if not keys and kind is not Kind.DICT:
                return
            self._record_member_changes(node, keys, content, previous)
        elif self._is_source and kind is not Kind.GENERATOR:
            self.mark_changed(self.exclude_object(node.value))
        else:
            self.mark_changed(node)
            is_own = not node.is_managed or id(node.value) in self._parameter_ids
            self.has_carried_change |= is_own and self._is_persistent(node)
        self._add_content(node, content)

    def _is_persistent(self, node: Node) -> bool:
        return node.is_initial or self.step > node.first_step + 1

    def _record_member_changes(
        self, node: Node, keys: list[Any], content: dict[Any, Any], previous: dict[Any, Any]
    ) -> None:
        if self._is_source:
            node.ignored_keys = node.ignored_keys.union(keys)
            if node.kind is Kind.DICT:
                self.exclude_object(node.value)
        for key in () if self.has_carried_change else keys:
            old, new = previous.get(key, TRANSIENT), content.get(key, TRANSIENT)
            is_transient = _is_transient(new) and (old is None or _is_transient(old))
            is_same = is_atom(new) and is_atom(old) and old == new
            if is_transient or is_same or key in node.ignored_keys or self.is_clock_reading(new):
                continue
            if node.kind is not Kind.SCOPE:
                self.has_carried_change = self._is_persistent(node)
            elif node.is_initial:
                age = self.step - node.change_steps.get(key, self.step)
                # The same integer, flag or string may have been assigned in each of those steps.
                is_retained = age > _MIN_CARRIED_STEP_COUNT and not isinstance(
                    old, int | str | None
                )
                self.has_carried_change = key in node.initial or is_retained
            if self.has_carried_change:
                break
        self.mark_changed(node, keys)

    def _append_items(self, node: Node) -> bool:
        """Read only the new items of a long list, if a sample shows that it has merely grown."""
        items, earlier, content = node.value, node.checksum, node.history[-1][1]
        if not (type(items) is list and type(content) in (list, _Prefix)) or self._is_source:
            return False
        count, tail = len(earlier), items[len(earlier) :]
        is_prefix = all(map(operator.is_, items[: count : count // 32], earlier[:: count // 32]))
        is_plain = ATOM_TYPES.issuperset(map(type, tail))
        if node.is_exact or not (tail and is_prefix and (is_plain or count < _MAX_OBJECT_COUNT)):
            return False
        shared = content.items if type(content) is _Prefix else list(content)
        shared += tail if is_plain else [self._wrap_value(item, node, -1, False) for item in tail]
        earlier += tail
        node.signature = self._sign(node)
        self._add_content(node, _Prefix(shared, len(shared)))
        self.mark_changed(node)
        self.has_carried_change |= self._is_persistent(node)
        return True

    def _read_container(self, node: Node) -> Any:
        """Return a list, a dict, or only the length of one that has too many objects."""
        node.signature, members = self._sign(node), read_members(node.value, node.kind)
        is_keyed, is_scope = node.kind in KEYED_KINDS, node.kind is Kind.SCOPE
        items: Any = dict(dict.items(members)) if isinstance(members, dict) else None
        items = items if items is not None else dict(members) if is_keyed else list(members)
        values = items.values() if is_keyed else items
        is_sampled = len(items) > SAMPLE_SIZE and not node.is_exact
        node.checksum = _Items(values) if is_sampled and not is_scope else None
        types = map(type, itertools.chain(values, items if is_keyed else ()))
        if not (is_scope or node.ignored_keys) and ATOM_TYPES.issuperset(types):
            return items
        is_first = node.is_initial and not node.history and node.kind is not Kind.SCOPE
        limit = _MAX_INITIAL_OBJECT_COUNT if is_first else _MAX_OBJECT_COUNT
        if len(items) > limit:
            return len(items)
        is_polled, wrap = len(items) <= _MAX_POLLED_MEMBER_COUNT, self._wrap_value
        if not is_keyed:
            return [wrap(item, node, index, is_polled) for index, item in enumerate(items)]
        if node.kind is Kind.DICT:
            return {
                wrap(key, node, "key"): wrap(item, node, key if is_atom(key) else index, is_polled)
                for index, (key, item) in enumerate(items.items())
            }
        return {
            key: TRANSIENT if key in node.ignored_keys else wrap(item, node, key)
            for key, item in items.items()
            if not (is_scope and key.startswith(("__", "@", ".")))
        }

    def _read_array(self, node: Node) -> ArrayContent:
        array, is_change = node.value, bool(node.history)
        requires_grad = getattr(array, "requires_grad", False)
        if id(array) in self._parameter_ids:
            node.signature = requires_grad
            return ArrayContent(None, None, b"", requires_grad, None, True)
        if is_change and not node.is_managed and isinstance(array, Tensor):
            self._addresses = self._list_addresses() if self._addresses is None else self._addresses
            node.is_managed = array.untyped_storage().data_ptr() in self._addresses
        node.is_changed |= is_change
        signature: Any = self._sign_array(node)
        node.signature, data, sample = signature, None, signature[0]
        if node.is_changed and array.nbytes <= MAX_ARRAY_BYTES:
            data, node.checksum = sample, None
        elif array.nbytes <= MAX_COPIED_BYTES:
            data = sample if len(sample) == array.nbytes else read_bytes(array)
        if len(sample) < array.nbytes and not (node.is_managed or node.is_changed):
            self._checksum_bytes += array.nbytes * node.is_initial
            has_budget = node.is_initial and self._checksum_bytes <= _MAX_CHECKSUM_BYTES
            if data is not None or has_budget:
                node.checksum = compute_crc(array)
            self._checksum_bytes -= array.nbytes * (node.is_initial and not has_budget)
        gradient = self._wrap_value(_get_gradient(array), node, "grad")
        detached = array.detach() if isinstance(array, Tensor) else array
        return ArrayContent(data, detached, sample, requires_grad, gradient, node.is_managed)

    def _add_content(self, node: Node, content: Any) -> None:
        node.history = [*node.history, (self._version, content)]
        if len(node.history) > 1:
            self._versioned.add(node)

    def _discard_contents(self) -> None:
        versions = [snapshot.version for snapshot in self._snapshots]
        for node in list(self._versioned):
            node.history = [
                entry
                for entry, later in itertools.pairwise(node.history)
                if any(entry[0] <= version < later[0] for version in versions)
            ] + node.history[-1:]
            if len(node.history) == 1:
                self._versioned.discard(node)


class _Items(list[Any]):
    """The members of a long container. Two are equal if their members are identical."""

    def __ne__(self, other: Any) -> bool:
        return len(self) != len(other) or not all(map(operator.is_, self, other))


def _compute_checksum(node: Node) -> object:
    if node.kind is Kind.ARRAY:
        return compute_crc(node.value)
    members = read_members(node.value, node.kind)
    return _Items(members.values() if node.kind in KEYED_KINDS else members)


def _list_ids(members: Any) -> list[int]:
    if isinstance(members, dict):
        return [*map(id, dict.values(members)), *map(id, members)]
    return list(members) if isinstance(members, bytearray) else [*map(id, members)]


def _get_gradient(array: Any) -> Tensor | None:
    return array.grad if isinstance(array, Tensor) and array.is_leaf else None


def _is_transient(value: object) -> bool:
    return isinstance(value, Node) and value.kind is Kind.TRANSIENT
