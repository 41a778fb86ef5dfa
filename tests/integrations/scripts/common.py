"""Shared by scripts that run both under torchrun, as the reference, and under ltps."""

import json
import os
import sys
import time
from pathlib import Path

import safetensors.torch
import torch

DIRECTORY = Path(sys.argv[1])
OPTIONS = set(sys.argv[2:])
IS_REFERENCE = "TORCHELASTIC_RUN_ID" in os.environ
RANK = int(os.environ["RANK"])


def inject_fault(step):
    """Worker 1 waits after `step` steps while the file fault-STEP exists."""
    path = DIRECTORY / f"fault-{step}"
    if RANK == 1 and path.exists():
        (DIRECTORY / f"waiting-{step}-{os.getpid()}").touch()
        while path.exists():
            time.sleep(0.02)


def generate_samples(count, seed):
    generator = torch.Generator().manual_seed(seed)
    ids = torch.randint(3, 40, (count, 6), generator=generator)
    return torch.utils.data.TensorDataset(ids, (ids[:, 0] % 2).long())


class Stream(torch.utils.data.IterableDataset):
    def __init__(self, samples):
        self.samples = samples

    def __iter__(self):
        yield from self.samples


class Classifier(torch.nn.Module):
    def __init__(self, is_sparse):
        super().__init__()
        self.items = torch.nn.EmbeddingBag(40, 8, sparse=is_sparse)
        self.head = torch.nn.Sequential(torch.nn.Dropout(0.2), torch.nn.Linear(8, 2))

    def forward(self, ids):
        return self.head(self.items(ids))


def save_reference_model(model):
    if IS_REFERENCE and RANK == 0:
        weights = {name: value.clone() for name, value in model.state_dict().items()}
        safetensors.torch.save_file(weights, DIRECTORY / "model.safetensors")


def save_results(results):
    (DIRECTORY / f"results-{RANK}.json").write_text(json.dumps(results))
    if IS_REFERENCE:
        torch.distributed.barrier()
        os._exit(0)  # The teardown of DistributedDataParallel can deadlock; see serialized_ddp.py.
