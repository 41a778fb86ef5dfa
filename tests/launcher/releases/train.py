"""Trained by earlier releases to write the directories beside it, which record its digest."""

import sys

import torch
from torch.utils.data import DataLoader

import ltps.torch

IDS = [[0, 1], [1, 2], [3, 0], [2, 4], [4, 1], [0, 3]]


def create_model(table_kind):
    torch.manual_seed(0)
    if table_kind == "dynamic":
        table = ltps.torch.DynamicEmbedding(4)
    else:
        table = torch.nn.Embedding(5, 4, sparse=True)
    model = torch.nn.Sequential(table, torch.nn.Linear(4, 2), torch.nn.BatchNorm1d(2, affine=False))
    optimizers = [
        torch.optim.Adagrad(table.parameters(), lr=0.1),
        torch.optim.SGD(model[1:].parameters(), lr=0.01, momentum=0.9),
    ]
    return model, optimizers


def compute_loss(model, ids):
    outputs = model[1](model[0](ids))
    model[2](outputs.detach())  # Updates the buffers.
    return (outputs - 1).square().sum()


if __name__ == "__main__":
    model, optimizers = create_model(sys.argv[1])
    with ltps.torch.Trainer(model, optimizers) as trainer:
        for ids in trainer.iterate_batches(DataLoader(torch.tensor(IDS), batch_size=None)):
            compute_loss(model, ids).backward()
            trainer.step()
