"""Parses, resolves and selects the UDP addresses of a host's processes."""

import contextlib
import errno
import ipaddress
import mmap
import random
import select
import socket
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from ltps.config.loading import ConfigError
from ltps.launcher.output import print_error
from ltps.link.interfaces import Address

LOOPBACK_HOST = "127.0.0.1"
STABLE_PORTS = range(2000, 16384)
"""Below the ephemeral ports, so that no socket takes a restarting coordinator's port."""


def _is_port(text: str) -> bool:
    return text.isascii() and text.isdigit() and 1 <= int(text) <= 65535


def parse_address(text: str, option: str) -> Address:
    host, _, port = text.strip().partition(":")
    if not host or not _is_port(port):
        raise ConfigError(f"{option}: expected HOST:PORT (a name or IPv4 address), got {text!r}")
    return host, int(port)


def parse_port_range(text: str) -> range:
    first, _, last = text.partition("-")
    if not (_is_port(first) and _is_port(last) and int(first) <= int(last)):
        raise ConfigError(f"--port-range: expected FIRST-LAST, as in 7000-7099, got {text!r}")
    return range(int(first), int(last) + 1)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def resolve_name(name: str) -> str:
    """Return the IPv4 address of `name`. Raises OSError."""
    try:
        return socket.gethostbyname(name)
    except socket.gaierror:
        host = socket.getaddrinfo(name, None, socket.AF_INET6)[0][4][0]
    message = f"this name has only an IPv6 address ({host}), and ltps requires IPv4"
    raise OSError(errno.EAFNOSUPPORT, message)


def resolve_address(
    address: Address, advertised_host: str | None = None, timeout_s: float = 0
) -> Address:
    """Return `address` with the IPv4 address that other hosts use for it. Raises OSError.

    `timeout_s` is how long to wait for another host to show which of several addresses that is.
    """
    name, port = address
    host = resolve_name(name)
    if not _is_loopback(host) or _is_loopback(name):
        return host, port
    # Many distributions map the machine's own name to 127.0.1.1.
    candidates = [advertised_host] if advertised_host else _list_external_hosts() or [host]
    if len(candidates) > 1 and timeout_s:
        if contacted_host := _wait_for_datagram(candidates, port, timeout_s):
            return contacted_host, port
        print_error(
            f"warning: {name} resolves to {host} here, and no host has sent to port {port} within "
            f"{timeout_s:g} s; using {candidates[0]}. If other hosts know {name} as "
            f"{' or '.join(candidates[1:])}, pass that as --advertise-address"
        )
    return candidates[0], port


def _list_external_hosts() -> list[str]:
    """Return the addresses of the interfaces that have routes, the default route's first."""
    routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
    addresses = psutil.net_if_addrs()
    hosts = (
        address.address
        for interface, *_ in sorted(routes, key=lambda route: route[1] != "00000000")
        for address in addresses.get(interface, [])
        if address.family == socket.AF_INET and not _is_loopback(address.address)
    )
    return list(dict.fromkeys(hosts))


def _wait_for_datagram(hosts: list[str], port: int, timeout_s: float) -> str | None:
    """Return the first of `hosts` on which another machine's datagram arrives at `port`."""
    deadline = time.monotonic() + timeout_s
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in hosts]
        for listener, host in zip(sockets, hosts, strict=True):
            try:
                listener.bind((host, port))
            except OSError:  # Another coordinator on this machine has selected the address.
                return host
        while (remaining_s := deadline - time.monotonic()) > 0:
            for listener in select.select(sockets, [], [], remaining_s)[0]:
                if listener.recvfrom(1)[1][0] not in hosts:
                    return listener.getsockname()[0]
    return None


def find_source_host(destination: Address) -> str:
    """Return the local address that routes to `destination`. Sends nothing; raises OSError."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect(destination)
        return probe.getsockname()[0]


def get_bind_error(address: Address) -> OSError | None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        try:
            probe.bind(address)
        except OSError as error:
            return error
    return None


def _reserve_port(address: Address) -> bool:
    """Bind an abstract Unix socket, whose name belongs to the network namespace as a port does."""
    with socket.socket(socket.AF_UNIX) as reservation:
        try:
            reservation.bind(f"\0ltps-port-{address[0]}:{address[1]}")
        except OSError:
            return False
        reservation.detach()  # The descriptor stays open until the process exits.
    return True


def find_free_port(host: str = LOOPBACK_HOST, ports: range = STABLE_PORTS) -> int:
    """Return an unbound UDP port that no other call returns until this process exits.

    A coordinator's port is unbound while its launcher loads the kernels, and while it restarts.
    """
    for port in random.SystemRandom().sample(ports, len(ports)):
        if get_bind_error((host, port)) is None and _reserve_port((host, port)):
            return port
    raise ConfigError(f"no free UDP port on {host} from {ports[0]} to {ports[-1]}")


class SharedAddresses(Sequence[Address]):
    """Addresses in shared memory, so that forked processes see the launcher's updates."""

    def __init__(self, addresses: Sequence[Address]) -> None:
        self._ports = [port for _, port in addresses]
        self._hosts = memoryview(mmap.mmap(-1, 4 * len(addresses))).cast("I")
        for index, (host, _) in enumerate(addresses):
            self.set_host(index, host)

    def __len__(self) -> int:
        return len(self._ports)

    def __getitem__(self, index: Any) -> Any:
        return socket.inet_ntoa(self._hosts[index].to_bytes(4)), self._ports[index]

    def set_host(self, index: int, host: str) -> None:
        self._hosts[index] = int.from_bytes(socket.inet_aton(host))
