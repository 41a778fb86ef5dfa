"""Declares the link layer's state as NumPy records, and marks the functions that kernels call."""

import functools
import itertools
import typing
from collections.abc import Callable
from typing import Any, TypeVar

import numba
import numpy as np
from numba.extending import register_jitable
from numpy.typing import NDArray

from ltps.tensors.memory import NO_ALLOCATION

F = TypeVar("F", bound=Callable[..., Any])
Bytes = NDArray[np.uint8]
Words = NDArray[np.int64]
Floats = NDArray[np.float64]

JIT_OPTIONS: dict[str, Any] = NO_ALLOCATION | {"no_cfunc_wrapper": True}


class Record:
    """A subclass's annotations define a structured dtype. Fields without a default start at 0.

    A field is a scalar, another record, or `Annotated[array type, element type, length]`.
    Instances are `np.record` views, which kernels receive by reference.
    """

    @classmethod
    def create_array(cls: Any, count: int) -> np.ndarray:
        return _create_template(cls).repeat(count)

    @classmethod
    def resize_array(cls, array: np.ndarray, count: int) -> np.ndarray:
        resized = cls.create_array(count)
        resized[: len(array)] = array
        return resized


def _get_dtype(annotation: Any) -> np.dtype:
    if typing.get_origin(annotation) is typing.Annotated:
        element_type, length = annotation.__metadata__
        return np.dtype((_get_dtype(element_type), (length,)))
    if issubclass(annotation, Record):
        return _create_template(annotation).dtype
    return np.dtype(annotation)


@functools.cache
def _create_template(record_type: Any) -> np.ndarray:
    names = list(record_type.__annotations__)
    formats = list(map(_get_dtype, record_type.__annotations__.values()))
    # `align=True` has no effect on nested `np.record` fields.
    *offsets, size = itertools.accumulate((-(-f.itemsize // 8) * 8 for f in formats), initial=0)
    fields = {"names": names, "formats": formats, "offsets": offsets, "itemsize": size}
    template = np.zeros(1, np.dtype((np.record, fields)))
    for name in names:
        if issubclass(template[name].dtype.type, np.void):
            annotation = record_type.__annotations__[name]
            template[name] = _create_template(getattr(annotation, "__metadata__", [annotation])[0])
        else:
            template[name] = getattr(record_type, name, 0)
    return template


def jitable(function: F) -> F:
    """Compile `function` into the kernels that call it. Python callers run it uncompiled."""
    return register_jitable(**JIT_OPTIONS)(function)


def compile_kernel(*examples: Any, nogil: bool = False) -> Callable[[F], F]:
    """Compile a function for the types of `examples`.

    The result does not check the types of its arrays, which would take longer than most kernels.
    """

    def compile_function(function: F) -> F:
        dispatcher: Any = numba.njit(cache=True, nogil=nogil, **JIT_OPTIONS)(function)
        return dispatcher.compile(tuple(map(numba.typeof, examples)))

    return compile_function
