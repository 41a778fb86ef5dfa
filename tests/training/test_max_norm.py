"""A lookup with `max_norm` renormalizes its stored rows, whether or not they get a gradient."""

from tests.support.scripts import (
    assert_equals_pytorch,
    assert_equals_pytorch_or_refused,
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
