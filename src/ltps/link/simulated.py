"""An endpoint for a simulator, which carries its datagrams and supplies the time."""

from collections.abc import Callable

import numpy as np

from ltps.config.schema import JobConfig
from ltps.link.endpoint import Endpoint
from ltps.link.interfaces import Address, PeerId
from ltps.link.protocol import kernels
from ltps.link.remote import Remote
from ltps.logs.base import EventSink

STOCK_RECEIVE_CAPACITY = 184
"""Datagrams of 1,500 bytes that a socket holds with Linux's default `net.core.rmem_max`."""
_CHARGED_SIZE = 2304
"""Of such a datagram. The senders get half of the buffer."""
Run = tuple[Remote, list[bytes], int]
"""The next hop, UDP payloads, and the index of their source port."""


class SimulatedEndpoint(Endpoint):
    """Call `receive_datagrams`, `deliver_inputs`, `Node.poll` and `take_datagrams`, in a loop."""

    def __init__(
        self,
        config: JobConfig,
        peer_id: PeerId,
        events: EventSink,
        receive_capacity: int = STOCK_RECEIVE_CAPACITY,
        get_overflow_count: Callable[[], int] = lambda: 0,
    ) -> None:
        """`receive_capacity` is a number of datagrams."""
        capacity = receive_capacity * _CHARGED_SIZE // 2
        super().__init__(config, b"secret", peer_id, events, capacity, config.transport.mtu)
        self._get_overflow_count = get_overflow_count
        self._addresses: list[Address] = []
        self._address_words: dict[Address, int] = {}
        self._output = self._core["output"][["connection", "datagram_size", "port_index"]]
        self._output_count = self._table.records["output_count"]

    def take_datagrams(self, now: float) -> tuple[list[Run], float]:
        """Return the UDP payloads to send, and the time of the next call."""
        runs: list[Run] = []
        self._router.poll(now)
        timer, output = now, self._table.output_buffer.data
        while timer <= now:
            timer, offset = kernels.produce_datagrams(self._address, now), 0
            count = self._output_count.item()
            for address, size, port_index in self._output[:count].tolist():
                remote = self._remotes_by_connection[address]
                if not runs or runs[-1][0] is not remote or runs[-1][2] != port_index:
                    runs.append((remote, [], port_index))
                runs[-1][1].append(bytes(output[offset : offset + size]))
                offset += size
        self._collect_results()
        return runs, now if self._inputs else min(timer, self._router.timer)

    def receive_datagrams(
        self, datagrams: list[bytes], source: Address, arrival_time: float, now: float
    ) -> None:
        data, sizes = (
            np.frombuffer(bytearray().join(datagrams), np.uint8),
            list(map(len, datagrams)),
        )
        arguments = np.array(sizes, np.int64), self._encode_address(source), arrival_time, now
        kernels.consume_datagrams(self._address, data, *arguments)

    def _encode_address(self, address: Address) -> int:
        if address not in self._address_words:
            self._addresses.append(address)
            self._address_words[address] = len(self._addresses)
        return self._address_words[address]

    def _decode_address(self, word: int) -> Address:
        return self._addresses[word - 1]

    def _count_overflows(self) -> int:
        return self._get_overflow_count()
