import numpy as np
import pytest
import torch

from ltps.tensors.layout import DENSE_WIDTH
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from ltps.tensors.optimizers import UnsupportedOptimizerError, select_options, validate_optimizers
from tests.storage.builders import NORMAL, apply_global_gradient, create_states, gather_parameters

OPTIMIZER_CLASSES = {
    "sgd": torch.optim.SGD,
    "adagrad": torch.optim.Adagrad,
    "adam": torch.optim.Adam,
    "adamw": torch.optim.AdamW,
    "sparse_adam": torch.optim.SparseAdam,
    "rmsprop": torch.optim.RMSprop,
}
ADAGRAD_OPTIONS = {"lr_decay": 0.1, "initial_accumulator_value": 0.5, "eps": 0.1, "maximize": True}
ADAM_OPTIONS = {"betas": (0.7, 0.8), "eps": 0.1, "maximize": True}


def create_model(kind, options, is_table=True):
    parameter = ParameterSpec("weight", (30, 70), 0, is_table, NORMAL)
    return ModelSpec((parameter,), (GroupSpec(kind, options),))


def create_tensors(states):
    return {name: torch.tensor(values) for name, values in gather_parameters(states).items()}


def assert_parameters_match(states, tensors):
    torch.testing.assert_close(create_tensors(states), tensors, rtol=1e-5, atol=5e-6)


def run_dense_step(states, tensors, optimizers, kind, names):
    """Give the parameters in `names` a random gradient and update both implementations."""
    rows, blocks = [], []
    for name in names:
        gradient = tensors[name].grad = torch.randn_like(tensors[name])
        rows += states[0].layout.dense_rows[name]
        blocks.append(np.pad(gradient.numpy().ravel(), (0, -gradient.numel() % DENSE_WIDTH)))
    hyperparameters = [select_options(kind, optimizer.param_groups[0]) for optimizer in optimizers]
    values = np.concatenate(blocks).reshape(-1, DENSE_WIDTH)
    apply_global_gradient(states, 0, np.array(rows), values, hyperparameters)
    for optimizer in optimizers:
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("sgd", {"weight_decay": 0.1, "maximize": True}),
        ("sgd", {"momentum": 0.9, "dampening": 0.3}),
        ("sgd", {"momentum": 0.8, "nesterov": True, "weight_decay": 0.1}),
        ("adagrad", {**ADAGRAD_OPTIONS, "weight_decay": 0.1}),
        ("adagrad", {"eps": 0}),
        ("adam", {**ADAM_OPTIONS, "weight_decay": 0.1}),
        ("adam", {"amsgrad": True, "betas": (0.5, 0.6)}),
        ("adam", {"decoupled_weight_decay": True, "weight_decay": 0.1}),
        ("adamw", {**ADAM_OPTIONS, "weight_decay": 0.3, "amsgrad": True}),
        ("rmsprop", {"alpha": 0.8, "eps": 0.1, "weight_decay": 0.1, "maximize": True}),
        ("rmsprop", {"centered": True}),
        ("rmsprop", {"momentum": 0.5}),
        ("rmsprop", {"centered": True, "momentum": 0.9, "alpha": 0.9}),
    ],
)
def test_dense_updates_match_pytorch(kind, options):
    torch.manual_seed(0)
    parameters = (
        ParameterSpec("weight", (9, 50), 0, initializer=NORMAL),
        ParameterSpec("conditional", (200,), 0, initializer=NORMAL),
        ParameterSpec("frozen", (65,), None, initializer=NORMAL),
        ParameterSpec("default_options", (3, 4, 30), 1, initializer=NORMAL),
        ParameterSpec("scalar", (), 0, initializer=NORMAL),
    )
    model = ModelSpec(parameters, (GroupSpec(kind, options), GroupSpec(kind, {})))
    validate_optimizers(model)
    states = create_states(3, model)
    tensors = create_tensors(states)
    optimizers = []
    for index, group in enumerate(model.groups):
        members = [tensors[spec.name] for spec in parameters if spec.group_index == index]
        optimizers.append(OPTIMIZER_CLASSES[kind](members, lr=0.03, **group.options))
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizers[0], 0.95)
    for step in range(30):
        names = [name for name in tensors if name != "conditional" or step % 3 == 2]
        run_dense_step(states, tensors, optimizers, kind, names)
        scheduler.step()
    assert_parameters_match(states, tensors)
    assert all(np.isfinite(state.parameters[0]).all() for state in states)


