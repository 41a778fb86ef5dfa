"""A launcher's last leader and a few servers, in memory that its host's processes share.

A new process knows only the coordinators' addresses. Behind a cut link, it needs a forwarder.
"""

import mmap
import struct
import zlib

import msgspec

from ltps.link.interfaces import Peer

_HEADER = struct.Struct("<II")
"""The size and the checksum of the data, which a reader may see half written."""
_SERVERS_PER_SITE = 2


def create_hint_memory() -> mmap.mmap:
    return mmap.mmap(-1, 2**16)


def select_forwarders(servers: list[Peer], offset: int) -> list[Peer]:
    """Return a few servers of each site. Hosts spread their traffic by different `offset`s."""
    sites: dict[str, list[Peer]] = {}
    for server in servers:
        sites.setdefault(server.site, []).append(server)
    indexes = range(offset, offset + _SERVERS_PER_SITE)
    return [peers[index % len(peers)] for peers in sites.values() for index in indexes]


def write_hint(memory: mmap.mmap, leader: Peer, forwarders: list[Peer]) -> None:
    data = msgspec.msgpack.encode([leader, *forwarders])
    if (size := _HEADER.size + len(data)) <= len(memory):
        memory[:size] = _HEADER.pack(len(data), zlib.crc32(data)) + data


def read_hint(memory: mmap.mmap) -> list[Peer]:
    """Return the leader and then the servers, or nothing."""
    size, checksum = _HEADER.unpack_from(memory)
    data = memory[_HEADER.size : _HEADER.size + size]
    is_valid = size and zlib.crc32(data) == checksum
    return msgspec.msgpack.decode(data, type=list[Peer]) if is_valid else []
