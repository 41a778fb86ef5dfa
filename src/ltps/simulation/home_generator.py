"""Turns a scenario into one whose rows keep moving between sites."""

import dataclasses
import random

from ltps.simulation.scenario import Scenario
from ltps.simulation.workload import CELL_REUSE_PERIOD

STEP_FACTOR = 2
"""The first rows move after about ten steps."""


def add_row_moves(scenario: Scenario) -> Scenario:
    rng, config, workload = (
        random.Random(f"homes {scenario.seed}"),
        scenario.config,
        scenario.workload,
    )
    if config.job.step_count:
        job = config.job.model_copy(update={"step_count": STEP_FACTOR * config.job.step_count})
        config = config.model_copy(update={"job": job})
    workload = dataclasses.replace(
        workload,
        region_step_count=rng.choice([20, 30]),
        counter_rows_per_step=24,
        counter_width=CELL_REUSE_PERIOD,
        embedding_row_count=240,
        embedding_width=max(workload.embedding_width, 16),
        lookup_count=rng.choice([100, 300]),
        straggler_probability=rng.choice([0, 0.05, 0.15]),
        stop_steps=workload.stop_steps
        and tuple(STEP_FACTOR * step for step in workload.stop_steps),
    )
    faults = [
        dataclasses.replace(item, delay_s=STEP_FACTOR * item.delay_s) for item in scenario.faults
    ]
    return dataclasses.replace(scenario, config=config, workload=workload, faults=faults)
