"""Loads the export into plain PyTorch, as a serving process does, and logs its held-out error."""

import sys

import torch
from safetensors.torch import load_file
from travel_time import TravelTimeModel, load_trips

from ltps.evaluation import open_checkpoint

night, checkpoint = int(sys.argv[1]), open_checkpoint()
model, state = TravelTimeModel(night), load_file(checkpoint.path)
model.load_state_dict(state, strict=True, assign=True)
held_out_partition = checkpoint.config.cluster.worker_count
trips = load_trips(night, held_out_partition, 0, trip_count=10_000)
with torch.inference_mode():
    error = torch.nn.functional.mse_loss(
        model(trips.segment_ids, trips.weather), trips.delays
    ).sqrt()
checkpoint.log_metrics({"rmse": error, "row_count": len(state["segments.ids"])})
