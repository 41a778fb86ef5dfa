import numpy as np
import pytest
import torch

from ltps.tensors import initializers
from ltps.tensors.initializers import (
    InitialStateError,
    create_initial_state,
    generate_parameter,
    generate_rows,
)
from ltps.tensors.layout import Layout
from ltps.tensors.model import Initializer, ModelSpec, ParameterSpec
from tests.storage.builders import MODEL, NORMAL, create_states, encode_state, gather_parameters
from tests.support.initial_rows import encode_initial_rows


@pytest.fixture(autouse=True)
def use_small_windows(monkeypatch):
    monkeypatch.setattr(initializers, "_WINDOW_VALUE_COUNT", 70)


@pytest.mark.parametrize("shard_count", [1, 2, 7, 64])
def test_generated_values_do_not_depend_on_the_shard_count(shard_count):
    expected = {parameter.name: generate_parameter(parameter, 7) for parameter in MODEL.parameters}
    np.testing.assert_equal(gather_parameters(create_states(shard_count)), expected)
    assert expected["users.weight"].any(axis=1).tolist() == [True, True, False, True, True]


@pytest.mark.parametrize(
    ("initializer", "distribution"),
    [
        (Initializer("normal", (2.0, 0.5)), torch.distributions.Normal(2.0, 0.5)),
        (Initializer("uniform", (-3.0, 1.0)), torch.distributions.Uniform(-3.0, 1.0)),
    ],
)
def test_generated_values_follow_their_distribution(initializer, distribution):
    values = np.sort(generate_rows(initializer, 0, "table", np.arange(10_000), 100), axis=None)
    quantiles = distribution.cdf(torch.from_numpy(values)).numpy()
    assert np.abs(quantiles - np.linspace(0, 1, len(values))).max() < 2 / len(values) ** 0.5


def test_seeds_names_rows_and_columns_are_uncorrelated():
    rows = np.arange(40_000)
    keys = [(0, "a", rows), (1, "a", rows), (0, "b", rows), (0, "a", rows + 1)]
    columns = np.hstack([generate_rows(NORMAL, *key, 4) for key in keys])
    np.testing.assert_allclose(np.corrcoef(columns.T), np.eye(16), atol=0.02)


@pytest.mark.parametrize("shard_count", [1, 3, 50])
def test_initial_values_take_precedence_over_initializers(shard_count):
    expected_states = create_states(shard_count)
    values = gather_parameters(expected_states)
    layout = Layout(MODEL, shard_count)
    for shard, expected in enumerate(expected_states):
        state = create_initial_state(layout, shard, 99, encode_initial_rows(layout, shard, values))
        assert encode_state(state) == encode_state(expected)


def test_parameter_without_values_is_refused():
    model = ModelSpec((ParameterSpec("table", (4, 4), None, is_table=True),), ())
    with pytest.raises(InitialStateError, match="'table' has no initial values"):
        create_states(1, model)
