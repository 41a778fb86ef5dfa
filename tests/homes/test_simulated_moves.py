"""The simulator's oracles: each gradient is applied once, and each read is current."""

import dataclasses

import pytest

from ltps.exchange.homes import planner
from ltps.exchange.homes.mover import RowMover
from ltps.exchange.homes.transfers import LatePart
from ltps.exchange.hop.hop import Hop
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Scenario, Simulation, create_config, generate_scenario
from ltps.simulation.home_generator import add_row_moves
from ltps.simulation.scenario import Fault
from ltps.simulation.workload import WorkloadOptions
from ltps.tensors import memory_limit

WORKLOAD = WorkloadOptions(
    counter_rows_per_step=12,
    counter_width=32,
    embedding_row_count=240,
    lookup_count=200,
    compute_s=0.03,
    region_step_count=24,
    reads_final_rows=True,
)
LOSS = FaultRule(drop=0.1, duplicate=0.02, reorder=0.05)
LATE_SETTINGS = {"cluster.worker_count": 9, "sync.loss_limit": 0.6, "sync.step_deadline_ms": 100}


def create_scenario(settings=None, faults=(), seed=1, **options):
    config = create_config({"job.step_count": 45} | (settings or {}))
    return Scenario(seed, config, dataclasses.replace(WORKLOAD, **options), [LOSS], list(faults))


def create_late_scenario(settings=None):
    settings = LATE_SETTINGS | {"checkpoint.interval_s": 1.5} | (settings or {})
    return create_scenario(settings, straggler_probability=0.15)


def record_results(monkeypatch, owner, name):
    function, results = getattr(owner, name), []

    def call_function(*arguments):
        results.append(function(*arguments))
        return results[-1]

    monkeypatch.setattr(owner, name, call_function)
    return results


def count_moved_rows(result, generation=None):
    records = result.get_records("rows_moved")
    return sum(item["row_count"] for item in records if generation in (None, item["generation"]))


@pytest.mark.parametrize(("has_relays", "depth"), [(False, 0), (True, 2)])
def test_late_gradients_follow_their_rows(monkeypatch, simulated_encoding, has_relays, depth):
    forwarded = record_results(monkeypatch, LatePart, "add_to")
    reads = record_results(monkeypatch, RowMover, "read_departed_rows")
    settings = {"transport.host_relay": has_relays, "sync.prefetch_depth": depth}
    result = Simulation(create_late_scenario(settings)).run()

    assert not result.violations
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]
    assert forwarded
    assert depth or any(rows and len(rows.list_positions()) for _, rows in reads)
    assert len(result.get_records("checkpoint_saved")) > 2


@pytest.mark.parametrize(
    "options", [{}, {"needs_complete_steps": True}, {"has_table_momentum": True}]
)
def test_rollbacks_during_moves_keep_every_row(options):
    faults = [
        Fault("kill", "server:1", trigger_event="rows_moved", delay_s=0.7),
        Fault("kill", "worker:2", trigger_event="rows_moved"),
        Fault("power_loss", "server:2", trigger_event="part_stored"),
    ]
    result = Simulation(create_scenario({"job.step_count": 80}, faults, **options)).run()

    assert not result.violations
    generations = [item["generation"] for item in result.get_records("generation_started")]
    assert len(generations) >= 3
    assert count_moved_rows(result, generations[0]) and count_moved_rows(result, generations[-1])
    assert result.counts["restored_shards"] >= 6


@pytest.mark.parametrize(("shard_count", "server_count"), [(5, 5), (6, 3), (3, 6)])
def test_rows_move_between_any_shards(shard_count, server_count):
    settings = {"cluster.shard_count": shard_count, "cluster.server_count": server_count}
    faults = [Fault("drain", "server:1", trigger_event="rows_moved")]
    result = Simulation(create_scenario(settings | {"job.step_count": 80}, faults)).run()

    assert not result.violations
    assert result.get_records("server_drained")
    assert result.counts["moved_cells"] > 100


def test_uniform_rows_stay_while_a_site_uses_the_aggregators_of_others():
    scenario = create_scenario(
        {"job.step_count": 90}, [Fault("drain", "server:0")], region_step_count=None
    )
    result = Simulation(dataclasses.replace(scenario, rules=[])).run()

    assert not result.violations
    assert result.get_records("shard_activated")[0]["step"] < 30
    assert count_moved_rows(result) == 0


def test_read_of_a_move_that_never_happens_is_redirected(monkeypatch):
    """After a "compact" job, scripts read the version after the last one."""
    redirects = record_results(monkeypatch, Hop, "_send_redirect")
    settings = {"transport.encoding": "compact", "job.step_count": None}
    result = Simulation(create_scenario(settings, stop_steps=(22, 22, 22))).run()

    assert not result.violations
    assert redirects
    assert result.counts["final_rows"] == 3 * WORKLOAD.embedding_row_count


def test_no_row_moves_to_a_host_without_memory(monkeypatch):
    monkeypatch.setattr(planner, "NEGLIGIBLE_SIZE", 0)
    monkeypatch.setattr(memory_limit, "read_memory_limit", lambda: (1, 10))
    result = Simulation(create_scenario()).run()

    assert not result.violations
    assert 0 < max(item["step"] for item in result.get_records("rows_moved")) <= 16 + 6


@pytest.mark.parametrize(
    ("owner", "name", "replacement", "message"),
    [
        (LatePart, "add_to", lambda *_: None, "applied"),
        (RowMover, "record_updates", lambda *_: None, "added|applied|match no version"),
    ],
)
def test_oracles_find_a_planted_bug(monkeypatch, owner, name, replacement, message):
    monkeypatch.setattr(owner, name, replacement)
    violations = Simulation(create_late_scenario()).run().oracle_violations
    assert any(word in item for item in violations for word in message.split("|"))


@pytest.mark.parametrize("seed", range(12))
def test_seed_keeps_the_promises(seed):
    scenario = generate_scenario(seed, has_relays=seed % 2 == 1)
    assert not Simulation(add_row_moves(scenario), keeps_records=False).run().violations
