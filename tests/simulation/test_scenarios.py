import functools
import math
from pathlib import Path

import pytest

from ltps.checkpoint.format import CheckpointId, Manifest, get_part_names
from ltps.checkpoint.part_placement import list_placements
from ltps.checkpoint.parts import encode_shard_part, encode_workers_part
from ltps.checkpoint.store import CheckpointStore
from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import (
    Fault,
    Scenario,
    Simulation,
    WorkloadOptions,
    create_config,
    run_scenario,
)
from ltps.simulation.oracle import Oracle
from ltps.simulation.soak import MAX_GROWTH_BYTES, run_soak
from ltps.simulation.training_script import TrainingScript
from ltps.tensors.shard_state import ShardState

LOSS = [FaultRule(drop=0.1)]


def assert_finished(result):
    assert not result.violations
    assert result.outcome.exit_code == ExitCode.FINISHED


def write_checkpoint(simulation, step):
    """Put a checkpoint of zeros at `step` on every server's disk."""
    cluster = simulation.scenario.config.cluster
    workload = simulation.oracle.workload
    states = [ShardState(workload.layout, shard) for shard in range(cluster.shard_count)]
    contents = [b"".join(encode_shard_part(state.take_snapshot())) for state in states]
    contents.append(encode_workers_part({0: Oracle.create_worker_state(0, step)}))
    checkpoint_id = CheckpointId(1, step)
    for state in states:
        simulation.oracle.checkpoints.record_state(1, step, state)
    for slot in simulation.cluster.select_slots("server"):
        store = CheckpointStore(slot.disk, Path("/data/0"), f"store-{slot.index}")
        parts = {
            name: store.write_part(checkpoint_id, name, [content])
            for name, content in zip(get_part_names(cluster.shard_count), contents, strict=True)
        }
        manifest = Manifest(
            checkpoint_id,
            workload.model,
            cluster.shard_count,
            cluster.worker_count,
            parts,
            {},
            placements=list_placements(workload.layout, cluster.sites),
        )
        store.write_manifest(manifest, generation=1)


def test_more_than_255_workers_with_a_restart_of_the_last():
    """With loss and heartbeats every 0.6 s, the restarted worker can be absent for 10 steps."""
    settings = {"cluster.worker_count": 260, "cluster.shard_count": 2, "cluster.sites": ["a", "b"]}
    settings |= {"job.step_count": 16, "cluster.failure_timeout_s": 3, "sync.staleness_bound": 2}
    result = run_scenario(
        Scenario(
            config=create_config(settings),
            workload=WorkloadOptions(1, counter_width=1, weight_row_count=2, compute_s=0.1),
            rules=LOSS,
            faults=[Fault("kill", "worker:259", duration_s=0)],
            receive_capacity=4096,
        )
    )
    assert_finished(result)
    last_pushes = [record for record in result.get_records("worker_step") if record["step"] == 15]
    assert {record["node"] for record in last_pushes} == {f"worker:{i}" for i in range(260)}
    assert result.counts["counted_cells"] > 0.98 * result.counts["pushed_cells"]


