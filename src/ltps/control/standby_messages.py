"""The messages between a shard's owner and the server of its standby copy."""

import msgspec

from ltps.exchange.owner.history import VersionHistory
from ltps.exchange.wire.payloads import Array
from ltps.link.interfaces import Message


class RowImage(msgspec.Struct, frozen=True, array_like=True):
    """A standby copy keeps each row at the same index as the owner, so it needs no lookup."""

    store_name: str
    rows: Array
    columns: dict[str, Array]


class RoundEnd(msgspec.Struct, frozen=True, array_like=True):
    """The pieces up to this one give the copy `version` of `generation`."""

    generation: int
    version: int
    structures: dict[str, dict[str, int]]
    update_counts: list[int]
    """Of the tables."""
    history: VersionHistory


class StandbyData(Message, frozen=True):
    """A piece of a stream, whose first round has all rows and each later one the changed rows."""

    shard: int
    stream_number: int
    images: list[RowImage]
    end: RoundEnd | None = None
    shard_size: int | None = None
    """In bytes, in the stream's first piece."""


class StandbyDataAcknowledged(Message, frozen=True):
    shard: int
    stream_number: int
    is_accepted: bool
    """Otherwise the receiver has no copy of this stream, which the owner must start again."""
