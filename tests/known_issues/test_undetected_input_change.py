"""Inputs that differ between launches or hosts must give the right result, or exit code 2."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import create_case
from tests.launcher.scripts import create_script
from tests.support.scripts import SINGLE_WORKER, run_until_interruption, write_job
from tests.training.settings import EXACT_MODE

SAMPLE_COUNT = 240
ONE_EPOCH = """
is_changed = "IS_CHANGED" in os.environ
worker_index, worker_count = ltps.torch.get_worker_index(), ltps.torch.get_worker_count()
{source}
model = UseCounts(240)
with Trainer(model, SGD(model.parameters(), worker_count)) as trainer:
    for batch in trainer.iterate_batches(source):
        trainer.minimize_loss({loss})
"""
REORDERED_FILES = """
files = torch.arange(240).view(8, 30)
source = data.DataLoader(files[[0, *range(7, 0, -1)] if is_changed else range(8)].flatten(), 4)
"""
RESHUFFLED_FUNCTION = """
batches = torch.randperm(240, generator=torch.Generator().manual_seed(int(is_changed))).split(4)

def source(partition_index, step):
    if step >= len(batches):
        raise StopIteration
    return batches[step]
"""
RELABELED_STREAM = """
class Samples:
    def __iter__(self):
        for indices in torch.arange(240).split(4):
            yield indices, torch.tensor(-1.0 if is_changed else 1.0)

source = Samples()
"""


@pytest.mark.parametrize(
    ("source", "overrides"),
    [
        create_case("file_order", "only the first batch is compared", REORDERED_FILES, {}),
        create_case(
            "load_batch",
            "load_batch is not verified after a change of the script, arguments or seed",
            RESHUFFLED_FUNCTION,
            {"job.arguments": ["--verbose"]},
        ),
        create_case("labels", "the digest omits floats", RELABELED_STREAM, {}),
    ],
)
def test_changed_resume_trains_each_sample_once_or_is_refused(jobs, source, overrides):
    loss = "model(batch[0]) * batch[1]" if source == RELABELED_STREAM else "model(batch)"
    job_file = write_job(jobs, ONE_EPOCH.format(source=source, loss=loss), SINGLE_WORKER)
    run_until_interruption(jobs, job_file, 10)
    job = jobs.start_job(job_file, "--resume", overrides=overrides, environment={"IS_CHANGED": "1"})
    assert_trained_once_or_refused(job)


def assert_trained_once_or_refused(job):
    if job.wait_for_exit(None) != ExitCode.INVALID_INPUT:
        job.wait_for_exit()
        np.testing.assert_allclose(job.load_model()["counts"], np.ones(SAMPLE_COUNT), atol=1e-5)


def test_hosts_that_swap_their_arguments_train_each_sample_once_or_are_refused(jobs):
    source = """
def source(partition_index, step):
    return int(sys.argv[1]) + (4 * step + 60 * partition_index + torch.arange(4)) % 120
"""
    script = ONE_EPOCH.format(source=source, loss="model(batch)")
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
    assert_trained_once_or_refused(start_hosts(30, [120, 0])[0])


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
