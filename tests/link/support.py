"""Messages, payloads and a recording node for the transport tests."""

import math

import numpy as np

from ltps.link.interfaces import Message, PeerId
from ltps.logs.base import Event


class NumberedMessage(Message, frozen=True):
    number: int
    data: bytes = b""


class Recorder:
    """A `Node` and an `EventSink` that keeps everything it is given."""

    def __init__(self) -> None:
        self.messages: list[Message] = []
        self.sources: list[PeerId] = []
        self.payloads: list[tuple[int, bytes]] = []
        self.received_size = 0
        self.events: list[Event] = []

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        self.sources.append(source)
        self.messages.append(message)
        self.received_size += len(message.data)

    def handle_payload(self, source, tag, payload, counts, now):
        self.payloads.append((tag, payload.tobytes()))
        self.received_size += len(payload)

    def poll(self, now: float) -> float:
        return math.inf

    def emit(self, event: Event) -> None:
        self.events.append(event)

    def set_node_name(self, name: str) -> None:
        pass


def create_payload(size, seed=0):
    return np.random.default_rng(seed).integers(0, 256, size, np.uint8)
