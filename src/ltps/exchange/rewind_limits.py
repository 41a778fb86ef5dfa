"""How much a worker keeps for a rewind, and so in which jobs servers keep anything."""

import math

from ltps.config.schema import JobConfig
from ltps.tensors.model import ModelSpec

RETAINED_BYTE_LIMIT = 128 << 20
STEP_BYTE_LIMIT = 16 << 20
"""Copying a larger gradient would cost more than 3% of a step that is bound by bandwidth."""


def count_dense_bytes(model: ModelSpec) -> int:
    """Return the size of a step's dense gradient."""
    trained = (item for item in model.parameters if item.group_index is not None)
    return sum(4 * math.prod(item.shape) for item in trained if not item.is_table)


def find_rewind_obstacle(config: JobConfig, model: ModelSpec) -> str | None:
    """Return why the job never rewinds."""
    if not config.checkpoint.rewind:
        return "checkpoint.rewind is false"
    if count_dense_bytes(model) > STEP_BYTE_LIMIT:
        return f"the dense gradient exceeds {STEP_BYTE_LIMIT >> 20} MiB"
    return None
