"""Without any fault, a script must train PyTorch's model, or get an error that names the cause."""

import pytest
import torch

import ltps.torch
from tests.support.scripts import (
    SINGLE_WORKER,
    assert_equals_pytorch,
    assert_equals_pytorch_or_refused,
    assert_resume_equals_pytorch,
    run_until_interruption,
    write_job,
)
from tests.training.settings import EXACT_MODE

SEQUENTIAL_CYCLES = """
model = UseCounts(20)
optimizer = SGD(model.parameters(), 1.0)
cycles = [lr_scheduler.OneCycleLR(optimizer, 1.0, count, cycle_momentum=False) for count in (8, 12)]
with Trainer(model, optimizer, lr_scheduler.SequentialLR(optimizer, cycles, [8])) as trainer:
    for index in trainer.iterate_batches(range(20)):
        trainer.minimize_loss(model(index))
"""
WRAPPED_SCHEDULER = """
class Warmup(lr_scheduler.LRScheduler):
    def __init__(self, optimizer, after_scheduler):
        self.after_scheduler = after_scheduler
        super().__init__(optimizer)

    def step(self):
        self.last_epoch += 1
        if self.last_epoch > 2:
            self.after_scheduler.step()

    def state_dict(self):
        return dict(last_epoch=self.last_epoch, after=self.after_scheduler.state_dict())

model = UseCounts(6)
optimizer = SGD(model.parameters(), 1.0)
scheduler = Warmup(optimizer, lr_scheduler.ExponentialLR(optimizer, 0.5))
with Trainer(model, optimizer, {argument}) as trainer:
    for index in trainer.iterate_batches(range(6)):
        trainer.minimize_loss(model(index))
        {statement}
"""
VERSIONED_BUFFERS = """
from torch.ao.quantization import MinMaxObserver

model = UseCounts(3)
model.observer = MinMaxObserver(eps=0.01)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for index in trainer.iterate_batches(range(3)):
        trainer.minimize_loss(model.observer(model(index)))
"""
COMPILED_LOOKUP = """
class Lookup(nn.Module):
    def __init__(self):
        super().__init__()
        self.items = nn.Embedding(9, 2, sparse=True)

    def forward(self, ids):
        return {lookup}.square().sum()

torch.manual_seed(1)
model = Lookup()
model.compile(backend="eager")
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for ids in trainer.iterate_batches(torch.arange(9).split(3)):
        trainer.minimize_loss(model(ids))
"""


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(SEQUENTIAL_CYCLES, id="sequential_lr"),
        pytest.param(WRAPPED_SCHEDULER.format(argument="scheduler", statement=""), id="wrapper"),
        pytest.param(
            WRAPPED_SCHEDULER.format(argument="state=scheduler", statement="scheduler.step()"),
            id="wrapper_in_state",
        ),
        pytest.param(VERSIONED_BUFFERS, id="buffer_versions"),
        pytest.param(
            COMPILED_LOOKUP.format(lookup="self.items(ids.to(self.items.weight.device))"),
            id="compiled_table_device",
        ),
        pytest.param(
            COMPILED_LOOKUP.format(lookup="self.items(ids % self.items.weight.shape[0])"),
            id="compiled_table_shape",
        ),
        pytest.param(
            COMPILED_LOOKUP.format(
                lookup="nn.functional.embedding(ids % len(self.items.weight), self.items.weight)"
            ),
            id="compiled_functional_lookup",
        ),
    ],
)
def test_model_equals_pytorch(jobs, script):
    job = jobs.run_job(
        write_job(jobs, script, {"cluster.worker_count": 1, "transport.encoding": None})
    )
    assert_equals_pytorch(jobs, job, script)


CLIPPING = """
torch.manual_seed(1)
model = nn.Sequential(nn.Linear(3, 5), nn.Linear(5, 1))
backbone, head = model
with Trainer(model, SGD({module}.parameters(), 0.5)) as trainer:
    for features in trainer.iterate_batches(list(torch.randn(6, 4, 3))):
        (model(features) - 5).square().mean().backward()
        {clipping}
        {change}
        trainer.step()
"""


def create_clipping_script(change="", module="model", clipping=None):
    clipping = clipping or f"nn.utils.clip_grad_norm_({module}.parameters(), 0.1)"
    return CLIPPING.format(module=module, clipping=clipping, change=change)


