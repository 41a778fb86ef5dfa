"""The wire format: a 24-byte header, a body of whole 64-bit words, and a 32-byte AEGIS-128L tag.

The header is authenticated and the body is also encrypted. Words are little-endian.

|Word|Bits|Field|
|-|-|-|
|0|0-31|The first four bytes of the source's peer id|
|0|32-63|The low bits of the packet number. Acknowledgments have their own sequence|
|1|0-62|The payload's tag; in an acknowledgment, the highest packet number received|
|2|0-29|The payload's size; 0 in a probe or an acknowledgment|
|2|30|The phase, which is 1 for the first payload of a slot, and then alternates|
|2|31|Requests an immediate acknowledgment|
|2|32-39|The slot, which the sender reuses once the payload is complete|
|2|40|Always 1. In a datagram of `ltps.link` it is 0, as bit 40 of the packet number|
|2|41|Set in a chunk that was sent before|
|2|42-63|The symbol index; 0 in a probe, and 1 in an acknowledgment|

Each direction between two incarnations has its own key. The nonce is the whole packet number,
followed by a word that is 1 for an acknowledgment. A repair has a new packet number.

A symbol is a chunk or parity. All symbols of a payload have the size of the body, and the last
chunk is padded. Chunks form groups of 64, and the index of parity j of group g is
`chunk_count + 64 * g + j`. If the MTU falls, the sender starts an incomplete payload again with
smaller chunks, in the same slot and phase. A probe has no body, and only elicits an acknowledgment.

|Word of an acknowledgment's body|Field|
|-|-|
|0|The arrival time of the highest packet, in ns of the receiver's clock|
|1|Bits 0-23: µs since then. 24-39: the receiver's number of senders. 40-62: its KiB for each|
|2 + i|Bit b is set if packet `64 * (highest // 64 - i) + b` has arrived|
"""

import hashlib

from ltps.link.burst import IP_UDP_HEADER_SIZE, TAG_SIZE
from ltps.link.compilation import jitable
from ltps.link.erasure_code import MAX_GROUP_SIZE
from ltps.link.interfaces import PeerId

HEADER_SIZE = 24
DATAGRAM_OVERHEAD = HEADER_SIZE + TAG_SIZE
PACKET_OVERHEAD = IP_UDP_HEADER_SIZE + DATAGRAM_OVERHEAD
MAX_CHUNK_SIZE = (9000 - PACKET_OVERHEAD) // 8 * 8
MAX_PAYLOAD_SIZE = 10**9
"""Its symbol indices fit in 22 bits at the smallest MTU."""
GROUP_SIZE = MAX_GROUP_SIZE
SLOT_COUNT = 256

LOW_BITS = 2**32 - 1
SIZE_MASK = 2**30 - 1
PHASE_FLAG, ACK_REQUEST_FLAG, PROTOCOL_FLAG, REPAIR_FLAG = 1 << 30, 1 << 31, 1 << 40, 1 << 41
SLOT_SHIFT, INDEX_SHIFT = 32, 42
INDEX_MASK = 2**22 - 1
PROTOCOL_BYTE_OFFSET = 21
"""Of the byte whose lowest bit is `PROTOCOL_FLAG`."""
PROBE_DESCRIPTOR = PROTOCOL_FLAG | ACK_REQUEST_FLAG
ACK_DESCRIPTOR = PROTOCOL_FLAG | 1 << INDEX_SHIFT

ARRIVAL_WORD, RECEIVER_WORD, BITMAP_WORD = range(3)
MAX_BITMAP_WORD_COUNT = 56
"""An acknowledgment fits in the smallest MTU."""
MAX_HOLD_US, MAX_SENDER_COUNT = 2**24 - 1, 2**16 - 1
SENDER_COUNT_SHIFT, BUDGET_SHIFT = 24, 40


def derive_key(secret: bytes, source: PeerId, destination: PeerId) -> bytes:
    data = source + destination + secret
    return hashlib.blake2b(data, digest_size=16, person=b"ltps flow v1").digest()


def get_source_word(peer_id: PeerId) -> int:
    return int.from_bytes(peer_id[:4], "little")


@jitable
def expand_number(low_bits: int, highest: int) -> int:
    """Return the packet number nearest to `highest` that has these low 32 bits."""
    return highest + ((low_bits - highest + 2**31) & LOW_BITS) - 2**31


@jitable
def divide_up(dividend: int, divisor: int) -> int:
    return (dividend + divisor - 1) // divisor
