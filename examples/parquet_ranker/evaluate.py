"""Logs a saved checkpoint's held-out accuracy. It runs in its own process, in plain PyTorch."""

import torch
from ranker import DATA_DIRECTORY, QueryDataset, Ranker
from safetensors.torch import load_file

from ltps.evaluation import open_checkpoint

checkpoint = open_checkpoint()
model = Ranker().eval()
model.load_state_dict(load_file(checkpoint.path), strict=True, assign=True)
with torch.no_grad():
    dataset = QueryDataset([DATA_DIRECTORY / "held-out.parquet"], batch_size=1024)
    is_correct = torch.cat([model(queries).argmax(1) == queries.choices for queries in dataset])
checkpoint.log_metrics({"accuracy": is_correct.float().mean().item()})
