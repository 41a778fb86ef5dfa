"""Returns a script's objects to an encoded snapshot, in place wherever the script has them.

It imports no module and calls no constructor of the script: classes and code are looked up by
name among those that the script has loaded.
"""

import collections
import contextlib
import sys
from collections.abc import Callable, Container, Sequence
from types import CellType, CodeType, FrameType, FunctionType
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves
from torch.utils.data import DataLoader

from ltps.torch.model.remote_table import METADATA_FUNCTIONS
from ltps.torch.restore.graph_encoding import PROGRESS_COUNTER, Entry, SavedArray, compute_array_crc
from ltps.torch.restore.object_graph import TRANSIENT, Node, ObjectGraph, Snapshot
from ltps.torch.restore.object_kinds import (
    ABSENT,
    KEYED_KINDS,
    Kind,
    build_immutable,
    describe_iterator,
    get_kind,
    get_name,
    get_native_base,
    is_atom,
    is_progress_counter,
    read_bytes,
    read_members,
    write_member,
)
from ltps.torch.restore.random_state import set_generator_state
from ltps.torch.restore.script_frames import is_script_module

_FUNCTION_MODULES = ("torch.nn.functional", "torch", "math")
"""A checkpoint can name their functions, beside the script's and those that it has used."""
_OPTION_NAMES = ("p", "dropout", "momentum", "eps", "negative_slope")
"""Of PyTorch's modules. What an edited script has set itself replaces the saved value."""


class _UnsavedError(Exception):
    def __init__(self, is_temporary: bool = False) -> None:
        self.is_temporary = is_temporary