def test_momentum_enabled_during_training_matches_pytorch():
    states = create_states(2, create_model("sgd", {}, is_table=False))
    tensors = create_tensors(states)
    optimizer = torch.optim.SGD(tensors.values(), lr=0.1, dampening=0.5)
    for momentum in (0, 0, 0.9, 0.8, 0, 0.9):
        optimizer.param_groups[0]["momentum"] = momentum
        run_dense_step(states, tensors, [optimizer], "sgd", ["weight"])
    assert_parameters_match(states, tensors)


@pytest.mark.filterwarnings("ignore:Sparse invariant checks")
@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("sgd", {}),
        ("sgd", {"maximize": True}),
        ("sgd", {"momentum": 0.9, "dampening": 0.3}),
        ("sgd", {"momentum": 0.8, "nesterov": True, "maximize": True}),
        ("sgd", {"momentum": 0.001}),  # Decays to a negligible value between a row's gradients.
        ("adagrad", {}),
        ("adagrad", ADAGRAD_OPTIONS),
        ("sparse_adam", {}),
        ("sparse_adam", ADAM_OPTIONS),
    ],
)
def test_sparse_updates_match_pytorch(kind, options):
    torch.manual_seed(0)
    states = create_states(4, create_model(kind, options))
    tensors = create_tensors(states)
    optimizer = OPTIMIZER_CLASSES[kind](tensors.values(), lr=0.05, **options)
    hyperparameters = [select_options(kind, optimizer.param_groups[0])]
    for step in range(40):
        rows = torch.randint(30, (step % 8,)).unique()
        gradient = torch.randn(len(rows), 70)
        apply_global_gradient(states, 1, rows.numpy(), gradient.numpy(), hyperparameters)
        tensors["weight"].grad = torch.sparse_coo_tensor(rows[None], gradient, (30, 70))
        optimizer.step()
    assert_parameters_match(states, tensors)


def test_rowwise_adagrad_accumulates_the_mean_square_of_each_row():
    options = {**ADAGRAD_OPTIONS, "lr": 0.2}
    states = create_states(3, create_model("rowwise_adagrad", options))
    tensors = create_tensors(states)
    square_sum = torch.full((30, 1), 0.5)
    for step in range(20):
        rows = torch.arange(step % 5, 30, 4)
        gradient = torch.randn(len(rows), 70)
        apply_global_gradient(states, 1, rows.numpy(), gradient.numpy(), [options])
        square_sum[rows] += gradient.square().mean(1, keepdim=True)
        tensors["weight"][rows] += (
            0.2 / (1 + 0.1 * step) * gradient / (square_sum[rows] ** 0.5 + 0.1)
        )
    assert_parameters_match(states, tensors)
    assert [slot.shape for slot in states[0].slots[1]] == [(len(states[0].parameters[1]), 1)]


@pytest.mark.parametrize(
    ("kind", "options", "is_table", "reason"),
    [
        ("adam", {}, True, "sparse gradients"),
        ("adamw", {}, True, "sparse gradients"),
        ("rmsprop", {}, True, "sparse gradients"),
        ("sgd", {"weight_decay": 0.1}, True, "weight_decay=0.1"),
        ("adagrad", {"weight_decay": 0.1}, True, "weight_decay=0.1"),
        ("sparse_adam", {}, False, "sparse=True"),
        ("rowwise_adagrad", {}, False, "sparse=True"),
        ("sgd", {"trust_ratio": 1.0}, False, "trust_ratio"),
        ("sgd", {"lr": float("nan")}, False, "lr=nan"),
    ],
)
def test_unsupported_combination_is_refused_by_name(kind, options, is_table, reason):
    with pytest.raises(UnsupportedOptimizerError, match=f"{kind} to parameter 'weight'.*{reason}"):
        validate_optimizers(create_model(kind, options, is_table))


@pytest.mark.parametrize(
    ("row", "width", "error_type"),
    [(30, 70, IndexError), (-1, 70, IndexError), (0, 64, ValueError)],
)
def test_out_of_bounds_gradient_is_refused(row, width, error_type):
    [state] = create_states(1, create_model("sgd", {}))
    with pytest.raises(error_type):
        state.apply_gradient(1, np.array([row]), np.ones((1, width), np.float32), [{}])
