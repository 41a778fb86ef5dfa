"""The negative control: the suite's training script, with a planted loss of precision.

It rounds the rows that a table returns, and the gradients of dense parameters, to 4-bit integers.
"""

import sys
from pathlib import Path

from torch import nn

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.quality_suite import train
from benchmarks.quality_suite.workload import Workload

build_exact_model = Workload.build_model


def round_to_4_bits(values):
    unit = values.abs().amax(-1, keepdim=True).clamp(min=1e-30) / 7
    return (values / unit).round() * unit


def round_rows(_module, _inputs, rows):
    return rows + (round_to_4_bits(rows) - rows).detach()


def build_rounding_model(workload, seed):
    model = build_exact_model(workload, seed)
    for module in model.modules():
        if isinstance(module, nn.Embedding):
            module.register_forward_hook(round_rows)
        elif isinstance(module, nn.Linear):
            module.weight.register_hook(round_to_4_bits)
    return model


if __name__ == "__main__":
    Workload.build_model = build_rounding_model
    train.main()
