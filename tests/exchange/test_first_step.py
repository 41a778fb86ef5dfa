"""A loop's first step waits for every worker, but not for the gradients of private rows."""

import functools

import pytest

from ltps.simulation import Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.training_script import TrainingScript
from ltps.tensors.shard_state import ShardState
from ltps.worker.node import WorkerNode

FIRST_STEP = 9


@pytest.mark.parametrize("has_relays", [False, True])
def test_step_waits_for_a_paused_worker_and_has_a_private_stage(monkeypatch, has_relays):
    end_computation, push_gradient = TrainingScript._push_gradient, WorkerNode.push_gradient
    apply_rows, private_steps = ShardState.apply_rows, set()

    def end_after_delay(script, start, ids, now):
        delay_s = 0.8 if (script._identity.index, start.step) == (0, FIRST_STEP) else 0
        script._call_later(delay_s, functools.partial(end_computation, script, start, ids))

    def push_first_step(node, *arguments, **options):
        is_first = node.control.step == FIRST_STEP
        push_gradient(node, *arguments, awaits_all_workers=is_first, **options)

    def record_stage(state, segment, ids, gradient, hyperparameters, step, is_continuation):
        if is_continuation:
            private_steps.add(step)
        apply_rows(state, segment, ids, gradient, hyperparameters, step, is_continuation)

    monkeypatch.setattr(TrainingScript, "_push_gradient", end_after_delay)
    monkeypatch.setattr(WorkerNode, "push_gradient", push_first_step)
    monkeypatch.setattr(ShardState, "apply_rows", record_stage)
    settings = {"job.step_count": 16, "cluster.sites": ["a"], "sync.loss_limit": 1}
    settings |= {"transport.host_relay": has_relays}
    workload = WorkloadOptions(straggler_probability=1e-9)  # Declares that a step may be late.
    result = run_scenario(Scenario(0, create_config(settings), workload))
    assert result.violations == []
    assert result.get_records("steps_skipped") == []
    assert FIRST_STEP in private_steps
