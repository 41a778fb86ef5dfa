"""Runs a warm start without a job."""

import safetensors.numpy
import safetensors.torch

from ltps.checkpoint.format import CheckpointId
from ltps.checkpoint.parts import load_shard_part
from ltps.checkpoint.replication import RANGE_SIZE, PartRangeRequest
from ltps.checkpoint.warm_start.plan import get_patch_name, merge_buffers
from ltps.checkpoint.warm_start.provider import WarmStartProvider
from ltps.config.schema import JobConfig
from ltps.exchange.assignment import WorkerState
from ltps.tensors.initializers import InitialStateError, check_initial_state
from tests.storage.builders import MODEL, create_states


def start_warm(model=MODEL, shard_count=3, buffers=None, sites=("a",), **job):
    """Return the states, the buffers and the start-up message, as the servers compute them."""
    cluster = {"worker_count": 1, "shard_count": shard_count, "sites": sites}
    provider = WarmStartProvider(JobConfig(job={"script": "train.py", **job}, cluster=cluster))
    if error := provider.inspect_source(model).error:
        raise InitialStateError(error)

    def read_patch(part):
        offset, size = 0, 1
        while offset < size:
            request = PartRangeRequest(0, CheckpointId(1, 0), get_patch_name(part), None, offset)
            size, data = provider.read_range(request)
            offset += RANGE_SIZE
            yield data

    worker_states = {0: WorkerState(0, safetensors.numpy.save(buffers or {}), b"")}
    worker_states, notices = merge_buffers(worker_states, b"".join(read_patch("workers")))
    message = notices[0].message
    states = create_states(shard_count, model, len(sites), is_warm_start=True)
    for state in states:
        load_shard_part([state], state.shard, shard_count, read_patch(f"shard-{state.shard}"))
        check_initial_state(state)
    return states, safetensors.numpy.load(worker_states[0].buffers), message
