"""A short part of the quality suite on real processes, and proof that it detects harm."""

from pathlib import Path

import pytest

from benchmarks.quality_suite.catalog import SEEDS
from benchmarks.quality_suite.runner import LONG_TIMEOUT_SETTINGS, Run, RunOptions, execute_run
from benchmarks.quality_suite.summary import MAX_EXCESS, CaseSummary, summarize_cases

LOSSY_SCRIPT = Path(__file__).with_name("train_with_rounding.py")


def run_case(directory, workload, condition, seeds, settings=()) -> CaseSummary:
    options = RunOptions(directory, directory / "references", (*LONG_TIMEOUT_SETTINGS, *settings))
    (case,) = summarize_cases(execute_run(Run(workload, condition, s), options) for s in seeds)
    assert [result.error for result in case.results if result.error] == []
    assert all("relay" in result.report["usage"] for result in case.results)
    return case


# The MLP is chaotic: rounding alone moves the result of one seed by up to 1%.
@pytest.mark.parametrize(
    ("workload", "seed_count"),
    [
        ("mlp:rmsprop", 3),
        ("warm_eta:adagrad", 1),
        ("clicks:sgd", 1),
        ("mixed_units:adam", 1),
        ("outlier_linear:sgd", 1),
        ("short_news:sparse_adam", 1),
        ("warm_factorization:adagrad", 1),
    ],
)
def test_defaults_match_pytorch_with_packet_loss(tmp_path, workload, seed_count):
    case = run_case(tmp_path, workload, "loss-10", SEEDS[:seed_count])
    for result in case.results:
        counts = result.report["fault_counts"]
        assert counts["dropped"] / counts["offered"] == pytest.approx(0.1, abs=0.01)
    assert case.is_passed, f"the metric exceeds PyTorch's by {case.excess:.1%}"


@pytest.mark.parametrize("workload", ["mixed_units:adam", "warm_eta:adagrad"])
def test_rounding_to_4_bits_fails_the_suite(tmp_path, workload):
    case = run_case(tmp_path, workload, "no-loss", SEEDS[:1], [f"job.script={LOSSY_SCRIPT}"])
    assert case.excess > 5 * MAX_EXCESS
    assert not case.is_passed
