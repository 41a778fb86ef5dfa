import time

import pytest
import torch
from torch import nn

from ltps.workloads.padding import add_padding


def test_sleep_is_divided_by_phase_and_layer(monkeypatch):
    durations = []
    monkeypatch.setattr(time, "sleep", durations.append)
    model = nn.Sequential(nn.Linear(2, 3), nn.Linear(3, 6), nn.Linear(6, 1, bias=False))
    add_padding(model, 1000)

    loss = model(torch.ones(2)).sum()
    assert durations == pytest.approx([0.335 * size / 30 for size in (6, 18, 6)])
    durations.clear()
    loss.backward(inputs=[model[0].bias, model[1].bias], retain_graph=True)
    assert durations == pytest.approx([0.35 * size / 24 for size in (18, 6)])
    durations.clear()
    loss.backward(inputs=[layer.weight for layer in model])
    assert durations == pytest.approx([0.315 * size / 30 for size in (6, 18, 6)])
