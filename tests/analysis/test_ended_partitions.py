"""A partition whose data has ended skips no batch, whether or not its worker is absent."""

import pytest

from ltps.analysis.data_coverage import PartitionCounts
from tests.support.scripts import write_job

SCRIPT = """
model = torch.nn.Embedding.from_pretrained(torch.zeros(140, 1), freeze=False, sparse=True)
directory = os.path.dirname(__file__)

def load_batch(partition, step):
    if step >= (120, 20)[partition]:
        raise StopIteration
    return torch.tensor([120 * partition + step])

if os.path.exists(f"{directory}/killed"):
    time.sleep(1.5)  # Worker 0 reads both partitions meanwhile.
with Trainer(model, torch.optim.SGD(model.parameters(), lr=2)) as trainer:
    with open(f"{directory}/{trainer.worker_index}.pid", "w") as file:
        file.write(str(os.getpid()))
    for ids in trainer.iterate_batches(load_batch):
        if (trainer.worker_index, trainer.step_index, trainer.generation) == (0, KILL_STEP, 1):
            open(f"{directory}/killed", "w").close()
            os.kill(int(open(f"{directory}/1.pid").read()), 9)
        time.sleep(0.03)
        (-model(ids).sum()).backward()
        trainer.step()
"""


@pytest.mark.parametrize("kill_step", [15, 40], ids=["before_its_end", "after_its_end"])
def test_reported_counts_equal_those_of_the_model(jobs, kill_step):
    script = "import os, time\n" + SCRIPT.replace("KILL_STEP", str(kill_step))
    job = jobs.run_job(write_job(jobs, script, {"job.step_count": None}))
    counts = job.load_model()["weight"].ravel()
    assert set(counts) <= {0, 1}
    report = job.get_report()
    # Without its worker, only a substitute's turns show where a partition ends.
    max_excess_counts = 0, 3 * (kill_step < 20)
    rows, parts = report["partition_batches"], (counts[:120], counts[120:])
    for row, part, max_excess_count in zip(rows, parts, max_excess_counts, strict=True):
        assert row["trained_count"] == part.sum()
        assert 0 <= row["skipped_count"] - (part == 0).sum() <= max_excess_count
    if kill_step > 20:
        assert (report["skipped_batch_count"], report["verdict"]["level"]) == (0, "good")


@pytest.mark.parametrize(("last_trained_step", "expected"), [(19, 0), (99, 0), (21, 37)])
def test_missing_batches_count_as_an_end_only_after_the_last_trained_one(
    last_trained_step, expected
):
    """A substitute whose host lacks the data finds no batch either."""
    counts = PartitionCounts(missing_steps=set(range(23, 60, 2)))
    counts.last_trained_step = last_trained_step
    if last_trained_step > 20:
        counts.substituted_steps.add(1, 21)
    assert counts.count_steps_without_batch([(1, 20, 60)], {}, 2) == expected
