"""Saves and restores the plain values that a script's steps read, however the script changes them.

A value may describe another, as a length does a cache. So all of a group are restored or none.
"""

import contextlib
import dataclasses
import zlib
from collections import deque
from collections.abc import Callable, Collection, Iterable
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from ltps.torch.restore.iteration_results import ClockReadings, is_plain_tensor
from ltps.torch.restore.script_objects import is_library
from ltps.torch.restore.serialization import decode_value, encode_value, get_tensor_bytes
from ltps.torch.restore.value_loading import (
    ValueLoader,
    convert_from_builtin,
    convert_to_builtin,
    get_owner_id,
    is_equal_value,
    list_parts,
)

_MAX_VALUE_BYTES = 1 << 16
_MAX_WEIGHT_COPY_BYTES = 1 << 22
_MAX_TOTAL_BYTES = 1 << 23
_ITEM_BYTES = 64
"""What each item of a container counts as, which bounds the time of a comparison."""
_FLAG_TYPES = (bool, np.bool_, str, type(None))
_GUARD_TYPES = (int, np.integer, *_FLAG_TYPES)
_HOOK_GROUP = "the model's hooks"
_HOOK_NAMES = ("_forward_pre_hooks", "_forward_hooks", "_backward_pre_hooks", "_backward_hooks")
_CONTAINER_TYPES = (list, tuple, set, deque, dict)


class Slot(NamedTuple):
    value: Any
    assign: Callable[[Any], None]
    group: str = ""
    """The name of the object that has this attribute; empty if the loop itself names it."""
    is_result: bool = False
    """Whether the script may only log it, so that another value is no reason for a warning."""
    may_be_guard: bool = False
    """Whether it is left alone if it changes in under half of the steps, as a branch's do."""
    is_cumulative: bool = False
    """Whether a statement computes its new value from the previous one."""


@dataclasses.dataclass(frozen=True)
class SavedValues:
    """Of the slots that have changed since they were first seen. Part of the checkpoint format."""

    values: dict[str, tuple[bytes, bool]] = dataclasses.field(default_factory=dict)
    """The encoded value, and whether the script assigns it instead of changing it in place."""
    unsaved: dict[str, tuple[str, str | None]] = dataclasses.field(default_factory=dict)
    """The group and the type of each other value; no type if it has changed within a loop."""


@dataclasses.dataclass
class _History:
    """Of one slot."""

    first_value: Any
    """Only if it is plain."""
    first_data: bytes | None
    first_key: object
    weight_checksum: str | None
    """Set if the first value was a copy of the parameters, which are others after a restore."""
    loop_count: int
    key: object
    """With `loop_count` and `data`, as of the latest comparison."""
    data: bytes | None
    first_parts: list[Any]
    """The result of `list_parts` when `first_value` was first seen."""
    loop_value: Any
    """As of the start of the loop. A resumed script has built it again, with its aliases."""
    latest: tuple[Any, object]
    """The value, if it is plain, and its key, as of the latest comparison or start of a loop."""
    first_step: int
    change_count: int = 0
    is_assigned_in_loop: bool = False
    is_changed_in_place: bool = False
    has_changed_in_loop: bool = False

    def record_object(self, value: Any, key: object) -> None:
        self.is_changed_in_place |= value is self.latest[0] and key != self.latest[1]
        is_plain = self.weight_checksum or not isinstance(key, _Identity)
        self.latest = value if is_plain else ..., key


class _NotPlainError(Exception):
    pass


