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


@njit("b1(u1[::1], u1[::1], u1[::1], u1[::1])", cache=True)
def encrypt_and_verify(
    key: np.ndarray, nonce: np.ndarray, message: np.ndarray, output: np.ndarray
) -> bool:
    """Encrypt `message` to `output`. Return whether only the unmodified output decrypts."""
    plaintext, ciphertext = get_pointer(message), get_pointer(output)
    key_pointer, nonce_pointer = get_pointer(key), get_pointer(nonce)
    aegis_encrypt(ciphertext, 0, plaintext, len(message), 0, 0, 0, nonce_pointer, key_pointer)
    is_correct = True
    for expected in (-1, 0):
        output[0] ^= 1
        is_correct &= expected == aegis_decrypt(
            plaintext, 0, 0, ciphertext, len(output), 0, 0, nonce_pointer, key_pointer
        )
    return is_correct


def verify_cipher() -> None:
    """Run test vector 1 of the AEGIS specification through the bound symbols."""
    key, nonce, message, output = (np.zeros(size, np.uint8) for size in (16, 16, 16, 48))
    key[:2], nonce[:3] = (0x10, 0x01), (0x10, 0x00, 0x02)
    expected = (
        "c1c0e58bd913006feba00f4b3cc3594e"
        "25835bfbb21632176cf03840687cb968cace4617af1bd0f7d064c639a5c79ee4"
    )
    if not encrypt_and_verify(key, nonce, message, output) or output.tobytes().hex() != expected:
        raise RuntimeError("AEGIS-128L of the installed PyNaCl failed its known-answer test")
