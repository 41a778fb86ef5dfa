"""`sum_tensors` and torchmetrics give the values of one process that has all workers' samples."""

import json
import runpy
from pathlib import Path

import numpy as np
import pytest
import torch
import torchmetrics
from safetensors.torch import load_file
from torchmetrics import classification, retrieval
from torchrec.metrics.auc import AUCMetric
from torchrec.metrics.metrics_config import DefaultTaskInfo
from torchrec.metrics.ne import NEMetric

from ltps.control.tensor_sums import SumError, check_size, get_byte_count, sum_arrays
from ltps.exchange.assignment import ExitCode
from ltps.torch.validation import pooled_metrics
from ltps.torch.validation.tensor_encoding import decode_tensors, encode_tensor
from tests.support.scripts import (
    BEST_SCORE,
    STOP_SIGNAL,
    run_until_interruption,
    run_with_rollback,
    write_job,
)
from tests.training.settings import EXACT_MODE

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "pooled_auc"


def sum_values(values_by_worker):
    arrays = {
        index: {name: encode_tensor(value, name) for name, value in values.items()}
        for index, values in enumerate(values_by_worker)
    }
    check_size(get_byte_count(sums := sum_arrays(arrays)), len(arrays))
    return decode_tensors(sums)


def test_sums_of_512_workers_are_exact():
    generator = torch.Generator().manual_seed(0)
    histograms = torch.randint(70_000, (512, 2, 32_768), generator=generator, dtype=torch.int32)
    scores = torch.rand(512, 100, generator=generator)
    sums = sum_values(
        {
            "histogram": histograms[index],
            "scores": scores[index],
            "large": 2**53 + index,
            "flags": torch.tensor([True, index == 0]),
            "bytes": np.array([255], np.uint8),
            "negative": -index,
            "narrow": torch.ones(1, dtype=torch.bfloat16, requires_grad=True),
            "empty": torch.empty(0, 3),
            "mixed": 0.1 if index == 7 else 0,
            f"slice/{index % 2}": 1,
        }
        for index in range(512)
    )
    expected = {
        "histogram": histograms.sum(0),
        "scores": scores.double().sum(0).float(),
        "large": torch.tensor(2**62 + 511 * 256),
        "flags": torch.tensor([512, 1]),
        "bytes": torch.tensor([255 * 512]),
        "negative": torch.tensor(-511 * 256),
        "narrow": torch.tensor([512.0]),
        "empty": torch.empty(0, 3),
        "mixed": torch.tensor(0.1, dtype=torch.float64),
        "slice/0": torch.tensor(256),
        "slice/1": torch.tensor(256),
    }
    torch.testing.assert_close(sums, expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    ("values", "error", "message"),
    [
        ([2**62, 2**62], SumError, "the sum of 'x' exceeds int64"),
        ([torch.ones(2), torch.ones(3)], SumError, r"\(2,\) on worker:0 and \(3,\) on worker:1"),
        ([torch.ones(2**18 + 1)] * 512, SumError, "limit with 512 workers is 1048576"),
        (["text"], TypeError, "real numbers, but 'x' has dtype"),
    ],
)
def test_invalid_values_are_refused(values, error, message):
    with pytest.raises(error, match=message):
        sum_values({"x": value} for value in values)


class OfferRecorded(Exception):
    pass


def compute_pooled(metrics):
    """Return the first worker's `compute()`. The other workers only make their offers."""
    offers = []

    def sum_tensors(tensors):
        offers.insert(0, tensors)
        if len(offers) < len(metrics):
            raise OfferRecorded
        return sum_values(offers)

    for index in reversed(range(len(metrics))):
        pooled_metrics.MetricPool(sum_tensors, index, lambda: True).install()
        if index:
            with pytest.raises(OfferRecorded):
                metrics[index].compute()
    return metrics[0].compute()


