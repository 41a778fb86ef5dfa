"""A travel-time model, and synthetic trips on a map that gains and loses segments every day."""

from typing import NamedTuple

import numpy as np
import torch
from torch import nn

import ltps

SEGMENT_COUNT = 3000
DAILY_CHANGE_COUNT = 300
FIRST_WEATHER_NIGHT = 5


class Trips(NamedTuple):
    segment_ids: torch.Tensor
    weather: torch.Tensor
    delays: torch.Tensor


class TravelTimeModel(nn.Module):
    def __init__(self, night: int) -> None:
        super().__init__()
        self.segments = ltps.torch.DynamicEmbeddingBag(
            8, "sum", admission_use_count=2, expiry_step_count=100, max_row_count=10_000
        )
        self.head = nn.Linear(8, 1)
        self.weather = nn.Linear(2, 1, bias=False) if night >= FIRST_WEATHER_NIGHT else None

    def forward(self, segment_ids: torch.Tensor, weather: torch.Tensor) -> torch.Tensor:
        delays = self.head(self.segments(segment_ids))
        if self.weather:
            delays = delays + self.weather(weather)
        return delays[:, 0]


def load_trips(night: int, partition: int, step: int, trip_count: int = 128) -> Trips:
    generator = np.random.default_rng([night, partition, step])
    segments = night * DAILY_CHANGE_COUNT + generator.integers(SEGMENT_COUNT, size=(trip_count, 6))
    weather = generator.standard_normal((trip_count, 2))
    delays = np.sin(segments).sum(1) + weather @ [0.4, -0.3] + generator.normal(0, 0.1, trip_count)
    return Trips(
        torch.from_numpy(segments * 0x61C8864680B583EB),  # Spreads the ids over all of int64.
        torch.from_numpy(weather).float(),
        torch.from_numpy(delays).float(),
    )
