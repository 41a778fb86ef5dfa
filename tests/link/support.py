"""Messages, chunks and a recording node for the transport tests."""

import math

import numpy as np

from ltps.link.interfaces import ChunkBatch, Message, PeerId
from ltps.logs.base import Event


class NumberedMessage(Message, frozen=True):
    number: int
    data: bytes = b""


class Recorder:
    """A `Node` and an `EventSink` that keeps everything it is given."""

    def __init__(self) -> None:
        self.messages: list[Message] = []
        self.sources: list[PeerId] = []
        self.chunks: list[bytes] = []
        self.recovered_count = 0
        self.recovered_indices: list[int] = []
        self.events: list[Event] = []

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        self.sources.append(source)
        self.messages.append(message)

    def handle_chunks(self, source: PeerId, chunks: ChunkBatch, now: float) -> None:
        if chunks.is_recovered:
            self.recovered_count += len(chunks)
            self.recovered_indices += range(len(self.chunks), len(self.chunks) + len(chunks))
        self.chunks += list_chunks(chunks)

    def poll(self, now: float) -> float:
        return math.inf

    def emit(self, event: Event) -> None:
        self.events.append(event)

    def set_node_name(self, name: str) -> None:
        pass


def create_chunks(count: int, min_size: int = 1400, max_size: int = 1400) -> ChunkBatch:
    rng = np.random.default_rng(count)
    payloads = rng.integers(0, 256, (count, max_size), np.uint8)
    return ChunkBatch(payloads, rng.integers(min_size, max_size + 1, count, np.int32))


def list_chunks(chunks: ChunkBatch) -> list[bytes]:
    return [row[:size].tobytes() for row, size in zip(chunks.payloads, chunks.lengths, strict=True)]
