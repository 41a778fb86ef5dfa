"""`sync.omit_late_workers`, on the simulated clock."""

import numpy as np
import pytest

from ltps.analysis.summary import JobSummary
from ltps.analysis.verdict import build_verdict
from ltps.exchange.worker.worker import WorkerExchange
from ltps.tensors.layout import DENSE_SEGMENT
from ltps.tensors.shard_state import ShardState
from tests.exchange.test_quorum import (
    STEP_COUNT,
    TOPOLOGIES,
    WORKER_COUNT,
    compute_step_ms,
    is_randomly_late,
    list_shard_steps,
    run_job,
)

ALWAYS, NEVER = {"sync.omit_late_workers": True}, {"sync.omit_late_workers": False}


def clip_steps(monkeypatch, get_max_norm):
    begin_push = WorkerExchange._begin_push

    def begin_clipped_push(exchange, tables, hyperparameters, is_flush, _):
        max_norm = get_max_norm(exchange.step)
        return begin_push(exchange, tables, hyperparameters, is_flush, max_norm and (max_norm, 2.0))

    monkeypatch.setattr(WorkerExchange, "_begin_push", begin_clipped_push)


@pytest.mark.parametrize(
    ("topology", "part", "option", "max_norm"),
    [
        ("direct", "_push_gradient", "needs_complete_steps", None),
        ("twelve_relays", "_end_step", "has_table_momentum", None),
        ("one_relay", "_push_gradient", "needs_complete_steps", 1e9),
        ("twelve_relays", "_end_step", "needs_complete_steps", 1e9),
    ],
)
def test_true_omits_workers_with_every_optimizer_and_applies_each_batch_once(
    monkeypatch, topology, part, option, max_norm
):
    clip_steps(monkeypatch, lambda _: max_norm)
    arguments, options = (is_randomly_late, TOPOLOGIES[topology]), {"part": part, option: True}
    result = run_job(monkeypatch, *arguments, ALWAYS, **options)
    waiting = run_job(monkeypatch, *arguments, **options)
    assert result.violations == waiting.violations == []
    assert result.counts["counted_cells"] == 3 * WORKER_COUNT * STEP_COUNT
    assert result.counts["estimates"] > 20 > waiting.counts["estimates"] == 0
    assert compute_step_ms(result) < 0.95 * compute_step_ms(waiting)


@pytest.mark.parametrize("delay_factor", [1, 10])
def test_false_waits_for_every_worker_with_adagrad(monkeypatch, delay_factor):
    result = run_job(monkeypatch, lambda *key: delay_factor * is_randomly_late(*key), 12, NEVER)
    assert result.violations == []
    fractions = [item["end_to_end_missing_fraction"] for item in list_shard_steps(result)]
    assert fractions == [0] * STEP_COUNT


def test_verify_finds_an_omission_that_false_forbids(monkeypatch):
    monkeypatch.setattr("ltps.exchange.worker.worker.can_omit_workers", lambda *_: True)
    result = run_job(monkeypatch, is_randomly_late, 0, NEVER)
    assert "did not wait for" in result.verification.violations[0]


@pytest.mark.parametrize("period", [1, 2])
def test_estimate_of_a_clipped_step_is_subtracted_at_its_scale(monkeypatch, period):
    """Every worker's gradient of dense row 0 is 1, so an estimate equals what it stands for."""
    apply_rows, gradients = ShardState.apply_rows, {}

    def record_gradient(state, segment, ids, gradient, hyperparameters, step, *arguments):
        if segment == DENSE_SEGMENT and 0 in ids:
            gradients[step] = gradient[ids == 0, 0].item()
        apply_rows(state, segment, ids, gradient, hyperparameters, step, *arguments)

    monkeypatch.setattr(ShardState, "apply_rows", record_gradient)
    monkeypatch.setattr("ltps.simulation.workload._draw_rows", lambda _, *s: np.ones(s, np.float32))
    clip_steps(monkeypatch, lambda step: None if step % period else 2.0)
    result = run_job(
        monkeypatch, lambda index, step: step % 4 == 2 and index == step % 24, 0, ALWAYS
    )
    norms = {item["step"]: item["values"] for item in result.get_records("metrics")}
    expected = [
        1 if step % period else 2 / norms[step]["averaged_gradient_norm"]
        for step in range(STEP_COUNT)
    ]
    assert sum(bool(item["estimate_ratio"]) for item in list_shard_steps(result)) > 10
    assert min(expected) < 0.2
    assert list(gradients.values()) == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize("setting", [None, True])
def test_verdict_counts_the_steps_that_the_option_has_made_incomplete(monkeypatch, setting):
    result = run_job(monkeypatch, is_randomly_late, 0, {"sync.omit_late_workers": setting})
    summary = JobSummary()
    for record in result.records:
        summary.observe(record)
    count = sum(bool(item["end_to_end_missing_fraction"]) for item in list_shard_steps(result))
    headline = build_verdict(summary, "finished", [], None, None).headline
    assert count > 10
    assert (f"; {count} steps omitted late workers, so promise 6" in headline) == bool(setting)
