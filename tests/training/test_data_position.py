"""DataLoader jobs on real processes: every item counts once per epoch."""

import numpy as np
import pytest

from ltps.analysis.status import read_status
from tests.support.slow_steps import delay_steps
from tests.training.scripts.count_items import (
    BATCHES_PER_STEP,
    DECAY,
    EPOCH_COUNT,
    LOOP_STYLES,
    PATH,
)
from tests.training.settings import EXACT_MODE, ROLLBACKS

PARTITION_SIZE = 120
STEP_COUNT = PARTITION_SIZE * EPOCH_COUNT // BATCHES_PER_STEP


def start_counting_job(jobs, loop_style, partition_sizes, **options):
    settings = {
        **EXACT_MODE,
        "job.arguments": [loop_style, *map(str, partition_sizes)],
        "cluster.worker_count": len(partition_sizes),
        "checkpoint.interval_s": 1,
    }
    return jobs.start_job(jobs.write_job(PATH, settings), **options)


def run_job_with_kill(jobs, loop_style, node, settings):
    """Kill `node` a few steps after a checkpoint of the second epoch."""
    with delay_steps(jobs.directory, first_step=STEP_COUNT // 2 + 5) as prefix:
        job = start_counting_job(
            jobs, loop_style, [PARTITION_SIZE] * 2, command_prefix=prefix, overrides=settings
        )
        saved = job.wait_for_event("checkpoint_saved", lambda event: event["step"] > STEP_COUNT / 3)
        job.wait_for_step(saved["step"] + 3)
        status = read_status(job.output_directory)
        job.signal_node(node)
    assert status.target_step_count == (STEP_COUNT if loop_style == "single_loop" else None)
    job.wait_for_exit()
    closed_steps = {event["step"]: event for event in job.read_events("step_closed", shard=0)}
    assert list(closed_steps) == list(range(STEP_COUNT))
    expected_rate_sum = sum(
        DECAY**step * event["worker_count"] / 2 for step, event in closed_steps.items()
    )
    assert job.load_model()["rate_sum"] == pytest.approx(expected_rate_sum, rel=1e-5)
    return job


@pytest.mark.parametrize("loop_style", LOOP_STYLES)
@pytest.mark.parametrize(
    ("node", "settings"), [("server:1", ROLLBACKS), ("worker:1", ROLLBACKS), ("worker:1", {})]
)
def test_recovery_restores_position_schedule_buffers_and_state(jobs, loop_style, node, settings):
    job = run_job_with_kill(jobs, loop_style, node, settings)
    assert STEP_COUNT / 3 < job.read_events("generation_started")[-1]["first_step"] < STEP_COUNT
    model = job.load_model()
    np.testing.assert_array_equal(model["counts.weight"], EPOCH_COUNT / 2)
    assert model["batch_count"] == PARTITION_SIZE * EPOCH_COUNT
    item_sums = [event["values"]["item_sum"] for event in job.read_events("metrics")]
    assert sum(item_sums) == EPOCH_COUNT * sum(range(2 * PARTITION_SIZE))
    assert job.get_report()["skipped_batch_count"] == 0


@pytest.mark.parametrize("loop_style", LOOP_STYLES)
def test_finished_workers_change_no_weight_and_are_not_missing(jobs, loop_style):
    job = start_counting_job(jobs, loop_style, [4, 0, 12])
    job.wait_for_exit()
    assert job.load_model()["counts.weight"].ravel().tolist() == [EPOCH_COUNT / 3] * 16
    for hop in ("aggregator", "shard"):
        closed_steps = job.read_events("step_closed", hop=hop, shard=0)
        assert [event["missing_fraction"] for event in closed_steps] == [0] * 18


@pytest.mark.parametrize("ending", ["stop_iteration", "break"])
def test_function_source_without_step_count(jobs, ending):
    script = """
        import sys, torch, ltps

        def load_batch(partition, step):
            if step >= 5 and sys.argv[1] == "stop_iteration":
                raise StopIteration
            return torch.tensor(partition)

        model = torch.nn.Embedding.from_pretrained(torch.ones(2, 1), freeze=False, sparse=True)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=2)) as trainer:
            assert model(torch.tensor(0)) == 1
            for ids in trainer.iterate_batches(load_batch):
                model(ids).sum().backward()
                trainer.step()
                if trainer.step_index == 4 and sys.argv[1] == "break":
                    break
    """
    job = jobs.run_job(jobs.write_job(script, {**EXACT_MODE, "job.arguments": [ending]}))
    assert job.load_model()["weight"].tolist() == [[-4], [-4]]
    assert job.read_events("checkpoint_saved")[-1]["step"] == 5
