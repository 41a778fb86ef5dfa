"""The route ranker: a table of road segments and a dense tower, with a listwise loss."""

import itertools

import torch
from torch import nn

from ltps.torch import DynamicEmbeddingBag
from ltps.workloads.data import CELL_COUNT, FEATURE_COUNT, HOUR_COUNT, Batch
from ltps.workloads.options import RankerOptions

TABLE_NAME = "segments.weight"
TABLE_WIDTH = 64
_CONTEXT_WIDTH = 16
_CONTEXT_SCALE = 20
"""Lets the context embeddings learn at the learning rate that suits the linear layers."""


class Tower(nn.Module):
    """All dense parameters. Scores candidates from their pooled segment embeddings."""

    def __init__(self, hidden_sizes: tuple[int, ...]) -> None:
        super().__init__()
        self.cells = nn.Embedding(CELL_COUNT, _CONTEXT_WIDTH)
        self.hours = nn.Embedding(HOUR_COUNT, _CONTEXT_WIDTH)
        for embedding in (self.cells, self.hours):
            nn.init.normal_(embedding.weight, std=0.3 / _CONTEXT_SCALE)
        sizes = (TABLE_WIDTH + FEATURE_COUNT + 3 * _CONTEXT_WIDTH, *hidden_sizes)
        self.layers = nn.Sequential()
        for input_size, output_size in itertools.pairwise(sizes):
            self.layers.extend([nn.Linear(input_size, output_size), nn.ReLU(inplace=True)])
        # A bias would shift all scores of a list equally and so have no gradient.
        self.layers.append(nn.Linear(sizes[-1], 1, bias=False))

    def forward(self, route_embeddings: torch.Tensor, batch: Batch) -> torch.Tensor:
        list_count, candidate_count = batch.relevance.shape
        context = torch.cat([self.cells(batch.cell_ids).flatten(1), self.hours(batch.hours)], 1)
        inputs = [
            route_embeddings.view(list_count, candidate_count, TABLE_WIDTH),
            batch.features,
            (_CONTEXT_SCALE * context)[:, None].expand(-1, candidate_count, -1),
        ]
        return self.layers(torch.cat(inputs, 2).flatten(0, 1)).view(list_count, candidate_count)


class RouteRanker(nn.Module):
    """The table is on the meta device, because no worker holds all of it."""

    def __init__(self, options: RankerOptions) -> None:
        super().__init__()
        self.segments: nn.Module
        if options.dynamic_table:
            self.segments = DynamicEmbeddingBag(TABLE_WIDTH, "sum")
        else:
            weight = torch.empty(options.segment_count, TABLE_WIDTH, device="meta")
            self.segments = nn.EmbeddingBag.from_pretrained(
                weight, freeze=False, mode="sum", sparse=True
            )
        self.tower = Tower(options.hidden_sizes)

    def forward(self, batch: Batch) -> torch.Tensor:
        return self.tower(self.segments(batch.segment_ids.flatten(0, 1)), batch)


def build_ranker(options: RankerOptions, seed: int) -> RouteRanker:
    torch.manual_seed(seed)
    return RouteRanker(options)


def compute_loss(scores: torch.Tensor, relevance: torch.Tensor) -> torch.Tensor:
    """Return the ListNet loss: the cross entropy between relevance and softmax(scores)."""
    return nn.functional.cross_entropy(scores, relevance)


def compute_ndcg(scores: torch.Tensor, relevance: torch.Tensor) -> torch.Tensor:
    """Return the mean normalized discounted cumulative gain, with relevance as the gain."""
    discounts = 1 / torch.log2(torch.arange(scores.shape[1]) + 2)
    gain = relevance.gather(1, scores.argsort(1, descending=True)) @ discounts
    ideal_gain = relevance.sort(1, descending=True).values @ discounts
    return (gain / ideal_gain).mean()