@pytest.mark.filterwarnings("ignore:The ``compute`` method")
@pytest.mark.parametrize(
    ("create_metric", "worker_count"),
    [
        (classification.BinaryAUROC, 512),
        (lambda: classification.BinaryAUROC(thresholds=100), 512),
        (classification.BinaryAveragePrecision, 4),
        (classification.BinaryF1Score, 4),
        (classification.BinaryCalibrationError, 4),
        (torchmetrics.MeanSquaredError, 4),
        (torchmetrics.PearsonCorrCoef, 4),
        (retrieval.RetrievalNormalizedDCG, 4),
        (torchmetrics.MaxMetric, 4),
    ],
)
def test_metric_equals_that_of_one_process(create_metric, worker_count):
    generator = torch.Generator().manual_seed(0)
    reference, *metrics = (create_metric() for _ in range(1 + worker_count))
    for index, metric in enumerate(metrics):
        for _ in range((index + 1) % 3):  # Worker 2 has no samples.
            scores = torch.rand(50 + index % 7, generator=generator) ** (1 + index % 4)
            arguments = [scores, torch.bernoulli(scores, generator=generator).long()]
            if isinstance(metric, retrieval.RetrievalNormalizedDCG):
                arguments.append(torch.randint(9, scores.shape, generator=generator))
            elif isinstance(metric, torchmetrics.PearsonCorrCoef):
                arguments[1] = arguments[1].float()
            elif isinstance(metric, torchmetrics.MaxMetric):
                arguments = [scores + index]
            metric.update(*arguments)
            reference.update(*arguments)
    expected, own_states = reference.compute(), metrics[0].clone()
    torch.testing.assert_close(compute_pooled(metrics), expected)
    for name in reference._reductions:  # Later updates add to this worker's own samples.
        torch.testing.assert_close(getattr(metrics[0], name), getattr(own_states, name))


@pytest.mark.parametrize("metric_class", [AUCMetric, NEMetric])
def test_torchrec_metric_equals_that_of_one_process(metric_class):
    task = DefaultTaskInfo
    reference, *metrics = (metric_class(1, 0, 50, [task], window_size=1000) for _ in range(4))
    generator = torch.Generator().manual_seed(0)
    for index in range(5):
        scores = torch.rand(50, generator=generator) ** (1 + index % 3)
        values = {"predictions": scores, "weights": torch.ones(50)}
        values["labels"] = torch.bernoulli(scores, generator=generator)
        for metric in reference, metrics[index % 3]:
            metric.update(**{key: {task.name: value} for key, value in values.items()})
    expected = reference.compute()
    torch.testing.assert_close(compute_pooled(metrics), expected)


def test_metric_that_cannot_be_pooled_is_refused():
    class OwnSynchronization(torchmetrics.SumMetric):
        def _sync_dist(self, *arguments, **options):
            if torch.distributed.is_initialized():
                torch.distributed.all_reduce(self.sum_value)

    large, own = torchmetrics.CatMetric(), OwnSynchronization()
    large.update(torch.ones(5 << 20))
    own.update(1)
    with pytest.raises(SumError, match=r"cannot pool CatMetric.*`thresholds=`"):
        compute_pooled([large])
    with pytest.raises(RuntimeError, match="OwnSynchronization synchronizes with its own code"):
        compute_pooled([own])


def test_example_selects_by_the_auc_of_all_samples(jobs):
    job = jobs.run_job(EXAMPLE_DIRECTORY / "job.toml")
    clicks = runpy.run_path(EXAMPLE_DIRECTORY / "clicks.py")
    model = clicks["ClickModel"]()
    model.load_state_dict(load_file(job.output_directory / "best" / "model.safetensors"))
    shards = [clicks["generate_held_out"](index).tensors for index in range(3)]

    @torch.no_grad()
    def compute_metrics(items, regions, labels):
        scores = model(items, regions).sigmoid()
        auc = torchmetrics.functional.auroc(scores, labels.long(), "binary")
        return {"auc": float(auc), "calibration": float(scores.sum() / labels.sum())}

    expected = compute_metrics(*map(torch.cat, zip(*shards, strict=True)))
    logged = [event["values"] for event in job.read_events("metrics", source="evaluation")]
    assert max(logged, key=lambda values: values["auc"]) == pytest.approx(expected, abs=1e-6)
    assert max(compute_metrics(*shard)["auc"] for shard in shards) < expected["auc"] - 0.1
    assert job.read_events("model_notice", is_warning=True) == []


