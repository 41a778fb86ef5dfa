"""The datagram header, key derivation and AEGIS-128L; see docs/wire-protocol.md.

Kernels take raw pointers. Their callers own the memory and check the sizes.
"""

import hashlib

import numpy as np
from numba import njit
from numpy.typing import NDArray

from ltps.link.burst import HEADER_SIZE, TAG_SIZE
from ltps.link.interfaces import PeerId
from ltps.link.transport.native import aegis_decrypt, aegis_encrypt, blake2b
from ltps.tensors.memory import get_pointer

# The header as little-endian 64-bit words. The last one is truncated to 32 bits.
SOURCE_LOW, SOURCE_HIGH, DESCRIPTOR, TIMESTAMP = range(4)
HEADER_WORD_COUNT = 4
_NONCE_OFFSET = 8
_PACKET_NUMBER_BITS = 48
_SIZE_BITS = 14

# Words of a key context: the job key, the two ids to hash with it, and the process's own id.
_KEY_SOURCE, _KEY_DESTINATION, LOCAL_ID = 4, 6, 8
_KEY_SIZE = 16


def create_key_context(secret: bytes, peer_id: PeerId) -> NDArray[np.int64]:
    job_key = hashlib.blake2b(secret, digest_size=32, person=b"ltps datagram v1").digest()
    return np.frombuffer(job_key + bytes(32) + peer_id, np.int64).copy()


@njit("i8(i8, i8, i8)", cache=True, nogil=True)
def pack_descriptor(packet_number: int, payload_size: int, kind: int) -> int:
    return packet_number | (payload_size | kind << _SIZE_BITS) << _PACKET_NUMBER_BITS


@njit("UniTuple(i8, 3)(i8)", cache=True, nogil=True)
def unpack_descriptor(descriptor: int) -> tuple[int, int, int]:
    """Return the packet number, the payload size and the kind."""
    upper_bits = descriptor >> _PACKET_NUMBER_BITS
    return (
        descriptor & ((1 << _PACKET_NUMBER_BITS) - 1),
        upper_bits & ((1 << _SIZE_BITS) - 1),
        upper_bits >> _SIZE_BITS & 3,
    )


@njit("void(i8[::1], i8, i8, i8, i8, i8)", cache=True, nogil=True)
def derive_key(
    context: NDArray[np.int64],
    source_low: int,
    source_high: int,
    destination_low: int,
    destination_high: int,
    key_pointer: int,
) -> None:
    context[_KEY_SOURCE], context[_KEY_SOURCE + 1] = source_low, source_high
    context[_KEY_DESTINATION], context[_KEY_DESTINATION + 1] = destination_low, destination_high
    blake2b(key_pointer, _KEY_SIZE, get_pointer(context), 8 * LOCAL_ID, 0, 0)


@njit("void(i8, i8, i8)", cache=True, nogil=True)
def encrypt_datagram(pointer: int, size: int, key_pointer: int) -> None:
    """Encrypt the body of a datagram of `size` bytes in place and write its tag."""
    body, body_size = pointer + HEADER_SIZE, size - HEADER_SIZE - TAG_SIZE
    nonce = pointer + _NONCE_OFFSET
    aegis_encrypt(body, 0, body, body_size, pointer, HEADER_SIZE, 0, nonce, key_pointer)


@njit("b1(i8, i8, i8, i8)", cache=True, nogil=True)
def decrypt_datagram(pointer: int, size: int, key_pointer: int, output_pointer: int) -> bool:
    """Write the plaintext body to `output_pointer`, and return whether it is authentic."""
    body, nonce = pointer + HEADER_SIZE, pointer + _NONCE_OFFSET
    return not aegis_decrypt(
        output_pointer, 0, 0, body, size - HEADER_SIZE, pointer, HEADER_SIZE, nonce, key_pointer
    )


@njit("b1(u1[::1], u1[::1], u1[::1], u1[::1])", cache=True, nogil=True)
def _encrypt_and_forge(
    key: NDArray[np.uint8],
    nonce: NDArray[np.uint8],
    message: NDArray[np.uint8],
    output: NDArray[np.uint8],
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
    if not _encrypt_and_forge(key, nonce, message, output) or output.tobytes().hex() != expected:
        raise RuntimeError("AEGIS-128L of the installed PyNaCl failed its known-answer test")
