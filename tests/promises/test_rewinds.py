"""Checks rewinds over steps that closed early, and that the checker detects bugs planted there."""

import copy
from unittest import mock

import numpy as np
import pytest

from tests.promises import record
from tests.promises.checks import PromiseChecker
from tests.promises.cluster import WORKER_COUNT, TracedCluster
from tests.promises.history import NEVER
from tests.promises.test_checker import list_kinds, replace_values
from tests.promises.test_promises import DIRECT_WORKERS, ONE_ROW_PER_CHUNK, PRIVATE_ROWS, STATELESS

EARLY_CLOSES = {
    **ONE_ROW_PER_CHUNK,
    **PRIVATE_ROWS,
    "job.step_count": 80,
    "sync.loss_limit": 0.25,
    "sync.step_deadline_ms": 100,
    "checkpoint.interval_s": 4,
}
SLOW_UPLINKS = [
    {"drop": 0.1, "duplicate": 0.05},
    *({"source": source, "rate_mbit": 1} for source in ("worker:0", "relay:0")),
]
"""They leave a part of each message for the next step."""


def run_failures(jobs, settings, failures, seed):
    cluster = TracedCluster(jobs, EARLY_CLOSES | settings, SLOW_UPLINKS, seed)
    job = cluster.run_job(failures)
    checker = cluster.create_checker()
    assert checker.find_violations() == []
    job.verify_logs()
    history = checker.history
    ages = history.applied_steps - history.slot_versions[:, 1, None, None]
    assert history.rewinds and ((ages > 0) & (history.applied_steps != NEVER)).any()
    return checker


@pytest.mark.parametrize("seed", record.SEEDS)
def test_stateless_job_with_relays(jobs, seed):
    failures = [TracedCluster.kill_relay, TracedCluster.kill_server, TracedCluster.kill_worker]
    run_failures(jobs, STATELESS, failures, seed)


@pytest.mark.parametrize("seed", record.SEEDS)
def test_sequential_job_and_planted_bugs(jobs, seed):
    failures = [TracedCluster.kill_worker, TracedCluster.kill_server, TracedCluster.kill_worker]
    checker = run_failures(jobs, DIRECT_WORKERS, failures, seed)
    history = checker.history
    generation = max(key for key, item in history.rewinds.items() if item.successors)
    check_planted_values(checker, generation)
    check_planted_steps(jobs.directory / "record", checker, generation)


def check_planted_values(checker, generation):
    history, rewind = checker.history, checker.history.rewinds[generation]
    step, successor = rewind.first_step, rewind.successors[0]
    survivor, final = (successor + 1) % WORKER_COUNT, history.checkpoints[-1].load_values()
    for kind, index, values in [
        ("not a single update", (step, survivor), 2 * final[step, survivor]),
        ("not a single update", (step, successor), -final[step, successor]),
        ("absent batch", (step, survivor), 0),
        ("absent batch", (step, successor), 0),
        ("partial batch", (step - 1, successor, 0), 0),
    ]:
        planted = copy.deepcopy(checker)
        replace_values(planted.history.checkpoints[-1], index, values)
        for read in planted.history.reads + planted.history.checkpoints[:-1]:
            read.is_exact = False
        assert kind in list_kinds(planted.find_violations()), index

    # The rewind undoes an update that precedes its first step, and applies it again in that step.
    slot = history.slots[generation, step - 1]
    worker, row = np.argwhere(history.applied_steps[slot] == step - 1)[0]
    value = history.values[slot, worker, row]
    late_value = value * record.get_learning_rate(step) / record.get_learning_rate(step - 1)
    planted = copy.deepcopy(checker)
    for item in planted.history.reads + planted.history.checkpoints:
        if item.generation >= generation and item.first_origin_step < step <= item.step:
            replace_values(item, (step - 1 - item.first_origin_step, worker, row), late_value)
    assert list_kinds(planted.find_violations()) & {"changed by a rewind", "stale read"}

    # The first read after it, also one that it may have interrupted, lacks the previous step.
    for index in successor, survivor:
        planted = copy.deepcopy(checker)
        read = min(
            (
                item
                for item in planted.history.reads
                if (item.generation, item.source) == (generation, f"worker:{index}")
            ),
            key=lambda item: item.step,
        )
        replace_values(read, read.step - 1 - read.first_origin_step, 0)
        assert "stale read" in list_kinds(planted.find_violations())


def check_planted_steps(directory, checker, generation):
    successor = checker.history.rewinds[generation].successors[0]

    def find_kinds(is_successor, edit_steps):
        steps = list(record.read_steps(directory))
        index = next(
            index
            for index, step in enumerate(steps)
            if step.generation == generation and (step.worker_index == successor) == is_successor
        )
        edit_steps(steps, index)
        with mock.patch.object(record, "read_steps", lambda _: steps):
            return list_kinds(PromiseChecker(directory, checker.claims).find_violations())

    def repeat_previous_step(steps, index):
        steps.insert(index, repeated := copy.copy(steps[index - 1]))
        repeated.generation, repeated.time = generation, steps[index + 1].time

    def use_earlier_state(steps, index):
        steps[index].previous_push[1] -= 1

    assert "version decreased" in find_kinds(False, repeat_previous_step)
    assert "state not rewound" in find_kinds(True, use_earlier_state)
