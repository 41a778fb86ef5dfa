"""A killed process changes no bit of the model, and only its successor's script starts again."""

from pathlib import Path

import numpy as np
import pytest

from tests.support.jobs import wait_until
from tests.training.settings import EXACT_MODE

SCRIPT = Path(__file__).parent / "scripts" / "traced_loops.py"
SETTINGS = EXACT_MODE | {
    "cluster.worker_count": 4,
    "cluster.sites": ["a", "b"],
    "checkpoint.interval_s": 1000,
}
STEP_COUNTS = {"function": 50, "loader": 50}
FAULTS = {
    "function": [("worker:1", 1, "step-10"), ("relay:2", 2, "step-25"), ("server:1", 0, "step-40")],
    "loader": [("worker:1", 1, "step-10"), ("relay:2", 2, "step-25"), ("server:1", 0, "step-40")],
    "validation": [
        ("worker:1", 1, "pooled-14"),
        ("worker:0", 0, "step-30"),
        ("relay:2", 3, "validation-44"),
        ("server:1", 0, "step-50"),
    ],
}
"""By loop: the node to kill, and the worker and point at which its script then is."""


def start_loop(jobs, loop_name, name, faults=(), settings=None):
    (directory := jobs.directory / f"{name}-traces").mkdir()
    for _, index, point in faults:
        (directory / f"pause-{index}-{point}").touch()
    arguments = {
        "job.arguments": [loop_name, directory],
        "job.step_count": STEP_COUNTS.get(loop_name),
    }
    job_file = jobs.write_job(SCRIPT, SETTINGS | arguments | (settings or {}), name)
    return jobs.start_job(job_file, output_name=name), directory


def kill_nodes(job, directory, faults):
    for node, index, point in faults:
        request = directory / f"pause-{index}-{point}"
        wait_until(lambda: request.read_text() or job.process.poll() is not None)  # noqa: B023
        assert request.read_text(), job.read_output()
        started = job.read_events("generation_started")[-1]
        generation = started["generation"] + 1
        if node.startswith("server"):
            job.wait_for_event(
                "standby_copy_changed",
                lambda item, step=started["first_step"]: (item["step"] or 0) >= step,
                shard=1,
            )
        job.signal_node(node)
        request.unlink()
        job.wait_for_event("generation_started", generation=generation)


def read_traces(directory, index):
    """Return the points and values of each process of worker `index`."""
    traces = {}
    for line in (directory / f"trace-{index}").read_text().splitlines():
        process_id, point = line.split(" ", 1)
        traces.setdefault(process_id, []).append(point)
    return list(traces.values())


@pytest.mark.parametrize("loop_name", FAULTS)
def test_killed_processes_cost_no_rollback(jobs, loop_name):
    reference, reference_directory = start_loop(jobs, loop_name, "reference")
    reference.wait_for_exit()
    job, directory = start_loop(jobs, loop_name, "killed", FAULTS[loop_name])
    kill_nodes(job, directory, FAULTS[loop_name])
    job.wait_for_exit()

    recoveries = job.read_events("generation_started")[1:]
    assert [item.get("rollback_cause") for item in recoveries] == [None] * len(FAULTS[loop_name])
    lost_indexes = []
    for (node, _, point), recovery in zip(FAULTS[loop_name], recoveries, strict=True):
        role, _, index = node.partition(":")
        successors = {"worker": [int(index)], "relay": [2, 3], "server": []}[role]
        assert recovery["is_rewind"] and sorted(recovery.get("successors", [])) == successors
        # No step waits for a standby copy, so its age depends on the machine's load.
        assert role == "server" or recovery["first_step"] >= int(point.partition("-")[2]) - 8
        lost_indexes += successors
    for index in range(4):
        [expected], traces = read_traces(reference_directory, index), read_traces(directory, index)
        assert len(traces) == 1 + lost_indexes.count(index)
        for trace in traces:
            assert trace == expected[(start := expected.index(trace[0])) : start + len(trace)]
        assert traces[-1][-1] == expected[-1]
    np.testing.assert_equal(job.load_model(), reference.load_model())
    assert not [item for item in job.read_events("model_notice") if item.get("is_warning")]
    job.verify_logs()


@pytest.mark.parametrize(
    ("loop_name", "point", "survivor_process_count"),
    [("phases", "step-14", 1), ("late_tensor", "step-9", 2)],
)
def test_successor_that_restarts_causes_a_rollback_only_if_its_record_lacks_a_tensor(
    jobs, loop_name, point, survivor_process_count
):
    settings, faults = {"cluster.worker_count": 2}, [("worker:1", 1, point)]
    reference, _ = start_loop(jobs, loop_name, "reference", settings=settings)
    reference.wait_for_exit()
    job, directory = start_loop(jobs, loop_name, "killed", faults, settings)
    kill_nodes(job, directory, faults)
    job.wait_for_exit()
    assert len(job.read_events("process_started", node="worker:1")) > 2
    assert len(read_traces(directory, 0)) == survivor_process_count
    np.testing.assert_equal(job.load_model(), reference.load_model())
    assert not job.read_events("model_notice", is_warning=True)
    assert ("previous was too large" in job.read_output()) == (loop_name == "late_tensor")


def test_successor_repeats_a_validation_with_the_buffers_of_worker_0(jobs):
    """Worker 0 is then five steps past the validation, and has dropped those buffers."""
    settings = {"cluster.worker_count": 2, "checkpoint.best_metric": "error"}
    settings["checkpoint.best_mode"], faults = "min", [("worker:1", 1, "step-15")]
    reference, _ = start_loop(jobs, "best_metric", "reference", settings=settings)
    reference.wait_for_exit()
    job, directory = start_loop(jobs, "best_metric", "killed", faults, settings)
    wait_until((job.output_directory / "best/metrics.json").exists)
    kill_nodes(job, directory, faults)
    job.wait_for_exit()
    assert len(read_traces(directory, 0)) == 1
    np.testing.assert_equal(job.load_model(), reference.load_model())