class _UnsavedTensor(Tensor):
    """Reports the first use of its values, and is a plain tensor from then on."""

    report_use: Callable[[], None]

    @classmethod
    def __torch_function__(
        cls, function: Any, types: Any, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        if function in METADATA_FUNCTIONS:
            with torch._C.DisableTorchFunctionSubclass():
                return function(*args, **kwargs or {})
        result = next(item for item in tree_leaves((args, kwargs)) if isinstance(item, cls))
        vars(result).pop("report_use")()
        result.__class__ = Tensor  # type: ignore[assignment]
        return function(*args, **kwargs or {})


class GraphLoader:
    def __init__(
        self,
        graph: ObjectGraph,
        arrays: dict[int, bytes],
        state_ids: Container[int],
        report_difference: Callable[[str, str], None],
    ) -> None:
        """`state_ids` are those of `state` and its entries, whose `state_dict` decides."""
        self.is_edited = False
        """Whether the script or its arguments differ from those that saved the snapshot."""
        self.is_foreign = False
        """Whether it is another worker's, of which only numbers and flags hold for this one."""
        self.is_restored_generator: Callable[[object], bool] = lambda _: False
        """Whether the data position holds its state."""
        self.reference: Snapshot | None = None
        """If set, what the script has changed since then is kept."""
        self.batch_ids: set[int] = set()
        """Of the parts of the latest skipped batch, whose memory may be the source's."""
        self.replaced_names: set[Any] = set()
        self.replaced_integers: list[tuple[str, str, int, int]] = []
        """The scope, name, earlier value and restored value of variables."""
        self._graph, self._arrays, self._state_ids = graph, arrays, state_ids
        self._report_difference = report_difference
        self._objects: dict[int, Any] = {}
        """By entry. An object of two snapshots is the same one after both loads."""

    def load_snapshot(self, saved: dict[str, Any], frames: list[FrameType]) -> None:
        graph, self._frames = self._graph, frames
        current = graph.take_snapshot(frames, is_thorough=True)
        self._entries, self._clock_readings = saved["entries"], saved["clock_readings"]
        self._loaded_keys: set[int] = set()
        self._claimed_ids = set(map(id, self._objects.values()))
        changes = {path: Entry(*fields) for path, fields in saved["changes"].items()}
        for path in changes.keys() - graph.initial_nodes.keys():
            if changes[path].kind and changes[path].is_changed and not self.is_edited:
                self._report_difference(path, "does not exist in the resumed script")
        for path, node in sorted(graph.initial_nodes.items(), key=lambda item: item[0] in changes):
            if node.kind and (path in changes or (node.is_changed and not self.is_edited)):
                self._load_initial(node, node.value, changes.get(path))
        functions = [frame for frame in frames if frame.f_locals is not frame.f_globals]
        for node, frame in zip(current.frames, functions, strict=True):
            if node.path in saved["frames"]:
                self._load_initial(node, frame, Entry(*saved["frames"][node.path]))

    def load_initial_values(self, frames: list[FrameType]) -> None:
        """Undo all changes since the first loop began."""
        entry = Entry(Kind.SCOPE, "", content=[], details={})
        frame_entries = dict.fromkeys(self._graph.frames, entry)
        empty: dict[str, Any] = {"changes": {}, "entries": {}, "clock_readings": set()}
        self.load_snapshot(empty | {"frames": frame_entries}, frames)

    def _load_initial(self, node: Node, target: Any, entry: Entry | None) -> None:
        """Without an `entry`, undo what the skipped batches have changed."""
        kind, initial = node.kind, node.initial
        if entry and not entry.kind:
            self._graph.mark_changed(self._graph.exclude_object(target))
        elif kind in KEYED_KINDS and (not entry or entry.kind == kind):
            self._load_initial_members(node, target, entry)
        elif self.is_foreign or self._is_newer(node) or self.is_restored_generator(target):
            return
        elif entry and (kind is not Kind.ITERATOR or entry.is_changed or node.is_changed):
            try:
                self._load_object(entry, target, is_initial=True)
            except _UnsavedError:
                self._report_unsaved(node.path, target)
            self._graph.mark_changed(node)
        elif kind is Kind.GENERATOR:
            set_generator_state(target, initial)
        elif kind is Kind.SEQUENCE and isinstance(initial, list):
            if TRANSIENT not in initial:
                _fill_sequence(target, [*map(_unwrap_value, initial)])
        elif kind is Kind.ARRAY and (initial.data is not None or node.is_managed):
            if not node.is_managed:
                _write_array(target, _build_array(initial.data, initial.array))
            _set_gradient(target, initial.requires_grad, _unwrap_value(initial.grad))

    def _is_newer(self, node: Node, key: object = ABSENT) -> bool:
        if not self.reference:
            return False
        earlier, latest = node.get_content(self.reference.version), node.get_content()
        if key is not ABSENT and isinstance(earlier, dict) and isinstance(latest, dict):
            return earlier.get(key, ABSENT) is not latest.get(key, ABSENT)
        return earlier is not latest

    def _load_initial_members(self, node: Node, target: Any, entry: Entry | None) -> None:
        current = dict(read_members(target, node.kind))
        initial = node.initial if isinstance(node.initial, dict) else {}
        details = entry.details if entry else {}
        node.ignored_keys = node.ignored_keys.union(details.get("ignored", ()))
        saved = {self._load_key(key, node): item for key, item in entry.content} if entry else {}
        saved.pop(ABSENT, None)
        removed = (self._load_key(key, node) for key in details.get("removed", ()))
        values = dict.fromkeys(removed, ABSENT)
        for key in () if self.is_edited or not node.is_initial else node.change_steps:
            if (name := _unwrap_value(key)) not in saved and initial.get(key) is not TRANSIENT:
                values.setdefault(name, _unwrap_value(initial.get(key, ABSENT)))
        for key, item in saved.items():
            old, path = current.get(key, ABSENT), f"{node.path}.{key}"
            if self.is_edited and self._is_edited_member(node, key, item, details["first_values"]):
                continue
            try:
                values[key] = self._load_value(item, old)
            except _UnsavedError as error:
                is_variable = node.kind is Kind.SCOPE
                is_unassigned = is_variable and old is ABSENT  # A use raises NameError.
                if not (is_unassigned or (error.is_temporary and initial.get(key) is None)):
                    self._report_unsaved(path, target)
        for key, value in values.items():
            old = current.get(key, ABSENT)
            is_kept = value is ABSENT and (node.kind is Kind.SCOPE or self._is_transient(old))
            if not (
                value is old or is_kept or key in node.ignored_keys or self._is_newer(node, key)
            ):
                write_member(target, key, value)
                self.replaced_names.update(() if _are_identical([old], [value]) else [key])
                if node.kind is Kind.SCOPE and type(old) is type(value) is int and old != value:
                    self.replaced_integers.append((node.path, key, old, value))
        self._graph.mark_changed(node, filter(is_atom, saved))
        if details.get("order") and not (self.is_edited or self.reference):
            _sort_keys(target, [self._load_key(key, node) for key in details["order"]])

    def _load_key(self, key: Any, owner: Node) -> Any:
        try:
            return self._load_value(key)
        except _UnsavedError:
            self._report_unsaved(owner.path, owner.value)
            return ABSENT

    def _is_edited_member(self, node: Node, key: Any, item: Any, first_values: Any) -> bool:
        """Return whether the edited script's own value replaces the saved `item`."""
        if self.is_foreign and not isinstance(item, int | float):
            return True
        first, own_first = first_values.get(key, ABSENT), node.initial.get(key, ABSENT)
        if first is ABSENT or id(node.value) in self._state_ids:
            return False
        if is_atom(item) and item == first and (not node.is_initial or own_first != first):
            return True
        if own_first is not ABSENT and own_first != first and node.is_initial:
            if not self._graph.is_clock_reading(own_first):
                self._report_difference(f"{node.path}.{key}", "has another initial value")
            return True
        is_option = type(node.value).__module__.startswith("torch.nn.") and key in _OPTION_NAMES
        return own_first is ABSENT or (is_option and vars(node.value).get(key) != own_first)

    def _is_transient(self, value: object) -> bool:
        node = self._graph.nodes.get(id(value))
        return not is_atom(value) and (node.kind if node else get_kind(value)) is Kind.TRANSIENT

    def _report_unsaved(self, path: str, owner: object) -> None:
        if id(owner) not in self._state_ids:
            self._report_difference(path, "could not be saved")

    def _load_value(self, value: Any, current: Any = ABSENT) -> Any:
        """Return the object for `value`, at whose location the script now has `current`."""
        if not isinstance(value, list):
            is_time = self._graph.is_clock_reading(current) and value in self._clock_readings
            return current if is_time else value  # A duration must not include the interruption.
        [key] = value
        if key in self._loaded_keys:
            if key not in self._objects:
                raise _UnsavedError
            return self._objects[key]
        entry = Entry(*self._entries[key])
        if entry.kind == Kind.TRANSIENT:
            return current
        if entry.details == PROGRESS_COUNTER:  # The new process creates and closes its own.
            if is_progress_counter(current):
                write_member(current, "n", self._load_value(entry.content[0][1]))
            return current
        if entry.kind == Kind.INITIAL:
            if entry.path not in self._graph.initial_nodes:
                raise _UnsavedError
            return self._graph.initial_nodes[entry.path].value
        self._loaded_keys.add(key)
        try:
            result = self._load_object(entry, self._objects.get(key, current), key)
        except (_UnsavedError, RecursionError) as error:
            self._objects.pop(key, None)
            self._loaded_keys.discard(key)
            raise _UnsavedError(
                entry.is_temporary or getattr(error, "is_temporary", False)
            ) from None
        self._objects[key] = result
        self._claimed_ids.add(id(result))
        return result

    def _load_object(
        self, entry: Entry, current: Any, key: int = 0, is_initial: bool = False
    ) -> Any:
        kind, node = Kind(entry.kind), self._graph.nodes.get(id(current))
        is_named = kind is Kind.CONSTANT or isinstance(current, FunctionType)
        has_name = hasattr(current, "__qualname__")
        is_match = get_name(current if is_named and has_name else type(current)) == entry.type_name
        is_own = is_initial or self._objects.get(key, ABSENT) is current
        is_free = is_own or not (id(current) in self._claimed_ids or (node and node.is_initial))
        # An object that has never changed may be part of the data, as after `previous = batch`.
        is_mutable = is_own or entry.is_changed or bool(node and node.is_changed)
        is_mutable &= is_own or id(current) not in self.batch_ids
        is_reused = is_match and is_free and (is_mutable or isinstance(current, CellType))
        if is_reused and not is_own and node and self._is_newer(node):
            return current
        if kind is Kind.ARRAY:
            return self._load_array(entry, current if is_match and is_free else None, is_reused)
        if kind is Kind.VIEW:
            return _build_view(self._load_value(entry.content[0]), *entry.content[1:])
        if kind in (Kind.OPAQUE, Kind.ITERATOR):
            position = entry.content
            if is_match and position is not None:
                position = describe_iterator(current) if kind is Kind.ITERATOR else len(current)
            if not (is_match and is_free and position == entry.content) or (
                kind is Kind.OPAQUE and entry.is_changed
            ):
                raise _UnsavedError
            return current
        if kind is Kind.CONSTANT:
            return current if is_match else self._find_constant(entry.type_name)
        if kind is Kind.IMMUTABLE:
            return self._load_immutable(entry, current if is_match else None)
        cls = type(current) if is_match else self._find_constant(entry.type_name)
        if kind is Kind.GENERATOR:
            is_numpy = cls is np.random.Generator
            bits = vars(np.random)[entry.content["bit_generator"]] if is_numpy else None
            target = current if is_match and is_free else cls(bits()) if bits else cls()
            if not self.is_restored_generator(target):
                set_generator_state(target, entry.content)
            return target
        if issubclass(cls, DataLoader):
            if not is_match:
                raise _UnsavedError
            return current
        target = current if is_reused else self._create_object(cls, entry)
        self._objects[key] = target
        self._claimed_ids.add(id(target))
        self._objects.pop(0, None)
        earlier = read_members(current, kind) if is_match else ()
        if kind is Kind.SEQUENCE:
            items = self._load_items(entry.content, list(earlier))
            _fill_sequence(target, items)
            is_equal = is_match and _are_identical(items, list(earlier))
        else:
            members = self._load_members(entry, dict(earlier))
            for name in read_members(target, kind).keys() - members.keys():
                if not self._is_transient(read_members(target, kind)[name]):
                    write_member(target, name, ABSENT)
            for name, item in members.items():
                write_member(target, name, item)
            _sort_keys(target, list(members))
            is_equal = is_match and list(members) == list(earlier)
            is_equal = is_equal and _are_identical([*members.values()], [*earlier.values()])  # type: ignore[union-attr]
        return current if is_equal and is_free else target

    def _load_items(self, values: list[Any], earlier: list[Any]) -> list[Any]:
        earlier += [ABSENT] * (len(values) - len(earlier))
        items = [*map(self._load_value, values, earlier)]
        if any(item is ABSENT for item in items):
            raise _UnsavedError
        return items

    def _load_members(self, entry: Entry, earlier: dict[Any, Any]) -> dict[Any, Any]:
        members = {}
        for saved_key, value in entry.content:
            if (key := self._load_value(saved_key)) is ABSENT:
                raise _UnsavedError
            if (item := self._load_value(value, earlier.get(key, ABSENT))) is not ABSENT:
                members[key] = item
            elif entry.kind == Kind.OBJECT:
                raise _UnsavedError
        return members

    def _create_object(self, cls: Any, entry: Entry) -> Any:
        if hasattr(cls, "__del__"):
            raise _UnsavedError
        target = get_native_base(cls).__new__(cls)
        if isinstance(target, collections.deque):
            collections.deque.__init__(target, (), entry.details)
        if isinstance(target, collections.defaultdict) and (factory := entry.details):
            is_name = isinstance(factory, str)
            target.default_factory = (
                self._find_constant(factory) if is_name else self._load_value(factory)
            )
        return target

    def _load_immutable(self, entry: Entry, current: Any) -> Any:
        earlier = [] if current is None else list(read_members(current, Kind.IMMUTABLE))
        items = self._load_items(entry.content, earlier.copy())
        if current is not None and _are_identical(items, earlier):
            return current
        template = self._find_constant(entry.type_name) if current is None else current
        if not isinstance(template, FunctionType):
            return build_immutable(template if current is None else type(current), items)
        defaults, keyword_defaults, attributes, *cells = items
        code = template.__code__
        for frame in self._frames if current is None else ():  # A new cell is not the frame's.
            for name, cell in zip(code.co_freevars, cells, strict=True):
                is_shared = code in frame.f_code.co_consts and is_atom(cell.cell_contents)
                if (
                    is_shared
                    and name in self._graph.frames[f"{frame.f_code.co_qualname}()"].change_steps
                ):
                    raise _UnsavedError
        function = FunctionType(code, template.__globals__, None, defaults, tuple(cells))
        function.__kwdefaults__, function.__dict__ = keyword_defaults, attributes
        return function

    def _find_constant(self, name: str) -> Any:
        if name in self._graph.constants:
            return self._graph.constants[name]
        module, _, path = name.rpartition(":")[0].partition(":")
        value: Any = sys.modules.get(module)
        for part in path.split(".")[-1:] if module in _FUNCTION_MODULES else path.split("."):
            value = getattr(value, "__dict__", {}).get(part)
        is_allowed = module in _FUNCTION_MODULES or is_script_module(module)
        if isinstance(value, type) or (callable(value) and is_allowed):
            return value
        if name.startswith("builtins:") and path in ("cell", "method"):
            return CellType if path == "cell" else type(self._find_constant)
        functions = [item for item in self._graph.constants.values() if type(item) is FunctionType]
        codes = [(frame.f_code, frame.f_globals) for frame in self._frames]
        codes += [(function.__code__, function.__globals__) for function in functions]
        for code, variables in codes:  # It may be a function that the script has yet to create.
            if get_name(code) == name:
                return FunctionType(
                    code, variables, closure=tuple(CellType() for _ in code.co_freevars)
                )
            codes += [(item, variables) for item in code.co_consts if isinstance(item, CodeType)]
        raise _UnsavedError

    def _load_array(self, entry: Entry, current: Any, is_reused: bool) -> Any:
        saved = SavedArray(*entry.content)
        data, is_tensor = self._arrays.get(saved.data_key), saved.dtype.startswith("torch.")
        target = current
        if current is None or not saved.is_managed:
            dtype = vars(torch)[saved.dtype.removeprefix("torch.")] if is_tensor else saved.dtype
            values = (torch if is_tensor else np).zeros(saved.shape, dtype=dtype)
            is_similar = current is not None and (current.shape, current.dtype) == (
                values.shape,
                values.dtype,
            )
            if data is None:
                is_equal = is_similar and compute_array_crc(current, entry.is_changed) == saved.crc
            else:
                is_equal, values = (
                    is_similar and read_bytes(current) == data,
                    _build_array(data, values),
                )
            is_initial = (node := self._graph.nodes.get(id(current))) and node.is_initial
            if is_equal or (saved.is_managed and current is not None):
                pass
            elif data is None and not saved.is_managed:
                if is_initial or not is_tensor or "Parameter" in entry.type_name:
                    raise _UnsavedError
                lost = (current.detach() if is_similar else values).as_subclass(_UnsavedTensor)
                lost.report_use = lambda: self._report_difference(
                    entry.path, "was too large to save"
                )
                return lost
            elif saved.has_history and is_similar and not current.is_leaf:
                current.data = values  # The script may read its `grad`, or hold it on the stack.
            elif is_reused and (is_similar or is_tensor) and not saved.has_history:
                if not (is_similar or (is_initial and not self.is_edited) or not is_initial):
                    raise _UnsavedError
                _write_array(current, values)
            elif is_initial:
                raise _UnsavedError
            else:
                target = nn.Parameter(values, False) if "Parameter" in entry.type_name else values
        if is_tensor and target.is_leaf and not saved.has_history:
            is_parameter = saved.is_managed and not saved.shape and saved.grad is None
            gradient = None if is_parameter else self._load_value(saved.grad, target.grad)
            _set_gradient(target, saved.requires_grad, gradient)
        return target


def _unwrap_value(value: Any) -> Any:
    return value.value if isinstance(value, Node) else value


def _are_identical(first: list[Any], second: list[Any]) -> bool:
    def is_same(left: Any, right: Any) -> bool:
        return left is right or (type(left) is type(right) and is_atom(left) and left == right)

    return len(first) == len(second) and all(map(is_same, first, second))


def _fill_sequence(target: Any, items: list[Any]) -> None:
    base: Any = next(
        cls for cls in (list, set, collections.deque, bytearray) if isinstance(target, cls)
    )
    base.clear(target)
    (set.update if base is set else base.extend)(target, items)


def _sort_keys(target: Any, keys: list[Any]) -> None:
    """Give a dict's `keys` that order, after its other keys."""
    if isinstance(target, dict):
        keys = [key for key in keys if key in target]
        for key in () if _are_identical(keys, list(target)[len(target) - len(keys) :]) else keys:
            value = dict.__getitem__(target, key)
            write_member(target, key, ABSENT)
            write_member(target, key, value)


def _build_array(data: bytes, template: Any) -> Any:
    if isinstance(template, np.ndarray):
        return np.frombuffer(data, template.dtype).reshape(template.shape).copy()
    tensor = torch.empty(template.shape, dtype=template.dtype)
    if data:
        tensor.view(-1).view(torch.uint8).copy_(
            torch.frombuffer(bytearray(data), dtype=torch.uint8)
        )
    return tensor


def _build_view(base: Any, offset: int, shape: tuple[int, ...], strides: tuple[int, ...]) -> Any:
    try:
        if isinstance(base, np.ndarray):
            return np.ndarray(shape, base.dtype, base, offset, strides)
        start = base.storage_offset() + offset // base.itemsize
        return base.detach().as_strided(shape, strides, start)
    except (ValueError, RuntimeError):  # An edited script has a smaller one.
        raise _UnsavedError from None


def _write_array(target: Any, values: Any) -> None:
    if isinstance(target, Tensor) and (target.shape, target.dtype) != (values.shape, values.dtype):
        target.data = values
        return
    with contextlib.suppress(RuntimeError, ValueError), torch.inference_mode():  # It is expanded.
        (target.data if isinstance(target, Tensor) else target)[...] = values


def _set_gradient(target: Any, requires_grad: bool, gradient: Tensor | None) -> None:
    if isinstance(target, Tensor) and target.is_leaf:
        if target.requires_grad != requires_grad:
            target.requires_grad_(requires_grad)
        if type(target) in (Tensor, nn.Parameter) and target.grad is not gradient:
            target.grad = gradient
