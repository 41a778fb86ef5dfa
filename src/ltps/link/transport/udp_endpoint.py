"""An endpoint on a UDP socket."""

import contextlib
import functools
import math
import os
import select
import socket
import struct
import threading
import time

import numpy as np
import psutil

from ltps.config.schema import JobConfig
from ltps.link.endpoint import Endpoint
from ltps.link.interfaces import Address, Node, Peer
from ltps.link.native import verify_cipher
from ltps.link.protocol import state, wire
from ltps.link.transport import socket_abi as abi
from ltps.link.transport import socket_kernel
from ltps.link.transport.delay_queue import create_delay_queue, grow_delay_queue
from ltps.link.transport.event_counter import NO_DESCRIPTOR, EventCounter, wait_for_count
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.socket_kernel import INPUT_MESSAGE_COUNT, INPUT_MESSAGE_SIZE
from ltps.logs.base import EventSink
from ltps.logs.link_events import TransportCounters

DEFAULT_BUFFER_SIZE = 8 * 2**20
_SEND_TIMEOUT_US = 10_000
"""How long a full send buffer blocks the event loop before datagrams are dropped."""
_MEMORY_INFO = struct.Struct("9I")
_RESOLUTION_INTERVAL_S = 0.2
_UNBATCHED_PEER_COUNT = 32
_BATCH_INTERVAL_PER_PEER_S, _MAX_BATCH_INTERVAL_S = 20e-6, 0.02
_MIN_BACKLOG_S = 0.2
"""A socket that stays non-empty for this long has a backlog rather than a burst."""
_UNKNOWN_COORDINATOR = Peer(wire.UNKNOWN_PEER_ID, ("", 0), "coordinator", -1, "")

_resolve_address = functools.lru_cache(maxsize=16384)(abi.pack_address)


def _list_interface_mtus(host: str) -> list[int]:
    """Return the MTUs of the interfaces that have the address `host`."""
    addresses = psutil.net_if_addrs()
    return [
        statistics.mtu
        for name, statistics in psutil.net_if_stats().items()
        if any(address.address == host for address in addresses.get(name, ()))
    ]


def _try_option(udp_socket: socket.socket, level: int, option: int, value: int) -> bool:
    try:
        udp_socket.setsockopt(level, option, value)
    except OSError:
        return False
    return True


def _configure_socket(udp_socket: socket.socket, buffer_size: int) -> bool:
    """Return whether the socket supports GSO."""
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):  # Capped by net.core.{r,w}mem_max.
        udp_socket.setsockopt(socket.SOL_SOCKET, option, buffer_size)
    timeout = struct.pack("2q", 0, _SEND_TIMEOUT_US)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, timeout)
    _try_option(udp_socket, socket.SOL_SOCKET, abi.SO_TIMESTAMPNS, 1)
    _try_option(udp_socket, abi.SOL_UDP, abi.UDP_GRO, 1)
    _try_option(udp_socket, socket.IPPROTO_IP, abi.IP_MTU_DISCOVER, abi.IP_PMTUDISC_PROBE)
    return _try_option(udp_socket, abi.SOL_UDP, abi.UDP_SEGMENT, 0)


def _open_socket(address: Address, buffer_size: int) -> tuple[socket.socket, bool]:
    """Return the socket, and whether it supports GSO."""
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    try:
        uses_gso = _configure_socket(udp_socket, buffer_size)
        udp_socket.bind(address)
    except OSError:
        udp_socket.close()
        raise
    return udp_socket, uses_gso


