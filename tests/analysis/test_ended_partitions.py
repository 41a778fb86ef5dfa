"""A partition whose data has ended skips no batch, whether or not its worker is absent."""

import pytest

from ltps.analysis.data_coverage import DataAccount, PartitionCounts
from ltps.logs.exchange_events import WorkerDropped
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
    rows, parts = report["partition_batches"], (counts[:120], counts[120:])
    for row, part in zip(rows, parts, strict=True):
        assert (row["trained_count"], row["skipped_count"]) == (part.sum(), (part == 0).sum())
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


def test_worker_that_is_lost_before_its_end_skips_no_batch_after_it(jobs):
    script = "import os, time\n" + SCRIPT.replace("KILL_STEP", "15")
    settings = {"job.step_count": None, "data.scope": "worker", "sync.loss_limit": 0.6}
    job = jobs.run_job(write_job(jobs, script, settings))
    skipped_count = (job.load_model()["weight"].ravel()[120:] == 0).sum()
    assert job.get_report()["partition_batches"][1]["skipped_count"] == skipped_count


@pytest.mark.parametrize(("stop_step", "expected"), [(249, 9), (250, 10)])
def test_step_that_was_open_at_an_eviction_is_skipped_if_it_closed(stop_step, expected):
    """A leader that takes over in the last step logs the absence only after that step."""
    account = DataAccount()
    account.get_partition(3).add_dropped_worker(WorkerDropped(1, -1, 3, "ab", 240, 249))
    assert account.count_batches({1: stop_step}, {}, {})[0].skipped_count == expected


def test_worker_that_returns_after_its_partitions_end_has_no_missing_logs(jobs):
    script = SCRIPT.replace("KILL_STEP", "15").replace("120", "400").replace("140", "420")
    settings = {"job.step_count": None, "sync.loss_limit": 0.6}
    job = jobs.run_job(write_job(jobs, script, settings))
    assert "log disk failed" not in str(job.get_report()["verdict"])


SUBSTITUTION_AT_END = """
model = torch.nn.Embedding.from_pretrained(torch.zeros(800, 1), freeze=False, sparse=True)

def load_batch(partition, step):
    is_ended = not partition and (DIRECTORY / "end").exists()
    if step >= (int((DIRECTORY / "end").read_text()) if is_ended else 400):
        raise StopIteration
    return torch.tensor([400 * partition + step])

is_successor = (DIRECTORY / "killed").exists() and ltps.torch.get_worker_index() == 1
while is_successor and not (DIRECTORY / "end").exists():
    time.sleep(0.02)
with Trainer(model, SGD(model.parameters(), lr=2)) as trainer:
    (DIRECTORY / f"{trainer.worker_index}.pid").write_text(str(os.getpid()))
    ltps.torch.mark_transient(substitution_counter := itertools.count(1))  # It stays stateless.
    for ids in trainer.iterate_batches(load_batch):
        if (trainer.worker_index, trainer.step_index, trainer.generation) == (0, 15, 1):
            (DIRECTORY / "killed").touch()
            os.kill(int((DIRECTORY / "1.pid").read_text()), 9)
        if trainer.partition_index != trainer.worker_index:
            if next(substitution_counter) == 3:
                # The substitutes' turns alternate, so this is the step of the next one.
                (DIRECTORY / "new_end").write_text(str(trainer.step_index + 2))
                (DIRECTORY / "new_end").rename(DIRECTORY / "end")
        trainer.minimize_loss(-model(ids).sum())
"""


def test_substitution_at_the_end_of_the_own_partition_skips_no_batch(jobs):
    job = jobs.run_job(write_job(jobs, SUBSTITUTION_AT_END, {"job.step_count": None}))
    counts = job.load_model()["weight"].ravel()
    parts = counts[: int((jobs.directory / "end").read_text())], counts[400:]
    for row, part in zip(job.get_report()["partition_batches"], parts, strict=True):
        assert (row["trained_count"], row["skipped_count"]) == (part.sum(), (part == 0).sum())
