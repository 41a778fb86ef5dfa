"""Combines what a process sends to one peer, whatever the shards and roles behind it."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

import msgspec

from ltps.exchange.wire.chunked_messages import split_message
from ltps.exchange.wire.chunks import concatenate_chunks
from ltps.exchange.wire.messages import AnyMessage, Bundle
from ltps.link.interfaces import ChunkBatch, Network, PeerId, Priority

MAX_COPIED_SIZE = 350_000
"""A larger batch costs more to copy than to send as a transfer of its own."""
Callback = Callable[[], None]


class Outbox:
    def __init__(
        self, network: Network, generation: int, chunk_size: int, uses_parity: bool
    ) -> None:
        self.epoch = 0
        self.local_items: list[Bundle | ChunkBatch] = []
        """What this process has sent to itself. The owner delivers it."""
        self._network = network
        self._generation = generation
        self._chunk_size = chunk_size
        self._uses_parity = uses_parity
        self._serials: dict[PeerId, Iterator[int]] = defaultdict(itertools.count)
        self._encoder, self._buffer = msgspec.msgpack.Encoder(), bytearray()
        self._messages: dict[PeerId, list[AnyMessage]] = defaultdict(list)
        self._transfers: dict[
            tuple[PeerId, Priority, bool], tuple[list[ChunkBatch], list[Callback]]
        ] = defaultdict(lambda: ([], []))

    def add_message(self, peer_id: PeerId, message: AnyMessage) -> None:
        self._messages[peer_id].append(message)

    def add_chunked_message(self, peer_id: PeerId, message: AnyMessage, priority: Priority) -> None:
        self._encoder.encode_into(message, self._buffer)
        serial = next(self._serials[peer_id])
        chunks = split_message(self._buffer, self._generation, serial, self._chunk_size)
        # Rows take longer to forward than the dense chunks that share their transfer.
        self.add_chunks(peer_id, chunks, priority, is_first=True)

    def add_chunks(
        self,
        peer_id: PeerId,
        chunks: ChunkBatch,
        priority: Priority,
        repair: bool = True,
        on_sent: Callback | None = None,
        is_first: bool = False,
    ) -> None:
        """Like `Network.send_chunks`. With `is_first`, `chunks` precede the pending ones."""
        batches, callbacks = self._transfers[peer_id, priority, repair]
        batches.insert(0 if is_first else len(batches), chunks)
        if on_sent:
            callbacks.append(on_sent)

    def send_pending(self) -> None:
        """Send one bundle per peer, and one transfer per peer and class of traffic."""
        self._send_bundles()
        transfers = list(self._transfers.items())
        self._transfers.clear()
        for (peer_id, priority, repair), (batches, callbacks) in transfers:
            if peer_id == self._network.peer_id:
                self.local_items += batches
                self._run_callbacks(callbacks)
                continue
            count = len(batches)
            if count > 1 and sum(item.payloads.size for item in batches) <= MAX_COPIED_SIZE * count:
                batches = [concatenate_chunks(batches)]
            on_sent = functools.partial(self._run_callbacks, callbacks) if callbacks else None
            # Retransmission needs fewer bytes than parity, and a prefetch has time for it.
            protect = self._uses_parity and priority != Priority.ROWS
            for number, chunks in enumerate(batches, 1):
                callback = on_sent if number == len(batches) else None
                self._network.send_chunks(
                    peer_id, chunks, priority, repair=repair, protect=protect, on_sent=callback
                )

    def _send_bundles(self) -> None:
        for peer_id, messages in self._messages.items():
            bundle = Bundle(self._generation, self.epoch, messages)
            if peer_id == self._network.peer_id:
                self.local_items.append(bundle)
            else:
                self._network.send_message(peer_id, bundle, Priority.PARAMETERS)
        self._messages.clear()

    def _run_callbacks(self, callbacks: list[Callback]) -> None:
        for callback in callbacks:
            callback()
        self.send_pending()
