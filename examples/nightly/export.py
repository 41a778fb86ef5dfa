"""Writes a model that PyTorch loads without ltps. Usage: export.py MODEL.safetensors MODEL.pt2"""

import sys

import torch
from safetensors.torch import load_file
from travel_time import FIRST_WEATHER_NIGHT, TravelTimeModel, load_trips

import ltps

state = load_file(sys.argv[1])
model = TravelTimeModel(FIRST_WEATHER_NIGHT if "weather.weight" in state else 1)
model.load_state_dict(state, assign=True)
served = ltps.torch.convert_for_serving(model.eval())
trips, batch = load_trips(night=1, partition=0, step=0), {0: torch.export.Dim("batch")}
inputs = trips.segment_ids, trips.weather
torch.export.save(torch.export.export(served, inputs, dynamic_shapes=[batch, batch]), sys.argv[2])
