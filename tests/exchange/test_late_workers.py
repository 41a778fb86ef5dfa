"""A late worker's gradient is waited for at the staleness bound, until the worker is evicted."""

import dataclasses

import pytest

from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.training_script import TrainingScript
from tests.support.scripts import continue_script

WORKER_COUNT, SLOW_STEP = 16, 8
SETTINGS = {
    "job.step_count": 30,
    "cluster.worker_count": WORKER_COUNT,
    "cluster.sites": ["a", "b"],
    "cluster.shard_count": 2,
    "sync.step_deadline_ms": 200,
    "sync.loss_limit": 0.3,
    "transport.error_correction": False,
    "checkpoint.interval_s": 60,  # The step of a checkpoint waits for every worker.
}
WORKLOAD = WorkloadOptions(straggler_probability=1e-9)  # Declares that a step may be late.
TOPOLOGIES = {
    "direct": {"sync.aggregation": False},
    "aggregators": {},
    "relays": {"transport.host_relay": True},
}


def run_job(settings, rules=(), faults=(), workload=WORKLOAD):
    config = create_config(SETTINGS | settings)
    result = run_scenario(Scenario(0, config, workload, rules, faults, hosts_per_site=4))
    assert result.violations == []
    return result


def delay_method(monkeypatch, name, is_delayed, delay_s):
    method = getattr(TrainingScript, name)

    def call_after_delay(script, *arguments):
        if script._identity.index == 3 and is_delayed(script):
            script._call_later(
                delay_s,
                lambda now: method(script, *arguments[:-1], now) if arguments else method(script),
            )
        else:
            method(script, *arguments)

    monkeypatch.setattr(TrainingScript, name, call_after_delay)


def list_pushed_steps(result):
    records = result.get_records("worker_step")
    return [record["step"] for record in records if record["node"] == "worker:3"]


@pytest.mark.parametrize(
    ("slow_part", "weight_fraction"),
    [("_push_gradient", 0), ("_push_gradient", 0.3), ("_end_step", 0.3)],
)
@pytest.mark.parametrize("staleness_bound", [0, 1, 4])
@pytest.mark.parametrize("drop", [0, 0.1])
@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_expensive_batch_is_applied_whole(
    monkeypatch, topology, drop, staleness_bound, slow_part, weight_fraction
):
    delay_method(monkeypatch, slow_part, lambda script: script._next_step == SLOW_STEP, 2)
    workload = dataclasses.replace(WORKLOAD, weight_gradient_fraction=weight_fraction)
    settings = TOPOLOGIES[topology] | {"sync.staleness_bound": staleness_bound}
    result = run_job(settings, [FaultRule(drop=drop)], workload=workload)
    assert result.get_records("gradient_discarded") == []
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]
    records = [record for record in result.get_records("step_closed") if record["hop"] == "shard"]
    slowest = max(records, key=lambda record: record["interval_ms"] or 0)
    # Lost chunks of the last punctual message travel with the next, and expire a step earlier.
    assert SLOW_STEP + staleness_bound - slowest["step"] in ((0, 1) if drop else (0,))
    delays = [item for item in result.get_records("step_delayed") if item["cause"] != "loss"]
    expected_cause = "computing_workers" if staleness_bound else "absent_senders"
    assert (expected_cause, ["worker:3"]) in [
        (item["cause"], item["absent_senders"]) for item in delays
    ]


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_batch_that_is_expensive_to_load_is_not_skipped(monkeypatch, topology):
    """The Trainer loads the batch of `prefetch_depth` steps ahead before it waits for a step."""
    delay_method(monkeypatch, "_begin_step", lambda script: script._next_step == SLOW_STEP, 2)
    result = run_job(TOPOLOGIES[topology])
    assert result.get_records("gradient_discarded") == []
    assert list_pushed_steps(result) == list(range(SETTINGS["job.step_count"]))


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_worker_that_is_always_slow_trains_every_batch_despite_a_deadline(monkeypatch, topology):
    delay_method(monkeypatch, "_push_gradient", lambda script: script._next_step >= 2, 0.3)
    result = run_job(TOPOLOGIES[topology] | {"job.step_count": 50})
    assert result.get_records("gradient_discarded") == []
    assert list_pushed_steps(result) == list(range(50))
    assert result.counts["trained_batches"] == 50 * WORKER_COUNT


