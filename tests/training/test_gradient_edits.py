"""Code between `backward()` and `step()` acts as under DistributedDataParallel, or is refused."""

import copy
import math

import pytest
import torch
from torch import nn, optim
from torch.nn.utils import clip_grad_norm_, clip_grad_value_

from ltps.torch import Trainer
from tests.training.test_script_effects import RecordingClient, build_model

pytestmark = pytest.mark.usefixtures("frozen_heap")


class ClippingClient(RecordingClient):
    def request_current_rows(self, step, ids_by_table):
        """`pull_rows` needs no request."""

    def push_gradient(self, gradient, hyperparameters, **options):
        self.norm_limit = options["norm_limit"]
        return super().push_gradient(gradient, hyperparameters, **options)


def train_edited(edit_gradients, worker_count=2, compile_model=lambda model: model):
    """Return the last step's first dense gradient value, table gradient value and norm limit."""
    torch.manual_seed(0)
    client, model = ClippingClient({}, worker_count=worker_count), build_model()
    model.state = {}

    def run_script():
        forward = compile_model(model)
        with Trainer(model, optim.SGD(model.parameters()), state=model.state) as trainer:
            for ids in trainer.iterate_batches(torch.arange(4).split(1)):
                for size in (1, 2):
                    forward(ids.repeat(size)).sum().backward()
                    assert model[1].weight.grad.shape == (70, 2)
                edit_gradients(model)
                trainer.step()

    gradient = client.run_script(run_script)[3].gradient
    rows = gradient.tables["0.weight"][1]
    return float(gradient.dense_values[0, 0]), float(rows[0, 0]), client.norm_limit


@pytest.fixture(scope="module")
def unedited():
    return train_edited(lambda model: None)[:2]


def list_dense_gradients(model):
    return [parameter.grad for parameter in model[1:].parameters()]


def halve_by_assignment(model):
    for parameter in model.parameters():
        parameter.grad = parameter.grad.detach().clone() / 2


def halve_and_log(model):
    for parameter in model.parameters():
        if not parameter.grad.to_dense().isfinite().all():
            model.zero_grad()
        parameter.grad *= 0.5
    gradient = model[1].weight.grad
    norm = clip_grad_norm_(model[1:].parameters(), math.inf) + gradient.norm().item()
    model.state["mean"] = model.state.get("mean", 0) * 0.9 + gradient * 0.1
    model.state["mean"].add_(gradient.clone().abs_()).div_(norm)
    model.state["copy"] = copy.deepcopy(gradient)


def halve_together(model):
    torch._foreach_div_(list_dense_gradients(model), 2)
    model[0].weight.grad._values().mul_(0.5)


@pytest.mark.parametrize("edit_gradients", [halve_by_assignment, halve_and_log, halve_together])
def test_linear_edit_reaches_the_shards(edit_gradients, unedited):
    assert train_edited(edit_gradients) == (unedited[0] / 2, unedited[1] / 2, None)


def test_compiled_model_accepts_gradients_that_the_script_has_read(unedited):
    actual = train_edited(
        halve_together, 2, lambda model: torch.compile(model, backend="aot_eager")
    )
    assert actual[:2] == pytest.approx((unedited[0] / 2, unedited[1] / 2))


def clip_all_gradients(model):
    clip_grad_norm_(model.parameters(), 0.01, 1)


@pytest.mark.parametrize("worker_count", [1, 2])
def test_clip_grad_norm_clips_on_the_shards(worker_count, unedited):
    assert train_edited(clip_all_gradients, worker_count) == (*unedited, (0.01, 1))


def test_clip_grad_norm_of_the_tower_omits_the_table(unedited):
    def clip_tower(model):
        clip_grad_norm_(model[1:].parameters(), 0.01)

    assert train_edited(clip_tower) == (*unedited, (0.01, 2, 0))
    dense_value, table_value, norm_limit = train_edited(clip_tower, worker_count=1)
    assert abs(dense_value) < 0.01 < abs(unedited[0])
    assert (table_value, norm_limit) == (unedited[1], None)
    with pytest.raises(RuntimeError, match="clip_grad_norm_ once per step"):
        train_edited(lambda model: (clip_tower(model), clip_grad_norm_(model[0].weight, 0.01)))


def clip_with_python_numbers(model):
    norm = math.sqrt(sum(float((item * item).sum()) for item in list_dense_gradients(model)))
    for gradient in list_dense_gradients(model):
        gradient.data.mul_(min(0.01 / norm, 1))


def clip_copy(model):
    values = torch.empty(70, 2)
    values[:] = model[1].weight.grad
    model[1].weight.grad = values.clamp(-0.01, 0.01)


@pytest.mark.parametrize(
    ("edit_gradients", "message"),
    [
        (lambda model: clip_grad_value_(model[1:].parameters(), 0.01), "or after .*clamp"),
        (lambda model: model[1].weight.grad.data.clamp_(-0.01, 0.01), "or after clamp_"),
        (lambda model: model[0].weight.grad._values().sign_(), "or after sign_"),
        (lambda model: setattr(item := model[1].weight.grad, "data", item.sign()), "after sign"),
        (clip_with_python_numbers, "or after mul"),
        (clip_copy, "or after clamp"),
    ],
)
def test_nonlinear_edit_is_refused_unless_there_is_one_worker(edit_gradients, message, unedited):
    with pytest.raises(RuntimeError, match=message):
        train_edited(edit_gradients)
    assert train_edited(edit_gradients, worker_count=1)[:2] != unedited


@pytest.mark.parametrize("edit_gradients", [halve_together, clip_all_gradients])
def test_edit_after_clip_grad_norm_is_refused_because_the_shards_clip_last(edit_gradients):
    with pytest.raises(RuntimeError, match="clip_grad_norm_"):
        train_edited(lambda model: (clip_all_gradients(model), edit_gradients(model)))


def test_hooks_and_other_models_may_change_gradients():
    def clamp_gradient(parameter):
        parameter.grad.clamp_(-0.25, 0.25)

    def edit_gradients(model):
        model[1].weight.register_post_accumulate_grad_hook(clamp_gradient)
        (other := nn.Linear(1, 1))(torch.ones(1)).backward()
        clip_grad_norm_(other.parameters(), 0.1)
        assert other.bias.grad < 0.1

    dense_value, _, norm_limit = train_edited(edit_gradients)
    assert (abs(dense_value), norm_limit) == (0.25, None)


def test_compiled_edit_is_checked_too(unedited):
    halve_gradients = torch.compile(halve_by_assignment, backend="aot_eager")
    actual = train_edited(lambda model: halve_gradients(model[1]))
    assert actual == (unedited[0] / 2, unedited[1], None)
    with pytest.raises(RuntimeError, match="or after clamp"):
        train_edited(torch.compile(clip_copy, backend="aot_eager"))


@pytest.mark.parametrize("set_to_none", [False, True])
@pytest.mark.parametrize("worker_count", [1, 2])
def test_script_may_discard_a_clipped_gradient_and_compute_another(set_to_none, worker_count):
    def edit_gradients(model):
        clip_all_gradients(model)
        model.zero_grad(set_to_none)
        model(torch.tensor([0])).sum().backward()
        clip_all_gradients(model)

    assert train_edited(edit_gradients, worker_count)[2] == (0.01, 1)


def test_numpy_cannot_change_a_gradient():
    with pytest.raises(ValueError, match="read-only"):
        train_edited(lambda model: model[1].weight.grad.numpy().fill(0))
