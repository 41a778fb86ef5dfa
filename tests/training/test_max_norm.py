"""A lookup with `max_norm` renormalizes its stored rows, whether or not they get a gradient."""

import pytest
from safetensors.numpy import load_file

from tests.support.scripts import (
    BEST_SCORE,
    SINGLE_WORKER,
    STOP_SIGNAL,
    assert_equals_pytorch,
    assert_equals_pytorch_or_refused,
    run_until_interruption,
    wait_for_script,
    write_job,
)
from tests.training.settings import EXACT_MODE

MAX_NORM = """
torch.manual_seed(1)
model = nn.Embedding(10, 8, max_norm=0.5, sparse=True)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for ids in trainer.iterate_batches(torch.arange(6).split(2)):
        with torch.no_grad():
            model(torch.arange(10))
        trainer.minimize_loss(model(ids).square().sum())
"""

TABLES = """
torch.manual_seed(1)
model = nn.ModuleDict({
    "momentum": nn.Embedding(40, 8, max_norm=0.5, sparse=True),
    "bags": nn.EmbeddingBag(40, 8, max_norm=1, norm_type=1, sparse=True, padding_idx=1),
    "frozen": nn.Embedding(40, 8, max_norm=0.5, sparse=True).requires_grad_(False),
})
groups = [{"params": model.momentum.weight, "momentum": 0.9}, {"params": model.bags.weight}]
get_ids = lambda ids: {f"{name}.weight": torch.arange(40) for name in model}

def compute_loss(ids):
    return sum((table(ids[None]) - 1).square().sum() for table in model.values())

with Trainer(model, SGD(groups, 0.1), get_ids=get_ids) as trainer:
    for index, ids in enumerate(trainer.iterate_batches((torch.arange(36) % 15).split(3))):
        trainer.minimize_loss(compute_loss(ids))
        if index % 3 == 2:
            compute_loss(torch.arange(index, 20 + index))
"""

MOVING_SHARD = """
model = nn.Embedding.from_pretrained(torch.ones(40000, 64), False, max_norm=4, sparse=True)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for step in trainer.iterate_batches(range(4000)):
        time.sleep(0.02)
        trainer.minimize_loss(0 * model(torch.tensor(0)).sum())
        with torch.no_grad():
            model(torch.arange(10) + 10 * step)
        (DIRECTORY / "waiting").touch()
        if (DIRECTORY / "finish").exists():
            break
"""

VALIDATED_EPOCHS = """
model = nn.Embedding.from_pretrained(torch.ones(3, 4), False, max_norm=1, sparse=True)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for epoch in range(2):
        for _ in trainer.iterate_batches(range(3)):
            if epoch == 1:
                wait_for_stop_signal()
            time.sleep(0.6)
            trainer.minimize_loss(model(torch.tensor(0)).sum())
        if not trainer.is_skipping:
            time.sleep(2)  # The shards may begin a periodic checkpoint of this step.
            with torch.no_grad():
                model(torch.tensor(1 + epoch))
            trainer.average_metrics({"score": 1.0})
"""

VALIDATED_STEPS = """
model = nn.Embedding.from_pretrained(torch.ones(40000, 4), False, max_norm=1, sparse=True)

def validate(index):
    if index % 2 == trainer.worker_index:
        with torch.no_grad():
            model(torch.tensor(index))
    if index % 3:
        trainer.average_metrics(dict(score=1))

with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for epoch in range({epoch_count}):
        for index in trainer.iterate_batches(range(40000 // {epoch_count})):
            time.sleep(0.02)
            trainer.minimize_loss(0 * model(torch.tensor(0)).sum())
            if {epoch_count} == 1:
                validate(index)
        if trainer.is_finished:
            break
        if not trainer.is_skipping:
            validate(epoch)
"""


def test_table_with_max_norm_equals_pytorch_or_is_refused(jobs):
    job = jobs.start_job(write_job(jobs, MAX_NORM, EXACT_MODE))
    assert_equals_pytorch_or_refused(jobs, job, MAX_NORM, "max_norm")


def test_rows_that_are_only_announced_keep_their_norm_and_all_others_equal_pytorch(jobs):
    job = jobs.run_job(write_job(jobs, TABLES, EXACT_MODE | {"job.step_count": 12}))
    assert_equals_pytorch(jobs, job, TABLES)


def test_handover_loses_no_renormalized_row(jobs):
    settings = EXACT_MODE | {"cluster.worker_count": 1, "cluster.server_count": 3}
    job = jobs.start_job(write_job(jobs, MOVING_SHARD, settings))
    wait_for_script(jobs, job)
    jobs.start_command(["drain", job.output_directory, "server:0"]).wait_for_exit()
    (jobs.directory / "finish").touch()
    job.wait_for_exit()
    row_count = 10 * len(job.read_events("worker_step"))
    values = job.load_model()["weight"][:, 0].round(4)
    assert job.read_events("shard_activated")
    assert values.tolist() == [0.5] * row_count + [1] * (len(values) - row_count)


def test_resume_keeps_the_rows_that_a_validation_has_renormalized(jobs):
    job_file = write_job(jobs, VALIDATED_EPOCHS, SINGLE_WORKER | {"checkpoint.interval_s": 0.05})
    run_until_interruption(jobs, job_file, STOP_SIGNAL)
    assert_equals_pytorch(jobs, jobs.run_job(job_file), VALIDATED_EPOCHS)


@pytest.mark.parametrize("epoch_count", [1, 40000])
def test_periodic_checkpoint_loses_no_renormalized_row(jobs, epoch_count):
    script = VALIDATED_STEPS.format(epoch_count=epoch_count)
    settings = EXACT_MODE | {"cluster.worker_count": 2, "checkpoint.interval_s": 0.5}
    job = jobs.start_job(job_file := write_job(jobs, script, settings))
    job.wait_for_event("checkpoint_saved", lambda event: event["step"] > 0)
    job.kill_host()
    step_count = 3 + max(event["step"] for event in job.read_events("checkpoint_started"))
    job = jobs.run_job(job_file, overrides={"job.step_count": step_count})
    row_count = step_count - 1  # The job may finish before the last validation.
    assert job.load_model()["weight"][:row_count, 0].round(4).tolist() == [0.5] * row_count


def test_best_checkpoint_has_the_buffers_that_precede_a_lookup(jobs):
    script = """
    model = nn.Embedding.from_pretrained(torch.ones(9, 4), False, max_norm=1, sparse=True)
    model.register_buffer("update_count", torch.zeros(()))
    with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
        for epoch in range(2):
            for index in trainer.iterate_batches(range(3)):
                trainer.minimize_loss(model(torch.tensor(0)).sum())
                model.update_count += 1
                with torch.no_grad():
                    model(torch.tensor(1 + index))
            trainer.average_metrics({"score": -model.eval().update_count})
            model.train()
    """
    job = jobs.run_job(write_job(jobs, script, SINGLE_WORKER | BEST_SCORE))
    assert load_file(job.output_directory / "best/model.safetensors")["update_count"] == 3
