"""The channels between a relay and its workers: the simulator's counterpart of shared memory."""

from collections import deque
from collections.abc import Iterator
from typing import TYPE_CHECKING

import numpy as np

from ltps.link.flows import Payload

if TYPE_CHECKING:
    from ltps.simulation.process import SimulatedProcess

MAX_RECORD_COUNT = 16
"""Small, so that a paused reader blocks its writer."""


class SimulatedArena:
    """All memory is shared. It starts as NaN, which makes a missing write repeatable."""

    def allocate_payload(self, size: int) -> Payload:
        return np.full(size, 0xFF, np.uint8)

    def find_offset(self, payload: Payload) -> int:
        return 0


class SimulatedChannel:
    """One end of a channel. Records that are queued but not written are lost with the process."""

    def __init__(self, remote: "SimulatedProcess", incoming: deque, outgoing: deque) -> None:
        self.peer_id = remote.peer_id
        self._remote = remote
        self._incoming, self._outgoing = incoming, outgoing
        self._queue: deque[tuple[int, Payload]] = deque()
        self._needs_announcement = False

    @property
    def has_input(self) -> bool:
        return bool(self._incoming)

    def close_socket(self) -> None:
        self._queue.clear()

    def queue_payload(self, tag: int, payload: Payload) -> None:
        """As in shared memory, the reader would see a later write by the sender."""
        view = payload.view()
        view.flags.writeable = False
        self._queue.append((tag, view))

    def read_payloads(self) -> Iterator[tuple[int, Payload]]:
        self._needs_announcement |= len(self._incoming) == MAX_RECORD_COUNT
        while self._incoming:
            yield self._incoming.popleft()

    def send_descriptors(self) -> bool:
        while self._queue and len(self._outgoing) < MAX_RECORD_COUNT:
            self._outgoing.append(self._queue.popleft())
            self._needs_announcement = True
        if self._needs_announcement:
            self._needs_announcement = False
            self._remote.call_later(0, lambda _: None)
        return True


def connect_processes(worker: "SimulatedProcess", relay: "SimulatedProcess") -> None:
    requests: deque = deque()
    replies: deque = deque()
    worker.add_channel(SimulatedChannel(relay, replies, requests), relay)
    relay.add_channel(SimulatedChannel(worker, requests, replies), worker)
