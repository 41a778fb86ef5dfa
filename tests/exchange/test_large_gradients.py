"""Dense gradients that are encoded from `.grad` without a copy, and sent in slices."""

from unittest.mock import Mock

import numpy as np
import pytest
import safetensors.numpy
from ltps.exchange.push import gradient_encoder
from ltps.exchange.push.gradient_sender import GradientSender
from ltps.exchange.wire.chunks import MessageKey, Stage, create_empty_chunk

from ltps.exchange.wire.messages import EndMarker
from ltps.exchange.worker.gradient import Gradient
from ltps.logs.exchange_events import GradientAccount
from ltps.simulation import Simulation
from ltps.simulation.handover_generator import generate_handover_scenario
from ltps.worker.node import WorkerNode
from tests.exchange.support import create_context, decode_chunks
from tests.support.jobs import run_ltps

SCRIPT = """
import torch, ltps.torch

model = torch.nn.Module()
model.weight = torch.nn.Parameter(torch.zeros(2101, 1031))
model.bias = torch.nn.Parameter(torch.zeros(3))
factors = (torch.arange(2101 * 1031) % 5 + 1.0).view(2101, 1031)
optimizer = torch.optim.SGD(model.parameters(), lr=1, maximize=True)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for step in trainer.iterate_batches(lambda partition, step: step):
        for _ in range(2):
            ((model.weight * factors).sum() + model.bias.sum()).backward()
        model.weight.grad.data.mul_(0.5)
        if step == 1:
            model.weight.grad[1000, 0] = float("nan")
        if step == 2:
            model.weight.grad = model.weight.grad.t().contiguous().t()
        trainer.step()
"""


def test_large_parameter_follows_accumulated_edited_and_non_finite_gradients(tmp_path):
    (tmp_path / "train.py").write_text(SCRIPT)
    (tmp_path / "job.toml").write_text(
        '[job]\nscript = "train.py"\nstep_count = 5\n[cluster]\nworker_count = 2\nshard_count = 3\n'
        '[transport]\nencoding = "compact"\n'
    )
    run_ltps("run", tmp_path / "job.toml", "--output-directory", tmp_path / "output")
    model = safetensors.numpy.load_file(tmp_path / "output" / "model.safetensors")
    expected = 4 * (np.arange(2101 * 1031) % 5 + 1)
    np.testing.assert_allclose(model["weight"].ravel(), expected, atol=0.4)
    np.testing.assert_allclose(model["bias"], 8, atol=0.01)


def test_the_only_end_marker_follows_the_last_slice():
    context = create_context()
    context.outbox = outbox = Mock()
    outbox.add_chunks.side_effect = lambda *arguments: arguments[-1]()
    sender = GradientSender(context, 0, GradientAccount())
    sender.connect_receiver(b"server")
    for _ in range(2):
        sender.send_slice(5, Stage.FIRST, create_empty_chunk(MessageKey(1, 1, 0, 5)))
    sender.queue_message(EndMarker(0, 5, is_flush=True), [])
    assert [call.args[1].chunk_count for call in outbox.add_message.call_args_list] == [2]


def test_small_values_beside_large_ones_add_up():
    context, values = create_context(dense_row_count=50), np.ones((50, 64), np.float32)
    encoder, total = gradient_encoder.GradientEncoder(context, [0]), 0.0
    values[:, :16] = 5e-5
    gradient = Gradient(np.arange(0), values[:0], {}, [(0, values)])
    for _ in range(2860):
        encoded = encoder.encode_gradient(gradient, 0, None)
        total += decode_chunks(context, encoded.critical[0])[2][:, :16].mean()
    assert total == pytest.approx(2860 * 5e-5, rel=0.02)


@pytest.mark.parametrize("seed", range(8))
def test_sliced_messages_keep_the_promises_under_faults(monkeypatch, seed):
    encode_gradient = WorkerNode.encode_gradient

    def encode_slices(node, gradient):
        ids, values = gradient.dense_rows, gradient.dense_values
        views = [(int(row), values[index : index + 1]) for index, row in enumerate(ids)]
        gradient = Gradient(ids[:0], values[:0], gradient.tables, views)
        return encode_gradient(node, gradient, node.send_slice)

    monkeypatch.setattr(WorkerNode, "encode_gradient", encode_slices)
    monkeypatch.setattr(gradient_encoder, "SLICE_ROW_COUNT", 8)
    scenario = generate_handover_scenario(seed, has_relays=seed % 2 == 1)
    assert not Simulation(scenario, keeps_records=False).run().violations
