"""Removes the shards' estimates for late workers from the recorded dense values.

A step with the ratio r multiplies its dense sum by 1 + r, and passes -r times that sum to the next
step. The logged ratios are only a hypothesis: a value that they do not explain stays as it is, and
the other checks then find it.
"""

import functools
import itertools

import numpy as np

from tests.promises import record
from tests.promises.claims import Claims
from tests.promises.history import RELATIVE_TOLERANCE, History, Observation

MAX_CORRECTION_COUNT = 12
"""Each is several times smaller than the previous one."""


def remove_estimates(history: History, claims: Claims, shards: np.ndarray) -> None:
    """`shards` is indexed by origin step and row."""
    bound, shard_count = claims.config["sync"]["staleness_bound"], shards.max() + 1
    shape = len(history.slots), shard_count, history.step_count + bound + MAX_CORRECTION_COUNT
    ratios, rates = np.zeros(shape), np.zeros(shape) + record.get_learning_rate(np.arange(shape[2]))
    for index, ratio in claims.estimate_ratios.items():
        ratios[index] = ratio
    for generation, shard, step in sorted(claims.empty_steps):  # They keep the learning rate.
        rates[generation, shard, step] = rates[generation, shard, step - 1]
    for item in history.checkpoints + history.reads:
        item.is_exact &= not item.earlier_generations
    for item in history.list_exact_observations():
        generations = history.get_lineage(item.generation, np.arange(shape[2]), is_origin=False)[0]
        index = generations, np.arange(shard_count)[:, None], np.arange(shape[2])
        last_step = max(item.step - 1, 0)
        keys = [(generations[last_step], shard, last_step) for shard in range(shard_count)]
        # A killed server's last ratios are unknown. A rollback undoes those steps.
        item.is_exact = item.source == "checkpoint" or all(
            key in claims.closed_steps for key in keys
        )
        origins = np.arange(history.step_count)
        slots = history.slots[history.get_lineage(item.generation, origins)[0], origins]
        gradients = history.gradients[slots] / history.worker_count
        values = _convert_values(item, shards, gradients, ratios[index], rates[index], bound)
        item.load_values = functools.partial(
            record.decompress_values, record.compress_values(values)
        )


def _convert_values(
    item: Observation,
    shards: np.ndarray,
    gradients: np.ndarray,
    ratios: np.ndarray,
    rates: np.ndarray,
    staleness_bound: int,
) -> np.ndarray:
    """`gradients` is by origin step and worker, and `ratios` and `rates` by shard and step."""
    values = item.load_values().copy()
    dense = values[: len(shards) - item.first_origin_step, :, record.TABLE_ROW_COUNT :]
    recorded, origins = dense.copy(), item.first_origin_step + np.arange(len(dense))[:, None]
    shards = shards[origins[:, 0], record.TABLE_ROW_COUNT :]
    # A worker that catches up reads the shards' version, which is ahead of its own step.
    version_count = 1 if item.source == "checkpoint" else staleness_bound + 2
    versions = range(item.step, item.step + version_count)
    for version, age in itertools.product(versions, range(staleness_bound + 1)):
        expected, pending = 0, 1
        for steps in (origins + age + offset for offset in range(MAX_CORRECTION_COUNT)):
            ratio = ratios[shards, steps]
            expected = expected + (steps < version) * rates[shards, steps] * pending * (1 + ratio)
            pending = -ratio * pending
        factors = gradients[origins[:, 0], :, None]
        is_match = abs(recorded - factors * expected[:, None]) < RELATIVE_TOLERANCE * abs(recorded)
        dense[...] = np.where(is_match, factors * rates[shards, origins + age][:, None], dense)
    return values