class VariableValues:
    def __init__(self, model: nn.Module) -> None:
        self.step_count = 0
        """Set by the owner: the steps of this run of the script."""
        self._model = model
        self._histories: dict[str, _History] = {}
        self._clocks = ClockReadings()
        self._skipped_collections: dict[str, Any] = {}
        self._hooks = [vars(module)[name] for module in model.modules() for name in _HOOK_NAMES]

    def begin_loop(self, slots: dict[str, Slot]) -> None:
        for name in slots.keys() & self._histories.keys():
            value, history = slots[name].value, self._histories[name]
            history.record_object(value, self._compute_key(value))
            history.loop_value = history.latest[0]

    def save_values(self, slots: dict[str, Slot], loop_count: int) -> SavedValues:
        saved, byte_count = SavedValues(), 0
        for name, slot in slots.items():
            value, group = slot.value, slot.group
            history = self._update_history(name, value, loop_count)
            if self._is_left_alone(name, slot):
                continue
            is_rebuilt = history.is_changed_in_place and value is not history.first_value
            if history.key == history.first_key and not (history.weight_checksum or is_rebuilt):
                continue
            if history.data and (byte_count := byte_count + len(history.data)) <= _MAX_TOTAL_BYTES:
                is_reused = is_rebuilt or value is history.first_value
                saved.values[name] = history.data, history.is_assigned_in_loop or not is_reused
            elif history.has_changed_in_loop or history.data or history.weight_checksum:
                saved.unsaved[name] = group, None
            elif type(value).__name__ != _get_type_name(history.first_key):
                saved.unsaved[name] = group, type(value).__name__
        hooks = (hook for hooks in self._hooks if hooks for hook in hooks.values())
        if count := sum(not is_library(getattr(hook, "__module__", "") or "") for hook in hooks):
            saved.unsaved[_HOOK_GROUP] = _HOOK_GROUP, str(count)
        return saved

    def restore_values(
        self, slots: dict[str, Slot], loop_count: int, saved: SavedValues, counters: set[str]
    ) -> None:
        """Skip each group that has a differing guard, or a differing value which `saved` lacks.

        The branch of a guard may have effects beyond the slots, such as a hook or a refilled
        buffer, and must run again. `counters` are the slots that change cumulatively.
        """
        own = self.save_values(slots, loop_count)
        own_unsaved = {name: own.unsaved[name] for name in own.unsaved.keys() - saved.values.keys()}
        differences = saved.unsaved.items() ^ own_unsaved.items()
        unknown = [item for item in saved.unsaved.values() if item[1] is None]
        skipped_groups = {group for group, _ in (*unknown, *(item for _, item in differences))}
        loads = []
        for name, slot in slots.items():
            history = self._histories[name]
            data, is_assigned = saved.values.get(name, (history.first_data, False))
            if data is None or (name not in saved.values and history.weight_checksum):
                continue  # In the second case, an earlier release has written the checkpoint.
            if name in saved.unsaved:
                continue  # It no longer had its first value, and the script has rebuilt or kept it.
            if name not in saved.values and self._is_left_alone(name, slot):
                continue
            value = convert_from_builtin(decode_value(data), history.first_value)
            is_counter = name in counters and not isinstance(value, _CONTAINER_TYPES)
            may_guard_hook = _HOOK_GROUP in skipped_groups and not (slot.group or is_counter)
            is_guard = may_guard_hook or _is_guard(value, name in counters)
            if data != history.data and not slot.is_result and is_guard:
                skipped_groups.add(slot.group)
            target = history.loop_value if name in saved.values else history.first_value
            loads.append((is_assigned, name in saved.values, name, target, value))
        self._skipped_collections = {
            name: value
            for *_, name, _, value in loads
            if slots[name].group in skipped_groups and isinstance(value, list | set | dict)
        }
        # Of two slots that have one object but different saved values, the first keeps the object.
        loads = sorted(item for item in loads if slots[item[2]].group not in skipped_groups)
        loader = ValueLoader(
            part
            for is_assigned, _, name, target, _ in loads
            if not is_assigned
            for part in (target, *self._histories[name].first_parts)
        )
        for is_assigned, _, name, target, value in loads:
            slot, history = slots[name], self._histories[name]
            if is_assigned or is_equal_value(slot.value, value):
                target = slot.value
            if (result := loader.load_value(target, value, is_assigned)) is not slot.value:
                slot.assign(result)
                history.latest = result, self._compute_key(result)

    def restore_results(self, slots: dict[str, Slot], loop_count: int, saved: SavedValues) -> None:
        """For an edited script: the totals of an epoch cover its trained steps in any version.

        They are skipped if the edit has added a total, or changed the structure of one.
        """
        results, changed_groups = {}, set()
        for name, slot in slots.items():
            first_value = self._histories[name].first_value
            if slot.is_result and name in saved.values:
                results[name] = slot
                if not _has_structure(decode_value(saved.values[name][0]), first_value):
                    changed_groups.add(slot.group)
            elif slot.is_result and isinstance(first_value, int | float) and not first_value:
                changed_groups.add(slot.group)
        results = {name: slot for name, slot in results.items() if slot.group not in changed_groups}
        groups = {slot.group for slot in results.values()}
        unsaved = {name: item for name, item in saved.unsaved.items() if item[0] in groups}
        self.restore_values(results, loop_count, SavedValues(saved.values, unsaved), set())

    def is_rebuilt_collection(self, name: str, slots: dict[str, Slot]) -> bool:
        """Return whether it has the value that the latest restore has skipped."""
        saved = self._skipped_collections.get(name)
        return saved is not None and name in slots and is_equal_value(slots[name].value, saved)

    def has_unsaved_change(self, name: str, saved: SavedValues) -> bool:
        """Return whether it has changed to a value that `saved` lacks, other than a time."""
        history = self._histories[name]
        is_unsaved = history.data is None or name in saved.unsaved
        is_time = _get_type_name(history.key) == "time"
        return history.change_count > 0 and is_unsaved and not is_time

    def describe_aliases(
        self, slots: dict[str, Slot], other_names: Collection[str]
    ) -> dict[str, str]:
        """Name each slot that changes in place and is part of another, and the pairs `other_names`.

        A restore separates the two if the script assigns the first within its loop.
        """
        descriptions, owner_ids = {}, dict[str, set[int]]()
        histories = {name: self._histories[name] for name in slots if self._histories[name].data}
        for name, history in histories.items():
            prefix = f"memory of {name} and "
            history.is_changed_in_place |= any(item.startswith(prefix) for item in other_names)
            if not history.is_changed_in_place or slots[name].is_result:
                continue
            owner_ids = owner_ids or {
                other: set(map(get_owner_id, list_parts(slots[other].value))) for other in histories
            }
            for other in owner_ids.keys() - {name}:
                if get_owner_id(slots[name].value) in owner_ids[other]:
                    descriptions[prefix + other] = "shared"
                elif prefix + other in other_names:
                    descriptions[prefix + other] = "separate"
        return descriptions

    def describe_values(
        self, slots: dict[str, Slot], saved: SavedValues, other_names: Collection[str]
    ) -> dict[str, str]:
        """Return a description of each slot in `saved` or `other_names`, except of caches."""
        cache_groups = {group for group, _ in saved.unsaved.values() if group}
        descriptions = {}
        for name, (value, _, group, is_result, *_) in slots.items():
            history = self._histories[name]
            was_unset = history.first_value is None or history.first_value is ...
            is_lazy = group and (was_unset or history.first_key == ("dict",) or type(value) is int)
            is_selected = name in saved.values or name in other_names or history.weight_checksum
            if not is_selected or is_result or is_lazy or group in cache_groups:
                continue
            if history.data:
                is_scalar = isinstance(value, int | float | None)
                descriptions[name] = repr(value) if is_scalar else _describe_data(history.data)
            elif history.weight_checksum:
                descriptions[name] = history.weight_checksum
        return descriptions

    def _is_left_alone(self, name: str, slot: Slot) -> bool:
        history = self._histories[name]
        step_count = self.step_count - history.first_step
        is_rare = 2 * history.change_count < step_count
        # A list or a text that a step assigns is no total, and a stop signal may have truncated it.
        is_assigned = history.is_assigned_in_loop and not history.is_changed_in_place
        is_input = is_assigned and isinstance(slot.value, (*_CONTAINER_TYPES, str, bytes))
        is_total = slot.is_cumulative and type(slot.value) is type(history.first_value)
        is_input = is_input and not is_total and history.data is not None
        return slot.may_be_guard and (is_rare or is_input)

    def _update_history(self, name: str, value: Any, loop_count: int) -> _History:
        key, history = self._compute_key(value), self._histories.get(name)
        if history is None:
            is_copy = loop_count == 1 and self._is_weight_copy(value)
            is_plain = is_copy or not isinstance(key, _Identity)
            data = _encode_plain(value, value) if is_plain else None
            checksum = _describe_data(data) if is_copy and data else None
            data = data if data and len(data) <= _MAX_WEIGHT_COPY_BYTES else None
            first_value = value if data else ...
            objects = list_parts(first_value), first_value, (first_value, key), self.step_count
            history = _History(first_value, data, key, checksum, loop_count, key, data, *objects)
            self._histories[name] = history
        elif key != history.key:
            history.change_count += 1
            is_opaque = isinstance(key, _Identity)
            history.has_changed_in_loop |= is_opaque and loop_count == history.loop_count
            history.data = None if is_opaque else _encode_plain(value, history.first_value)
            if is_opaque and history.weight_checksum and history.first_data:
                history.data = _encode_plain(value, history.first_value)
        history.is_assigned_in_loop |= value is not history.latest[0]
        history.record_object(value, key)
        history.key, history.loop_count = key, loop_count
        return history

    def _compute_key(self, value: Any) -> object:
        """Return what differs after a change: the content if it is small, else an `_Identity`."""
        if self._clocks.has_reading(value):  # The earlier run's would include the interruption.
            return _Identity("time", ())
        with contextlib.suppress(_NotPlainError):
            return _freeze_value(value, [_MAX_VALUE_BYTES])
        items = list(value.values()) if type(value) is dict and len(value) <= 1024 else [value]
        versions = (item._version for item in items if _has_version(item))
        length = len(value) if type(value) in _CONTAINER_TYPES else 0
        return _Identity(type(value).__name__, (id(value), length, *versions))

    def _is_weight_copy(self, value: Any) -> bool:
        items = value.values() if isinstance(value, dict) else value
        items = items if isinstance(value, dict | list | tuple) else [value]
        weights = [item.data for item in self._model.parameters() if type(item) is nn.Parameter]
        if not (weights and is_plain_tensor(next(iter(items), None))):
            return False
        if is_plain_tensor(value) and value.numel() == sum(map(torch.numel, weights)):
            weights = [torch.cat([item.flatten() for item in weights])]
        return _has_equal_tensor(items, weights)


