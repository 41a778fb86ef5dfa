"""Constants and structure layouts of the 64-bit Linux socket interface."""

import socket
import struct

import numpy as np
from numpy.typing import NDArray

from ltps.link.compilation import Words, jitable
from ltps.link.interfaces import Address

SOL_UDP = 17
UDP_SEGMENT = 103
UDP_GRO = 104
SO_TIMESTAMPNS = 35
SO_MEMINFO = 55
IP_MTU_DISCOVER = 10
IP_PMTUDISC_PROBE = 3
MSG_DONTWAIT = 0x40

# `struct mmsghdr` as 64-bit words.
NAME, NAME_SIZE, IOVECS, IOVEC_COUNT, CONTROL, CONTROL_SIZE, FLAGS, TRANSFERRED_SIZE = range(8)
# The second word of a `struct cmsghdr`: its level and type.
SEGMENT_CONTROL_TYPE = SOL_UDP | UDP_SEGMENT << 32
GRO_CONTROL_TYPE = SOL_UDP | UDP_GRO << 32
TIMESTAMP_CONTROL_TYPE = socket.SOL_SOCKET | SO_TIMESTAMPNS << 32
SEGMENT_CONTROL_SIZE = socket.CMSG_LEN(2)
CONTROL_WORD_COUNT = 8

_SOCKET_ADDRESS_SIZE = 16
_SOCKET_ADDRESS = struct.Struct("!2sH4s")
_ADDRESS_FAMILY = struct.pack("<H", socket.AF_INET)


def pack_address(address: Address) -> int:
    """Return the first word of a `struct sockaddr_in`. Raises OSError for an unknown host."""
    host = socket.inet_aton(socket.gethostbyname(address[0]))
    data = _SOCKET_ADDRESS.pack(_ADDRESS_FAMILY, address[1], host)
    return int.from_bytes(data, "little", signed=True)


def unpack_address(word: int) -> Address:
    _, port, host = _SOCKET_ADDRESS.unpack(word.to_bytes(8, "little", signed=True))
    return socket.inet_ntoa(host), port


@jitable
def parse_control_messages(control: Words, size: int) -> tuple[int, int]:
    """Return the GRO segment size and the kernel's timestamp in ns, each 0 if absent."""
    segment_size = timestamp_ns = word = 0
    while 8 * (word + 2) < size:
        if control[word + 1] == GRO_CONTROL_TYPE:
            segment_size = control[word + 2] & 0xFFFF
        elif control[word + 1] == TIMESTAMP_CONTROL_TYPE:
            timestamp_ns = control[word + 2] * 1_000_000_000 + control[word + 3]
        word += (control[word] + 7) // 8
    return segment_size, timestamp_ns


def get_row_pointers(array: np.ndarray) -> NDArray[np.int64]:
    return array.ctypes.data + np.arange(len(array)) * array.strides[0]


class MessageHeaders:
    """An array of `struct mmsghdr`, and the names and control buffers that they point to."""

    def __init__(self, count: int) -> None:
        self.names = np.zeros((count, 2), np.int64)
        self.controls = np.zeros((count, CONTROL_WORD_COUNT), np.int64)
        self.headers = np.zeros((count, 8), np.int64)
        self.headers[:, NAME] = get_row_pointers(self.names)
        self.headers[:, NAME_SIZE] = _SOCKET_ADDRESS_SIZE
        self.headers[:, CONTROL] = get_row_pointers(self.controls)
