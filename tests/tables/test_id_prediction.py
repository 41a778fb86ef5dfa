from dataclasses import dataclass

import numpy as np
import pytest
import torch
from torch import nn

from ltps.tensors.model import ModelSpec, ParameterSpec
from ltps.torch.model.replica import ModelReplica

TABLE_COUNT, ROW_COUNT = 4, 100_000


@dataclass(slots=True)
class Batch:
    columns: torch.Tensor
    features: dict[int, torch.Tensor]
    raw_ids: np.ndarray
    labels: list[object]


def generate_batch(size):
    return Batch(
        torch.randint(90_000, (size, TABLE_COUNT, 3), dtype=torch.int32),
        {index: torch.randint(90_000, (size, 5)) for index in range(2 * TABLE_COUNT)},
        torch.randint(-(2**62), 2**62, (size, TABLE_COUNT)).numpy(),
        [torch.zeros(0, dtype=torch.int64), torch.zeros(size, 0).long(), "text", None],
    )


def count_unpredicted_pulls(select_ids):
    """Return, for each of 6 steps, the number of pulls that no prediction covered."""
    values = torch.randn(ROW_COUNT, 2)
    model = nn.ModuleList(nn.Embedding(ROW_COUNT, 2, device="meta") for _ in range(TABLE_COUNT))
    specs = [ParameterSpec(name, (ROW_COUNT, 2), None, True) for name in model.state_dict()]
    requested, counts = {}, []

    def pull_rows(name, ids):
        counts[-1] += not np.isin(ids, requested.get(name, [])).all()
        return values[ids].numpy()

    replica = ModelReplica(model, ModelSpec(tuple(specs), ()), pull_rows)
    for size in (16, 16, 16, 4, 30, 1):
        replica.reset_step()
        requested = replica.predictor.predict_ids(batch := generate_batch(size))
        replica.begin_batch(batch, requested)
        counts.append(0)
        for index, table in enumerate(model):
            ids = select_ids(batch, index)
            assert table(ids).equal(values[ids])
            assert len(requested.get(f"{index}.weight", [])) <= 10 * size
    return counts


@pytest.mark.parametrize(
    "select_ids",
    [
        lambda batch, index: batch.features[index],
        lambda batch, index: batch.columns[:, index].long(),
        lambda batch, index: batch.columns[:, index] + 100 * index,
        lambda batch, index: torch.from_numpy(batch.raw_ids)[:, index] % ROW_COUNT,
        lambda batch, index: torch.from_numpy(batch.raw_ids)[:, index] % (ROW_COUNT - 1) + 1,
        lambda batch, index: batch.features[index][:, :-1].T,
        lambda batch, index: torch.cat([batch.features[index], batch.features[index + 4]]),
    ],
)
def test_lookups_are_predicted_from_the_second_batch_on(select_ids):
    assert count_unpredicted_pulls(select_ids) == [TABLE_COUNT, 0, 0, 0, 0, 0]


def test_unpredictable_lookups_are_pulled_on_demand():
    counts = count_unpredicted_pulls(lambda batch, index: batch.features[index] ** 2 % 99_991)
    assert counts == [TABLE_COUNT] * 6


def test_empty_lookup_that_pulls_announced_rows_is_not_searched_for():
    table = nn.Embedding(9, 2)
    spec = ModelSpec((ParameterSpec("weight", (9, 2), None, True),), ())
    replica = ModelReplica(table, spec, lambda _, ids: np.ones((len(ids), 2), np.float32))
    replica.begin_batch(batch := generate_batch(4), {"weight": np.arange(3)})
    assert table(batch.labels[0]).shape == (0, 2)