@pytest.mark.parametrize("boundary", [2**16, 2**31 - 31])
@pytest.mark.parametrize("has_rewinds", [False, True])
def test_steps_and_a_recovery_across_an_integer_boundary(boundary, has_rewinds):
    settings = {"job.step_count": boundary + 30, "checkpoint.interval_s": 60}
    config = create_config(settings | {"checkpoint.rewind": has_rewinds})
    simulation = Simulation(Scenario(config=config, rules=LOSS))
    write_checkpoint(simulation, boundary - 10)
    simulation.run_until_version(boundary + 5)
    simulation.faults.inject_fault(Fault("kill", "server:1"))
    result = simulation.run()
    assert_finished(result)
    first_steps = [record["first_step"] for record in result.get_records("generation_started")]
    assert first_steps == [boundary - 10, boundary // 8 * 8 if has_rewinds else boundary - 10]


@pytest.mark.parametrize("has_detours", [True, False])
def test_memory_does_not_grow_with_steps(has_detours):
    result, sizes = run_soak(1000, has_detours)
    assert_finished(result)
    assert {"coordinator:0", "server:0", "worker:0"} < set(sizes)
    assert all(0 < late < early + MAX_GROWTH_BYTES for early, late in sizes.values()), sizes


@pytest.mark.parametrize("kind", ["power_loss", "partition", "inbound_partition"])
def test_job_finishes_without_a_site_that_never_returns(kind):
    fault = Fault(kind, "site:a", math.inf, trigger_event="checkpoint_saved")
    result = run_scenario(Scenario(rules=LOSS, faults=[fault], coordinator_count=3))
    assert_finished(result)
    assert 0 not in result.get_records("generation_started")[-1]["shard_servers"]
    assert result.counts["restored_shards"] >= 3


@pytest.mark.parametrize("kind", ["empty_disk", "corrupt_disk", "truncated_disk"])
def test_job_stops_when_both_replicas_are_lost(kind):
    result = run_scenario(
        Scenario(faults=[Fault(kind, "server", trigger_event="checkpoint_saved")])
    )
    assert not result.violations
    assert result.outcome.exit_code == ExitCode.CHECKPOINT_LOST


def test_job_reaches_its_step_count_when_all_workers_rejoin_after_the_last_step():
    settings = {"job.step_count": 12, "sync.staleness_bound": 12}
    config = create_config(settings | {"cluster.worker_count": 1})
    fault = Fault("kill", "worker", duration_s=0.5, trigger_event="checkpoint_saved")
    result = run_scenario(Scenario(0, config, WorkloadOptions(compute_s=0.2), faults=[fault]))
    assert_finished(result)
    assert result.injected_faults == [fault]
    assert result.get_records("job_ended")[0]["saved_step"] == 12


def test_job_finishes_when_end_markers_are_reordered_on_a_congested_link():
    settings = {"job.step_count": 100, "sync.step_deadline_ms": None}
    workload = WorkloadOptions(
        embedding_row_count=3000, lookup_count=1500, compute_s=0.01, weight_row_count=300
    )
    rules = [
        FaultRule(drop=0.02, reorder=0.02, reorder_delay_ms=200),
        FaultRule(source="site:a", destination="site:b", rate_mbit=2),
    ]
    assert_finished(run_scenario(Scenario(47, create_config(settings), workload, rules)))


@pytest.mark.parametrize("sites", [["a"], ["a", "b"]])
def test_synchronous_steps_wait_for_a_rejoining_worker(sites):
    settings = {"sync.staleness_bound": 0, "sync.loss_limit": 0, "cluster.worker_count": 4}
    settings |= {"cluster.sites": sites, "checkpoint.rewind": False}
    faults = [Fault("kill", f"worker:{index}", delay_s=0.4) for index in range(3)]
    result = run_scenario(Scenario(config=create_config(settings), faults=faults))
    assert_finished(result)
    assert result.injected_faults == faults
    assert result.get_records("gradient_discarded") + result.get_records("steps_skipped") == []


@pytest.mark.parametrize(
    ("settings", "options"),
    [
        pytest.param(
            {"cluster.sites": ["a"], "sync.loss_limit": 1}, {"flush_probability": 1}, id="epoch_end"
        ),
        pytest.param({}, {"stop_steps": (20, 40, 40)}, id="data_end"),
    ],
)
def test_verifier_attributes_a_miss_to_a_straggler_in_a_last_step(monkeypatch, settings, options):
    push_gradient = TrainingScript._push_gradient

    def push_after_delay(self, start, ids, now):
        delay_s = 0.8 if (self._identity.index, start.step) == (0, 19) else 0
        self._call_later(delay_s, functools.partial(push_gradient, self, start, ids))

    monkeypatch.setattr(TrainingScript, "_push_gradient", push_after_delay)
    workload = WorkloadOptions(straggler_probability=1e-9, **options)
    result = run_scenario(Scenario(0, create_config(settings), workload))
    assert_finished(result)
    assert result.verification.exit_code == 3
    assert "slow, starting or absent workers" in result.verification.promises[2].notes[0]


@pytest.mark.parametrize(
    ("duration_s", "expected_exit_code"), [(2, ExitCode.FINISHED), (100, ExitCode.STALLED)]
)
def test_new_job_waits_for_stores_that_are_full(duration_s, expected_exit_code):
    scenario = Scenario(
        config=create_config({"job.step_count": 5, "cluster.stall_timeout_s": 6}),
        faults=[Fault("full_disk", "server", duration_s)],
        has_start_up_faults=True,
    )
    result = run_scenario(scenario)
    assert result.outcome.exit_code == expected_exit_code
    assert ("No space left" in result.outcome.reason) == (expected_exit_code == ExitCode.STALLED)
