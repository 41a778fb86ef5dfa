"""`Flows` on a second socket of the link's UDP port."""

import contextlib
import ctypes
import math
import socket
import struct
import threading
import time

import numpy as np

from ltps.config.schema import JobConfig
from ltps.flow import socket_kernel, state, wire
from ltps.flow.core import FlowCore
from ltps.flow.interfaces import PayloadHandler
from ltps.flow.socket_kernel import INPUT_MESSAGE_COUNT, INPUT_MESSAGE_SIZE
from ltps.link.burst import PACKET_OVERHEAD
from ltps.link.frames import TRAILER_SIZE
from ltps.link.interfaces import Peer
from ltps.link.transport import socket_abi as abi
from ltps.link.transport.datagram_socket import (
    DatagramSocket,
    configure_socket,
    read_overflow_count,
)
from ltps.link.transport.delay_queue import create_delay_queue, grow_delay_queue
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.io_thread import NO_DESCRIPTOR, EventCounter, wait_for_input
from ltps.logs.base import EventSink
from ltps.logs.link_events import TransportCounters

_SO_ATTACH_REUSEPORT_CBPF = 51
_LOAD_BYTE, _AND_CONSTANT, _RETURN_ACCUMULATOR = 0x30, 0x54, 0x16
_RESOLUTION_INTERVAL_S = 1.0


def _share_port(link_socket: socket.socket, flow_socket: socket.socket) -> None:
    """Bind `flow_socket` to the address of `link_socket`, and steer datagrams by their protocol.

    `link_socket` was bound without SO_REUSEPORT, so no other process has the port.
    """
    for each in (link_socket, flow_socket):
        each.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    flow_socket.bind(link_socket.getsockname())
    program = (_LOAD_BYTE, wire.PROTOCOL_BYTE_OFFSET), (_AND_CONSTANT, 1), (_RETURN_ACCUMULATOR, 0)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HxxI", *item) for item in program))
    option = struct.pack("HP", len(program), ctypes.addressof(code))
    flow_socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_REUSEPORT_CBPF, option)
    # GRO merges only packets of equal TTL, so it then keeps the two protocols apart.
    ttl = link_socket.getsockopt(socket.IPPROTO_IP, socket.IP_TTL)
    flow_socket.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, ttl ^ 1)


