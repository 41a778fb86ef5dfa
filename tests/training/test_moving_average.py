"""A moving average that exceeds a worker's own state is saved once, and restored on all."""

import runpy

import torch
from torch.testing import assert_close

from ltps.checkpoint.export import find_newest_checkpoint
from ltps.torch.restore.local_state import MAX_STATE_BYTES
from tests.support.scripts import write_job
from tests.training.settings import EXACT_MODE

SCRIPT = """
    from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn

    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(3000, 3000), nn.Tanh(), nn.Linear(3000, 1))
    optimizer = SGD(model.parameters(), lr=0.001, momentum=0.9)
    state = {"average": AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.8)), "count": 0}

    def compute_loss(step, partition=0, partition_count=1):
        inputs = torch.randn(6, 3000, generator=torch.Generator().manual_seed(step))
        inputs = inputs[partition::partition_count]
        return (model(inputs) - inputs[:, :1]).square().mean()

    if __name__ == "__main__":
        with Trainer(model, optimizer, state=state) as trainer:
            index, count = trainer.worker_index, trainer.worker_count
            for step in trainer.iterate_batches(lambda partition, step: step):
                if (index, step) == (1, 5) and not (DIRECTORY / "killed").exists():
                    (DIRECTORY / "killed").touch()
                    os.kill(os.getpid(), 9)
                state["count"] += 1
                trainer.minimize_loss(compute_loss(step, index, count))
                state["average"].update_parameters(model)
                if "DIFFERS" in os.environ:
                    state["average"].module[2].bias.data += index
        torch.save((state["average"].state_dict(), state["count"]), DIRECTORY / f"{index}.pt")
"""


def test_resume_with_more_workers_and_a_killed_worker(jobs):
    job_file = write_job(jobs, SCRIPT, {**EXACT_MODE, "job.step_count": 3})
    jobs.run_job(job_file)
    overrides = {"job.step_count": 7, "cluster.worker_count": 3}
    job = jobs.run_job(job_file, overrides=overrides, environment={"LTPS_RESUME": "1"})
    assert (jobs.directory / "killed").exists() and "differed" not in job.read_output()

    script = runpy.run_path(str(jobs.directory / "job_script.py"))
    model, average = script["model"], script["state"]["average"]
    for step in range(7):
        model.zero_grad()
        script["compute_loss"](step).backward()
        script["optimizer"].step()
        average.update_parameters(model)
    for index in range(3):
        actual = torch.load(jobs.directory / f"{index}.pt")
        assert_close(actual, (average.state_dict(), 7), rtol=1e-5, atol=1e-7)
    first, *others = find_newest_checkpoint([job.output_directory]).read_worker_states().values()
    assert MAX_STATE_BYTES < first.get_byte_count() < 2 * MAX_STATE_BYTES
    assert [state.get_byte_count() < 1 << 20 for state in others] == [True, True]


def test_restore_warns_if_the_workers_had_different_values(jobs):
    job_file = write_job(jobs, SCRIPT, {**EXACT_MODE, "job.step_count": 2})
    jobs.run_job(job_file, environment={"DIFFERS": "1"})
    job = jobs.run_job(job_file, overrides={"job.step_count": 3}, environment={"LTPS_RESUME": "1"})
    assert "the entries ['average'] of `state` differed between the workers" in job.read_output()
    assert_close(*(torch.load(jobs.directory / f"{index}.pt") for index in range(2)))
