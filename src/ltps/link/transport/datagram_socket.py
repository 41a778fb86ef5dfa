"""A UDP socket, and the endpoint whose encrypted datagrams it carries."""

import contextlib
import math
import os
import socket
import struct

import psutil

from ltps.config.schema import JobConfig
from ltps.link.burst import PACKET_OVERHEAD, Kind, count_units
from ltps.link.endpoint import Endpoint
from ltps.link.interfaces import Address, Node
from ltps.link.transport import io_kernel, socket_reader
from ltps.link.transport import socket_abi as abi
from ltps.link.transport.cipher import create_key_context, verify_cipher
from ltps.link.transport.datagram_receiver import create_receiver, run_reader
from ltps.link.transport.datagram_sender import create_ring, run_sender
from ltps.link.transport.delay_queue import create_delay_queue, grow_delay_queue
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.io_thread import TIMEOUT_S, EventCounter, IoThread, wait_for_count
from ltps.link.transport.routes import RouteTable
from ltps.logs.base import EventSink

DEFAULT_BUFFER_SIZE = 8 * 2**20
_SEND_TIMEOUT_US = 10_000
"""How long a full send buffer blocks the event loop before datagrams are dropped."""
_MEMORY_INFO = struct.Struct("9I")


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


def configure_socket(udp_socket: socket.socket, buffer_size: int) -> bool:
    """Return whether the socket supports GSO."""
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):  # Capped by net.core.{r,w}mem_max.
        udp_socket.setsockopt(socket.SOL_SOCKET, option, buffer_size)
    timeout = struct.pack("2q", 0, _SEND_TIMEOUT_US)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, timeout)
    _try_option(udp_socket, socket.SOL_SOCKET, abi.SO_TIMESTAMPNS, 1)
    _try_option(udp_socket, abi.SOL_UDP, abi.UDP_GRO, 1)
    _try_option(udp_socket, socket.IPPROTO_IP, abi.IP_MTU_DISCOVER, abi.IP_PMTUDISC_PROBE)
    return _try_option(udp_socket, abi.SOL_UDP, abi.UDP_SEGMENT, 0)


def read_overflow_count(udp_socket: socket.socket) -> int:
    """Return the number of packets that the kernel dropped at the full receive buffer."""
    with contextlib.suppress(OSError):
        data = udp_socket.getsockopt(socket.SOL_SOCKET, abi.SO_MEMINFO, _MEMORY_INFO.size)
        return _MEMORY_INFO.unpack(data)[-1]
    return 0


