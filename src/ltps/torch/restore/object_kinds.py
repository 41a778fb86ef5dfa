"""How the members of each kind of Python object are read and written, without running its code."""

import argparse
import collections
import contextlib
import ctypes
import datetime
import enum
import functools
import gc
import itertools
import operator
import pathlib
import sys
import types
import warnings
import weakref
import zlib
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader

from ltps.torch.restore.loop_counters import BatchIterator
from ltps.torch.restore.random_state import GENERATOR_TYPES
from ltps.torch.restore.script_frames import TRANSIENT_PACKAGES, is_script_module, set_variable

T = TypeVar("T")


class Kind(enum.IntEnum):
    """Part of the checkpoint format."""

    TRANSIENT = 0
    """A file, logger or progress bar, or what the Trainer restores by other means."""
    OPAQUE = 1
    ITERATOR = 2
    GENERATOR = 3
    ARRAY = 4
    IMMUTABLE = 5
    SEQUENCE = 6
    DICT = 7
    OBJECT = 8
    SCOPE = 9
    """The variables of a frame or of a module."""
    CONSTANT = 10
    """A class or function that is restored by its name."""
    INITIAL = 11
    """Only in a checkpoint: a reference to an object that existed when the first loop began."""
    VIEW = 12
    """Only in a checkpoint: an array within the memory of another."""


KEYED_KINDS = (Kind.DICT, Kind.OBJECT, Kind.SCOPE)
ATOM_TYPES = frozenset(
    [type(None), bool, int, float, str, bytes, *(np.dtype(code).type for code in "?bhilBHILefd")]
)
ABSENT: Any = object()
transient_ids: dict[int, object] = {}
"""The arguments of `mark_transient`."""

_IMMUTABLES: dict[Any, tuple[Callable[[Any], Any], Callable[..., Any]]] = {
    tuple: (tuple, lambda cls, *items: getattr(cls, "_make", cls)(items)),
    frozenset: (tuple, lambda cls, *items: cls(items)),
    range | slice: (operator.attrgetter("start", "stop", "step"), operator.call),
    complex: (operator.attrgetter("real", "imag"), operator.call),
    enum.Enum: (lambda value: [value.value], operator.call),
    pathlib.PurePath | torch.device | np.str_: (lambda value: [str(value)], operator.call),
    torch.dtype: (lambda value: str(value).split(".")[1:], lambda _, name: vars(torch)[name]),
    np.dtype: (lambda value: [value.str], lambda _, name: np.dtype(name)),
    datetime.date: (lambda value: [value.isoformat()], lambda cls, text: cls.fromisoformat(text)),
    datetime.timedelta: (operator.attrgetter("days", "seconds", "microseconds"), operator.call),
    types.MethodType: (operator.attrgetter("__func__", "__self__"), operator.call),
    weakref.ref: (lambda value: [value()], operator.call),
    functools.partial: (
        operator.attrgetter("func", "args", "keywords"),
        lambda cls, function, arguments, keywords: cls(function, *arguments, **keywords),
    ),
}
"""By type: a function that returns an instance's arguments, and one that builds it from them."""
_RECORD_TYPES = (types.SimpleNamespace, argparse.Namespace, types.CellType)
_USER_CONTAINER_TYPES = (collections.UserDict, collections.UserList, collections.ChainMap)
_TRANSIENT_TORCH_MODULES = ("utils.tensorboard", "profiler", "autograd.", "_dynamo", "distributed")
_INTEGER_DTYPES = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
_HEAP_TYPE_FLAG, _IMMUTABLE_TYPE_FLAG = 1 << 9, 1 << 8


def _cache_by_class(function: Callable[[type], T]) -> Callable[[type], T]:
    return functools.lru_cache(4096)(function)


def mark_transient(*objects: object) -> None:
    """Exclude `objects`, and what only they refer to, from checkpoints and from their warnings."""
    for item in objects:
        try:
            transient_ids[id(item)] = weakref.finalize(item, transient_ids.pop, id(item), None)
        except TypeError:  # The reference keeps its id from being reused.
            transient_ids[id(item)] = item


def is_atom(value: object) -> bool:
    return type(value) in ATOM_TYPES or (type(value) is tuple and all(map(is_atom, value)))


