"""Raw memory access for Numba kernels. Binding by symbol name keeps the kernels cacheable."""

import ctypes
from collections.abc import Callable
from typing import Any

import llvmlite.binding
import numpy as np
from numba import njit, types

NO_ALLOCATION: dict[str, Any] = {"_nrt": False, "error_model": "numpy"}
"""Options for a kernel that allocates nothing, so that it needs no atomic reference counts."""

libc = ctypes.CDLL(None)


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