class DatagramSocket:
    def __init__(
        self,
        config: JobConfig,
        secret: bytes,
        bind_address: Address,
        events: EventSink,
        buffer_size: int = DEFAULT_BUFFER_SIZE,
    ) -> None:
        verify_cipher()
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        try:
            uses_gso = configure_socket(self._socket, buffer_size)
            self._socket.bind(bind_address)
        except OSError:
            self._socket.close()
            raise
        self.address: Address = self._socket.getsockname()
        mtu = min([config.transport.mtu, *_list_interface_mtus(self.address[0])])
        # The kernel charges each datagram its power-of-two allocation and a `struct sk_buff`.
        charged_size = 2 ** (mtu + 384).bit_length() + 256
        granted_size = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        peer_id, payload_size = os.urandom(16), mtu - PACKET_OVERHEAD
        capacity = granted_size // charged_size * count_units(payload_size)
        self.network = Endpoint(config, peer_id, events, capacity, self.get_overflow_count, mtu)
        self.wakeup = EventCounter()
        """Adding to it ends the current or next wait of `exchange_datagrams`. Thread-safe."""
        descriptor = self._socket.fileno()
        key_context = create_key_context(secret, peer_id)
        # Only flows detect a path that drops GSO packets, and they then carry the steps.
        uses_gso = False
        self._ring = create_ring(descriptor, key_context, payload_size, uses_gso)
        self._receiver = create_receiver(
            socket_reader.create_buffers(key_context, payload_size),
            self.network.input_batch.arrays,
            descriptor,
            self.wakeup.descriptor,
        )
        self._table = RouteTable(key_context)
        self._delayed = create_delay_queue(self._ring.rows.shape[1])
        self._loop_state = io_kernel.LoopState.create_array(1)
        self._timer, self._revision = self._loop_state["timer"], 0
        self._sender: IoThread | None = None
        self._reader: IoThread | None = None

    def exchange_datagrams(self, node: Node, faults: FaultInjector, timer: float) -> float:
        """Send and receive until `node` should be polled. Return when the wait ended."""
        network, table, input_time = self.network, self._table, math.inf
        reason = io_kernel.CALLBACK_DUE
        while reason != io_kernel.NODE_DUE:
            if network.notify_empty_transfers():
                timer = 0.0
            table.update_routes(network, faults)
            network.has_new_output, self._revision = False, network.revision
            reason, count, now, network.busy_time = io_kernel.run_link(
                network.tables.arrays,
                self._loop_state,
                self._receiver,
                network.delivery_batch.arrays,
                network.output_batch.arrays,
                self._ring,
                table.routes,
                table.sources,
                faults.arrays,
                self._delayed,
                timer,
            )
            input_time, timer = min(input_time, now), 0.0
            if reason == io_kernel.SOURCES_UNKNOWN:
                self._add_sources(count)
                network.receive_batch(node, now)
            elif count:
                network.dispatch_notifications(count, node, now)
            if reason == io_kernel.DELAY_QUEUE_FULL:
                self._delayed = grow_delay_queue(self._delayed)
        return input_time

    @property
    def udp_socket(self) -> socket.socket:
        return self._socket

    def get_timer(self) -> float:
        """Return when `exchange_datagrams` is due, unless the socket becomes readable before."""
        is_due = self.network.has_new_output or self._revision != self.network.revision
        return 0.0 if is_due else self._timer.item()

    def set_quiet_interval(self, interval_s: float) -> None:
        """Let light input from many peers wait this long: a wake-up costs more than a datagram."""
        self._loop_state["quiet_interval"] = interval_s

    def get_rejected_count(self) -> int:
        return int(self._receiver.buffers[0][socket_reader.REJECTED_COUNT])

    def get_overflow_count(self) -> int:
        return read_overflow_count(self._socket)

    def start_sender_thread(self) -> None:
        """Move encryption and `sendmmsg` of all but small batches to a thread."""
        self._sender = IoThread("ltps-sender", self._ring.state[0], run_sender, self._ring)

    def start_reader_thread(self) -> None:
        """Move `recvmmsg` and decryption to a thread."""
        receiver, state = self._receiver, self._receiver.state[0]
        owned_rows = state.first_row, state.row_count
        self._reader = IoThread("ltps-receiver", state, run_reader, receiver, *owned_rows)
        self._ring.state["is_loop_busy"] = True
        self.network.set_ring_capacity(socket_reader.RING_SIZE)

    def wait_until_sent(self) -> None:
        state = self._ring.state[0]
        while state.unsent_count:
            state.unsent_count -= wait_for_count(state.freed_descriptor, TIMEOUT_S)

    def close(self) -> None:
        if sender := self._sender:
            sender.stop_thread(sender.filled_rows)
        if reader := self._reader:
            with contextlib.suppress(OSError):  # Fails with ENOTCONN, but wakes the reader thread.
                self._socket.shutdown(socket.SHUT_RD)
            reader.stop_thread(reader.freed_rows)
        self._socket.close()

    def _add_sources(self, burst_count: int) -> None:
        """Set the connections of the input batch's bursts, and create the missing ones."""
        batch, indices = self.network.input_batch, {}
        batch.burst_count = burst_count
        for position, source in enumerate(self._receiver.sources[:burst_count]):
            peer_id = source[: socket_reader.DESCRIPTOR].tobytes()
            address = abi.unpack_address(int(source[socket_reader.ADDRESS]))
            is_discovery = bool(batch.arrays.headers[position].kind == Kind.DISCOVERY)
            index = self.network.resolve_source(peer_id, address, is_discovery)
            batch.connection_indices[position] = index
            if not is_discovery:  # Until then, each datagram may correct the source's address.
                indices[peer_id] = index
        if indices:
            self._table.add_sources(indices)