def get_kind(value: Any) -> Kind:
    kind = _get_class_kind(cls := type(value))
    if id(value) in transient_ids:
        return Kind.TRANSIENT
    if kind is Kind.TRANSIENT and is_progress_counter(value):
        return Kind.OBJECT
    if kind is Kind.CONSTANT:
        module = str(getattr(value, "__module__", ""))
        if module.partition(".")[0] in TRANSIENT_PACKAGES:
            return Kind.TRANSIENT
        is_own = is_script_module(module)
        if cls is types.FunctionType and (is_own or "<locals>" in value.__code__.co_qualname):
            return Kind.IMMUTABLE
        return Kind.OBJECT if is_own and isinstance(value, type) else kind
    if isinstance(value, weakref.ref) and not isinstance(value(), dict | nn.Module | nn.Parameter):
        return Kind.TRANSIENT  # A Node would keep the target alive.
    if kind is Kind.ARRAY and not _has_plain_memory(value):
        return Kind.OPAQUE
    return Kind.TRANSIENT if kind is Kind.ITERATOR and describe_iterator(value) is None else kind


def is_progress_counter(value: Any) -> bool:
    """Return whether it is a tqdm bar that only the script advances. Its member is its count."""
    module = sys.modules.get("tqdm.std")
    is_bar = module is not None and issubclass(type(value), module.tqdm)
    return is_bar and vars(value).get("iterable", ()) is None


@_cache_by_class
def _get_class_kind(cls: type) -> Kind:
    module = str(cls.__module__)
    package, is_iterator = module.partition(".")[0], hasattr(cls, "__next__")
    if issubclass(cls, nn.Module):
        return Kind.OBJECT
    bases = [base for base in cls.__mro__ if "ltps.torch.integrations" not in base.__module__]
    if any(base.__module__.partition(".")[0] in TRANSIENT_PACKAGES for base in bases):
        return Kind.TRANSIENT
    if issubclass(cls, GENERATOR_TYPES) and cls.__name__ != "SystemRandom":
        return Kind.GENERATOR
    if issubclass(cls, Tensor | np.ndarray):
        return Kind.ARRAY if cls in (Tensor, nn.Parameter, np.ndarray) else Kind.OPAQUE
    if issubclass(cls, type | types.FunctionType | types.BuiltinFunctionType):
        return Kind.CONSTANT
    if issubclass(cls, tuple(_IMMUTABLES)):
        return Kind.IMMUTABLE
    if issubclass(cls, dict | list | set | collections.deque | bytearray):
        return Kind.DICT if issubclass(cls, dict) else Kind.SEQUENCE
    if cls in _RECORD_TYPES or cls in _USER_CONTAINER_TYPES:
        return Kind.OBJECT
    if is_iterator and package in ("builtins", "itertools", "torch", "torchdata"):
        return Kind.ITERATOR
    if package in sys.stdlib_module_names and package != "__main__":
        is_value = package in ("array", "decimal", "fractions")
        return Kind.OPAQUE if is_value else Kind.TRANSIENT
    if module.startswith(tuple(f"torch.{name}" for name in _TRANSIENT_TORCH_MODULES)):
        return Kind.TRANSIENT
    has_members = cls.__dictoffset__ or _list_slots(cls)
    is_plain = get_native_base(cls) in (object, *_RECORD_TYPES) and has_members
    is_plain = is_plain and package != "pandas"
    return Kind.OBJECT if is_plain else Kind.ITERATOR if is_iterator else Kind.OPAQUE


def get_native_base(cls: type) -> Any:
    """Return its first base class that no `class` statement has defined."""
    flags = _HEAP_TYPE_FLAG | _IMMUTABLE_TYPE_FLAG
    bases = (base for base in cls.__mro__ if base.__name__ != "Generic")
    return next(base for base in bases if base.__flags__ & flags != _HEAP_TYPE_FLAG)


@_cache_by_class
def _list_slots(cls: type) -> dict[str, Any]:
    return {
        name: item
        for base in cls.__mro__
        if "__slots__" in vars(base)
        for name, item in vars(base).items()
        if isinstance(item, types.MemberDescriptorType)
    }


def get_name(value: Any) -> str:
    """Return what identifies a class, a function or a code object in every run of the script."""
    code = getattr(value, "__code__", value)
    if isinstance(code, types.CodeType):
        constants = [item for item in code.co_consts if is_atom(item)]
        crc = zlib.crc32(code.co_code + ascii((code.co_names, constants)).encode())
        is_unique = "<" not in code.co_qualname
        module = getattr(value, "__module__", "") if is_unique else ""
        return f"{module}:{value.__name__ if module else code.co_qualname}:{'' if module else crc}"
    return f"{value.__module__}:{value.__qualname__}:"


