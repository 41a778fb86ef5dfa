"""An unchanged TorchRec model, beside a large embedding that is exchanged whole."""

import sys
from pathlib import Path

import torch
import torchrec
from torch import nn
from torch.distributed.optim import _apply_optimizer_in_backward
from torchrec.optim.optimizers import in_backward_optimizer_filter

import ltps

PATH = Path(__file__)
FEATURES = ["user", "item", "history", "query"]


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.bags = torchrec.EmbeddingBagCollection(
            [
                torchrec.EmbeddingBagConfig(100_000, 8, "users", feature_names=FEATURES[:1]),
                torchrec.EmbeddingBagConfig(
                    50, 4, "goods", feature_names=FEATURES[1:3], pooling=torchrec.PoolingType.MEAN
                ),
            ]
        )
        self.sequences = torchrec.EmbeddingCollection(
            [torchrec.EmbeddingConfig(50, 4, "words", feature_names=FEATURES[3:])]
        )
        self.cities = nn.Embedding(40_000, 16)

    def forward(self, features):
        pooled = self.bags(features).values() + self.cities(torch.arange(6))
        return (pooled - self.sequences(features)["query"].values().sum()).square().mean()


def build_optimizer(model):
    _apply_optimizer_in_backward(torch.optim.SGD, model.bags.parameters(), {"lr": 0.5})
    parameters = dict(in_backward_optimizer_filter(model.named_parameters()))
    return torch.optim.Adagrad(parameters.values(), 0.1, initial_accumulator_value=0.01)


def load_batch(partition, step):
    generator = torch.Generator().manual_seed(2 * step + partition)
    lengths = torch.randint(4, (6 * len(FEATURES),), generator=generator)
    values = torch.randint(50, (int(lengths.sum()),), generator=generator)
    return torchrec.KeyedJaggedTensor(FEATURES, values, lengths=lengths)


if __name__ == "__main__":
    model = Model()
    with ltps.torch.Trainer(model, build_optimizer(model)) as trainer:
        for features in trainer.iterate_batches(load_batch):
            model(features).backward()
            trainer.step()
            if trainer.step_index == 2:
                torch.save(model.state_dict(), f"{sys.argv[1]}/2-{trainer.worker_index}.pt")
    torch.save(model.state_dict(), f"{sys.argv[1]}/5-{trainer.worker_index}.pt")
