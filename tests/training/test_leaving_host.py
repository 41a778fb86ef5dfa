"""A DataLoader job outlasts a worker's host."""

import signal

import pytest

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import create_script
from tests.support.scripts import STOP_AT_MARKER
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


@pytest.mark.parametrize(
    "source",
    ["lambda partition, step: 30 * partition + step", "range(30 * trainer.worker_index, 60)"],
    ids=["function", "iterable"],
)
def test_other_site_replaces_the_worker_of_a_lost_site_whose_script_has_state(jobs, source):
    script = f"""
        import time, torch, ltps

        model = torch.nn.Embedding.from_pretrained(torch.zeros(60, 1), freeze=False, sparse=True)
        optimizer, state = torch.optim.SGD(model.parameters(), lr=2), {{"step_count": 0}}
        with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
            for row in trainer.iterate_batches({source}):
                state["step_count"] += 1
                (-state["step_count"] * model(torch.tensor(row))).sum().backward()
                trainer.step()
                while (trainer.generation, trainer.step_index, trainer.site) == (1, 9, "b"):
                    time.sleep(1)
    """
    settings = {"cluster.sites": ["a", "b"], "job.step_count": 30, "transport.encoding": None}
    job_file = jobs.write_job(script, settings | {"data.max_partition_absence_s": 60})
    options = {"worker_count": 1, "server_count": 2, "run_coordinator": True}
    job = jobs.start_node(job_file, "output", site="a", **options)
    other = jobs.start_node(job_file, "other", site="b", worker_count=1)
    job.wait_for_step(9)
    other.kill_host()
    job.wait_for_exit()
    assert job.load_model()["weight"].ravel().tolist() == 2 * list(range(1, 31))


def test_break_needs_every_worker_and_names_one_that_stays_cut_off(jobs):
    in_step = "if trainer.config.job.script.with_name('finish').exists(): break"
    settings = {"sync.loss_limit": 0.6, "data.max_partition_absence_s": 8}
    job_file = jobs.write_job(create_script(in_step=in_step), settings)
    job = jobs.start_job(job_file, faults=[{"source": "worker:1", "start_s": 0.5, "drop": 1}])
    job.wait_for_event("node_lost", name="worker:1")
    job_file.with_name("finish").touch()
    job.wait_for_exit(ExitCode.STALLED)
    assert "no worker has read partition 1" in job.read_events("job_ended")[-1]["reason"]


def test_host_that_cannot_start_more_workers_is_not_the_only_one_asked(jobs):
    script = create_script(setup="source = range(10**9)", in_step=STOP_AT_MARKER)
    job_file = jobs.write_job(script, {"cluster.worker_count": 7})
    job = jobs.start_node(job_file, "output", run_coordinator=True, server_count=2, worker_count=1)
    lost, _ = (jobs.start_node(job_file, name, worker_count=3) for name in ("lost", "remaining"))
    job.wait_for_step(3)
    lost.kill_host()
    job.wait_for_event("generation_started", lambda event: event["generation"] > 1)
    (jobs.directory / "finish").touch()
    job.wait_for_exit()


def test_takeover_uses_another_site_and_is_repeated_after_a_relaunch(jobs):
    """Site b keeps one worker of three, and its host can start only one more."""
    script = create_script(setup="source = range(10**9)", in_step=STOP_AT_MARKER)
    settings = {"cluster.worker_count": 4, "cluster.sites": ["a", "b"]}
    job_file = jobs.write_job(script, settings | {"cluster.stall_timeout_s": 60})
    options = {"site": "a", "run_coordinator": True, "server_count": 2, "worker_count": 1}
    job = jobs.start_node(job_file, "output", **options)
    lost = jobs.start_node(job_file, "lost", site="b", worker_count=2)
    remaining = jobs.start_node(job_file, "remaining", site="b", worker_count=1)
    job.wait_for_step(3)
    lost.kill_host()
    job.wait_for_event("step_closed", lambda event: event["generation"] > 1)
    job.signal_host(signal.SIGTERM)
    job.wait_for_exit(ExitCode.TERMINATED)
    remaining.wait_for_exit(ExitCode.TERMINATED)
    (jobs.directory / "finish").touch()
    job = jobs.start_node(job_file, "output", **options)
    jobs.start_node(job_file, "remaining", site="b", worker_count=1)
    job.wait_for_exit()
