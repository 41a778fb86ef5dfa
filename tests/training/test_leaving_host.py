"""A DataLoader job outlasts a worker's host."""

import signal

from ltps.exchange.assignment import ExitCode
from tests.training.settings import EXACT_MODE

SCRIPT = """
    import subprocess, time, torch, ltps

    class Lines(torch.utils.data.IterableDataset):
        def __iter__(self):
            first = 300 * ltps.torch.get_worker_index()
            command = ["seq", "-f", "%0999g", str(first), str(first + 299)]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as pipe:
                yield from map(int, pipe.stdout)

    model = torch.nn.Embedding.from_pretrained(torch.zeros(600, 1), freeze=False, sparse=True)
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=2)) as trainer:
        for ids in trainer.iterate_batches(torch.utils.data.DataLoader(Lines(), num_workers=1), 1):
            (-model(ids)).sum().backward()
            trainer.step()
            is_released = trainer.config.job.script.with_name("continue").exists()
            time.sleep(0 if is_released else 0.2)
"""


def test_remaining_host_reads_the_partition_of_one_that_has_left(jobs):
    job_file = jobs.write_job(SCRIPT, {**EXACT_MODE, "data.max_partition_absence_s": 36})
    job = jobs.start_node(job_file, "output", worker_count=1, server_count=2, run_coordinator=True)
    leaving = jobs.start_node(job_file, "leaving", worker_count=1)
    job.wait_for_step(3, worker_count=2)
    leaving.signal_host(signal.SIGTERM)
    leaving.wait_for_exit(ExitCode.TERMINATED)
    job_file.with_name("continue").touch()
    job.wait_for_exit()
    assert set(job.load_model()["weight"].ravel()) == {1}
    assert job.get_report()["skipped_batch_count"] == 0