@pytest.mark.parametrize("staleness_bound", [1, 2, 4])
@pytest.mark.parametrize("delay_s", [0.3, 0.32, 0.34])
@pytest.mark.parametrize(
    ("topology", "target"), [*((name, "worker:3") for name in TOPOLOGIES), ("relays", "relay:2")]
)
def test_paused_process_loses_no_batch(topology, target, delay_s, staleness_bound):
    settings = {"sync.staleness_bound": staleness_bound, "cluster.failure_timeout_s": 5.0}
    settings["job.step_count"] = 16
    result = run_job(TOPOLOGIES[topology] | settings, faults=[Fault("pause", target, 2, delay_s)])
    assert result.counts["trained_batches"] == 16 * WORKER_COUNT
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]
    delays = [
        (item["cause"], item["absent_senders"]) for item in result.get_records("step_delayed")
    ]
    assert ("computing_workers", [target]) in delays


def test_delayed_link_to_one_shard_loses_no_batch():
    rules = [FaultRule(source="worker:3", destination="server:1", delay_ms=900)]
    settings = {"job.step_count": 16, "cluster.failure_timeout_s": 5.0, "transport.reroute": False}
    result = run_job(TOPOLOGIES["direct"] | settings, rules)
    assert result.counts["trained_batches"] == 16 * WORKER_COUNT
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]


@pytest.mark.parametrize("staleness_bound", [0, 1])
@pytest.mark.parametrize("seed", range(4))
def test_step_closes_once_a_later_stage_has_its_retransmission(seed, staleness_bound):
    settings = {"cluster.worker_count": 4, "cluster.sites": ["a"], "sync.step_deadline_ms": None}
    config = create_config(SETTINGS | settings | {"sync.staleness_bound": staleness_bound})
    workload = WorkloadOptions(compute_s=0.01, weight_gradient_fraction=0.3)
    result = run_scenario(Scenario(seed, config, workload, [FaultRule(drop=0.1, delay_ms=5)]))
    assert result.violations == []


EXPENSIVE_SCRIPT = """
import ctypes, pathlib, time, torch, ltps.torch

model = torch.nn.Embedding.from_pretrained(torch.zeros(60, 1), freeze=False, sparse=True)

class Steps(torch.utils.data.IterableDataset):
    def __iter__(self):
        for step in range(60):
            time.sleep(0.8 * ((index, step) == (1, 40)))
            yield torch.tensor([step])

with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=8, maximize=True)) as trainer:
    index = trainer.worker_index
    for ids in trainer.iterate_batches(Steps(), epoch_count=1):
        model(ids).sum().backward()
        if index == 0 and ids.item() in (25, 26):
            ctypes.PyDLL(None).usleep(800_000)  # Holds the GIL.
            while not pathlib.Path(__file__).with_name("continue").exists():
                ctypes.PyDLL(None).usleep(200_000)
        trainer.step()
"""


@pytest.mark.parametrize("has_relay", [False, True])
def test_batches_that_hold_the_gil_or_load_slowly_are_trained_on_real_processes(jobs, has_relay):
    settings = {"cluster.worker_count": 8, "cluster.failure_timeout_s": 30}
    settings |= {"transport.host_relay": has_relay, "checkpoint.interval_s": 3600}
    job = jobs.start_job(jobs.write_job(EXPENSIVE_SCRIPT, settings))
    # The step timer follows from the first steps' durations, so no fixed delay is sure to pass it.
    job.wait_for_event("step_delayed", lambda item: item["step"] >= 25, cause="computing_workers")
    continue_script(jobs)
    job.wait_for_exit()
    assert job.load_model()["weight"].ravel().tolist() == [8] * 60


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_moved_shard_waits_for_a_worker_that_is_computing(topology):
    """Every step waits for worker:3 at the staleness bound, also the old owner's last one."""
    settings = {"cluster.server_count": 4, "sync.staleness_bound": 1, "job.step_count": 10}
    faults = [Fault("drain", "server:0", delay_s=0.3, trigger_event="step_delayed")]
    workload = WorkloadOptions(lag_factors={3: 16})
    result = run_job(settings | TOPOLOGIES[topology], faults=faults, workload=workload)
    (activated,) = result.get_records("shard_activated")
    delays = [item for item in result.get_records("step_delayed") if item["node"] == "server:0"]
    assert activated["step"] - 1 in [item["step"] for item in delays if item["hop"] == "shard"]
    assert result.get_records("gradient_discarded") == []
