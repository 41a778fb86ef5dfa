"""What a framework cannot do on ltps raises an error that names it."""

import json

from tests.training.settings import EXACT_MODE

PREFIX = """
import json, os, sys, torch

errors = []

def record_error(function, *arguments, **options):
    try:
        function(*arguments, **options)
    except (RuntimeError, ValueError) as error:
        errors.append(str(error))
    with open(f"errors-{os.environ['RANK']}.json", "w") as file:
        json.dump(errors, file)
"""

LIGHTNING_SCRIPT = """
import lightning, ltps
from ltps.torch.integrations.lightning import LtpsStrategy

class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.automatic_optimization = False
        self.items = torch.nn.Embedding(4, 2, sparse=True, device="meta")
        self.head = torch.nn.Linear(2, 1)

    def training_step(self, batch):
        first, second = self.optimizers()
        loss = self.head(self.items(batch)).sum()
        self.manual_backward(loss)
        first.step()
        record_error(self.manual_backward, loss)
        record_error(self.all_gather, loss, sync_grads=True)
        second.step()

    def configure_optimizers(self):
        return [torch.optim.Adagrad(item.parameters()) for item in (self.items, self.head)]

def fit(checkpoint_path=None, **options):
    options = {"enable_checkpointing": False, "logger": False, "max_epochs": 1} | options
    strategy = LtpsStrategy({"items.weight": ltps.torch.normal_initializer(0.1)})
    trainer = lightning.Trainer(strategy=strategy, **options)
    trainer.fit(Module(), torch.utils.data.DataLoader(range(2)), ckpt_path=checkpoint_path)
    return trainer

record_error(fit, sync_batchnorm=True)
record_error(fit, callbacks=[lightning.pytorch.callbacks.StochasticWeightAveraging(0.1)])
record_error(fit, "last.ckpt")
record_error(fit, enable_checkpointing=True)
record_error(LtpsStrategy().barrier)
trainer = fit()
record_error(trainer.fit, Module(), [torch.tensor([0])])
"""

HUGGING_FACE_SCRIPT = """
import transformers
from ltps.torch.integrations.accelerate import Accelerator
from ltps.torch.integrations.transformers import Trainer

model = torch.nn.Embedding(4, 2, sparse=True)

def train(checkpoint_path=None, **options):
    arguments = transformers.TrainingArguments("unused", optim="sgd", **options)
    Trainer(model, arguments, train_dataset=[{"input": 0}] * 4).train(checkpoint_path)

record_error(train, auto_find_batch_size=True)
record_error(train, load_best_model_at_end=True, save_strategy="no")
record_error(train, True)
record_error(train)
record_error(train, accelerator_config={"dispatch_batches": True})
accelerator = Accelerator(gradient_accumulation_steps=2)
record_error(accelerator.wait_for_everyone)
record_error(accelerator.save_state)
record_error(accelerator.iterate_batches, [])
loader = torch.utils.data.DataLoader(range(4))
_, optimizer, loader = accelerator.prepare(model, torch.optim.SGD(model.parameters()), loader)
record_error(accelerator.backward, torch.zeros(()))
record_error(accelerator.iterate_batches, [])
for ids in accelerator.iterate_batches(loader):
    accelerator.backward(model(ids).sum())
    optimizer.step()
record_error(optimizer.step, lambda: 0)
accelerator.end_training()
"""


def assert_errors_name(jobs, monkeypatch, script, expected_names):
    monkeypatch.chdir(jobs.directory)
    jobs.run_job(jobs.write_job(PREFIX + script, EXACT_MODE))
    errors = json.loads((jobs.directory / "errors-1.json").read_text())
    assert len(errors) == len(expected_names), errors
    for error, name in zip(errors, expected_names, strict=True):
        assert name in error


def test_lightning_refusals(jobs, monkeypatch):
    names = ["sync_batchnorm", "StochasticWeightAveraging", "ckpt_path", "['items.weight']"]
    names += ["barrier()", "alternating optimizers", "sync_grads", "a second fit()"]
    assert_errors_name(jobs, monkeypatch, LIGHTNING_SCRIPT, names)


def test_hugging_face_refusals(jobs, monkeypatch):
    names = ["auto_find_batch_size", "load_best_model_at_end", "resume_from_checkpoint"]
    names += ["save_strategy", "dispatch_batches", "wait_for_everyone", "save_state", "0 prepared"]
    names += ["iterate_batches(loader)", "skip_first_batches", "closure"]
    assert_errors_name(jobs, monkeypatch, HUGGING_FACE_SCRIPT, names)


def test_conversion_of_a_table_is_refused_unless_it_changes_nothing(jobs, monkeypatch):
    script = """
import ltps, transformers

transformers.TrainingArguments("unused", use_cpu=True)  # Workers have no MASTER_ADDR.
model = torch.nn.Sequential(torch.nn.Embedding(4, 2, sparse=True), torch.nn.Linear(2, 1))
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
    for ids in trainer.iterate_batches([torch.tensor([trainer.worker_index])] * 2):
        trainer.minimize_loss(model.to("cpu").cpu().float()(ids).sum())
    record_error(model.to, torch.float64)
    record_error(model.to, "meta")
"""
    assert_errors_name(jobs, monkeypatch, script, ["'0.weight'"] * 2)
