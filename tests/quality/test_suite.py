"""The quality suite's own logic: its coverage, its reference, its tuning and its pass criterion."""

import dataclasses
import json
import math
from typing import get_args

import pytest
from safetensors.torch import load_file

from benchmarks.quality_suite import catalog, summary
from benchmarks.quality_suite.dense_tasks import UnscaledLinear
from benchmarks.quality_suite.reference import evaluate_model_file, train_reference
from benchmarks.quality_suite.runner import Run, RunOptions, RunResult, execute_run
from benchmarks.quality_suite.task import OVERALL
from benchmarks.quality_suite.tune import MIN_IMPROVEMENT, tune_workload
from benchmarks.quality_suite.workload import Workload
from ltps.tensors.model import OptimizerKind


def test_catalog_covers_every_optimizer_and_holds_out_a_third():
    choices = [
        choice
        for workload in catalog.TUNING_WORKLOADS.values()
        for choice in (workload.dense, workload.tables)
    ]
    assert {choice[0] for choice in choices if choice} >= set(get_args(OptimizerKind)) != set()
    assert 3 * len(catalog.HELD_OUT_WORKLOADS) >= len(catalog.WORKLOADS)
    tuning_tasks, held_out_tasks = (
        {workload.task_class for workload in catalog.SPLITS[split].values()}
        for split in ("tuning", "held-out")
    )
    assert not tuning_tasks & held_out_tasks


def test_every_workload_trains_and_has_finite_metrics(tmp_path):
    for name, workload in catalog.WORKLOADS.items():
        workload = dataclasses.replace(workload, step_count=2, pretraining=None)
        path = train_reference(tmp_path, workload, seed=0, worker_count=3)
        initial_state = workload.build_model(seed=0).state_dict()
        assert not any(value.equal(initial_state[key]) for key, value in load_file(path).items())
        assert all(map(math.isfinite, evaluate_model_file(workload, path).values())), name
        for condition in catalog.CONDITIONS.values():
            assert workload.task.batch_size % condition.worker_count == 0, name


def test_reference_cache_distinguishes_its_inputs(tmp_path):
    workload = Workload(UnscaledLinear, 2, ("adam", 0.01))
    path = train_reference(tmp_path, workload, 0, 3)
    inode = path.stat().st_ino
    assert train_reference(tmp_path, workload, 0, 3).stat().st_ino == inode
    other_paths = [
        train_reference(tmp_path, dataclasses.replace(workload, dense=("adam", 0.02)), 0, 3),
        train_reference(tmp_path, dataclasses.replace(workload, step_count=3), 0, 3),
        train_reference(tmp_path, workload, 1, 3),
        train_reference(tmp_path, workload, 0, 6),
        train_reference(tmp_path, workload, 0, 3, perturbation_seed=1),
    ]
    assert len({item.read_bytes() for item in (path, *other_paths)}) == 6


def test_tuning_raises_a_small_learning_rate_to_a_local_optimum(tmp_path):
    result = tune_workload(tmp_path, Workload(UnscaledLinear, 20, ("adam", 0.002)))
    assert result.workload.dense[1] >= 0.008
    assert min(result.neighbor_metrics) >= result.metric * (1 - MIN_IMPROVEMENT)


@pytest.mark.parametrize(
    ("ltps_metrics", "error", "is_passed"),
    [
        ((1.05, 1.0, 1.0), None, True),
        ((1.07, 1.0, 1.0), None, False),
        ((math.nan, 0.5, 0.5), None, False),
        ((1.0, 1.0, 1.0), "the verdict is warning", False),
    ],
)
def test_case_passes_by_mean_and_verdict(tmp_path, ltps_metrics, error, is_passed):
    results = [
        RunResult(
            Run("clicks:sgd", "no-loss", seed),
            {OVERALL: 1.0, "rare": 2.0, "site:a": 1.0},
            {OVERALL: metric, "rare": 2.2, "site:a": 1.0},
            error,
        )
        for seed, metric in enumerate(ltps_metrics)
    ]
    path = summary.write_summary(summary.summarize_cases(results), RunOptions(tmp_path, tmp_path))
    (case,) = json.loads(path.with_suffix(".json").read_text())["cases"]
    assert case["is_passed"] == is_passed
    assert path.read_text().endswith(f"|rare +10.0%|{'pass' if is_passed else 'FAIL'}|\n")


def test_failed_job_fails_its_case(tmp_path):
    options = RunOptions(tmp_path, tmp_path, ("sync.unknown_key=1",), step_count=1)
    result = execute_run(Run("mlp:sgd", "no-loss", 0), options)
    assert "unknown_key" in result.error
    assert not summary.summarize_cases([result])[0].is_passed