UNEVEN_EPOCHS = """
model = UseCounts(1)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    from torchmetrics import CatMetric  # Also after the Trainer's creation.
    index = trainer.worker_index
    for epoch in range(3):
        for _ in trainer.iterate_batches(range(2 + 3 * index)):
            trainer.minimize_loss(model(0))
        if trainer.is_skipping:
            continue
        model.eval()
        counts = torch.arange(200_000) * (index + 1) + 2**53 * epoch
        sums = trainer.sum_tensors({"counts": counts, f"only/{index}": 0.5})
        is_exact = sums.pop("counts").equal(torch.arange(200_000) * 6 + 3 * 2**53 * epoch)
        values = CatMetric()
        values.update([epoch] * (index + 1))
        record = [is_exact, sorted(sums), values.compute().tolist()]
        trainer.average_metrics({"score": epoch})
        with open(DIRECTORY / f"records-{epoch}", "a") as file:
            file.write(json.dumps(record) + "\\n")
        if (epoch, index) == (1, 0):
            INTERRUPTION
        model.train()
"""


@pytest.mark.parametrize("interruption", ["wait_for_fault()", "wait_for_stop_signal()"])
def test_worker_that_alone_repeats_its_calls_gets_the_sums_of_all(jobs, interruption):
    script = "import json" + UNEVEN_EPOCHS.replace("INTERRUPTION", interruption)
    settings = {"cluster.worker_count": 3}
    if interruption == "wait_for_fault()":
        job = run_with_rollback(jobs, script, settings | BEST_SCORE)
    else:
        job_file = write_job(jobs, script, EXACT_MODE | settings)
        run_until_interruption(jobs, job_file, STOP_SIGNAL)
        job = jobs.run_job(job_file)
    for epoch in range(3):
        lines = (jobs.directory / f"records-{epoch}").read_text().splitlines()
        assert len(lines) >= (4 if epoch == 1 else 3)
        expected = [True, ["only/0", "only/1", "only/2"], [epoch] * 6]
        assert list(map(json.loads, lines)) == [expected] * len(lines)
    assert job.read_events("model_notice", is_warning=True) == []


def test_calls_of_only_one_worker_mix_with_no_other_call(jobs):
    script = """
    from torchmetrics import SumMetric
    model, pooled, local = UseCounts(1), SumMetric(), SumMetric(sync_on_compute=False)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for _ in trainer.iterate_batches(range(3), epoch_count=1):
            trainer.minimize_loss(model(0))
            pooled(1), local(1)
        index = trainer.worker_index
        if index == 0:
            assert trainer.average_metrics({"own": 1}) == {"own": 1}
        assert (pooled.compute(), local.compute()) == (9, 3)
        if index == 1:
            assert trainer.sum_tensors({"own": 5}) == {"own": 5}
        assert trainer.average_metrics({"index": index}) == {"index": 1}
        try:
            trainer.sum_tensors({"uneven": torch.ones(1 + index)})
        except ValueError as error:
            print(error)
    pooled.update(1)
    pooled.compute()
    """
    job_file = write_job(jobs, script, EXACT_MODE | {"cluster.worker_count": 3})
    job = jobs.run_job(job_file, ExitCode.FAILED)
    assert "'uneven' has shape (1,) on worker:0 and (2,) on worker:1" in job.read_output()
    assert "SumMetric.compute() covers all workers only inside" in job.read_output()
    [warning] = job.read_events("model_notice", is_warning=True)
    assert "has no values of worker:0, worker:2" in warning["message"]
