"""How much a worker keeps for a rewind, and so in which jobs servers keep anything."""

import math

from ltps.config.schema import JobConfig
from ltps.tensors.model import ModelSpec

RETAINED_BYTE_LIMIT = 128 << 20
STEP_BYTE_LIMIT = 16 << 20
"""Copying a larger gradient would cost more than 3% of a step that is bound by bandwidth."""
_LAG_STEP_COUNT = 3
"""From a round's version until its copy is complete, and from the last version until the fence."""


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


def can_use_standby_copies(config: JobConfig, model: ModelSpec) -> bool:
    """The workers must keep their gradients of all steps since a copy's version."""
    interval = config.checkpoint.standby_interval_step_count
    if not interval or find_rewind_obstacle(config, model):
        return False
    return (interval + _LAG_STEP_COUNT) * count_dense_bytes(model) <= RETAINED_BYTE_LIMIT
