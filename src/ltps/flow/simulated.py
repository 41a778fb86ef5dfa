"""`Flows` for a simulator, which carries its datagrams and supplies the time."""

import numpy as np

from ltps.flow import core_kernels
from ltps.flow.core import FlowCore
from ltps.flow.interfaces import PayloadHandler
from ltps.link.interfaces import Peer


class SimulatedFlows(FlowCore):
    """Call `take_datagrams` after every input and `Node.poll`, and at the time that it returns."""

    def take_datagrams(self, now: float) -> tuple[list[tuple[Peer, list[bytes]]], float]:
        """Return the UDP payloads to send, in runs for one peer, and the time of the next call."""
        runs: list[tuple[Peer, list[bytes]]] = []
        timer, core, output = now, self._core, self._output_buffer.data
        while timer <= now:
            timer, offset = core_kernels.produce_datagrams(self._address, now), 0
            rows = core["output"][: core["output_count"]]
            for address, size in zip(
                rows["connection"].tolist(), rows["datagram_size"].tolist(), strict=True
            ):
                peer = self._remotes_by_address[address].peer
                if not runs or runs[-1][0] is not peer:
                    runs.append((peer, []))
                runs[-1][1].append(bytes(output[offset : offset + size]))
                offset += size
        self._collect_results()
        return runs, timer

    def receive_datagrams(
        self,
        datagrams: list[bytes],
        handler: PayloadHandler,
        now: float,
        arrival_time: float | None = None,
    ) -> int:
        """Pass the payloads that `datagrams` complete to `handler`, and return their number."""
        times = now if arrival_time is None else arrival_time, now
        for datagram in datagrams:
            core_kernels.consume_datagram(self._address, np.frombuffer(datagram, np.uint8), *times)
            self._collect_results()
        return self.deliver_payloads(handler, now)
