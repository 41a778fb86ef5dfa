"""Functions of libc and libsodium that Numba kernels call. Requires 64-bit Linux.

Binding by symbol name keeps the kernels cacheable. This is the only module that uses PyNaCl's
private extension module.
"""

import ctypes
from collections.abc import Callable
from typing import Any

import llvmlite.binding
import nacl._sodium
import nacl.bindings  # Calls sodium_init, which selects the hardware AES implementation.
import numpy as np
from numba import njit, types
from numpy.typing import NDArray

CLOCK_REALTIME = 0
CLOCK_MONOTONIC = 1

_libc = ctypes.CDLL(None)
_libsodium = ctypes.CDLL(nacl._sodium.__file__)


def _bind_symbol(
    library: ctypes.CDLL, name: str, arguments: str, result: str = "i"
) -> Callable[..., Any]:
    """In `arguments` and `result`, "i" is a C int and "p" is a pointer or a 64-bit size."""
    c_types: dict[str, Any] = {"i": types.int32, "p": types.int64}
    llvmlite.binding.add_symbol(name, ctypes.cast(getattr(library, name), ctypes.c_void_p).value)
    return types.ExternalFunction(name, c_types[result](*(c_types[code] for code in arguments)))


clock_gettime = _bind_symbol(_libc, "clock_gettime", "ip")
errno_location = _bind_symbol(_libc, "__errno_location", "", "p")
eventfd_read = _bind_symbol(_libc, "eventfd_read", "ip")
eventfd_write = _bind_symbol(_libc, "eventfd_write", "ip")
mempcpy = _bind_symbol(_libc, "mempcpy", "ppp", "p")
ppoll = _bind_symbol(_libc, "ppoll", "pppp")
recvmmsg = _bind_symbol(_libc, "recvmmsg", "ipiip")
sendmmsg = _bind_symbol(_libc, "sendmmsg", "ipii")
aegis_encrypt = _bind_symbol(_libsodium, "crypto_aead_aegis128l_encrypt", "p" * 9)
aegis_decrypt = _bind_symbol(_libsodium, "crypto_aead_aegis128l_decrypt", "p" * 9)
blake2b = _bind_symbol(_libsodium, "crypto_generichash_blake2b", "p" * 6)


@njit(inline="always")
def get_pointer(array: np.ndarray) -> Any:
    return np.int64(array.ctypes.data)


@njit("i8(i8, i8[::1])", cache=True, nogil=True)
def read_clock_ns(clock: int, timespec: NDArray[np.int64]) -> int:
    clock_gettime(clock, get_pointer(timespec))
    return timespec[0] * 1_000_000_000 + timespec[1]
