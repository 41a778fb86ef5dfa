"""Functions of libc and libsodium that Numba kernels call. Requires 64-bit Linux.

Binding by symbol name keeps the kernels cacheable. This is the only module that uses PyNaCl's
private extension module.
"""

import ctypes

import nacl._sodium
import nacl.bindings  # Calls sodium_init, which selects the hardware AES implementation.
import numpy as np
from numba import njit

from ltps.tensors.memory import bind_symbol, get_pointer, libc, memmove

CLOCK_REALTIME = 0
CLOCK_MONOTONIC = 1

_libsodium = ctypes.CDLL(nacl._sodium.__file__)

clock_gettime = bind_symbol(libc, "clock_gettime", "ip")
errno_location = bind_symbol(libc, "__errno_location", "", "p")
eventfd_read = bind_symbol(libc, "eventfd_read", "ip")
eventfd_write = bind_symbol(libc, "eventfd_write", "ip")
ppoll = bind_symbol(libc, "ppoll", "pppp")
recvmmsg = bind_symbol(libc, "recvmmsg", "ipiip")
sendmmsg = bind_symbol(libc, "sendmmsg", "ipii")
aegis_encrypt = bind_symbol(_libsodium, "crypto_aead_aegis128l_encrypt", "p" * 9)
aegis_decrypt = bind_symbol(_libsodium, "crypto_aead_aegis128l_decrypt", "p" * 9)
blake2b = bind_symbol(_libsodium, "crypto_generichash_blake2b", "p" * 6)


@njit("i8(i8)", cache=True, nogil=True)
def read_clock_ns(clock: int) -> int:
    timespec = np.empty(2, np.int64)
    clock_gettime(clock, get_pointer(timespec))
    return timespec[0] * 1_000_000_000 + timespec[1]


@njit("f8()", cache=True, nogil=True)
def read_time() -> float:
    """Return `time.monotonic()`."""
    return read_clock_ns(CLOCK_MONOTONIC) / 1e9


@njit("i8()", cache=True, nogil=True)
def read_errno() -> int:
    value = np.empty(1, np.int32)  # A successful `malloc` of a small block leaves `errno` as it is.
    memmove(get_pointer(value), errno_location(), value.itemsize)
    return value[0]
