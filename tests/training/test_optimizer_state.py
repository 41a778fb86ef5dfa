"""Every optimizer of two packages continues bit for bit from a snapshot, or is refused by name."""

import inspect
import random

import msgspec
import numpy as np
import pytest
import pytorch_optimizer
import torch
from pytorch_optimizer.base.exception import NoClosureError
from torch import nn, optim

from ltps.config.schema import SyncSection
from ltps.control.optimizer_messages import OptimizerSnapshotProvided
from ltps.exchange.wire.payloads import StepSummary
from ltps.tensors.optimizers import NO_GRADIENT
from ltps.torch import Trainer
from ltps.torch.model.model_spec import describe_model
from ltps.torch.model.schedule import Schedule
from tests.training.scripted_client import ScriptedClient

pytestmark = pytest.mark.usefixtures("frozen_heap")
STEP_COUNT = 12


class GradientClient(ScriptedClient):
    """Publishes the only worker's gradient, as the shards do."""

    snapshot = summary = None
    set_weights_checksum = staticmethod(lambda checksum: None)

    def declare_model(self, model, values, *_):
        layout = super().declare_model(model)
        self._dense = super().get_dense()
        for name, rows in layout.dense_rows.items():
            self._dense[rows.start :].reshape(-1)[: values[name].size] = values[name].ravel()
        return layout

    def get_dense(self):
        return self._dense

    def set_snapshot_source(self, source):
        self._source = source

    def get_dense_version(self):
        return self._generation, self._step, self.summary

    def fetch_optimizer_snapshot(self, request):
        return OptimizerSnapshotProvided(request, self.snapshot)

    def submit_state(self, state):
        super().submit_state(state)
        self.snapshot = self._source.take_snapshot(self._generation, state.step)

    def push_gradient(self, gradient, hyperparameters, **options):
        self.summary = StepSummary(self._step, msgspec.msgpack.encode(hyperparameters), (0, 0))
        self._dense[:] = NO_GRADIENT
        self._dense[gradient.dense_rows] = gradient.dense_values
        return super().push_gradient(gradient, hyperparameters, **options)


def build_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(6, 9), nn.Tanh(), nn.Linear(9, 4))


def compute_loss(model, step):
    inputs = torch.randn(8, 6, generator=torch.Generator().manual_seed(step))
    return (model(inputs) - inputs[:, :4]).square().mean()


def train_plainly(build_optimizer):
    optimizer = build_optimizer((model := build_model()).parameters())
    for step in range(STEP_COUNT):
        model.zero_grad()
        compute_loss(model, step).backward()
        # The Trainer gives each step's optimizers these random numbers.
        for set_seed in (torch.manual_seed, np.random.seed, random.seed):
            set_seed(int(np.random.SeedSequence([0, step]).generate_state(1)[0]))
        optimizer.step()
    return model.state_dict()


def train_with_restore(build_optimizer):
    client, result = GradientClient({5: "checkpoint", 7: "kill"}), {}

    def run_script():
        model = build_model()
        with Trainer(model, build_optimizer(model.parameters())) as trainer:
            for step in trainer.iterate_batches(range(STEP_COUNT)):
                trainer.minimize_loss(compute_loss(model, step))
                result.update({key: item.clone() for key, item in model.state_dict().items()})

    client.run_script(run_script)
    assert client.snapshot.version == 5
    return result


def list_classes():
    shard_classes = optim.SGD, optim.Adagrad, optim.Adam, optim.AdamW, optim.RMSprop
    classes = {
        item
        for package in (optim, pytorch_optimizer)
        for item in vars(package).values()
        if inspect.isclass(item) and issubclass(item, optim.Optimizer) and item not in shard_classes
    }
    return sorted(classes, key=lambda item: (item.__name__, item.__module__))


@pytest.mark.filterwarnings("ignore")
def test_every_optimizer_that_needs_no_further_arguments():
    matching, refused = [], []
    for optimizer_class in list_classes():
        try:
            expected = train_plainly(optimizer_class)
        except (TypeError, ValueError, RuntimeError, AttributeError, ImportError, NoClosureError):
            continue
        name = optimizer_class.__name__
        if hasattr(optimizer_class, "eval"):
            with pytest.raises(ValueError, match=rf"{name} of '0.weight' .* train\(\) and eval"):
                train_with_restore(optimizer_class)
            refused.append(name)
        else:
            actual = train_with_restore(optimizer_class)
            assert all(actual[key].equal(values) for key, values in expected.items()), name
            matching.append(name)
    assert len(matching) > 100 and "ScheduleFreeAdamW" in refused
    assert {"Lamb", "Lion", "Adafactor", "Shampoo", "ScalableShampoo", "SOAP"} <= set(matching)


class StreamingAdam(optim.Adam):
    def step(self):
        super().step()
        self.history = iter([])


class SelfSchedulingSGD(optim.SGD):
    def step(self):
        super().step()
        self.param_groups[0]["lr"] /= 2


def test_optimizer_may_change_its_own_rate():
    actual, expected = train_with_restore(SelfSchedulingSGD), train_plainly(SelfSchedulingSGD)
    torch.testing.assert_close(actual, dict(expected), rtol=0, atol=0)


@pytest.mark.parametrize(
    ("build_optimizer", "message"),
    [
        (optim.LBFGS, "LBFGS of '0.weight' is not supported: it evaluates the loss several times"),
        (lambda items: pytorch_optimizer.SAM(items, optim.SGD), "SAM of .* several times"),
        (StreamingAdam, "StreamingAdam of .* its history holds a list_iterator"),
    ],
)
def test_optimizer_is_refused_by_name(build_optimizer, message):
    with pytest.raises((TypeError, ValueError), match=message):
        train_with_restore(build_optimizer)


def run_steps(optimizer_class, use_optimizer=None, has_scheduler=False, **sync):
    client, model = GradientClient({}), build_model()
    client.config = client.config.model_copy(update={"sync": SyncSection(**sync)})
    optimizer = optimizer_class(model.parameters())

    def run_script():
        schedulers = [optim.lr_scheduler.StepLR(optimizer, 5)] if has_scheduler else []
        with Trainer(model, optimizer, schedulers) as trainer:
            for step in trainer.iterate_batches(range(3)):
                trainer.minimize_loss(compute_loss(model, step))
                use_optimizer and use_optimizer(optimizer)

    client.run_script(run_script)


def test_uses_that_a_restore_could_not_repeat_are_refused():
    with pytest.raises(RuntimeError, match=r"replace NAdam.step\(\) with trainer.step"):
        run_steps(optim.NAdam, lambda optimizer: optimizer.step())
    with pytest.raises(RuntimeError, match=r"state of NAdam of '0\.weight' belongs to the Trainer"):
        run_steps(optim.NAdam, lambda optimizer: optimizer.state.clear())
    with pytest.raises(RuntimeError, match=r"SelfSchedulingSGD of .* cannot have a scheduler"):
        run_steps(SelfSchedulingSGD, has_scheduler=True)
    with pytest.raises(ValueError, match="omit_late_workers = true does not support NAdam"):
        run_steps(optim.NAdam, omit_late_workers=True)


def test_table_needs_an_optimizer_of_the_shards():
    model = nn.Embedding(9, 3, sparse=True)
    with pytest.raises(ValueError, match="cannot apply NAdam to parameter 'weight': the workers"):
        describe_model(model, Schedule([optim.NAdam(model.parameters())], []), {}, False)
