import copy
import pickle
import subprocess
import sys

import pytest
import torch
from torch import nn
from torch.testing import assert_close

from ltps.torch import (
    DynamicEmbedding,
    DynamicEmbeddingBag,
    constant_initializer,
    convert_for_serving,
    normal_initializer,
    uniform_initializer,
)
from ltps.torch.model.remote_table import RemoteTable
from tests.tables.scripts import chained_nights
from tests.tables.test_dynamic_embedding import IDS, train_table
from tests.tables.test_nights import load_export
from tests.training.settings import EXACT_MODE

EXTREME_IDS = torch.tensor([-(2**63), 2**63 - 1, 0, -1, 1, 2**32])
SERVER_SCRIPT = """
import sys, torch

sys.modules["ltps"] = sys.modules["numba"] = None  # Importing either now raises an error.
directory = sys.argv[1]
program = torch.export.load(f"{directory}/model.pt2").module()
scores = [program(request) for request in torch.load(f"{directory}/requests.pt")]
torch.save(scores, f"{directory}/scores.pt")
"""


def train_and_convert(table):
    train_table(table, torch.optim.SGD(table.parameters(), lr=1), range(2))
    return convert_for_serving(table)


def test_process_without_ltps_returns_the_scores_of_a_trained_job(jobs, tmp_path):
    settings = {**EXACT_MODE, "job.step_count": 6, "job.seed": 3, "job.arguments": ["0"]}
    job = jobs.run_job(jobs.write_job(chained_nights.PATH, settings))
    (model := chained_nights.Model()).load_state_dict(load_export(job), assign=True)
    seen, unseen = (chained_nights.load_global_batch(step) for step in (5, 50))
    program = torch.export.export(
        convert_for_serving(model), (seen,), dynamic_shapes=[{0: torch.export.Dim("batch")}]
    )
    torch.export.save(program, tmp_path / "model.pt2")
    requests = [seen, unseen, torch.cat([seen, unseen, -unseen]), seen[:1]]
    torch.save(requests, tmp_path / "requests.pt")
    subprocess.run([sys.executable, "-c", SERVER_SCRIPT, tmp_path], check=True)
    expected = [model(request) for request in requests]
    assert_close(torch.load(tmp_path / "scores.pt"), expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    "options",
    [
        {"embedding_dim": 1},
        {"embedding_dim": 7, "seed": 2**64 - 1, "initializer": uniform_initializer(-1, 2)},
        {"embedding_dim": 64, "seed": -5, "padding_idx": int(IDS[3])},
        {"embedding_dim": 4, "padding_idx": 0, "initializer": constant_initializer(2)},
        {"embedding_dim": 5, "dtype": torch.float64, "expiry_step_count": 1},
    ],
)
@pytest.mark.parametrize("table_class", [DynamicEmbedding, DynamicEmbeddingBag])
def test_every_id_reads_the_same_row(table_class, options):
    table = table_class(**options)
    ids = torch.cat([IDS[:300], EXTREME_IDS]).view(-1, 2)
    assert convert_for_serving(table)(ids).equal(table(ids))
    served = train_and_convert(table)
    for request in (ids, ids.int(), ids[:0], ids.T):
        assert served(request).equal(table(request))
    assert b"ltps" not in pickle.dumps(served)
    with pytest.raises((RuntimeError, NotImplementedError)):
        served(ids.float())


