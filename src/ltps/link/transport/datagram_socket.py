"""A UDP socket that carries encrypted bursts."""

import contextlib
import socket
import struct

from ltps.link.burst import PACKET_OVERHEAD
from ltps.link.interfaces import Address, PeerId
from ltps.link.transport import socket_abi as abi
from ltps.link.transport.cipher import create_key_context, verify_cipher
from ltps.link.transport.datagram_receiver import DatagramReceiver
from ltps.link.transport.datagram_sender import DatagramSender

DEFAULT_BUFFER_SIZE = 8 * 2**20
_SEND_TIMEOUT_US = 10_000
"""How long a full send buffer blocks the event loop before datagrams are dropped."""
_MEMORY_INFO = struct.Struct("9I")


class DatagramSocket:
    def __init__(
        self,
        secret: bytes,
        peer_id: PeerId,
        bind_address: Address,
        mtu: int,
        buffer_size: int = DEFAULT_BUFFER_SIZE,
    ) -> None:
        verify_cipher()
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        try:
            self._configure_socket(buffer_size)
            self._socket.bind(bind_address)
        except OSError:
            self._socket.close()
            raise
        self.address: Address = self._socket.getsockname()
        # The kernel charges each datagram its power-of-two allocation and a `struct sk_buff`.
        charged_size = 2 ** (mtu + 384).bit_length() + 256
        granted_size = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        self.receive_capacity = granted_size // charged_size
        descriptor, payload_size = self._socket.fileno(), mtu - PACKET_OVERHEAD
        key_context = create_key_context(secret, peer_id)
        uses_gso = self._try_option(abi.SOL_UDP, abi.UDP_SEGMENT, 0)
        self.sender = DatagramSender(descriptor, key_context, payload_size, uses_gso)
        self.receiver = DatagramReceiver(descriptor, key_context, payload_size)

    def wake(self) -> None:
        """End the current or next wait of `receiver`. Thread-safe."""
        self.receiver.wakeup.add_count(1)

    def get_overflow_count(self) -> int:
        """Return the number of packets that the kernel dropped at the full receive buffer."""
        with contextlib.suppress(OSError):
            data = self._socket.getsockopt(socket.SOL_SOCKET, abi.SO_MEMINFO, _MEMORY_INFO.size)
            return _MEMORY_INFO.unpack(data)[-1]
        return 0

    def start_threads(self) -> None:
        """Move encryption and system calls to one thread per direction."""
        self.sender.start_thread()
        self.receiver.start_thread()

    def close(self) -> None:
        self.sender.close()
        with contextlib.suppress(OSError):  # Fails with ENOTCONN, but wakes the reader thread.
            self._socket.shutdown(socket.SHUT_RD)
        self.receiver.close()
        self._socket.close()

    def _configure_socket(self, buffer_size: int) -> None:
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):  # Capped by net.core.{r,w}mem_max.
            self._socket.setsockopt(socket.SOL_SOCKET, option, buffer_size)
        timeout = struct.pack("2q", 0, _SEND_TIMEOUT_US)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, timeout)
        self._try_option(socket.SOL_SOCKET, abi.SO_TIMESTAMPNS, 1)
        self._try_option(abi.SOL_UDP, abi.UDP_GRO, 1)
        self._try_option(socket.IPPROTO_IP, abi.IP_MTU_DISCOVER, abi.IP_PMTUDISC_PROBE)

    def _try_option(self, level: int, option: int, value: int) -> bool:
        try:
            self._socket.setsockopt(level, option, value)
        except OSError:
            return False
        return True
