"""A construct that the Trainer does not support must be refused instead of ignored."""

import pytest
import torch

import ltps.torch
from tests.launcher.scripts import create_script
from tests.support.scripts import (
    SINGLE_WORKER,
    assert_equals_pytorch_or_refused,
    write_job,
)

SECOND_TRAINER = """
model = UseCounts(3)
for rate in 1.0, 0.1:
    with Trainer(model, SGD(model.parameters(), rate)) as trainer:
        for index in trainer.iterate_batches(range(3)):
            trainer.minimize_loss(model(index))
"""
SECOND_OPTIMIZER = """
model = UseCounts(3)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(2):
        for index in trainer.iterate_batches(range(3)):
            trainer.minimize_loss(model(index))
        optimizer = SGD(model.parameters(), 0.1)
        if __name__ != "__main__":  # The reference.
            trainer.optimizer = optimizer
"""
UNFROZEN_FLOAT64 = """
model = nn.ModuleList([UseCounts(4), UseCounts(4).double().requires_grad_(False)])
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for index in trainer.iterate_batches(range(4)):
        model[1].requires_grad_(index > 1)
        trainer.minimize_loss(model[0](index) + model[1](index).float())
"""
STATE_DICT_HOOK = """
def reverse_counts(module, values, *_):
    if "counts" in values:
        values["counts"] = values["counts"].flip(0)

model = UseCounts(4)
model.register_state_dict_post_hook(reverse_counts)
model.register_load_state_dict_pre_hook(reverse_counts)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for index in trainer.iterate_batches(range(2)):
        trainer.minimize_loss(model(index))
"""


@pytest.mark.parametrize(
    ("script", "construct"),
    [
        pytest.param(SECOND_TRAINER, "Trainer", id="second_trainer"),
        pytest.param(SECOND_OPTIMIZER, "optimizer", id="second_optimizer"),
        pytest.param(UNFROZEN_FLOAT64, "float64", id="unfrozen_float64"),
        pytest.param(STATE_DICT_HOOK, "state_dict", id="state_dict_hook"),
    ],
)
def test_construct_has_its_effect_in_pytorch_or_is_refused(jobs, script, construct):
    job = jobs.start_job(write_job(jobs, script, SINGLE_WORKER))
    assert_equals_pytorch_or_refused(jobs, job, script, construct)


def test_lookups_of_several_threads_return(jobs):
    script = """
    from concurrent.futures import ThreadPoolExecutor

    model = nn.Embedding.from_pretrained(torch.ones(2000, 1), freeze=False, sparse=True)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for ids in trainer.iterate_batches([torch.tensor([0])]):
            trainer.minimize_loss(model(ids).sum())
        read_rows = torch.no_grad()(model.forward)
        rows = ThreadPoolExecutor(4).map(read_rows, torch.arange(2000).split(10))
        print("sum of the rows:", torch.cat(list(rows)).sum().item())
    """
    job = jobs.start_job(write_job(jobs, script, SINGLE_WORKER))
    job.wait_for_exit()
    assert "sum of the rows: 1999.0" in job.read_output()


def test_evaluation_script_gets_the_configuration_of_its_job(jobs, tmp_path):
    (tmp_path / "evaluate.py").write_text(
        "import ltps.torch\nprint('seed:', ltps.torch.get_job_config().job.seed)"
    )
    settings = {"job.evaluation_script": "evaluate.py", "job.seed": 5, "job.step_count": 2}
    job = jobs.run_job(jobs.write_job(create_script(), SINGLE_WORKER | settings))
    assert "seed: 5" in job.read_output()


def test_converted_table_follows_eval():
    class EmbeddingWithDropout(ltps.torch.DynamicEmbedding):
        def forward(self, ids):
            return torch.nn.functional.dropout(super().forward(ids), training=self.training)

    table, ids = EmbeddingWithDropout(8), torch.arange(8)
    actual = ltps.torch.convert_for_serving(table).eval()(ids)
    torch.testing.assert_close(actual, table.eval()(ids))
