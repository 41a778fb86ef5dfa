"""Limits on what a step costs each role. The simulator makes the counts reproducible."""

import functools

import pytest

from benchmarks.exchange_cost import measure_costs

LIMITS = {
    ("worker", "received kB"): 420,
    ("worker", "payloads"): 5,
    ("worker", "calls"): 1100,
    ("relay", "received kB"): 1400,
    ("relay", "payloads"): 15,
    ("relay", "calls"): 2600,
    ("server", "received kB"): 1300,
    ("server", "payloads"): 25,
    ("server", "calls"): 10_000,
}
DENSE_KILOBYTES = 1024 * 64 * 4 / 1000

get_costs = functools.cache(functools.partial(measure_costs, step_count=4))


def test_bytes_and_calls_per_step_are_within_their_limits():
    costs = get_costs(3, 3)
    assert {key: costs[key] for key, limit in LIMITS.items() if costs[key] > limit} == {}
    assert all(costs[key] > limit / 2 for key, limit in LIMITS.items())
    assert costs["worker", "received kB"] > DENSE_KILOBYTES


def test_costs_hardly_depend_on_the_shards_per_server():
    for key in LIMITS:
        # The ends of the measured steps cut their messages at different points.
        tolerance = {"received kB": 0.02, "payloads": 0.1, "calls": 0.15}[key[1]]
        assert get_costs(96, 3)[key] == pytest.approx(get_costs(3, 3)[key], tolerance), key


def test_more_servers_divide_the_bytes_and_add_no_calls_to_a_server():
    costs, expected = get_costs(12, 12), get_costs(3, 3)
    assert costs["server", "received kB"] < 1.05 * expected["server", "received kB"] / 4
    assert costs["server", "calls"] < 1.15 * expected["server", "calls"]
    assert costs["relay", "payloads"] <= 4 * expected["relay", "payloads"]