NUMPY_VIEW = """
model = nn.Embedding.from_pretrained(torch.zeros(5, 1), freeze=False, sparse=True)
view = model.weight.detach().numpy()
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for _ in trainer.iterate_batches(range(10)):
        (-model(torch.tensor([view.argmin()])).sum()).backward()
        trainer.step()
"""
LATER_WEIGHT_DECAY = """
from torchrec import EmbeddingBagCollection, EmbeddingBagConfig, KeyedJaggedTensor

torch.manual_seed(1)
model = EmbeddingBagCollection([EmbeddingBagConfig(12, 4, name="routes", feature_names=["item"])])
optimizer = SGD(model.parameters(), 0.1)
with Trainer(model, optimizer) as trainer:
    for ids in trainer.iterate_batches(torch.arange(12).split(2)):
        optimizer.param_groups[0]["weight_decay"] = 0.1 * trainer.step_index
        bags = KeyedJaggedTensor(["item"], ids, lengths=torch.tensor([2]))
        trainer.minimize_loss((model(bags).values() - 1).square().sum())
"""


@pytest.mark.parametrize(
    ("script", "construct"),
    [
        pytest.param(create_clipping_script(module="head"), "clip", id="clipped_subset"),
        pytest.param(
            create_clipping_script("head.zero_grad()"), "clip", id="cleared_after_clipping"
        ),
        pytest.param(
            create_clipping_script(
                "head.bias.grad.mul_(0.1)", clipping="trainer.clip_gradient_norm(0.1)"
            ),
            "clip",
            id="scaled_after_clipping",
        ),
        pytest.param(
            create_clipping_script("backbone.weight.square().mean().backward()"),
            "clip",
            id="backward_after_clipping",
        ),
        pytest.param(NUMPY_VIEW, "NumPy", id="numpy_view"),
        pytest.param(LATER_WEIGHT_DECAY, "weight_decay", id="weight_decay"),
    ],
)
def test_model_equals_pytorch_or_the_construct_is_refused(jobs, script, construct):
    """Both workers train the same batches, so their mean gradient is that of one process."""
    job = jobs.start_job(write_job(jobs, script, EXACT_MODE))
    assert_equals_pytorch_or_refused(jobs, job, script, construct)


def test_workers_start_from_the_non_persistent_buffers_of_worker_0(jobs):
    script = """
    model = UseCounts(2)
    model.register_buffer("index", torch.tensor(ltps.torch.get_worker_index()), persistent=False)
    angles = model.index.to(torch.complex128).conj().expand(2)
    model.register_buffer("angles", angles, persistent=False)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for _ in trainer.iterate_batches(range(3)):
            trainer.minimize_loss(model(model.index + model.angles[1].real.long()))
    """
    job_file = write_job(jobs, script, EXACT_MODE)
    run_until_interruption(jobs, job_file, 2)
    job = jobs.run_job(job_file, overrides={"job.step_count": 3})
    assert job.load_model()["counts"].tolist() == [6, 0]


def test_non_persistent_buffers_do_not_count_toward_the_limit_of_the_state(jobs):
    script = """
    model = UseCounts(1)
    model.register_buffer("queue", torch.zeros(26 << 18))
    model.register_buffer("mask", torch.zeros(7 << 18), persistent=False)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches([0]):
            trainer.minimize_loss(model(index))
    """
    assert jobs.run_job(write_job(jobs, script, SINGLE_WORKER)).load_model()["counts"] == 1


def test_buffer_that_is_registered_as_none_is_restored(jobs):
    script = """
    model = UseCounts(6)
    model.register_buffer("total", None)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for index in trainer.iterate_batches(range(6)):
            model.total = torch.ones(()) if model.total is None else model.total + index
            trainer.minimize_loss(model.total * model(index))
    """
    assert_resume_equals_pytorch(jobs, script, [3])


def test_dynamic_tables_take_jagged_ids_without_a_trainer():
    table, bag = ltps.torch.DynamicEmbedding(3), ltps.torch.DynamicEmbeddingBag(3, "sum")
    ids, weights, offsets = torch.arange(5), torch.rand(5), torch.tensor([0, 1, 5])
    jagged_ids = torch.nested.nested_tensor_from_jagged(ids, offsets)
    jagged_weights = torch.nested.nested_tensor_from_jagged(weights, offsets)
    torch.testing.assert_close(table(jagged_ids).values(), table(ids))
    expected = bag(ids, offsets[:-1], weights)
    torch.testing.assert_close(bag(jagged_ids, per_sample_weights=jagged_weights), expected)
    converted = ltps.torch.convert_for_serving(bag)
    torch.testing.assert_close(converted(jagged_ids, per_sample_weights=jagged_weights), expected)


def test_dynamic_table_trains_with_nesterov_momentum_without_a_trainer():
    table, ids = ltps.torch.DynamicEmbedding(3), torch.arange(5)
    reference = torch.nn.Embedding.from_pretrained(table(ids).detach().clone(), freeze=False)
    for module in reference, table:
        optimizer = torch.optim.SGD(module.parameters(), 0.1, momentum=0.5, nesterov=True)
        for _ in range(3):
            module(ids).sum().backward()
            optimizer.step()
            optimizer.zero_grad()
    torch.testing.assert_close(table(ids), reference(ids))
