"""What an iteration has computed before `trainer.step()`, such as its losses and its logits.

A restore repeats an interrupted iteration with the newer weights. The code after the call must see
the earlier results, so a checkpoint holds the numbers and new arrays in the script's variables.
"""

import contextlib
import functools
import time
import weakref
import zlib
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from types import FrameType
from typing import Any, TypeGuard

import numpy as np
import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves

from ltps.torch.model.remote_table import METADATA_FUNCTIONS
from ltps.torch.restore.script_frames import set_variable
from ltps.torch.restore.script_objects import get_record_attributes
from ltps.torch.restore.serialization import encode_value

SavedResults = dict[str, Any]
"""By path. Bytes are the checksum of an array that did not fit. Part of the checkpoint format."""
_Visit = Callable[[str, Any, bool], Any]
"""Maps a path, its value and whether that is an object's attribute to the value that it gets."""

_MAX_DEPTH = 3
_MAX_ITEM_COUNT = 32
_MAX_COPIED_BYTES = 1 << 16
"""A larger array is copied only for a checkpoint, and is lost if the script has changed it."""
_CLOCKS = (time.time, time.monotonic, time.perf_counter)
_NUMBER_TYPES = (int, float, np.number, np.bool_)


parameter_storages: weakref.WeakSet[torch.UntypedStorage] = weakref.WeakSet()
"""A tensor on one of these follows the parameters, so it is neither saved nor replaced."""


class ClockReadings:
    """Recognizes the results of `time.time()` and the like since its construction."""

    def __init__(self) -> None:
        self._start_times = [read_clock() for read_clock in _CLOCKS]

    def has_reading(self, value: object) -> bool:
        times = zip(self._start_times, _CLOCKS, strict=True)
        return type(value) is float and any(start <= value <= read() for start, read in times)


class _LostResult(Tensor):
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


class IterationResults:
    def __init__(
        self,
        generate_frames: Callable[[], Iterator[tuple[FrameType, int]]],
        get_local_parameters: Callable[[], dict[str, Tensor]],
    ) -> None:
        self._generate_frames = generate_frames
        self._get_local_parameters = get_local_parameters
        self._previous: dict[str, Callable[[], Any]] = {}
        """A reference to each value as of the previous step or the start of a repetition."""
        self._clocks = ClockReadings()

    def copy_results(self) -> Callable[[int], SavedResults]:
        """Return a function that selects as many of them as fit into a number of bytes."""
        previous, self._previous = self._previous, {}
        values: SavedResults = {}
        arrays: list[tuple[str, Any, int | None]] = []

        def record_value(path: str, value: Any, is_attribute: bool) -> Any:
            self._previous[path] = _create_reference(value)
            is_new = path not in previous or previous[path]() is not value
            if isinstance(value, _NUMBER_TYPES):
                # An attribute that this step has not set may describe a cache.
                if is_new or not is_attribute:
                    values[path] = value
            elif is_new:
                arrays.append((path, *_copy_array(value)))
            return value

        self._visit_variables(record_value)
        self._visit_gradients(record_value)

        def select_results(byte_count: int) -> SavedResults:
            results = dict(values)
            # The paths of gradients are last, since the script may already have applied those.
            for path, array, version in sorted(
                arrays, key=lambda item: (item[0].startswith("state["), _count_bytes(item[1]))
            ):
                if type(array) is list and not set(map(type, array)) <= {bool, int, float}:
                    continue
                if version is not None and version != array._version:
                    results[path] = b""
                elif (byte_count := byte_count - _count_bytes(array)) >= 0:
                    results[path] = array
                else:
                    results[path] = _compute_checksum(array)
            return results

        return select_results

    def begin_repetition(self) -> None:
        self.copy_results()
        self._clocks = ClockReadings()

    def restore_results(
        self, results: SavedResults, report_lost: Callable[[str], None] | None
    ) -> None:
        """Replace what the repetition has computed.

        `report_lost` gets the path of a tensor that differs and was not saved, at its first use.
        """

        def restore_value(path: str, value: Any, is_attribute: bool) -> Any:
            is_new = path not in self._previous or self._previous[path]() is not value
            # A duration since the earlier run's reading of a clock would include the interruption.
            if not is_new or path not in results or self._clocks.has_reading(value):
                return value
            is_tracked = isinstance(value, Tensor) and value.requires_grad
            if is_tracked and (value.retains_grad or value.is_leaf):
                return value  # The script may read its `grad`.
            if not isinstance(saved := results[path], bytes):
                is_equal = _compute_checksum(saved) == _compute_checksum(value)
                return value if is_equal else saved
            if report_lost and isinstance(value, Tensor) and saved != _compute_checksum(value):
                lost = value.detach().as_subclass(_LostResult)
                lost.report_use = functools.partial(report_lost, path)
                return lost
            return value

        self._visit_variables(restore_value)
        self._visit_gradients(restore_value)

    def _visit_gradients(self, visit: _Visit) -> None:
        """Visit copies, since the script may change or reuse a gradient in place."""
        for path, parameter in self._get_local_parameters().items():
            if is_plain_tensor(parameter.grad):
                gradient = parameter.grad.detach().clone()
                result = visit(f"{path}.grad", gradient, False)
                is_compatible = (result.shape, result.dtype) == (gradient.shape, gradient.dtype)
                if result is not gradient and is_compatible and type(result) is Tensor:
                    with contextlib.suppress(RuntimeError):  # It is expanded.
                        parameter.grad.data.copy_(result)  # It may be a view of a flat buffer.

    def _visit_variables(self, visit: _Visit) -> None:
        """Visit each object once, by its path from the outermost frame that has one."""
        visited_ids: set[int] = set()
        for index, (frame, _) in enumerate(reversed(list(self._generate_frames()))):
            scopes = [] if index else [(frame.f_globals.get("__name__"), frame.f_globals)]
            for prefix, scope in [*scopes, (frame.f_code.co_name, frame.f_locals)]:
                if id(scope) in visited_ids:
                    continue
                visited_ids.add(id(scope))
                for name, value in list(scope.items()):
                    is_shared = index and name in frame.f_code.co_freevars
                    if name.startswith("__") or (is_shared and not _is_result(value)):
                        continue
                    result = _map_values(f"{prefix}.{name}", value, visit, visited_ids)
                    if result is not value and scope is frame.f_globals:
                        scope[name] = result
                    elif result is not value:
                        set_variable(frame, name, result)


