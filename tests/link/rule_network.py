"""Connected endpoints on a virtual clock, with the fault rules as the network."""

import heapq
import itertools
import math

import numpy as np

from benchmarks.transport import create_config
from ltps.link.interfaces import Peer
from ltps.link.simulated import SimulatedEndpoint
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.faults_file import FaultFile, FaultRule
from tests.link.support import create_payload

RECEIVE_CAPACITY = 3640
LATENCY_S = 50e-6


class VirtualHost:
    def __init__(self, index, site, config, peer_id):
        self.peer = Peer(peer_id, ("", index), "server", index, site)
        self.events = []
        self.endpoint = SimulatedEndpoint(config, peer_id, self, RECEIVE_CAPACITY)
        self.endpoint.set_identity(self.peer)
        self.endpoint.set_mtu(config.transport.mtu)
        self.timer = math.inf
        self.handler_s = self.resume_time = 0.0
        """Each delivery stops the host for `handler_s`, until `resume_time`."""
        self.inputs, self.deliveries = [], []
        """(source, tag, payload, counts, time)"""

    def handle_payload(self, *delivery):
        self.deliveries.append(delivery)
        self.resume_time = max(self.resume_time, delivery[-1]) + self.handler_s

    def emit(self, event):
        self.events.append(event)

    def send_payload(self, destination, tag, payload, priority=0):
        self.endpoint.send_payload(destination.peer.peer_id, tag, payload, priority)
        self.timer = 0.0

    def get_counters(self):
        return self.endpoint.collect_counters()


class RuleNetwork:
    """Host i is in site `sites[i]`. A rule with a rate is one queue for all that it matches."""

    def __init__(self, sites="ab", rules=(), seed=0, peer_ids=None, **transport_options):
        config = create_config(sites.count("a"), **transport_options)
        peer_ids = peer_ids or [np.random.default_rng(i).bytes(16) for i in range(len(sites))]
        self.hosts = [VirtualHost(i, site, config, peer_ids[i]) for i, site in enumerate(sites)]
        for host, other in itertools.permutations(self.hosts, 2):
            host.endpoint.add_peer(other.peer)
            host.endpoint.accept_payloads(other.peer.peer_id)
            host.endpoint._remotes[other.peer.peer_id].connection["has_contact"] = True
        self.faults = FaultInjector(FaultFile(seed=seed))
        self.set_rules(rules)
        self.now, self.jitter_s = 1.0, 0.0
        """`jitter_s` is the mean of a random delay that keeps the order of a pair's datagrams."""
        self._generator, self._last_arrivals = np.random.default_rng(seed), {}
        self.filter_datagrams = lambda source, destination, datagrams: datagrams
        self._arrivals = []
        self._serials = itertools.count()

    def set_rules(self, rules):
        self.faults.set_rules([FaultRule(**rule) for rule in rules])

    def run_until(self, condition, timeout_s=20.0):
        end_time = self.now + timeout_s
        while not condition():
            assert self._run_event(end_time), f"timeout_s={timeout_s} has passed"

    def run_for(self, duration_s):
        end_time = self.now + duration_s
        while self._run_event(end_time):
            pass
        self.now = end_time

    def run_until_idle(self):
        self.run_until(lambda: not any(h.endpoint.has_undelivered_data() for h in self.hosts))

    def _run_event(self, end_time):
        host = min(self.hosts, key=lambda host: host.timer)
        arrival_time = self._arrivals[0][0] if self._arrivals else math.inf
        if (time := min(host.timer, arrival_time)) > end_time:
            return False
        self.now = max(self.now, time)
        if arrival_time <= host.timer:
            _, _, host, source, datagrams = heapq.heappop(self._arrivals)
            host.inputs.append((datagrams, source, self.now))
        if self.now < host.resume_time:
            host.timer = host.resume_time
            return True
        for burst in host.inputs:
            host.endpoint.receive_datagrams(*burst, self.now)
        host.endpoint.deliver_inputs(host, self.now)
        host.inputs.clear()
        runs, host.timer = host.endpoint.take_datagrams(self.now)
        for remote, datagrams, _ in runs:
            peer = remote.peer
            destination = self.hosts[peer.index]
            datagrams = self.filter_datagrams(host, destination, datagrams)
            sizes, jitter_s = list(map(len, datagrams)), self._generator.exponential(self.jitter_s)
            for delay, indices in self.faults.plan_deliveries(host.peer, peer, sizes, self.now):
                time = self.now + LATENCY_S + delay
                if self.jitter_s:
                    time = max(time + jitter_s, self._last_arrivals.get((host, peer), 0.0))
                    self._last_arrivals[host, peer] = time
                arrival = time, next(self._serials), destination, host.peer.address
                heapq.heappush(self._arrivals, (*arrival, [datagrams[i] for i in indices]))
        return True


def create_scenario_network(scenario, seed=0, extra_rules=()):
    """Return the links of a scenario of `benchmarks.transport`."""
    names, queue = "abc"[: scenario.site_count], {"buffer_kb": scenario.buffer_kb}
    rules = [
        {"source": f"site:{source}", "destination": f"site:{destination}", **queue}
        | {"rate_mbit": scenario.site_mbit or None}
        for source, destination in itertools.permutations(names, 2)
    ]
    rules.append({"drop": scenario.loss_percent / 100, "delay_ms": scenario.delay_ms})
    rules.append({"destination": "server:0", "rate_mbit": scenario.host_mbit or None, **queue})
    sites = (names * scenario.host_count)[: scenario.host_count]
    options = {"mtu": scenario.mtu, "error_correction": scenario.error_correction}
    network = RuleNetwork(sites, [*rules, *extra_rules], seed, **options)
    for host in network.hosts:
        host.handler_s = scenario.handler_ms / 1000
    return network


def run_steps(network, scenario, step_count):
    """Return the steps' times as multiples of the limit, and the share of overflowed datagrams."""
    payload, hosts, ratios = create_payload(scenario.payload_size), network.hosts, []
    pairs = [
        (host, hosts[i]) for host in hosts for i in scenario.list_destinations(host.peer.index)
    ]
    start_counts = network.faults.counts
    for _ in range(step_count):
        start_time = network.now
        for tag, (host, other) in itertools.product(range(scenario.payload_count), pairs):
            host.send_payload(other, tag, payload)
        network.run_until_idle()
        deliveries = [host.deliveries.pop() for host in hosts for _ in list(host.deliveries)]
        assert len(deliveries) == len(pairs) * scenario.payload_count
        ratios.append(
            (max(item[-1] for item in deliveries) - start_time) / scenario.compute_limit_s()
        )
        network.run_for(scenario.period_s / 2)
    counts = network.faults.counts - start_counts
    return np.array(ratios), counts["overflowed"] / counts["offered"]