class _Identity(NamedTuple):
    type_name: str
    numbers: tuple[int, ...]


def _get_type_name(key: object) -> str | None:
    return key.type_name if isinstance(key, _Identity) else None


def _has_version(value: object) -> bool:
    return is_plain_tensor(value) and not value.is_inference()


def _has_equal_tensor(items: Iterable[Any], weights: list[Tensor]) -> bool:
    return any(
        (item.numel(), item.dtype) == (weight.numel(), weight.dtype)
        and item.flatten().equal(weight.flatten())
        for item, _ in zip(items, range(len(weights)), strict=False)
        if is_plain_tensor(item)
        for weight in weights
    )


def _freeze_value(value: Any, free_bytes: list[int]) -> object:
    """Return a comparable copy, and subtract its size from the only item of `free_bytes`."""
    is_array = is_plain_tensor(value) or (type(value) is np.ndarray and not value.dtype.hasobject)
    if is_array:
        free_bytes[0] -= value.nbytes
    elif isinstance(value, _CONTAINER_TYPES):
        free_bytes[0] -= _ITEM_BYTES * (len(value) + 1)
    elif isinstance(value, str | bytes):
        free_bytes[0] -= len(value)
    elif not isinstance(value, int | float | np.number | np.bool_ | None):
        raise _NotPlainError
    if free_bytes[0] < 0:
        raise _NotPlainError
    if isinstance(value, Tensor):
        return value.shape, value.dtype, get_tensor_bytes(value)
    if is_array:
        return value.shape, value.dtype.str, value.tobytes()
    if isinstance(value, _CONTAINER_TYPES):
        # A copy, since another thread may change the container.
        members = [*value, *value.values()] if isinstance(value, dict) else [*value]
        return type(value).__name__, *(_freeze_value(item, free_bytes) for item in members)
    return repr(value)


