"""Trains one night, whose number is the job's argument."""

import functools
import sys

import torch
from travel_time import TravelTimeModel, load_trips

import ltps

night = int(sys.argv[1])
torch.manual_seed(0)
model = TravelTimeModel(night)
optimizer = torch.optim.Adagrad(model.parameters(), lr=0.1)
with ltps.torch.Trainer(
    model, optimizer, get_ids=lambda trips: {"segments.weight": trips.segment_ids}
) as trainer:
    for trips in trainer.iterate_batches(functools.partial(load_trips, night)):
        loss = torch.nn.functional.mse_loss(model(trips.segment_ids, trips.weather), trips.delays)
        trainer.minimize_loss(loss)
