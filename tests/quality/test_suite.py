"""The quality suite's own logic: its coverage, its reference, its tuning and its pass criterion."""

import dataclasses
import math
from typing import get_args

import numpy as np
import pytest
import torch
from safetensors.torch import load_file

from benchmarks.quality_suite import catalog, lateness, merge, summary
from benchmarks.quality_suite.dense_tasks import UnscaledLinear
from benchmarks.quality_suite.held_out_tasks import Meters
from benchmarks.quality_suite.reference import evaluate_model_file, train_reference
from benchmarks.quality_suite.runner import Run, RunOptions, RunResult, execute_run, select_part
from benchmarks.quality_suite.task import OVERALL
from benchmarks.quality_suite.tune import MIN_IMPROVEMENT, tune_workload
from benchmarks.quality_suite.workload import OPTIMIZERS, Workload
from ltps.tensors.model import OptimizerKind
from ltps.torch.model.script_optimizers import get_optimizer_kind

FROZEN_TABLE = "segments:adam", "nodes.weight"


def test_catalog_covers_every_optimizer_and_holds_out_a_third():
    choices = [
        choice
        for workload in catalog.TUNING_WORKLOADS.values()
        for choice in (workload.dense, workload.tables)
    ]
    optimizers = [OPTIMIZERS[choice[0]]([torch.zeros(1, 1)], lr=1) for choice in choices if choice]
    kinds = {get_optimizer_kind(optimizer, tables=()) for optimizer in optimizers}
    assert kinds >= set(get_args(OptimizerKind)) != set()
    assert 3 * len(catalog.HELD_OUT_WORKLOADS) >= len(catalog.WORKLOADS)
    tuning_tasks, held_out_tasks = (
        {workload.task_class for workload in catalog.SPLITS[split].values()}
        for split in ("tuning", "held-out")
    )
    assert not tuning_tasks & held_out_tasks


def test_every_workload_trains_and_has_finite_metrics(tmp_path):
    for name, workload in catalog.WORKLOADS.items():
        step_count = 20 if workload.task.has_sparse_dense_gradients else 2
        workload = dataclasses.replace(workload, step_count=step_count, pretraining=None)
        path = train_reference(tmp_path, workload, seed=0, worker_count=3)
        initial_state = workload.build_model(seed=0).state_dict()
        for key, value in load_file(path).items():
            assert value.equal(initial_state[key]) == ((name, key) == FROZEN_TABLE), (name, key)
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


def test_reference_clips_the_total_norm_of_dense_and_sparse_gradients(tmp_path):
    workload = Workload(Meters, 1, ("sgd", 1.0), ("sgd", 1.0))
    initial_state = workload.build_model(seed=0).state_dict()
    state = load_file(train_reference(tmp_path, workload, seed=0, worker_count=3))
    update_norm = math.hypot(*((state[key] - initial_state[key]).norm() for key in state))
    assert update_norm == pytest.approx(Meters.max_gradient_norm, rel=1e-4)


def test_sorted_sites_give_each_first_worker_the_highest_labels():
    workload = catalog.build_workload("mlp:momentum", "late-biased")
    labels = [workload.load_batch(0, 48, index, step=7)["labels"][:, 0] for index in range(48)]
    site_labels = torch.stack(labels).view(3, -1)
    assert site_labels.unique().numel() == workload.task.batch_size
    assert (site_labels.diff() < 0).all()


@pytest.mark.parametrize(("late_workers", "distinct_count"), [("first", 3), ("random", 48)])
def test_late_workers_hold_6_percent_of_each_site(tmp_path, late_workers, distinct_count):
    lateness.create_progress_file(path := tmp_path / "progress", worker_count=48)
    injector = lateness.LatenessInjector(path, late_workers, seed=0, step_count=1000)
    steps = range(100, 400)
    is_late = np.array([[injector.is_selected(index, s) for index in range(48)] for s in steps])
    assert is_late.reshape(-1, 3, 16).mean((0, 2)) == pytest.approx([0.06] * 3)
    assert is_late.any(0).sum() == distinct_count


def test_sleep_counts_as_late_only_if_another_worker_begins_a_later_step(tmp_path, monkeypatch):
    monkeypatch.setattr(lateness, "SLEEP_TIMEOUT_S", 0.01)
    lateness.create_progress_file(path := tmp_path / "progress", worker_count=48)
    first, second = (lateness.LatenessInjector(path, "first", 0, 100) for _ in range(2))
    second.delay_step(worker_index=1, step=31)
    first.delay_step(worker_index=0, step=30)
    assert lateness.compute_late_ratio(path) == 1
    first.delay_step(worker_index=0, step=31)
    assert lateness.compute_late_ratio(path) == 0.5
    assert [first.is_selected(0, step) for step in (64, 65)] == [False, True]


def build_result(run, metric, error=None):
    pytorch_metrics = {OVERALL: 1.0, "rare": 2.0, "site:a": 1.0}
    return RunResult(run, pytorch_metrics, {OVERALL: metric, "rare": 2.2, "site:a": 1.0}, error)


@pytest.mark.parametrize(
    ("ltps_metrics", "error", "is_passed"),
    [
        ((1.05, 1.0, 1.0), None, True),
        ((1.07, 1.0, 1.0), None, False),
        ((math.nan, 0.5, 0.5), None, False),
        ((1.0, 1.0, 1.0), "the verdict is warning", False),
    ],
)
def test_case_passes_by_mean_and_verdict(tmp_path, capsys, ltps_metrics, error, is_passed):
    runs = [Run("clicks:sgd", "no-loss", seed) for seed in range(3)]
    results = [build_result(*pair, error) for pair in zip(runs, ltps_metrics, strict=True)]
    suite = summary.SuiteResults((), None, runs, results)
    assert summary.report_results(suite, tmp_path) == is_passed
    assert f"|rare +10.0%|{'pass' if is_passed else 'FAIL'}|\n" in capsys.readouterr().out


def test_merge_needs_each_run_exactly_once_with_the_same_settings(tmp_path, capsys):
    metrics = {"loss-10": 1.01, "bursts": 1.0}
    runs = [Run("gru:rmsprop", condition, seed) for condition in metrics for seed in range(3)]

    def write_part(name, part_index, settings=()):
        part = select_part(runs, part_index, part_count=4)
        results = [build_result(run, metrics[run.condition]) for run in part]
        (directory := tmp_path / name).mkdir()
        summary.write_summary(summary.SuiteResults(settings, None, runs, results), directory)
        return str(directory)

    def merge_directories(*directories):
        return merge.main([*directories, f"--output-directory={tmp_path}"])

    parts = [write_part(f"part-{index}", index) for index in range(4)]
    assert merge_directories(*parts) == 0
    row = "|`gru:rmsprop` (held out)|1|+1.0%|+10.0%|`bursts` 0.0%|\n"
    assert row in capsys.readouterr().out
    assert merge_directories(*parts[:3]) == 1
    assert "no part has a result of" in capsys.readouterr().err
    for last_part, message in (
        (parts[0], "2 parts have a result"),
        (write_part("other", 3, ("sync.loss_limit=0",)), "other settings"),
    ):
        with pytest.raises(SystemExit):
            merge_directories(*parts[:3], last_part)
        assert message in capsys.readouterr().err


def test_failed_job_fails_its_case(tmp_path):
    options = RunOptions(tmp_path, tmp_path, ("sync.unknown_key=1",), step_count=1)
    result = execute_run(Run("mlp:sgd", "no-loss", 0), options)
    assert "unknown_key" in result.error
    assert not summary.summarize_cases([result])[0].is_passed
