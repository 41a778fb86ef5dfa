"""Encodes what has changed in an ObjectGraph since the first loop began.

The result is part of the checkpoint format. A value is an atom, or a list with an entry's key.
"""

import bisect
import itertools
import zlib
from collections import deque
from types import FunctionType
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor, nn

from ltps.torch.restore.object_graph import (
    SAMPLE_SIZE,
    TRANSIENT,
    ArrayContent,
    Node,
    ObjectGraph,
    Snapshot,
)
from ltps.torch.restore.object_kinds import (
    Kind,
    get_address,
    get_name,
    is_atom,
    is_progress_counter,
    read_bytes,
)

PROGRESS_COUNTER = "progress counter"
"""The `details` of such an object."""
_ENTRY_BYTES = 160
_MAX_LOCAL_TENSOR_BYTES = 1024
"""A step's record omits a larger temporary that only the variables of a loop's body refer to."""


class Entry(NamedTuple):
    kind: int
    path: str
    type_name: str = ""
    content: Any = None
    """By `kind`: a list of values, pairs of them, a SavedArray, a view or a generator's state."""
    is_changed: bool = False
    is_temporary: bool = False
    """Whether the latest step has created it."""
    details: Any = None
    """Of an initial object: its edited members' first values, and a dict's order of keys. Of any
    other container: `maxlen` or `default_factory`."""


class SavedArray(NamedTuple):
    dtype: str
    shape: tuple[int, ...]
    data_key: int
    """Into the table of arrays, which lacks those that did not fit."""
    crc: int
    requires_grad: bool
    has_history: bool
    grad: Any
    is_managed: bool


def compute_array_crc(array: Any, is_changed: bool) -> int:
    """An array that changes in place may differ in few values, so no sample can stand for it."""
    return zlib.crc32(read_bytes(array) if is_changed else read_bytes(array, SAMPLE_SIZE))