def _map_values(
    path: str,
    value: Any,
    visit: _Visit,
    visited_ids: set[int],
    depth: int = 0,
    is_attribute: bool = False,
) -> Any:
    """Replace the numbers and arrays in `value`. Only a tuple becomes another object."""
    if _is_result(value):
        return visit(path, value, is_attribute)
    members: Any = value
    if depth == _MAX_DEPTH or id(value) in visited_ids:
        return value
    if not isinstance(value, tuple):
        visited_ids.add(id(value))
    if isinstance(value, list | tuple | deque):
        # A list that grows in each step has another length after a restore.
        keys: Any = range(-min(len(value), _MAX_ITEM_COUNT), 0)
    else:
        if not isinstance(value, dict):
            members, is_attribute = get_record_attributes(value), True
        keys = list(members) if len(members) <= _MAX_ITEM_COUNT or members is not value else ()
    for key in keys:
        try:
            item = dict.get(members, key) if isinstance(members, dict) else members[key]
        except IndexError:  # Another thread has removed it.
            continue
        if not isinstance(key, int | str):
            continue
        result = _map_values(f"{path}[{key!r}]", item, visit, visited_ids, depth + 1, is_attribute)
        if result is not item and isinstance(members, tuple):
            items = list(members)
            items[key] = result  # type: ignore[index]
            value = members = getattr(value, "_make", type(value))(items)
        elif result is not item:
            members[key] = result
    return value


def is_plain_tensor(value: object) -> TypeGuard[Tensor]:
    if type(value) is not Tensor or value.layout != torch.strided:
        return False
    is_special = value.is_nested or value.is_meta or value.is_quantized
    if is_special or not torch._C._has_storage(value):  # A tensor from `torch.func` has none.
        return False
    return value.untyped_storage() not in parameter_storages


def _is_result(value: object) -> bool:
    if type(value) is Tensor:
        return is_plain_tensor(value)
    if type(value) is np.ndarray or isinstance(value, np.generic):
        return value.dtype.kind in "biufc"
    if type(value) is list:  # The result of `tolist()`.
        return len(value) > _MAX_ITEM_COUNT and type(value[0]) in (bool, int, float)
    return type(value) in (bool, int, float)


def _create_reference(value: Any) -> Callable[[], Any]:
    return weakref.ref(value) if isinstance(value, Tensor | np.ndarray) else lambda: value


def _copy_array(array: Any) -> tuple[Any, int | None]:
    """Return a copy, or the array itself with the version that a later change would increase."""
    if _count_bytes(array) <= _MAX_COPIED_BYTES:
        return array.detach().clone() if isinstance(array, Tensor) else array.copy(), None
    if isinstance(array, Tensor):
        return array.detach(), None if array.is_inference() else array._version
    return array, None


def _count_bytes(array: Any) -> int:
    return 9 * len(array) if isinstance(array, list) else array.nbytes


def _compute_checksum(value: Any) -> bytes:
    with contextlib.suppress(TypeError, UnicodeEncodeError):
        return zlib.crc32(encode_value(value, "result")).to_bytes(4)
    return b"?"
