"""Raw memory access for Numba kernels. Binding by symbol name keeps the kernels cacheable."""

import ctypes
from collections.abc import Callable
from typing import Any

import llvmlite.binding
import numpy as np
from llvmlite import ir
from numba import extending, njit, types
from numba.core import cgutils
from numba.np.arrayobj import populate_array

from ltps.tensors.alignment import CACHE_LINE_SIZE
from ltps.tensors.layout import MAX_BLOCK_WIDTH

NO_ALLOCATION: dict[str, Any] = {"_nrt": False, "error_model": "numpy"}
"""Options for a kernel that allocates nothing, so that it needs no atomic reference counts."""

PREFETCH_DISTANCE = 12
"""In blocks: a loop takes about the latency of main memory for so many."""

libc = ctypes.CDLL(None)
intrinsic: Callable[..., Callable[..., Any]] = extending.intrinsic
"""Numba's annotation keeps the typing context among the arguments of a call."""


def bind_symbol(
    library: ctypes.CDLL, name: str, arguments: str, result: str = "i"
) -> Callable[..., Any]:
    """In `arguments` and `result`, "i" is a C int and "p" is a pointer or a 64-bit size."""
    c_types: dict[str, Any] = {"i": types.int32, "p": types.int64}
    # The prefix keeps LLVM from matching its own declaration, which has pointer types.
    alias = f"ltps_{name}"
    llvmlite.binding.add_symbol(alias, ctypes.cast(getattr(library, name), ctypes.c_void_p).value)
    return types.ExternalFunction(alias, c_types[result](*(c_types[code] for code in arguments)))


memmove = bind_symbol(libc, "memmove", "ppp", "p")


@njit(inline="always")
def get_pointer(array: np.ndarray) -> Any:
    return np.int64(array.ctypes.data)


@intrinsic
def view_elements(typing_context: Any, array: Any, offset: Any, count: Any) -> Any:
    """Return `array.ravel()[offset : offset + count]` of a contiguous array, without clamping.

    A slice takes about 25 instructions, as many as decoding a block. The view owns no reference.
    """
    view_type = types.Array(array.dtype, 1, "C")

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source = context.make_array(array)(context, builder, arguments[0])
        view = context.make_array(view_type)(context, builder)
        data, size = builder.gep(source.data, [arguments[1]]), array.dtype.bitwidth // 8
        item_size = context.get_constant(types.intp, size)
        populate_array(view, data, [arguments[2]], [item_size], item_size, meminfo=None)
        return view._getvalue()

    signature = view_type(array, types.int64, types.int64)
    return (signature, generate_code) if array.is_c_contig else None


@intrinsic
def prefetch_address(typing_context: Any, address: Any) -> Any:
    """Start loading the cache line of `address`, which may be invalid."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], cgutils.voidptr_t)
        # A read, into all cache levels, of data.
        operands = [pointer, *map(cgutils.int32_t, (0, 3, 1))]
        function_type = ir.FunctionType(ir.VoidType(), [item.type for item in operands])
        name = "llvm.prefetch.p0"
        builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), operands)

    return types.void(types.int64), generate_code


@njit(inline="always")
def prefetch_later_row(matrix: np.ndarray, rows: np.ndarray, index: int) -> None:
    """In a loop over `matrix[rows[index]]`, start loading the first block of a later row."""
    row = rows[np.uint64(min(index + PREFETCH_DISTANCE, len(rows) - 1))]
    for offset in range(0, min(matrix.strides[0], 4 * MAX_BLOCK_WIDTH), CACHE_LINE_SIZE):
        prefetch_address(get_pointer(matrix) + row * matrix.strides[0] + offset)
