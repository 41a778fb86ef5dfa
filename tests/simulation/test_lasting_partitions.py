"""A path that fails for good is bypassed, or without another route costs one rollback."""

import itertools
import math
import re
from collections import Counter

import pytest

from ltps.analysis.status import find_bias
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, WorkloadOptions
from tests.analysis.synthetic_job import summarize_records
from tests.simulation.test_reader_waits import create_simulation, run_to_end


def list_placements(settings, hosts_per_site, duration_s=math.inf):
    """Return each generation's shard servers, given a partition between hosts 1 and 2."""
    fault = Fault("partition", "host:1", duration_s, delay_s=0.3, peer="host:2")
    settings = {"cluster.shard_count": 3, "job.step_count": 150} | settings
    result = run_to_end(create_simulation([fault], settings, hosts_per_site=hosts_per_site))
    return [record["shard_servers"] for record in result.get_records("generation_started")]


@pytest.mark.parametrize(
    ("worker_count", "server_count"), [(6, 3), (12, 4)], ids=["one_server", "two_on_one_host"]
)
def test_shards_move_to_the_only_host_that_all_workers_reach(worker_count, server_count):
    """The second replicas are then on servers that some workers cannot reach."""
    settings = {"cluster.worker_count": worker_count, "cluster.server_count": server_count}
    _, placement = list_placements(settings | {"transport.reroute": False}, 3)
    assert max(placement) < server_count - 2


def test_shards_stay_in_place_during_a_partition_between_two_of_three_sites():
    settings = {"cluster.worker_count": 6, "cluster.server_count": 6}
    assert len(list_placements(settings | {"cluster.sites": ["a", "b", "c"]}, 1, 40)) == 1


def list_step_intervals(result):
    times = [record["time"] for record in result.get_records("worker_step", node="worker:0")]
    return [later - earlier for earlier, later in itertools.pairwise(times)]


def assert_is_undisturbed(result):
    assert len(result.get_records("generation_started")) == 1
    assert result.get_records("node_lost") == []
    assert max(list_step_intervals(result)) < 1


@pytest.mark.parametrize(
    ("seed", "kind", "target", "peer"),
    [
        (0, "partition", "site:a", "site:b"),
        (1, "partition", "site:b", "site:c"),
        (2, "outbound_partition", "site:a", "site:c"),
        (3, "inbound_partition", "site:a", "site:b"),
    ],
)
def test_third_site_carries_the_traffic_of_a_cut_link(seed, kind, target, peer):
    """Site a has the coordinator. The job outlasts 3 failure timeouts."""
    settings = {"cluster.worker_count": 6, "cluster.server_count": 6, "cluster.shard_count": 6}
    settings |= {"cluster.sites": ["a", "b", "c"], "transport.host_relay": seed % 2 == 1}
    settings |= {"sync.staleness_bound": 0, "sync.loss_limit": 0, "job.step_count": 40}
    fault, rules = Fault(kind, target, math.inf, delay_s=0.3, peer=peer), [FaultRule(drop=0.03)]
    workload = WorkloadOptions(compute_s=0.1)
    result = run_to_end(
        create_simulation([fault], settings, seed=seed, rules=rules, workload=workload)
    )
    assert_is_undisturbed(result)
    assert result.counts["trained_batches"] == 6 * 40
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]
    counters = result.get_records("transport_counters")
    forwarded = Counter()
    for item in counters:
        forwarded[item["site"]] = max(forwarded[item["site"]], item["forwarded_datagram_count"])
    assert {f"site:{site}" for site in +forwarded} == {"site:a", "site:b", "site:c"} - {
        target,
        peer,
    }


@pytest.mark.parametrize("victim", ["worker:1", "server:1"])
def test_process_that_restarts_behind_a_cut_link_joins_again(victim):
    settings = {"cluster.sites": ["a", "b", "c"], "cluster.shard_count": 3, "job.step_count": 50}
    faults = [
        Fault("partition", "site:a", math.inf, delay_s=0.1, peer="site:b"),
        Fault("kill", victim, delay_s=1),
    ]
    result = run_to_end(
        create_simulation(faults, settings, workload=WorkloadOptions(compute_s=0.1))
    )
    [lost] = result.get_records("node_lost")
    joined = result.get_records("node_joined", name=victim)[-1]
    assert lost["name"] == victim and 0 < joined["time"] - lost["time"] < 1.5


def test_server_of_the_same_site_connects_two_groups_of_hosts():
    """The servers are on hosts 0, 4 and 8, and workers 1 and 2 on hosts 3 and 6."""
    fault = Fault("partition", "host:3,host:6", math.inf, delay_s=0.3, peer="host:4,host:8")
    settings = {"cluster.worker_count": 4, "cluster.server_count": 3, "cluster.shard_count": 3}
    settings |= {"job.step_count": 150, "cluster.stall_timeout_s": 20}
    assert_is_undisturbed(run_to_end(create_simulation([fault], settings, hosts_per_site=12)))


def test_report_names_a_cut_link_that_was_bypassed():
    settings = {"cluster.sites": ["a", "b", "c"], "cluster.shard_count": 3, "job.step_count": 80}
    fault = Fault("partition", "site:b", 12, delay_s=0.3, peer="site:c")
    result = run_to_end(
        create_simulation([fault], settings, workload=WorkloadOptions(compute_s=0.2))
    )
    assert_is_undisturbed(result)
    summary = summarize_records(result.records)
    first, second = sorted(summary.detours.describe_outages(summary.processes))
    assert re.fullmatch(r"site:b -> server:2 failed at .+ traffic went through server:0", first)
    assert re.fullmatch(r"site:c -> server:1 failed at .+ traffic went through server:0", second)


def test_link_that_drops_15_percent_of_a_shards_traffic_is_bypassed_and_named():
    settings = {"cluster.sites": ["a", "b", "c"], "job.step_count": 30, "transport.mtu": 576}
    settings |= {"cluster.shard_count": 3, "sync.step_deadline_ms": None}
    rules = [FaultRule(drop=0.01), FaultRule(source="site:a", destination="server:2", drop=0.15)]
    workload = WorkloadOptions(counter_rows_per_step=24, counter_width=256, compute_s=0.3)
    result = run_to_end(create_simulation([], settings, rules=rules, workload=workload))
    [change] = result.get_records("route_changed", reason="loss")
    assert (change["node"], change["peer"]) == ("server:0", "server:2")
    assert change["forwarder"] == "server:1"
    summary = summarize_records(result.records)
    [finding] = find_bias(summary, summary.delivery)
    assert finding.subject == "site:a -> server:2"
    assert finding.applied_share == pytest.approx(0.84, abs=0.04)
