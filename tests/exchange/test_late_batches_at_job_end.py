"""The checkpoint that ends a job holds every batch before its step, also those of late workers."""

import dataclasses

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.simulation import Fault, Scenario, create_config
from ltps.simulation.runner import Simulation
from ltps.simulation.training_script import TrainingScript
from tests.exchange.test_late_workers import (
    SETTINGS,
    SLOW_STEP,
    TOPOLOGIES,
    WORKER_COUNT,
    WORKLOAD,
    delay_method,
)


def run_job(settings, faults=(), hosts_per_site=4, **workload_options):
    config = create_config(SETTINGS | settings)
    workload = dataclasses.replace(WORKLOAD, **workload_options)
    scenario = Scenario(0, config, workload, [], list(faults), hosts_per_site=hosts_per_site)
    result = Simulation(scenario).run()
    assert result.violations == []
    assert result.outcome.exit_code == ExitCode.FINISHED
    return result


@pytest.mark.parametrize("hosts_per_site", [1, 4])
@pytest.mark.parametrize(("step_distance", "delay_s"), [(1, 0.13), (1, 1), (2, 0.5), (3, 1)])
@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_late_batch_before_a_break_is_applied(
    monkeypatch, topology, step_distance, delay_s, hosts_per_site
):
    delay_method(
        monkeypatch, "_push_gradient", lambda script: script._next_step == SLOW_STEP, delay_s
    )
    stop_steps = (SLOW_STEP + step_distance,) * WORKER_COUNT
    result = run_job(
        TOPOLOGIES[topology], [], hosts_per_site, stop_steps=stop_steps, breaks_loop=True
    )
    assert result.get_records("gradient_discarded") == []
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]
    assert result.counts["trained_batches"] == sum(stop_steps)


def test_late_batch_is_applied_although_the_next_one_reaches_the_last_step(monkeypatch):
    """A flush of site b keeps the last step open, so that it omits nobody."""
    push_gradient = TrainingScript._push_gradient

    def push_after_delay(script, *arguments):
        key = script._identity.index, script._next_step
        if key == (9, SLOW_STEP + 1):
            script._node.control.flushed_version = SLOW_STEP + 2
        delay_s = {(3, SLOW_STEP): 0.5, (8, SLOW_STEP + 1): 1}.get(key, 0)
        script._call_later(delay_s, lambda now: push_gradient(script, *arguments[:-1], now))

    monkeypatch.setattr(TrainingScript, "_push_gradient", push_after_delay)
    stop_steps = (SLOW_STEP + 2,) * WORKER_COUNT
    settings = TOPOLOGIES["relays"] | {"cluster.shard_count": 1, "cluster.server_count": 2}
    settings["sync.loss_limit"] = 0.2
    result = run_job(settings, stop_steps=stop_steps, breaks_loop=True)
    assert result.counts["counted_cells"] == result.counts["pushed_cells"]


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_break_without_a_late_worker_adds_no_step(topology):
    stop_steps = (SLOW_STEP,) * WORKER_COUNT
    result = run_job(TOPOLOGIES[topology], stop_steps=stop_steps, breaks_loop=True)
    assert result.get_records("job_ended")[0]["saved_step"] == SLOW_STEP


@pytest.mark.parametrize(
    ("slow_steps", "delay_s"), [(range(2, 30), 0.13), (range(2, 30, 2), 0.4), ([SLOW_STEP], 3)]
)
@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_checkpoint_at_sigterm_holds_every_earlier_batch(
    monkeypatch, topology, slow_steps, delay_s
):
    delay_method(
        monkeypatch, "_push_gradient", lambda script: script._next_step in slow_steps, delay_s
    )
    settings = TOPOLOGIES[topology] | {"checkpoint.interval_s": 60}
    result = run_job(settings, [Fault("terminate", delay_s=1)])
    _, restart = result.get_records("generation_started")
    trained_steps = {
        record["step"]
        for record in result.get_records("worker_step")
        if (record["node"], record["generation"]) == ("worker:3", 1)
    }
    assert trained_steps >= set(range(restart["first_step"])) != set()
    carried = [
        record
        for record in result.get_records("gradient_carried")
        if (record["generation"], record["step"]) == (1, restart["first_step"])
    ]
    discarded = [
        record
        for record in result.get_records("gradient_discarded")
        if record["origin_step"] < restart["first_step"]
    ]
    assert carried == discarded == []
