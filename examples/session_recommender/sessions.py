"""A SASRec-style next-item model and synthetic sessions. Plain PyTorch."""

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

ITEM_COUNT = 2000
SESSION_LENGTH = 12
WIDTH = 32
NEGATIVE_COUNT = 50


class SessionRecommender(nn.Module):
    def __init__(self):
        super().__init__()
        self.items = nn.Embedding(ITEM_COUNT + 1, WIDTH, padding_idx=0, sparse=True)
        self.positions = nn.Embedding(SESSION_LENGTH, WIDTH)
        layer = nn.TransformerEncoderLayer(WIDTH, 2, 2 * WIDTH, dropout=0.1, batch_first=True)
        self.encoder = nn.TransformerEncoder(layer, 1)
        self.head = nn.Sequential(nn.BatchNorm1d(WIDTH), nn.Linear(WIDTH, WIDTH))
        nn.init.normal_(self.items.weight[1:], std=0.1)
        nn.init.normal_(self.positions.weight, std=0.1)

    def forward(self, history, candidates):
        hidden = self.encoder(
            self.items(history) + self.positions.weight, src_key_padding_mask=history == 0
        )
        return torch.einsum("bd,bcd->bc", self.head(hidden[:, -1]), self.items(candidates))


def create_dataset(session_count, seed):
    """Return left-padded histories within one of 20 topics; candidate 0 is the next item."""
    generator = torch.Generator().manual_seed(seed)

    def draw(high, column_count):
        return torch.randint(high, (session_count, column_count), generator=generator)

    topic_size = ITEM_COUNT // 20
    items = 1 + draw(20, 1) * topic_size + draw(topic_size, SESSION_LENGTH + 1)
    history = items[:, :-1] * (torch.arange(SESSION_LENGTH) >= draw(SESSION_LENGTH - 2, 1))
    candidates = torch.cat([items[:, -1:], 1 + draw(ITEM_COUNT, NEGATIVE_COUNT)], dim=1)
    return TensorDataset(history, candidates)


def compute_loss(model, history, candidates):
    return -model(history, candidates).log_softmax(dim=1)[:, 0].mean()


@torch.inference_mode()
def compute_hit_rate(model, dataset):
    """Return the fraction of sessions whose next item ranks in the top 5."""
    model.eval()
    hit_count = 0
    for history, candidates in DataLoader(dataset, batch_size=256):
        scores = model(history, candidates)
        hit_count += int(((scores > scores[:, :1]).sum(dim=1) < 5).sum())
    model.train()
    return hit_count / len(dataset)
