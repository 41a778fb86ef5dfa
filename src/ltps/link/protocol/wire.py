"""The wire format, which docs/wire-protocol.md describes.

A datagram has a header of three little-endian words, a body of whole words, and an AEGIS-128L tag.
"""

import hashlib
import struct

from ltps.link.compilation import Words, jitable
from ltps.link.interfaces import PeerId
from ltps.link.protocol.erasure_code import MAX_GROUP_SIZE

IP_UDP_HEADER_SIZE = 28
HEADER_SIZE = 24
TAG_SIZE = 32
DATAGRAM_OVERHEAD = HEADER_SIZE + TAG_SIZE
PACKET_OVERHEAD = IP_UDP_HEADER_SIZE + DATAGRAM_OVERHEAD
"""The size of an IP packet minus the size of its body."""
BASE_MTU = 1500
MAX_CHUNK_SIZE = (9000 - PACKET_OVERHEAD) // 8 * 8
MAX_PAYLOAD_SIZE = 10**9
"""Its symbol indices fit in 22 bits at the smallest MTU."""
MAX_GSO_SIZE, MAX_GSO_SEGMENT_COUNT = 65507, 64
GROUP_SIZE = MAX_GROUP_SIZE
SLOT_COUNT = 256
PORT_COUNT = 5
"""The source ports of a process."""
UNKNOWN_PEER_ID = bytes(16)
"""The destination in the key of a discovery datagram."""

# The header's first word. A symbol has the code of its sender's rate in place of a byte of the id.
SOURCE_MASK, RATE_SHIFT = 2**24 - 1, 24

# The descriptor, which is the header's third word.
LOW_BITS = 2**32 - 1
SIZE_MASK = 2**30 - 1
PHASE_FLAG, ACK_REQUEST_FLAG, CONTROL_FLAG, REPAIR_FLAG = 1 << 30, 1 << 31, 1 << 40, 1 << 41
SLOT_SHIFT, INDEX_SHIFT = 32, 42
INDEX_MASK = 2**22 - 1
ACK, PROBE, MTU_PROBE, UNRELIABLE, DISCOVERY, SYMBOL = range(6)
"""The kinds of datagrams. All but `SYMBOL` have `CONTROL_FLAG`, and the kind in the slot's bits."""
ACK_DESCRIPTOR = CONTROL_FLAG | ACK << SLOT_SHIFT
CONTROL_HEADER = struct.Struct("<4sI12sB")
"""The source id's first bytes, the packet number, the id's other bytes, and the kind."""

# The body of an acknowledgment.
ARRIVAL_WORD, RECEIVER_WORD, BITMAP_WORD = range(3)
MAX_BITMAP_WORD_COUNT = 56
"""An acknowledgment fits in the smallest MTU."""
MEAN_CODE_SCALE, MEAN_CODE_MASK = 16, 2**12 - 1
"""The senders' mean rate replaces the lowest bits of the arrival time."""
MAX_HOLD_US, MAX_SENDER_COUNT = 2**24 - 1, 2**16 - 1
SENDER_COUNT_SHIFT, BUDGET_SHIFT = 24, 40


def derive_key(secret: bytes, source: PeerId, destination: PeerId) -> bytes:
    data = source + destination + secret
    return hashlib.blake2b(data, digest_size=16, person=b"ltps datagram v2").digest()


def split_peer_id(peer_id: PeerId) -> tuple[int, int, int]:
    """Return the parts that the three words of a control datagram's header hold."""
    return struct.unpack("<IqI", peer_id)


@jitable
def get_kind(descriptor: int) -> int:
    return descriptor >> SLOT_SHIFT & 0xFF if descriptor & CONTROL_FLAG else SYMBOL


@jitable
def replace_source_word(header: Words, word: int) -> None:
    header[0] = header[0] & ~SOURCE_MASK | word


@jitable
def get_body_size(mtu: int) -> int:
    """Return the largest body in an IP packet of at most `mtu` bytes."""
    return (mtu - PACKET_OVERHEAD) // 8 * 8


@jitable
def expand_number(low_bits: int, highest: int) -> int:
    """Return the packet number nearest to `highest` that has these low 32 bits."""
    return highest + ((low_bits - highest + 2**31) & LOW_BITS) - 2**31


@jitable
def divide_up(dividend: int, divisor: int) -> int:
    return (dividend + divisor - 1) // divisor
