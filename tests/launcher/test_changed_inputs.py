"""Inputs that differ between launches or hosts give the right result, or exit code 2."""

import numpy as np
from safetensors.numpy import save_file

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import create_script
from tests.support.scripts import SINGLE_WORKER, write_job
from tests.training.settings import EXACT_MODE


def test_hosts_that_swap_their_arguments_train_each_sample_once_or_are_refused(jobs):
    script = """
    def load_batch(partition_index, step):
        return int(sys.argv[1]) + (4 * step + 60 * partition_index + torch.arange(4)) % 120

    model = UseCounts(240)
    with Trainer(model, SGD(model.parameters(), 2.0)) as trainer:
        for batch in trainer.iterate_batches(load_batch):
            trainer.minimize_loss(model(batch))
    """
    job_file = write_job(jobs, script, EXACT_MODE | {"data.scope": "worker"})

    def start_hosts(step_count, first_samples):
        hosts = []
        for index, first_sample in enumerate([0, *first_samples]):
            overrides = {"job.step_count": step_count, "job.arguments": [str(first_sample)]}
            roles = {"worker_count": 1} if index else {"run_coordinator": True, "server_count": 2}
            hosts.append(
                jobs.start_node(
                    job_file,
                    "output",
                    "--data-directory",
                    jobs.directory / f"host-{index}",
                    overrides=overrides,
                    **roles,
                )
            )
        return hosts

    for host in start_hosts(10, [0, 120]):
        host.wait_for_exit()
    job = start_hosts(30, [120, 0])[0]
    if job.wait_for_exit(None) != ExitCode.INVALID_INPUT:
        job.wait_for_exit()
        np.testing.assert_allclose(job.load_model()["counts"], np.ones(240), atol=1e-5)


def test_hosts_with_different_initial_states_are_refused(jobs):
    shape = (1 << 16, 64)
    setup = f"model.table = torch.nn.Embedding(*{shape}, sparse=True)"
    job_file = jobs.write_job(create_script(setup), EXACT_MODE | {"job.step_count": 2})
    hosts = []
    for index in range(2):
        table = np.zeros(shape, np.float32)
        table[-500:] = index
        path = jobs.directory / f"initial-{index}.safetensors"
        save_file({"weight": np.zeros((4, 64), np.float32), "table.weight": table}, path)
        roles = {"worker_count": 1, "server_count": 1, "run_coordinator": index == 0}
        overrides = {"job.initial_state": path}
        hosts.append(jobs.start_node(job_file, f"host-{index}", overrides=overrides, **roles))
    hosts[0].wait_for_exit(ExitCode.INVALID_INPUT)


def test_resume_is_refused_after_its_warm_start_was_trained_further(jobs):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"job.step_count": 3})
    warm_start = {"job.initial_checkpoint": jobs.directory / "parent"}
    jobs.run_job(job_file, output_name="parent")
    jobs.run_job(job_file, overrides=warm_start)
    jobs.run_job(job_file, output_name="parent", overrides={"job.step_count": 6})
    jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides=warm_start | {"job.step_count": 6})