def _encode_plain(value: Any, first_value: Any) -> bytes | None:
    if type(value) is type(first_value):  # A restore takes the subclass from `first_value`.
        value = convert_to_builtin(value)
    with contextlib.suppress(TypeError, UnicodeEncodeError):
        return encode_value(value, "variable")
    return None


def _describe_data(data: bytes) -> str:
    return f"a value with checksum {zlib.crc32(data):08x}"


def _is_guard(value: Any, is_counter: bool) -> bool:
    """Return whether it is a flag, a key, or a collection of those, rather than a quantity."""
    if not isinstance(value, _CONTAINER_TYPES):
        return isinstance(value, _GUARD_TYPES) and not is_counter
    if isinstance(value, dict):
        return bool(value) and all(isinstance(item, _FLAG_TYPES) for item in value.values())
    types = _GUARD_TYPES if isinstance(value, tuple) and not is_counter else str
    is_window = isinstance(value, deque)
    return bool(value) and not is_window and all(isinstance(item, types) for item in value)


def _has_structure(saved: Any, first_value: Any) -> bool:
    """Return whether `saved` can be the result of accumulating into `first_value`."""
    if isinstance(first_value, dict):
        return type(saved) is type(first_value) and first_value.keys() <= saved.keys()
    if isinstance(first_value, _CONTAINER_TYPES):
        return type(saved) is type(first_value) and len(first_value) in (0, len(saved))
    is_numeric = isinstance(saved, int | float | np.number | np.ndarray | Tensor)
    return is_numeric and getattr(saved, "shape", ()) == getattr(first_value, "shape", ())