class UdpEndpoint(Endpoint):
    def __init__(
        self,
        config: JobConfig,
        secret: bytes,
        bind_address: Address,
        events: EventSink,
        faults: FaultInjector,
        buffer_size: int,
    ) -> None:
        verify_cipher()
        self._socket, uses_gso = _open_socket(bind_address, buffer_size)
        self._buffer_size = buffer_size
        self.address: Address = self._socket.getsockname()
        mtu = min([config.transport.mtu, *_list_interface_mtus(self.address[0])])
        # The kernel charges a datagram up to about twice its size, and keeps charging up to a
        # quarter of the buffer for datagrams that were read.
        capacity = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) * 3 // 8
        super().__init__(config, secret, os.urandom(16), events, capacity, mtu)
        self.wakeup = EventCounter()
        """Adding to it ends the current or next wait of `exchange_datagrams`. Thread-safe."""
        self.is_batching = False
        """Whether input from many peers may wait: a wake-up costs more than a datagram."""
        self._backlog_start_time, self._input_poll = math.inf, select.poll()
        self._input_poll.register(self._socket, select.POLLIN)
        self._faults = faults
        self._revisions: tuple[int, int] | None = None
        """Of the connections and of the fault rules, when the fault paths were set."""
        self._resolution_time = math.inf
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
        self._io, self._io_address = records[0], records.ctypes.data
        self._idle_s, self._start_time = records["idle_s"], time.monotonic()
        self._io.descriptors[:], self._io.uses_gso = self._socket.fileno(), uses_gso
        self._source_sockets: dict[int, socket.socket] = {0: self._socket}
        """By port index."""
        self._io.wakeup_descriptor = self.wakeup.descriptor
        self._io.input_headers = self._input.headers.ctypes.data
        self._io.output_headers = self._output.headers.ctypes.data
        self._may_use_thread = False
        self._thread: threading.Thread | None = None
        self._thread_wakeup = EventCounter()

    def enable_thread(self) -> None:
        """Run the socket on a thread, except under fault rules, whose arrays Python replaces."""
        self._may_use_thread, self._revisions = True, None

    def stop_thread(self) -> None:
        """The next `exchange_datagrams` may start it again."""
        if self._thread:
            self._io.loop_descriptor = NO_DESCRIPTOR
            self._thread_wakeup.add_count(1)
            self._thread.join()
            self._thread = self._revisions = None
            self._core.thread_wakeup, self._core.is_thread_waiting = NO_DESCRIPTOR, False
            self._io.wakeup_descriptor = self.wakeup.descriptor

    def exchange_datagrams(self, node: Node, timer: float) -> float:
        """Send, wait for input until `timer`, and pass it to `node`. Return when the wait ended."""
        timer = min(timer, self._router.poll(time.monotonic()))
        if self._revisions != (revisions := (self._revision, self._faults.revision)):
            self._apply_fault_rules()
            self._revisions = revisions
        timer = 0.0 if self._inputs else timer
        if self._thread:
            start_time = time.monotonic()
            wait_for_count(self.wakeup.descriptor, timer - start_time)
            now = time.monotonic()
            self._idle_s[0] += now - start_time
        else:
            now = self._run_socket(timer)
        if now >= self._resolution_time:
            self._resolve_addresses()
        self.busy_time = now - self._start_time - self._idle_s.item()
        self.deliver_inputs(node, now)
        return now

    def collect_counters(self) -> TransportCounters:
        counters = super().collect_counters()
        counters.send_error_count = int(self._io.send_error_count)
        counters.fault_counts = dict(self._faults.counts)
        return counters

    def close(self) -> None:
        self.stop_thread()
        super().close()
        for udp_socket in self._source_sockets.values():
            udp_socket.close()

    def open_port(self, port_index: int) -> None:
        """If the host has no free port or descriptor, `port_index` stands for the first port."""
        if port_index not in self._source_sockets:
            with contextlib.suppress(OSError):
                udp_socket, _ = _open_socket((self.address[0], 0), self._buffer_size)
                self._source_sockets[port_index] = udp_socket
                self._io.descriptors[port_index] = udp_socket.fileno()

    def _run_socket(self, timer: float) -> float:
        start_time = time.monotonic()
        while True:
            arguments = self._address, self._io_address, self._faults.arrays, self._delayed, timer
            now, is_queue_full = socket_kernel.run_socket(*arguments)
            if not is_queue_full:
                break
            self._delayed, timer = grow_delay_queue(self._delayed), 0.0
        if self.is_batching:
            interval_s = (len(self._remotes) - _UNBATCHED_PEER_COUNT) * _BATCH_INTERVAL_PER_PEER_S
            self._io.result_time = now + min(interval_s, _MAX_BATCH_INTERVAL_S)
            self._update_backlog(start_time, now)
        return now

    def _update_backlog(self, read_time: float, now: float) -> None:
        """The kernel has been reading the socket since `read_time`."""
        has_input = self._io.empty_time < read_time and self._input_poll.poll(0)
        self._backlog_start_time = min(self._backlog_start_time, now) if has_input else math.inf
        self.is_backlogged = now > self._backlog_start_time + _MIN_BACKLOG_S

    def _apply_fault_rules(self) -> None:
        if len(self._faults.arrays.rules):
            self.stop_thread()
            self._set_fault_paths()
        elif self._may_use_thread and not self._thread:
            self._start_thread()

    def _set_fault_paths(self) -> None:
        """A discovery connection has the label of the coordinator that answered at its address."""
        source, coordinators = self.get_label(), {}
        for remote in self._remotes.values():
            label = remote.get_label()
            remote.connection["fault_path"] = self._faults.find_path(source, label)
            if label and label.role == "coordinator":
                coordinators[remote.connection["socket_address"]] = label
        for remote in self._discovery_remotes.values():
            label = coordinators.get(remote.connection["socket_address"], _UNKNOWN_COORDINATOR)
            remote.connection["fault_path"] = self._faults.find_path(source, label)

    def _start_thread(self) -> None:
        io, wakeup = self._io, self._thread_wakeup.descriptor
        io.loop_descriptor = self.wakeup.descriptor
        io.wakeup_descriptor = self._core.thread_wakeup = wakeup
        self._core.is_loop_notified = False
        arguments = self._address, self._io_address, FaultInjector().arrays, self._delayed, math.inf
        self._thread = threading.Thread(
            target=lambda: socket_kernel.run_socket(*arguments), name="ltps-socket", daemon=True
        )
        self._thread.start()

    def _resolve_addresses(self) -> None:
        self._resolution_time = math.inf
        for remote in self._remotes_by_connection.values():
            if not remote.connection["socket_address"]:
                remote.connection["socket_address"] = self._encode_address(remote.address)

    def _encode_address(self, address: Address) -> int:
        try:
            return _resolve_address(address)
        except OSError:
            self._resolution_time = time.monotonic() + _RESOLUTION_INTERVAL_S
            return 0

    def _decode_address(self, word: int) -> Address:
        return abi.unpack_address(word)

    def _count_overflows(self) -> int:
        with contextlib.suppress(OSError):
            data = self._socket.getsockopt(socket.SOL_SOCKET, abi.SO_MEMINFO, _MEMORY_INFO.size)
            return _MEMORY_INFO.unpack(data)[-1]
        return 0