def read_members(value: Any, kind: Kind) -> Any:
    """Return a dict for KEYED_KINDS, and otherwise a sequence. It may be `value` itself."""
    if kind is Kind.IMMUTABLE:
        if isinstance(value, types.FunctionType):
            return value.__defaults__, value.__kwdefaults__, vars(value), *(value.__closure__ or ())
        return _find_immutable(type(value))[0](value)
    if isinstance(value, types.FrameType):
        return value.f_locals
    if kind is not Kind.OBJECT:
        return value
    if type(value) is types.CellType:
        with contextlib.suppress(ValueError):  # It is unassigned.
            return {"cell_contents": value.cell_contents}
        return {}
    members = object.__getattribute__(value, "__dict__") if type(value).__dictoffset__ else {}
    if isinstance(value, DataLoader):
        return {name: members.get(name) for name in ("dataset", "generator", "sampler")}
    if "iterable" in members and is_progress_counter(value):
        return {"n": members["n"]}
    if isinstance(value, type):
        return {name: item for name, item in members.items() if not name.startswith("__")}
    for name, slot in _list_slots(type(value)).items():
        with contextlib.suppress(AttributeError):
            members = members | {name: slot.__get__(value)}
    return members


def write_member(owner: Any, key: Any, value: object) -> None:
    """Assign a member of one of KEYED_KINDS, or delete it if `value` is ABSENT."""
    if isinstance(owner, types.FrameType):
        set_variable(owner, key, value)
    elif isinstance(owner, type | types.CellType) or key in _list_slots(type(owner)):
        base: Any = type if isinstance(owner, type) else object
        base.__delattr__(owner, key) if value is ABSENT else base.__setattr__(owner, key, value)
    else:
        members = owner if isinstance(owner, dict) else vars(owner)
        base = collections.OrderedDict if isinstance(members, collections.OrderedDict) else dict
        base.__delitem__(members, key) if value is ABSENT else base.__setitem__(members, key, value)


def build_immutable(cls: type, arguments: list[Any]) -> Any:
    return _find_immutable(cls)[1](cls, *arguments)


@_cache_by_class
def _find_immutable(cls: type) -> tuple[Callable[[Any], Any], Callable[..., Any]]:
    return next(item for base, item in _IMMUTABLES.items() if issubclass(cls, base))


def describe_iterator(iterator: object) -> str | None:
    """Return its position, or None if it reads `iterate_batches`, whose position is restored."""
    items: list[Any] = [iterator]
    numbers: list[object] = []
    for item in itertools.islice(items, 64):
        if isinstance(item, BatchIterator):
            return None
        is_builtin = type(item).__module__ in ("builtins", "itertools")
        if type(item) is int or isinstance(item, itertools.count):
            numbers.append(item)
        elif isinstance(item, types.GeneratorType):
            numbers.append(item.gi_frame and item.gi_frame.f_lasti)
        elif is_builtin and isinstance(item, Iterator):
            numbers.append(operator.length_hint(item))
            if isinstance(item, itertools.cycle):
                with contextlib.suppress(TypeError), warnings.catch_warnings(action="ignore"):
                    items += item.__reduce__()[1][:1]
        if isinstance(item, Iterator) or hasattr(type(item), "set_postfix"):
            members = [*gc.get_referents(item), *getattr(item, "__dict__", {}).values()]
            members += [part for group in members if type(group) is tuple for part in group[:8]]
            numbers += [vars(item).get("_num_yielded")] if hasattr(item, "__dict__") else []
            items += [
                member
                for member in members
                if (isinstance(member, Iterator) or hasattr(type(member), "set_postfix"))
                or (type(member) is int and is_builtin)
            ]
    return ascii(numbers)


def _has_plain_memory(array: Any) -> bool:
    if isinstance(array, np.ndarray):
        return array.dtype.kind in "biufcSU"
    is_special = array.is_nested or array.is_quantized or array.is_conj() or array.is_neg()
    is_dense = array.layout == torch.strided and array.is_cpu and not is_special
    return is_dense and torch._C._has_storage(array)  # A tensor from `torch.func` has none.


def get_address(array: Any) -> int:
    return array.data_ptr() if isinstance(array, Tensor) else array.__array_interface__["data"][0]


def compute_crc(array: Any) -> int:
    """Return the CRC of `read_bytes(array)`, without a copy if the array is contiguous."""
    if array.nbytes and (
        array.is_contiguous() if isinstance(array, Tensor) else array.flags.c_contiguous
    ):
        return zlib.crc32((ctypes.c_char * array.nbytes).from_address(get_address(array)))
    return zlib.crc32(read_bytes(array))


def read_bytes(array: Any, max_item_count: int = sys.maxsize) -> bytes:
    """Return its values, or up to `max_item_count` of them at equal intervals."""
    if isinstance(array, Tensor):
        if array.numel() <= max_item_count and array.is_contiguous():
            return ctypes.string_at(array.data_ptr(), array.nbytes)
        array = array.detach()
        array = torch.view_as_real(array) if array.is_complex() else array
        # Unlike `numpy()`, this leaves the storage resizable.
        array = np.from_dlpack(array.view(_INTEGER_DTYPES[array.itemsize]))
    interval = -(-array.size // max_item_count)
    return bytes((array.flat[:: interval | 1] if interval > 1 else array).tobytes())
