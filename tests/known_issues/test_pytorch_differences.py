"""Without any fault, a script must train PyTorch's model, or get an error that names the cause."""

import pytest
import torch

import ltps.torch
from tests.known_issues.support import create_case, mark_known_issue
from tests.support.scripts import assert_equals_pytorch, assert_equals_pytorch_or_refused, write_job
from tests.training.settings import EXACT_MODE

SEQUENTIAL_CYCLES = """
model = UseCounts(20)
optimizer = SGD(model.parameters(), 1.0)
cycles = [lr_scheduler.OneCycleLR(optimizer, 1.0, count, cycle_momentum=False) for count in (8, 12)]
with Trainer(model, optimizer, lr_scheduler.SequentialLR(optimizer, cycles, [8])) as trainer:
    for index in trainer.iterate_batches(range(20)):
        trainer.minimize_loss(model(index))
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
        return self.items({ids}).square().sum()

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
        create_case("sequential_lr", "the first OneCycleLR ends the schedule", SEQUENTIAL_CYCLES),
        create_case("buffer_versions", "buffers load as an old format", VERSIONED_BUFFERS),
        create_case(
            "compiled_table_device",
            "torch.compile cannot trace a table's attributes",
            COMPILED_LOOKUP.format(ids="ids.to(self.items.weight.device)"),
        ),
        create_case(
            "compiled_table_shape",
            "torch.compile cannot trace a table's attributes",
            COMPILED_LOOKUP.format(ids="ids % self.items.weight.shape[0]"),
        ),
    ],
)
def test_model_equals_pytorch(jobs, script):
    job = jobs.run_job(write_job(jobs, script, {"cluster.worker_count": 1}))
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
MAX_NORM = """
torch.manual_seed(1)
model = nn.Embedding(10, 8, max_norm=0.5, sparse=True)
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for ids in trainer.iterate_batches(torch.arange(6).split(2)):
        with torch.no_grad():
            model(torch.arange(10))
        trainer.minimize_loss(model(ids).square().sum())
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
        create_case(
            "clipped_subset",
            "the norm includes parameters without an optimizer",
            create_clipping_script(module="head"),
            "clip",
        ),
        create_case(
            "cleared_after_clipping",
            "the shards clip after the change",
            create_clipping_script("head.zero_grad()"),
            "clip",
        ),
        create_case(
            "scaled_after_clipping",
            "the shards clip after the change",
            create_clipping_script(
                "head.bias.grad.mul_(0.1)", clipping="trainer.clip_gradient_norm(0.1)"
            ),
            "clip",
        ),
        create_case(
            "backward_after_clipping",
            "the shards clip after the change",
            create_clipping_script("backbone.weight.square().mean().backward()"),
            "clip",
        ),
        create_case("numpy_view", "the view keeps the initial rows", NUMPY_VIEW, "NumPy"),
        create_case("max_norm", "validation renormalizes no stored row", MAX_NORM, "max_norm"),
        create_case("weight_decay", "only used rows decay", LATER_WEIGHT_DECAY, "weight_decay"),
    ],
)
def test_model_equals_pytorch_or_the_construct_is_refused(jobs, script, construct):
    """Both workers train the same batches, so their mean gradient is that of one process."""
    job = jobs.start_job(write_job(jobs, script, EXACT_MODE))
    assert_equals_pytorch_or_refused(jobs, job, script, construct)


@mark_known_issue("only the buffers of state_dict() are broadcast")
def test_workers_start_from_the_non_persistent_buffers_of_worker_0(jobs):
    script = """
    model = UseCounts(2)
    model.register_buffer("index", torch.tensor(ltps.torch.get_worker_index()), persistent=False)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for _ in trainer.iterate_batches(range(3)):
            trainer.minimize_loss(model(model.index))
    """
    job = jobs.run_job(write_job(jobs, script, EXACT_MODE))
    assert job.load_model()["counts"].tolist() == [6, 0]


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="only the Trainer handles jagged ids")
@pytest.mark.parametrize("is_converted", [False, True])
def test_dynamic_table_takes_jagged_ids_without_a_trainer(is_converted):
    table = ltps.torch.DynamicEmbeddingBag(3)
    ids, offsets = torch.arange(5), torch.tensor([0, 1, 5])
    expected = table(ids, offsets[:-1])
    module = ltps.torch.convert_for_serving(table) if is_converted else table
    actual = module(torch.nested.nested_tensor_from_jagged(ids, offsets))
    torch.testing.assert_close(actual, expected)


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="the momentum buffer is dense")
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
