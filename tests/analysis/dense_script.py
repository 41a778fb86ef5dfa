"""A training script without PyTorch. Each message has about 40 chunks in bf16 on three shards.

The optional argument is the index of a worker that takes 0.5 s per step.
"""

import sys
import time

import numpy as np

from ltps.exchange.assignment import WorkerState
from ltps.exchange.worker.gradient import Gradient
from ltps.tensors.layout import DENSE_WIDTH
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from ltps.worker.client import get_current_client

VALUES = np.ones((1200, DENSE_WIDTH), np.float32)
OPTIONS = {"lr": 0.01}
MODEL = ModelSpec((ParameterSpec("weight", VALUES.shape, 0),), (GroupSpec("sgd", OPTIONS),))

client = get_current_client()
compute_time_s = 0.5 if str(client.wait_for_identity().index) in sys.argv[1:] else 0.02
client.declare_model(MODEL, {"weight": VALUES}, "global")
is_finished = False
while not is_finished:
    while start := client.begin_step():
        if start.needs_state:
            client.submit_state(WorkerState(start.step, b"", b""))
        time.sleep(compute_time_s)
        client.push_gradient(Gradient(np.arange(len(VALUES)), VALUES, {}), [OPTIONS])
    is_finished = client.finish(WorkerState(client.config.job.step_count, b"", b""))
