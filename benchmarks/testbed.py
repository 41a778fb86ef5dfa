"""Multi-site network testbed with random loss per wire packet.

Requires root, iproute2, nftables and ethtool. Every host and every site router
is a network namespace; none has a default route or a link to the initial
namespace. Host i is in site i % sites, and the routers form a full mesh.

Design constraints:
* Segmentation offloads are disabled on every veth, so TCP and UDP_SEGMENT
  buffers are split into MTU-sized packets before they reach a router.
* Packets are dropped once, in the destination site's router. A drop inside the
  sender's namespace would be reported to the sending socket.
* Sites are routed, not bridged: IP input releases the packet from the sender's
  socket accounting, so a full router queue drops instead of blocking the sender.
"""

from __future__ import annotations

import dataclasses
import itertools
import json
import re
import subprocess
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

NETWORK_PREFIX = "10.200.0.0/13"
MAX_SITE_COUNT = 8
MAX_HOST_COUNT = 4096
ROUTER_MAC = "02:00:00:00:00:01"
HOST_MAC = "02:00:00:00:00:02"
HOST_TRANSMIT_BUFFER_KB = 16384
DISABLED_OFFLOADS = ("tso", "gso", "gro", "tx-udp-segmentation", "tx-gso-list")
HOST_COUNTER_NAMES = (
    "TcpOutSegs",
    "TcpRetransSegs",
    "TcpExtTCPTimeouts",
    "TcpExtTCPLossProbes",
    "TcpExtTCPSACKReorder",
    "UdpInDatagrams",
    "UdpRcvbufErrors",
)
TUNED_TCP_SYSCTLS = (
    "tcp_rto_min_us=1000",
    "tcp_rto_max_ms=1000",
    "tcp_thin_linear_timeouts=1",
    "tcp_slow_start_after_idle=0",
    "tcp_comp_sack_nr=0",
    "tcp_autocorking=0",
    "tcp_invalid_ratelimit=0",
)


class TestbedError(Exception):
    """A parameter is invalid or a system command failed."""


def run_command(command: Sequence[str], input_lines: Iterable[str] = ()) -> str:
    """Run command with input_lines on stdin and return its stdout."""
    input_text = "".join(f"{line}\n" for line in input_lines)
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise TestbedError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def run_in_namespace(namespace: str, command: str, input_lines: Iterable[str] = ()) -> str:
    return run_command(["ip", "netns", "exec", namespace, *command.split()], input_lines)


def list_namespaces(name: str) -> list[str]:
    pattern = rf"^({re.escape(name)}-(?:host|site)\d+)(?: |$)"
    return re.findall(pattern, run_command(["ip", "netns", "list"]), re.MULTILINE)


def create_namespace(namespace: str, forwarding: bool) -> None:
    run_command(["ip", "netns", "add", namespace])
    run_in_namespace(
        namespace,
        f"sysctl -qew net.ipv4.ip_forward={int(forwarding)} net.ipv6.conf.default.disable_ipv6=1"
        " net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0",
    )


def disable_offloads(namespace: str, device: str) -> None:
    features = " ".join(f"{feature} off" for feature in DISABLED_OFFLOADS)
    run_in_namespace(namespace, f"ethtool -K {device} {features}")


def limit_rate(namespace: str, device: str, rate_mbit: float, buffer_kb: int, mtu: int) -> None:
    """Attach a tail-drop tbf with a 1 ms token bucket; rate_mbit=0 means unlimited."""
    if rate_mbit:
        burst_bytes = max(3 * mtu, int(rate_mbit * 125))
        run_in_namespace(
            namespace,
            f"tc qdisc replace dev {device} root tbf rate {rate_mbit}mbit"
            f" burst {burst_bytes} limit {buffer_kb * 1024}",
        )