class GraphEncoder:
    """Runs on any thread, also while the script continues."""

    def __init__(self, graph: ObjectGraph, byte_count: int, is_text_suspect: bool) -> None:
        """`is_text_suspect`: a stop signal may have ended a process that the script was reading."""
        self._is_text_suspect = is_text_suspect
        self.unsaved_paths: set[str] = set()
        """Of the objects, other than temporaries, that a restore must find as they were."""
        self._graph, self._free_bytes = graph, byte_count
        self._arrays: dict[int, tuple[bool, Node, ArrayContent]] = {}

    def encode_snapshot(self, snapshot: Snapshot) -> dict[str, Any]:
        self._snapshot, self._queue, self._keys = snapshot, deque[Node](), set[int]()
        self._clock_readings: set[float] = set()
        self._entries: dict[int, Entry] = {}
        self._new_arrays: list[Node] = []
        initial = [item for item in _copy_set(self._graph.changed_nodes) if item.value is not None]
        if not all(map(_is_cheap, initial)):  # An older snapshot may have kept one alive.
            reachable = self._find_reachable_nodes()
            initial = [node for node in initial if node in reachable]
        changes = {
            node.path: entry
            for node in initial
            if node.path not in self._graph.frames and (entry := self._encode_node(node))
        }
        frames = {node.path: self._encode_node(node) for node in snapshot.frames}
        while self._queue:
            node = self._queue.popleft()
            entry = None if node.is_initial and node.kind else self._encode_node(node)
            self._entries[id(node)] = entry or Entry(Kind.INITIAL.value, node.path)
        self._encode_views()
        return {
            "changes": {path: tuple(entry) for path, entry in changes.items()},
            "frames": {path: tuple(entry or ()) for path, entry in frames.items()},
            "entries": {key: tuple(entry) for key, entry in self._entries.items()},
            "clock_readings": self._clock_readings,
        }

    def select_arrays(self, temporary_byte_count: int, is_record: bool) -> dict[int, bytes]:
        """Return the values of the encoded arrays that fit: the smallest, and temporaries last.

        Of what a checkpoint has, a record omits only tensors, whose first use a restore detects.
        """
        selected, byte_count = {}, self._free_bytes
        carried_keys = self._find_carried_keys() if is_record else set()
        for key, (is_temporary, node, content) in sorted(
            self._arrays.items(), key=lambda item: (item[1][0], item[1][2].array.nbytes)
        ):
            size, data = content.array.nbytes, content.data
            byte_count = min(byte_count, temporary_byte_count) if is_temporary else byte_count
            if is_record and is_temporary and type(node.value) is Tensor:
                is_local = size > _MAX_LOCAL_TENSOR_BYTES and id(node) not in carried_keys
                if is_local or size > byte_count // 2:
                    continue
            if size <= byte_count and data is None:
                data = read_bytes(content.array)
                data = data if read_bytes(content.array, SAMPLE_SIZE) == content.sample else None
            if size <= byte_count and data is not None:
                selected[key], byte_count = data, byte_count - size
            elif not is_temporary or (is_record and byte_count < size <= temporary_byte_count):
                self.unsaved_paths.add(node.path)
        return selected

    def _find_carried_keys(self) -> set[int]:
        """Return those of the entries that the variables and objects of the first loop refer to."""
        nodes = [*self._snapshot.frames, *_copy_set(self._graph.changed_nodes)]
        keys = set(map(id, nodes))
        for node in nodes:
            content = node.get_content(self._snapshot.version)
            if node.kind is Kind.SCOPE:
                content = [item for key, item in (content or {}).items() if key in node.initial]
            for member in _list_member_nodes(content):
                if not (member.is_initial or id(member) in keys):
                    keys.add(id(member))
                    nodes.append(member)
        return keys

    def _find_reachable_nodes(self) -> set[Node]:
        nodes = [*self._snapshot.frames, *self._graph.scopes.values()]
        reachable = set(nodes)
        for node in nodes:
            for member in _list_member_nodes(node.get_content(self._snapshot.version)):
                if member not in reachable:
                    reachable.add(member)
                    nodes.append(member)
        return reachable

    def _reserve_bytes(self, byte_count: int) -> bool:
        """A small value is saved in any case."""
        has_room = byte_count <= max(self._free_bytes, SAMPLE_SIZE)
        self._free_bytes -= byte_count * has_room
        return has_room

    def _encode_value(self, value: Any) -> Any:
        if type(value) in (str, bytes, tuple) and not self._reserve_bytes(_count_bytes(value)):
            self._entries[id(value)] = Entry(Kind.OPAQUE.value, "", is_changed=True)
            return [id(value)]
        if not isinstance(value, Node):
            if self._graph.is_clock_reading(value):
                self._clock_readings.add(value)
            return value
        if id(value) not in self._keys:
            self._keys.add(id(value))
            self._queue.append(value)
        return [id(value)]

    def _encode_node(self, node: Node) -> Entry | None:
        kind, content, value = node.kind, node.get_content(self._snapshot.version), node.value
        if kind is Kind.TRANSIENT:
            return Entry(int(kind), node.path)
        is_named = kind is Kind.CONSTANT or isinstance(value, type | FunctionType)
        kind = Kind.CONSTANT if isinstance(value, type) and not node.is_initial else kind
        is_temporary = not node.is_initial and node.first_step + 1 >= self._snapshot.step
        details: Any = None
        self._free_bytes -= _ENTRY_BYTES
        is_long = isinstance(content, list | dict) and len(content) > SAMPLE_SIZE
        if is_long and kind is not Kind.SCOPE and not self._reserve_bytes(_count_bytes(content)):
            kind, content = Kind.OPAQUE, len(content)
        elif isinstance(content, int):
            kind = Kind.OPAQUE
        elif kind is Kind.ARRAY:
            content = self._encode_array(node, content, is_temporary)
        elif kind in (Kind.SEQUENCE, Kind.IMMUTABLE):
            if not set(map(type, content)) <= {int, float}:
                content = [*map(self._encode_value, content)]
            details = getattr(value, "maxlen", None) if isinstance(value, deque) else None
        elif kind in (Kind.DICT, Kind.OBJECT, Kind.SCOPE):
            content, details = self._encode_members(node, content or {})
            details = (
                PROGRESS_COUNTER if is_progress_counter(value) and not node.is_initial else details
            )
        elif kind is Kind.CONSTANT:
            content = None
        if kind in (Kind.OPAQUE, Kind.ITERATOR) and not is_temporary and node.is_changed:
            self.unsaved_paths.add(node.path)
        name = "" if value is None else get_name(value if is_named else type(value))
        return Entry(int(kind), node.path, name, content, node.is_changed, is_temporary, details)

    def _encode_members(self, node: Node, members: dict[Any, Any]) -> tuple[Any, Any]:
        encode = self._encode_value
        if not (node.is_initial or node.kind is Kind.SCOPE):
            factory = getattr(node.value, "default_factory", None) if node.kind is Kind.DICT else 0
            factory = self._graph.nodes.get(id(factory)) or (factory and get_name(factory))
            return [(encode(key), encode(item)) for key, item in members.items()], encode(factory)
        keys = dict(node.change_steps) if node.is_initial else members
        initial = node.initial if isinstance(node.initial, dict) else None
        if self._is_text_suspect and node.kind is Kind.SCOPE:
            members = members | {
                key: TRANSIENT
                for key, step in list(node.change_steps.items())
                if step + 1 >= self._snapshot.step
                and key not in (initial or ())
                and _is_text(members.get(key))
            }
        pairs = [
            (encode(key), encode(item))
            for key, item in members.items()
            if key in keys or initial is None
        ]
        first_values = {
            key: item
            for key, item in (initial or {}).items()
            if key in keys and is_atom((key, item)) and _count_bytes(item) <= SAMPLE_SIZE
        }
        return pairs, {
            "first_values": first_values,
            "removed": [encode(key) for key in initial or () if key not in members],
            "order": [*map(encode, members)] if node.kind is Kind.DICT else None,
            "ignored": list(filter(is_atom, node.ignored_keys)),
        }

    def _encode_array(self, node: Node, content: ArrayContent, is_temporary: bool) -> Any:
        array, crc, value = content.array, 0, node.value
        if not content.is_managed:
            self._arrays[id(content)] = is_temporary and not node.is_changed, node, content
            is_sampled = node.is_changed and len(content.sample) < array.nbytes
            crc = zlib.crc32(content.sample)
            if is_sampled:
                crc = zlib.crc32(read_bytes(array) if content.data is None else content.data)
            self._new_arrays += [] if node.is_initial else [node]
        dtype = array.dtype.str if isinstance(array, np.ndarray) else str(value.dtype)
        has_history = isinstance(value, Tensor) and not value.is_leaf
        flags = content.requires_grad and not has_history, has_history
        gradient, shape = self._encode_value(content.grad), () if array is None else array.shape
        return dtype, tuple(shape), id(content), crc, *flags, gradient, content.is_managed

    def _encode_views(self) -> None:
        """Replace the entry of each new array whose memory is part of another's."""
        owners = [node for node in _copy_set(self._graph.initial_arrays) if node.kind is Kind.ARRAY]
        spans: list[tuple[int, int, Node]] = []
        for node in sorted(
            filter(_is_contiguous, owners + self._new_arrays if self._new_arrays else []),
            key=lambda node: (get_address(node.value), -node.value.nbytes, not node.is_initial),
        ):
            if not spans or get_address(node.value) >= spans[-1][1]:
                start = get_address(node.value)
                spans.append((start, start + node.value.nbytes, node))
        for node in self._new_arrays if spans else ():
            array, address = node.value, get_address(node.value)
            start, end, owner = spans[bisect.bisect(spans, address, key=lambda span: span[0]) - 1]
            is_tensor = isinstance(array, Tensor)
            is_leaf = is_tensor and array.is_leaf and array.requires_grad
            if owner is node or is_leaf or not start <= address < end:
                continue
            if owner.value.dtype == array.dtype and isinstance(owner.value, Tensor) == is_tensor:
                strides = array.stride() if is_tensor else array.strides
                if owner.is_initial:
                    self._entries[id(owner)] = Entry(Kind.INITIAL.value, owner.path)
                entry = self._entries[id(node)]
                view = [id(owner)], address - start, tuple(array.shape), strides
                self._entries[id(node)] = entry._replace(kind=Kind.VIEW.value, content=view)
                self._arrays.pop(SavedArray(*entry.content).data_key, None)