@pytest.mark.parametrize("include_last_offset", [False, True])
@pytest.mark.parametrize("mode", ["sum", "mean"])
def test_bags_of_any_length_can_be_exported_and_traced(mode, include_last_offset):
    table = DynamicEmbeddingBag(
        6, mode, include_last_offset=include_last_offset, padding_idx=int(IDS[1])
    )
    served = train_and_convert(table)

    def build_request(lengths):
        offsets = torch.tensor([0, *lengths]).cumsum(0)[: len(lengths) + include_last_offset]
        return IDS[: sum(lengths)], offsets, *[torch.rand(sum(lengths))] * (mode == "sum")

    example, request = build_request([2, 3, 2]), build_request([0, 40, 1, 0, 60])
    shapes = [{0: torch.export.Dim.DYNAMIC}] * len(example)
    modules = [
        torch.export.export(served, example, dynamic_shapes=shapes, strict=is_strict).module()
        for is_strict in (False, True)
    ]
    for module in (*modules, torch.jit.trace(served, example), copy.deepcopy(served)):
        # With weights and a padding_idx, PyTorch uses a kernel without fused multiply-add.
        assert_close(module(*request), table(*request), rtol=0, atol=2e-7 * (mode == "sum"))


class ScaledTable(DynamicEmbedding):
    def __init__(self):
        super().__init__(3, initializer=normal_initializer())
        self.scale = nn.Parameter(torch.tensor(2.0))

    def forward(self, ids):
        return super().forward(ids) * self.scale


def test_copy_keeps_subclasses_hooks_and_sharing_and_is_independent():
    table = ScaledTable()
    table.register_forward_hook(lambda module, inputs, output: output + module.embedding_dim)
    served = convert_for_serving(nn.ModuleDict({"first": table, "second": table}))
    expected = table(IDS)
    train_table(table, torch.optim.SGD(table.parameters(), lr=0.01), range(2))
    assert served["first"] is served["second"]
    assert served["first"](IDS).equal(expected) and not table(IDS).equal(expected)


def test_model_without_its_values_is_refused_by_name():
    with pytest.raises(ValueError, match="'weight' is on the meta device"):
        convert_for_serving(nn.Embedding(3, 3, device="meta"))
    RemoteTable("weight", (table := nn.Embedding(3, 3)).weight, pull_rows=None)
    with pytest.raises(ValueError, match="'weight' is on the shards"):
        convert_for_serving(table)


@pytest.mark.parametrize(
    "forward",
    [
        lambda table, ids: DynamicEmbedding.forward(table, ids if ids.sum() else -ids),
        lambda table, ids, scale=None: DynamicEmbedding.forward(table, ids) * (scale or 1),
    ],
)
def test_subclass_with_control_flow_is_refused(forward):
    table = type("Table", (DynamicEmbedding,), {"forward": forward})(3)
    with pytest.raises(ValueError, match="cannot convert 'roads'"):
        convert_for_serving(nn.ModuleDict({"roads": table}))


def test_converted_table_accepts_jagged_ids():
    table = DynamicEmbeddingBag(3, "sum")
    ids = torch.nested.nested_tensor_from_jagged(torch.arange(5), torch.tensor([0, 1, 5]))
    expected = table.eval()(ids)
    torch.testing.assert_close(convert_for_serving(table)(ids), expected)


@pytest.mark.parametrize("padding_idx", [None, int(IDS[1])])
@pytest.mark.parametrize("mode", [None, "sum", "mean"])
def test_unpickled_table_accepts_jagged_ids_and_weights(mode, padding_idx):
    options = {"embedding_dim": 3, "padding_idx": padding_idx}
    table = DynamicEmbeddingBag(mode=mode, **options) if mode else DynamicEmbedding(**options)
    served, offsets = (
        pickle.loads(pickle.dumps(train_and_convert(table))),
        torch.tensor([0, 2, 2, 7]),
    )
    ids = torch.nested.nested_tensor_from_jagged(IDS[:7], offsets)
    weights = torch.nested.nested_tensor_from_jagged(torch.rand(7), offsets)
    arguments = (ids, None, weights) if mode == "sum" else (ids,)
    assert_close(served(*arguments).unbind(), table(*arguments).unbind())


def test_exported_table_accepts_strided_ids():
    table, ids = DynamicEmbedding(3), IDS[:16].view(4, 4)
    exported = torch.export.export(train_and_convert(table), (ids,)).module()
    assert exported(ids.T).equal(table(ids.T))