@dataclasses.dataclass(frozen=True)
class Testbed:
    """A topology; as a context manager, it creates and deletes its namespaces."""

    name: str
    host_count: int
    site_count: int = 3
    site_mbit: float = 0
    host_mbit: float = 0
    buffer_kb: int = 512
    mtu: int = 1500
    _loss_percent_by_address: dict[str, float] = dataclasses.field(default_factory=dict, init=False)

    def __enter__(self) -> Testbed:
        self.create_network()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.delete_network()

    def get_host_namespace(self, host: int) -> str:
        if not 0 <= host < self.host_count:
            raise TestbedError(f"host={host} must be in [0, {self.host_count - 1}]")
        return f"{self.name}-host{host}"

    def get_site_namespace(self, site: int) -> str:
        return f"{self.name}-site{site}"

    def get_address(self, host: int) -> str:
        return f"10.{200 + host % self.site_count}.{host // 250}.{host % 250 + 1}"

    def get_gateway(self, site: int) -> str:
        return f"10.{200 + site}.255.254"

    def get_host_route(self, host: int) -> str:
        """Return the `ip route` specification of the host's only route."""
        return f"{NETWORK_PREFIX} via {self.get_gateway(host % self.site_count)} dev eth0 onlink"

    def build_command(self, host: int, command: Sequence[str]) -> list[str]:
        return ["ip", "netns", "exec", self.get_host_namespace(host), *command]

    def create_network(self) -> None:
        """Create all namespaces and links; remove them again if a command fails."""
        if not re.fullmatch(r"[A-Za-z][A-Za-z0-9_]{0,31}", self.name):
            raise TestbedError(f"name={self.name!r} must match [A-Za-z][A-Za-z0-9_]{{0,31}}")
        if not 1 <= self.site_count <= MAX_SITE_COUNT:
            raise TestbedError(f"sites={self.site_count} must be in [1, {MAX_SITE_COUNT}]")
        if not 1 <= self.host_count <= MAX_HOST_COUNT:
            raise TestbedError(f"hosts={self.host_count} must be in [1, {MAX_HOST_COUNT}]")
        if min(self.site_mbit, self.host_mbit) < 0 or self.buffer_kb < 2:
            raise TestbedError(f"rates must be >= 0 and buffer_kb >= 2: {self}")
        if list_namespaces(self.name):
            raise TestbedError(f"testbed name={self.name!r} already exists")
        try:
            for site in range(self.site_count):
                self._create_router(site)
            for site, remote_site in itertools.combinations(range(self.site_count), 2):
                run_in_namespace(
                    self.get_site_namespace(site),
                    f"ip link add site{remote_site} address {ROUTER_MAC} type veth peer name"
                    f" site{site} address {ROUTER_MAC}"
                    f" netns {self.get_site_namespace(remote_site)}",
                )
            for site, remote_site in itertools.permutations(range(self.site_count), 2):
                self._configure_site_link(site, remote_site)
            with ThreadPoolExecutor(8) as executor:
                list(executor.map(self._create_host, range(self.host_count)))
        except BaseException:
            self.delete_network()
            raise

    def delete_network(self) -> None:
        """Delete the namespaces. Processes inside them are not terminated."""
        for namespace in list_namespaces(self.name):
            run_command(["ip", "netns", "delete", namespace])

    def _create_router(self, site: int) -> None:
        router = self.get_site_namespace(site)
        create_namespace(router, forwarding=True)
        commands = ["link set lo up", f"address add {self.get_gateway(site)}/32 dev lo"]
        run_in_namespace(router, "ip -batch -", commands)
        rules = [
            "add table ip testbed",
            "add counter ip testbed offered",
            "add counter ip testbed dropped",
            "add chain ip testbed loss",
            "add chain ip testbed transit { type filter hook forward priority 0; }",
            'add rule ip testbed transit oifname "host*" counter name offered jump loss',
        ]
        run_in_namespace(router, "nft -f -", rules)

    def _configure_site_link(self, site: int, remote_site: int) -> None:
        router = self.get_site_namespace(site)
        device = f"site{remote_site}"
        gateway = self.get_gateway(remote_site)
        commands = [
            f"link set {device} mtu {self.mtu} up",
            f"neighbor add {gateway} lladdr {ROUTER_MAC} dev {device} nud permanent",
            f"route add 10.{200 + remote_site}.0.0/16 via {gateway} dev {device} onlink",
        ]
        run_in_namespace(router, "ip -batch -", commands)
        disable_offloads(router, device)
        limit_rate(router, device, self.site_mbit, self.buffer_kb, self.mtu)

    def _create_host(self, host: int) -> None:
        namespace = self.get_host_namespace(host)
        router = self.get_site_namespace(host % self.site_count)
        gateway = self.get_gateway(host % self.site_count)
        address = self.get_address(host)
        port = f"host{host}"
        create_namespace(namespace, forwarding=False)
        peer = f"peer name eth0 address {HOST_MAC} netns {namespace}"
        router_commands = [
            f"link add {port} address {ROUTER_MAC} type veth {peer}",
            f"link set {port} mtu {self.mtu} up",
            f"neighbor add {address} lladdr {HOST_MAC} dev {port} nud permanent",
            f"route add {address}/32 dev {port}",
        ]
        run_in_namespace(router, "ip -batch -", router_commands)
        host_commands = [
            "link set lo up",
            f"link set eth0 mtu {self.mtu} up",
            f"address add {address}/32 dev eth0",
            f"neighbor add {gateway} lladdr {ROUTER_MAC} dev eth0 nud permanent",
            f"route add {self.get_host_route(host)}",
        ]
        run_in_namespace(namespace, "ip -batch -", host_commands)
        disable_offloads(namespace, "eth0")
        disable_offloads(router, port)
        limit_rate(namespace, "eth0", self.host_mbit, HOST_TRANSMIT_BUFFER_KB, self.mtu)
        limit_rate(router, port, self.host_mbit, self.buffer_kb, self.mtu)

    def set_loss(self, percent: float, host: int | None = None) -> None:
        """Set the random loss in each direction.

        With host=None the loss applies to all packets. Otherwise it applies to the
        packets from and to that host, independently of the loss for all packets.
        """
        if not 0 <= percent <= 100:
            raise TestbedError(f"percent={percent} must be in [0, 100]")
        self._loss_percent_by_address["all" if host is None else self.get_address(host)] = percent
        rules = list(generate_loss_rules(self._loss_percent_by_address))
        for site in range(self.site_count):
            run_in_namespace(self.get_site_namespace(site), "nft -f -", rules)

    def set_site_rate(self, rate_mbit: float) -> None:
        """Change the rate of every inter-site link; rate_mbit must be positive."""
        if rate_mbit <= 0:
            raise TestbedError(f"rate_mbit={rate_mbit} must be positive")
        for site, remote_site in itertools.permutations(range(self.site_count), 2):
            router = self.get_site_namespace(site)
            limit_rate(router, f"site{remote_site}", rate_mbit, self.buffer_kb, self.mtu)

    def configure_tcp(self, congestion_control: str = "cubic", is_tuned: bool = False) -> None:
        """Configure new connections on all hosts; is_tuned adds quickack and TUNED_TCP_SYSCTLS."""
        route_options = f"congctl {congestion_control} quickack {int(is_tuned)}"
        assignments = " ".join(f"net.ipv4.{entry}" for entry in TUNED_TCP_SYSCTLS)
        for host in range(self.host_count):
            namespace = self.get_host_namespace(host)
            route = self.get_host_route(host)
            run_in_namespace(namespace, f"ip route replace {route} {route_options}")
            if is_tuned:
                run_in_namespace(namespace, f"sysctl -qw {assignments}")

    def read_inter_site_bytes(self) -> int:
        """Return the bytes transmitted on all inter-site links, including Ethernet headers."""
        return sum(
            link["stats64"]["tx"]["bytes"]
            for router in map(self.get_site_namespace, range(self.site_count))
            for link in json.loads(run_in_namespace(router, "ip -j -s link"))
            if link["ifname"].startswith("site")
        )

    def read_counters(self) -> dict[str, int]:
        """Return cumulative counters, summed over all routers and hosts."""
        totals: Counter[str] = Counter(inter_site_bytes=self.read_inter_site_bytes())
        for router in map(self.get_site_namespace, range(self.site_count)):
            for entry in json.loads(run_in_namespace(router, "nft -j list counters"))["nftables"]:
                if counter := entry.get("counter"):
                    totals[f"{counter['name']}_packets"] += counter["packets"]
                    totals[f"{counter['name']}_bytes"] += counter["bytes"]
            for qdisc in json.loads(run_in_namespace(router, "tc -s -j qdisc show")):
                totals["queue_dropped_packets"] += qdisc["drops"]
        with ThreadPoolExecutor(8) as executor:
            for counters in executor.map(self._read_host_counters, range(self.host_count)):
                totals.update({name: counters.get(name, 0) for name in HOST_COUNTER_NAMES})
        return dict(totals)

    def _read_host_counters(self, host: int) -> dict[str, int]:
        output = run_in_namespace(self.get_host_namespace(host), "nstat -asjz")
        return dict(json.loads(output)["kernel"])


def generate_loss_rules(percent_by_address: dict[str, float]) -> Iterator[str]:
    yield "flush chain ip testbed loss"
    for address, percent in percent_by_address.items():
        threshold = round(percent * 10_000)
        if threshold == 0:
            continue
        for match in [""] if address == "all" else [f"ip saddr {address}", f"ip daddr {address}"]:
            yield (
                f"add rule ip testbed loss {match} numgen random mod 1000000 <= {threshold - 1}"
                " counter name dropped drop"
            )
