"""Forwards datagrams to a loopback address, so that a test can cut one host off from it."""

import contextlib
import select
import socket
import threading

from ltps.launcher.addresses import LOOPBACK_HOST, parse_address

NO_DETOURS = {"transport.reroute": False}
"""Required for a cut, since the host would otherwise reach the address through a server."""


class UdpProxy:
    def __init__(self, target: str) -> None:
        self.is_blocked = False
        self._target = parse_address(target, "target")
        self._listener = socket.socket(type=socket.SOCK_DGRAM)
        self._listener.bind((LOOPBACK_HOST, 0))
        self.address = f"{LOOPBACK_HOST}:{self._listener.getsockname()[1]}"
        self._upstreams: dict[tuple[str, int], socket.socket] = {}
        self._is_closed = False
        self._thread = threading.Thread(target=self._forward_datagrams)

    def __enter__(self) -> "UdpProxy":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_closed = True
        self._thread.join()
        for item in self._listener, *self._upstreams.values():
            item.close()

    def _forward_datagrams(self) -> None:
        while not self._is_closed:
            clients = {upstream: client for client, upstream in self._upstreams.items()}
            for ready in select.select([self._listener, *clients], [], [], 0.05)[0]:
                with contextlib.suppress(ConnectionRefusedError):
                    data, source = ready.recvfrom(1 << 16)
                    if self.is_blocked:
                        continue
                    if ready is self._listener:
                        self._get_upstream(source).send(data)
                    else:
                        self._listener.sendto(data, clients[ready])

    def _get_upstream(self, client: tuple[str, int]) -> socket.socket:
        if client not in self._upstreams:
            self._upstreams[client] = socket.socket(type=socket.SOCK_DGRAM)
            self._upstreams[client].connect(self._target)
        return self._upstreams[client]
