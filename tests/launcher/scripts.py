"""Training and evaluation scripts for the launcher's tests."""

from textwrap import dedent, indent

ENDLESS_STEP_COUNT = 10**9
EXACT_SETTINGS = {"sync.staleness_bound": 0, "sync.loss_limit": 0, "transport.encoding": "fp32"}

EVALUATION_SCRIPT = """
from safetensors.numpy import load_file
from ltps.evaluation import open_checkpoint

checkpoint = open_checkpoint()
checkpoint.log_metrics({"weight": load_file(checkpoint.path)["weight"].mean()})
"""


def create_script(setup: str = "", in_step: str = "", epilogue: str = "") -> str:
    """Return a script whose every step adds 1 to each element of the parameter `weight`."""
    return f"""
import os, sys, time
import torch
import ltps.torch

model = torch.nn.Linear(64, 4, bias=False)
torch.nn.init.zeros_(model.weight)
source = lambda partition, step: step
{dedent(setup)}
with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1.0)) as trainer:
    for batch in trainer.iterate_batches(source):
{indent(dedent(in_step), " " * 8)}
        time.sleep(0.005)
        (-model.weight.sum()).backward()
        trainer.step()
{dedent(epilogue)}
"""
