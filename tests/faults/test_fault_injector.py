import re

import numpy as np
import pytest

from ltps.config.loading import ConfigError
from ltps.config.schema import ClusterSection
from ltps.link.interfaces import Peer
from ltps.link.protocol.wire import IP_UDP_HEADER_SIZE
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.faults_file import FaultFile, FaultRule, load_fault_file

WORKER = Peer(b"w", ("127.0.0.1", 1), "worker", 3, "c")
SERVER = Peer(b"s", ("127.0.0.1", 2), "server", 2, "a")
DATAGRAM_SIZE = 100 - IP_UDP_HEADER_SIZE


def create_injector(*rules, seed=1, stream_name=""):
    return FaultInjector(FaultFile.model_validate({"seed": seed, "rule": list(rules)}), stream_name)


def send_datagrams(injector, count, now=0.0, source=WORKER, destination=SERVER, batch_size=37):
    """Return the (index, delay in seconds) of each delivered datagram."""
    deliveries = []
    for start in range(0, count, batch_size):
        sizes = [DATAGRAM_SIZE] * min(batch_size, count - start)
        for delay, indices in injector.plan_deliveries(source, destination, sizes, now):
            deliveries += [(start + index, delay) for index in indices]
    return deliveries


@pytest.mark.parametrize(("burst_length", "expected_run_length"), [(1, 1.25), (8, 8)])
def test_drop_rate_and_burst_length_match_the_rule(burst_length, expected_run_length):
    injector = create_injector({"drop": 0.2, "burst_length": burst_length})
    indices = [index for index, _ in send_datagrams(injector, 200_000)]
    run_lengths = np.diff(indices) - 1
    assert len(indices) == pytest.approx(160_000, rel=0.015)
    assert run_lengths[run_lengths > 0].mean() == pytest.approx(expected_run_length, rel=0.05)
    assert injector.counts == {"offered": 200_000, "dropped": 200_000 - len(indices)}


def test_outcomes_depend_on_the_seed_and_stream_but_not_on_batch_size():
    def deliver_datagrams(batch_size=37, **options):
        return send_datagrams(
            create_injector({"drop": 0.5}, **options), 5000, batch_size=batch_size
        )

    assert deliver_datagrams() == deliver_datagrams(batch_size=1) == deliver_datagrams(5000)
    assert deliver_datagrams() != deliver_datagrams(seed=2)
    assert deliver_datagrams() != deliver_datagrams(stream_name="other")


@pytest.mark.parametrize(
    ("source", "destination", "is_matched"),
    [
        ("site:c", "server:2", True),
        ("worker:3", "site:a", True),
        ("worker", "server", True),
        ("server:2", "site:c", False),
        ("worker:30", "*", False),
        ("*", "coordinator", False),
    ],
)
def test_selectors_match_one_direction(source, destination, is_matched):
    injector = create_injector({"source": source, "destination": destination, "drop": 1})
    assert len(send_datagrams(injector, 10)) == (0 if is_matched else 10)
    assert len(send_datagrams(injector, 10, source=None, destination=None)) == 10


def test_time_windows_count_from_the_first_step_and_repeat():
    injector = create_injector({"start_s": 5, "duration_s": 3, "period_s": 20, "drop": 1})
    assert send_datagrams(injector, 1, now=6)
    injector.time_origin = 100
    drop_times = [now for now in range(95, 135) if not send_datagrams(injector, 1, now)]
    assert drop_times == [105, 106, 107, 125, 126, 127]


def test_duplicates_follow_their_originals():
    injector = create_injector({"duplicate": 0.2, "duplicate_delay_ms": 900})
    deliveries = send_datagrams(injector, 10_000)
    assert [index for index, delay in deliveries if not delay] == list(range(10_000))
    copy_delays = [delay for _, delay in deliveries if delay]
    assert len(copy_delays) == injector.counts["duplicated"] == pytest.approx(2000, rel=0.1)
    np.testing.assert_allclose(copy_delays, 0.9, atol=3e-4)


def test_delays_of_several_rules_add_up():
    injector = create_injector(
        {"delay_ms": 10, "jitter_ms": 4}, {"reorder": 0.1, "reorder_delay_ms": 100}
    )
    delays = np.array([delay for _, delay in send_datagrams(injector, 10_000)])
    is_reordered = delays > 0.1
    assert is_reordered.sum() == injector.counts["reordered"] == pytest.approx(1000, rel=0.15)
    delays -= 0.1 * is_reordered
    np.testing.assert_allclose(np.quantile(delays, [0, 0.5, 1]), [0.010, 0.012, 0.014], atol=3e-4)


def test_corrupt_datagrams_are_counted_and_not_delivered():
    injector = create_injector({"corrupt": 0.5})
    corrupt_count = 1000 - len(send_datagrams(injector, 1000))
    assert corrupt_count == injector.counts["corrupted"] == pytest.approx(500, rel=0.15)


def test_rate_limit_queues_up_to_the_buffer_and_drops_the_rest():
    injector = create_injector({"rate_mbit": 0.8, "buffer_kb": 10})
    deliveries = send_datagrams(injector, 200)
    assert [index for index, _ in deliveries] == list(range(102))
    assert deliveries[-1][1] == pytest.approx(0.102, abs=3e-4)
    assert injector.counts["overflowed"] == 98
    assert len(send_datagrams(injector, 200, now=0.05)) == 50


@pytest.mark.parametrize(
    ("text", "key"),
    [
        ("dorp = 0.1", "dorp"),
        ("drop = 20", "drop"),
        ('drop = "high"', "drop"),
        ("start_s = nan", "start_s"),
        ('source = "shard:1"', "source"),
        ("period_s = 5", "period_s"),
        ("drop = 0.9\nburst_length = 2", "burst_length"),
    ],
)
def test_invalid_file_gets_a_one_line_error_that_names_the_key(tmp_path, text, key):
    path = tmp_path / "faults.toml"
    path.write_text(f"[[rule]]\n{text}\n")
    with pytest.raises(ConfigError, match=rf"\A{re.escape(str(path))}.*{key}.*\Z"):
        load_fault_file(path)


def test_selectors_outside_the_cluster_are_reported():
    cluster = ClusterSection(worker_count=4, shard_count=2, sites=["a", "b"])

    def find_error(selector):
        return FaultFile(rule=[FaultRule(destination=selector)]).find_unknown_selector(cluster)

    assert not any(map(find_error, ["*", "site:b", "worker:3", "server", "coordinator"]))
    for selector in ["site:c", "worker:4", "server:2"]:
        assert f'destination: "{selector}" matches no node' in find_error(selector)