class FlowSocket(FlowCore):
    def __init__(
        self,
        config: JobConfig,
        secret: bytes,
        site: str,
        link: DatagramSocket,
        faults: FaultInjector,
        events: EventSink,
        buffer_size: int,
    ) -> None:
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        uses_gso = configure_socket(self._socket, buffer_size)
        _share_port(link.udp_socket, self._socket)
        # The kernel charges a datagram up to about twice its size.
        capacity = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 2
        super().__init__(config, secret, link.network.peer_id, site, events, capacity)
        self._network, self._faults = link.network, faults
        self._network.list_flow_backlog = self.list_backlogged_peers
        self._network.on_mtu_reduced = self._follow_link_mtu
        self._revisions: tuple[int, int] | None = None
        """Of the link's labels and of the fault rules, when the fault paths were set."""
        self._unresolved_peers: list[Peer] = []
        self._resolution_time = 0.0
        self._delayed = create_delay_queue(wire.MAX_CHUNK_SIZE + wire.DATAGRAM_OVERHEAD)
        self._input_buffers = np.empty((INPUT_MESSAGE_COUNT, INPUT_MESSAGE_SIZE), np.uint8)
        self._input_iovecs = np.full((INPUT_MESSAGE_COUNT, 2), INPUT_MESSAGE_SIZE, np.int64)
        self._input_iovecs[:, 0] = abi.get_row_pointers(self._input_buffers)
        self._input = abi.MessageHeaders(INPUT_MESSAGE_COUNT)
        self._input.headers[:, abi.IOVECS] = abi.get_row_pointers(self._input_iovecs)
        self._input.headers[:, abi.IOVEC_COUNT] = 1
        self._output = abi.MessageHeaders(state.MAX_OUTPUT_COUNT)
        self._output.controls[:, :2] = abi.SEGMENT_CONTROL_SIZE, abi.SEGMENT_CONTROL_TYPE
        records = socket_kernel.SocketState.create_array(1)
        self._io, self._io_address, self._idle_s = (
            records[0],
            records.ctypes.data,
            records["idle_s"],
        )
        self._io.descriptor, self._io.uses_gso = self._socket.fileno(), uses_gso
        self._descriptors = link.udp_socket.fileno(), link.wakeup.descriptor
        self._io.link_descriptor, self._io.wakeup_descriptor = self._descriptors
        self._may_use_thread = False
        self._thread: threading.Thread | None = None
        self._thread_wakeup = EventCounter()
        self._io.input_headers = self._input.headers.ctypes.data
        self._io.output_headers = self._output.headers.ctypes.data

    def add_peer(self, peer: Peer) -> None:
        remote = self._remotes.get(peer.peer_id)
        if not remote or remote.peer != peer:
            self._revisions = None
            with self._lock_records():
                super().add_peer(peer)
                self._resolve_peer(peer)

    def enable_thread(self) -> None:
        """Run the socket on a thread, except under fault rules, whose state the link shares."""
        self._may_use_thread, self._revisions = True, None

    def stop_thread(self) -> None:
        """The next `exchange_datagrams` may start it again."""
        if self._thread:
            self._io.loop_descriptor = NO_DESCRIPTOR
            self._thread_wakeup.add_count(1)
            self._thread.join()
            self._thread = self._revisions = None
            self._core.thread_wakeup, self._core.is_thread_waiting = NO_DESCRIPTOR, False
            self._io.link_descriptor, self._io.wakeup_descriptor = self._descriptors

    def exchange_datagrams(self, handler: PayloadHandler, timer: float) -> tuple[float, bool]:
        """Return when the wait ended, and whether the link's socket is readable."""
        if self._revisions != (revisions := (self._network.revision, self._faults.revision)):
            self._apply_fault_rules()
            self._revisions = revisions
        if self._thread:
            now, has_link_input = self._wait_for_thread(timer)
        else:
            arguments = self._faults.arrays, self._delayed, 0.0 if self._deliveries else timer
            now, has_link_input, is_queue_full = socket_kernel.run_flows(
                self._address, self._io_address, *arguments
            )
            if is_queue_full:
                self._delayed = grow_delay_queue(self._delayed)
        if self._unresolved_peers and now >= self._resolution_time:
            self._resolution_time = now + _RESOLUTION_INTERVAL_S
            peers, self._unresolved_peers = self._unresolved_peers, []
            for peer in peers:
                self._resolve_peer(peer)
        self.deliver_payloads(handler, now)
        return now, has_link_input

    def get_idle_time(self) -> float:
        """Return the seconds spent waiting for input."""
        return self._idle_s.item()

    def add_counters(self, counters: TransportCounters) -> None:
        super().add_counters(counters)
        counters.send_error_count += int(self._io.send_error_count)
        counters.socket_overflow_count += read_overflow_count(self._socket)

    def close(self) -> None:
        self.stop_thread()
        super().close()
        self._socket.close()

    def _apply_fault_rules(self) -> None:
        if len(self._faults.arrays.rules):
            self.stop_thread()
        source = self._network.get_peer_label(self._network.peer_id)
        for remote in self._remotes.values():
            remote.connection["fault_path"] = self._faults.find_path(source, remote.peer)
        if self._may_use_thread and not self._thread and not len(self._faults.arrays.rules):
            self._start_thread()

    def _start_thread(self) -> None:
        io, wakeup = self._io, self._thread_wakeup.descriptor
        io.link_descriptor, io.loop_descriptor = NO_DESCRIPTOR, io.wakeup_descriptor
        io.wakeup_descriptor = self._core.thread_wakeup = wakeup
        self._core.is_loop_notified = False
        arguments = FaultInjector().arrays, create_delay_queue(1), math.inf
        self._thread = threading.Thread(
            target=lambda: socket_kernel.run_flows(self._address, self._io_address, *arguments),
            name="ltps-flows",
            daemon=True,
        )
        self._thread.start()

    def _wait_for_thread(self, timer: float) -> tuple[float, bool]:
        self._collect_results()  # The link's kernel may have taken the thread's wake-up.
        start_time, (link_descriptor, wakeup) = time.monotonic(), self._descriptors
        timeout = 0.0 if self._deliveries else timer - start_time
        _, has_link_input = wait_for_input(wakeup, link_descriptor, timeout)
        now = time.monotonic()
        self._idle_s[0] += now - start_time
        return now, has_link_input

    def _verify_path(self, peer: Peer) -> None:
        self._network.add_peer(peer)
        self._network.repeat_path_probe(peer.peer_id)
        self._follow_link_mtu()

    def _follow_link_mtu(self) -> None:
        """The job adopts a lower MTU only after more steps, whose payloads must already fit."""
        mtu = self._network.get_chunk_size() + TRAILER_SIZE + PACKET_OVERHEAD
        if mtu < self._core.max_chunk_size + wire.PACKET_OVERHEAD:
            self.set_mtu(mtu)

    def _resolve_peer(self, peer: Peer) -> None:
        if remote := self._remotes.get(peer.peer_id):
            with contextlib.suppress(OSError):
                remote.connection["socket_address"] = abi.pack_address(peer.address)
                return
            self._unresolved_peers.append(peer)