def _list_member_nodes(content: Any) -> list[Node]:
    members = [*content, *content.values()] if isinstance(content, dict) else content
    is_container = isinstance(members, list | ArrayContent)
    return [item for item in members if type(item) is Node] if is_container else []


def _count_bytes(value: Any) -> int:
    """Estimate its encoded size, with the entries of its objects, from a sample of its items."""
    if isinstance(value, str | bytes):
        return len(value) if isinstance(value, bytes) or value.isascii() else 4 * len(value)
    if not isinstance(value, tuple | list | dict):
        return _ENTRY_BYTES if isinstance(value, Node) else 9 if type(value) in (int, float) else 24
    items = list(itertools.islice(value.items() if isinstance(value, dict) else value, 16))
    return len(value) * (2 + sum(map(_count_bytes, items)) // max(len(items), 1))


def _is_text(value: Any) -> bool:
    value = value.value if isinstance(value, Node) else value
    items = value[:1] if type(value) in (list, tuple) else [value]
    return any(type(item) in (str, bytes) for item in items)


def _is_cheap(node: Node) -> bool:
    """Return whether it can be saved and restored although the script no longer has it."""
    is_large = node.kind is Kind.ARRAY and not node.is_managed and node.value.nbytes > SAMPLE_SIZE
    return not (is_large or node.kind is Kind.ITERATOR or isinstance(node.get_content(), int))


def _is_contiguous(node: Node) -> bool:
    if type(array := node.value) in (Tensor, nn.Parameter):
        return bool(array.nbytes and array.is_contiguous())
    return isinstance(array, np.ndarray) and bool(array.nbytes) and array.flags.c_contiguous


def _copy_set(nodes: Any) -> list[Node]:
    """Unlike iterating over a WeakSet, this is safe while another thread adds to it."""
    return list(filter(None, (reference() for reference in list(nodes.data))))
