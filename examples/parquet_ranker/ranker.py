"""A route ranker and its Parquet reader.

Each row is one query: `segments` (for each candidate route, a list of road segment ids),
`distances` (one per candidate) and `choice` (the index of the route that was driven).
"""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import torch
from pyarrow import RecordBatch, parquet
from torch import Tensor, nn
from torch.utils.data import IterableDataset

DATA_DIRECTORY = Path(__file__).parent / "data"
SEGMENT_COUNT = 2_000
CANDIDATE_COUNT = 4


class Queries(NamedTuple):
    segments: Tensor
    offsets: Tensor
    distances: Tensor
    choices: Tensor


class Ranker(nn.Module):
    def __init__(self, table_device: str = "cpu") -> None:
        super().__init__()
        self.segments = nn.EmbeddingBag(
            SEGMENT_COUNT, 8, mode="sum", sparse=True, include_last_offset=True, device=table_device
        )
        self.tower = nn.Sequential(nn.Linear(9, 32), nn.ReLU(), nn.Linear(32, 1, bias=False))

    def forward(self, queries: Queries) -> Tensor:
        routes = self.segments(queries.segments, queries.offsets)
        features = torch.cat([routes, queries.distances[:, None]], dim=1)
        return self.tower(features).view(-1, CANDIDATE_COUNT)


class QueryDataset(IterableDataset):
    def __init__(self, paths: list[Path], batch_size: int) -> None:
        self.paths = paths
        self.batch_size = batch_size

    def __iter__(self) -> Iterator[Queries]:
        for path in self.paths:
            with parquet.ParquetFile(path) as file:
                yield from map(convert_records, file.iter_batches(self.batch_size))


def convert_records(records: RecordBatch) -> Queries:
    routes = records["segments"].flatten()
    offsets = torch.tensor(routes.offsets.to_numpy()).long()
    return Queries(
        segments=torch.tensor(routes.flatten().to_numpy()),
        offsets=offsets - offsets[0],
        distances=torch.tensor(records["distances"].flatten().to_numpy()).float(),
        choices=torch.tensor(records["choice"].to_numpy()),
    )
