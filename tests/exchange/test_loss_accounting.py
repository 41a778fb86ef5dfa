"""The loss limit and the reported counts must agree with what the model's values lack."""

import signal
import time

import numpy as np
import pytest

from tests.support.jobs import run_ltps
from tests.support.scripts import continue_script, run_with_rollback, wait_for_exit, write_job


def create_counting_script(step_count, in_step="", source="lambda *indices: indices"):
    """`counts[partition, step]` ends at the weight of that batch, in a row of each of 2 shards."""
    return f"""
    worker_index, worker_count = ltps.torch.get_worker_index(), ltps.torch.get_worker_count()
    model = nn.ParameterDict({{"counts": torch.zeros(worker_count, {step_count}, 128)}})
    with Trainer(model, SGD(model.parameters(), worker_count)) as trainer:
        for partition, step in trainer.iterate_batches({source}):
            {in_step}
            (-model["counts"][partition, step].sum()).backward()
            trainer.step(1.0)
    """


def count_missing_batches(job):
    """Count the batches that at least one shard lacks."""
    return int((job.load_model()["counts"].min(axis=2) < 0.5).sum())


def count_reported_batches(job):
    return sum(item["skipped_count"] for item in job.get_report()["partition_batches"])


@pytest.mark.parametrize("role", ["server", "relay"])
def test_batches_that_a_lost_hop_held_are_applied_or_counted(jobs, role):
    settings = {
        "job.step_count": 100,
        "cluster.worker_count": 4,
        "cluster.shard_count": 1,
        "cluster.server_count": 3,
        "cluster.sites": ["a", "b"],
    }
    script = """
    model = nn.Embedding.from_pretrained(torch.zeros(400, 4), freeze=False, sparse=True)
    model.dense = UseCounts(400)
    optimizer = SGD(model.parameters(), 4.0)
    with Trainer(model, optimizer, get_ids=lambda ids: {"weight": ids}) as trainer:
        for ids in trainer.iterate_batches(
            lambda partition, step: torch.tensor([(4 * step + partition) % 400])
        ):
            time.sleep(0.02)
            (model.dense(ids) - model(ids).sum()).backward()
            trainer.step(1.0)
    """
    faults = [{"source": "server", "destination": "server", "delay_ms": 40}]
    job = jobs.start_job(write_job(jobs, script, settings), faults=faults)
    job.wait_for_step(8)
    nodes = [event["node"] for event in job.read_events("process_started", site="b")]
    node = next(node for node in nodes if node.startswith(role))
    job.signal_node(node, signal.SIGSTOP)
    time.sleep(1)  # The workers push their gradients.
    job.signal_node(node)
    job.wait_for_exit()
    model = job.load_model()
    is_missing = np.minimum(model["weight"][:, 0], model["dense.counts"]) < 0.5
    assert count_reported_batches(job) == is_missing.sum()


def test_batches_that_a_delayed_link_keeps_from_a_shard_are_counted(jobs):
    settings = {
        "job.step_count": 60,
        "cluster.worker_count": 4,
        "sync.loss_limit": 0.3,
        "sync.step_deadline_ms": 400,
        "transport.host_relay": False,
        "transport.reroute": False,
    }
    rule = {"source": "worker:3", "destination": "server:1", "delay_ms": 2000}
    job_file = write_job(jobs, create_counting_script(60), settings)
    job = jobs.run_job(job_file, faults=[rule | {"start_s": 0.2, "duration_s": 10}])
    assert count_reported_batches(job) == count_missing_batches(job)


def test_gate_mentions_the_batches_that_a_paused_worker_skipped(jobs):
    settings = {"job.step_count": 300, "cluster.worker_count": 4, "sync.loss_limit": 0.3}
    job = jobs.start_job(write_job(jobs, create_counting_script(300, "time.sleep(0.05)"), settings))
    job.wait_for_step(50)
    job.signal_node("worker:2", signal.SIGSTOP)
    time.sleep(0.7)
    job.signal_node("worker:2", signal.SIGCONT)
    job.wait_for_exit()
    result = run_ltps("report", job.output_directory, "--check", expected_exit_code=None)
    output = (result.stdout + result.stderr).replace(str(jobs.directory), "")
    assert count_missing_batches(job) == 0 or "skip" in output


def test_worker_that_restarts_after_its_last_batch_reports_no_skips(jobs):
    source = "[(worker_index, step) for step in range(5 if worker_index else 100)]"
    script = create_counting_script(100, "time.sleep(0.1)", source)
    job = jobs.start_job(write_job(jobs, script))
    job.wait_for_step(15)
    job.signal_node("worker:1")
    job.wait_for_exit()
    assert job.load_model()["counts"].mean(axis=2).sum() == pytest.approx(105, abs=0.1)
    assert count_reported_batches(job) == 0


def test_spare_worker_reports_only_the_batches_that_were_skipped(jobs):
    source = "[(worker_index, step) for step in range(150)]"
    job_file = write_job(jobs, create_counting_script(150, "time.sleep(0.05)", source))
    job = jobs.start_node(job_file, "first", run_coordinator=True, server_count=2, worker_count=1)
    job.get_process("worker:0")
    jobs.start_node(job_file, "second", worker_count=2)
    job.wait_for_step(50)
    job.signal_node("worker:0")
    job.wait_for_exit()
    assert count_reported_batches(job) == count_missing_batches(job)


def test_step_after_a_restart_of_all_workers_keeps_the_loss_limit(jobs):
    script = """
    model = UseCounts(3 * 25)
    optimizer = SGD(model.parameters(), 3.0)
    scheduler = lr_scheduler.LambdaLR(optimizer, lambda step: 1 + step)
    with Trainer(model, optimizer, scheduler) as trainer:
        for index in trainer.iterate_batches(range(trainer.worker_index, 3 * 25, 3)):
            time.sleep(0.15 * trainer.worker_index)
            trainer.minimize_loss(model(index))
    """
    settings = {"cluster.worker_count": 3}
    job = jobs.start_job(write_job(jobs, script, settings))
    job.wait_for_step(8)
    job.signal_node("relay:0")
    job.wait_for_exit()
    applying_steps = job.load_model()["counts"].round().reshape(25, 3) - 1
    assert np.argwhere(applying_steps > np.arange(25)[:, None]).tolist() == []


def test_loss_limit_holds_across_two_hops(jobs):
    script = """
    row_ids = torch.arange(60 * 8 * 64).view(60, 8, 64)
    model = nn.Embedding.from_pretrained(torch.zeros(row_ids.numel(), 64), False, sparse=True)
    with Trainer(model, SGD(model.parameters(), 8.0)) as trainer:
        for ids in trainer.iterate_batches(lambda partition, step: row_ids[step % 60, partition]):
            step = trainer.step_index
            if step and trainer.worker_index == 0:
                with torch.no_grad(), open(DIRECTORY / "missing.txt", "a") as file:
                    is_missing = model(row_ids[step - 1, 4:]) < 0.5
                    print(is_missing.float().mean().item(), file=file)
            if step % 2 and trainer.worker_index == 4 + step // 2 % 4:
                time.sleep(0.5)
            (-model(ids).sum()).backward()
            trainer.step(1.0)
    """
    settings = {
        "job.step_count": 60,
        "cluster.worker_count": 8,
        "cluster.shard_count": 1,
        "cluster.server_count": 2,
        "cluster.sites": ["a", "b"],
        "sync.loss_limit": 0.25,
        "sync.step_deadline_ms": 600,
        "transport.error_correction": False,
        "transport.host_relay": False,
    }
    faults = [
        {"source": "site:b", "destination": "site:a", "drop": 0.1, "burst_length": 8},
        {"source": "site:a", "destination": "site:b", "delay_ms": 60},
    ]
    jobs.run_job(write_job(jobs, script, settings), faults=faults)
    assert np.loadtxt(jobs.directory / "missing.txt").max().item() <= 0.25


def test_verdict_counts_the_batches_that_a_restarted_worker_skipped(jobs):
    in_step = "kill_once() if (partition, step) == (1, 5) else None"
    script = """
    def kill_once():
        if not (DIRECTORY / "killed").exists():
            (DIRECTORY / "killed").touch()
            os.kill(os.getpid(), 9)
    """ + create_counting_script(60, in_step)
    job = jobs.run_job(write_job(jobs, script, {"job.step_count": 60}))
    expected = f"batches skipped: {count_missing_batches(job)}"
    assert job.get_report()["verdict"]["headline"].endswith(expected)


def test_last_batch_of_a_killed_worker_is_applied_whole_or_counted(jobs):
    """Worker 1 is killed while its gradient of step 1 is on its way to one of two shards."""
    script = """
    import threading

    def kill_soon():
        if not (DIRECTORY / "killed").exists():
            (DIRECTORY / "killed").touch()
            threading.Timer(0.4, os.kill, (os.getpid(), 9)).start()
    """ + create_counting_script(4, "(partition, step) == (1, 1) and kill_soon()")
    settings = {"job.step_count": 4, "transport.host_relay": False, "transport.reroute": False}
    faults = [{"source": "worker:1", "destination": "server:1", "delay_ms": 800}]
    job = jobs.run_job(write_job(jobs, script, settings), faults=faults)
    assert count_reported_batches(job) == count_missing_batches(job)
    assert np.ptp(job.load_model()["counts"], axis=2).max() < 0.5


def test_batch_that_a_relay_drops_with_its_worker_does_not_count_as_trained(jobs):
    script = create_counting_script(10, "(partition, step) == (0, 5) and wait_for_fault()")
    settings = {"job.step_count": 10, "cluster.worker_count": 3, "transport.host_relay": True}
    job = jobs.start_job(write_job(jobs, script, settings))
    killed = job.wait_for_event("worker_step", node="worker:2", step=5)["incarnation"]
    job.signal_node("worker:2")
    job.wait_for_event(
        "process_started", lambda event: event["incarnation"] != killed, node="worker:2"
    )
    continue_script(jobs)
    job.wait_for_exit()
    trained_count = sum(item["trained_count"] for item in job.get_report()["partition_batches"])
    assert (trained_count, count_reported_batches(job)) == (
        30 - count_missing_batches(job),
        count_missing_batches(job),
    )


def test_batches_that_a_rollback_undid_do_not_count_as_trained(jobs):
    script = create_counting_script(10, "step == 8 and wait_for_fault()")
    job = run_with_rollback(jobs, script, {"job.step_count": 10})
    assert job.get_report()["partition_batches"][0]["trained_count"] == 10


def test_batch_of_a_relay_with_one_live_worker_is_applied_or_counted(jobs):
    script = """
    if ltps.torch.get_worker_index() == 3 and (DIRECTORY / "killed").exists():
        wait_for_fault()
    row_ids = torch.arange(4 * 50 * 64).view(4, 50, 64)
    model = nn.Embedding.from_pretrained(torch.zeros(row_ids.numel(), 256), False, sparse=True)
    optimizer = SGD(model.parameters(), 4.0)
    with Trainer(model, optimizer, get_ids=lambda ids: {"weight": ids}) as trainer:
        for ids in trainer.iterate_batches(lambda partition, step: row_ids[partition, step % 50]):
            time.sleep(0.05)
            while trainer.step_index == 15 and not (DIRECTORY / "killed").exists():
                time.sleep(0.02)
            if trainer.step_index == 45:
                wait_for_fault()
            (-model(ids).sum()).backward()
            trainer.step(1.0)
    """
    settings = {
        "job.step_count": 50,
        "cluster.worker_count": 4,
        "cluster.sites": ["a", "b"],
        "sync.loss_limit": 0.3,
        "transport.error_correction": False,
    }
    faults = [{"source": "relay", "destination": "server", "drop": 0.2, "delay_ms": 20}]
    job = jobs.start_job(write_job(jobs, script, settings), faults=faults)
    relay = job.wait_for_event("step_closed", hop="relay", site="b", step=2)["node"]
    (jobs.directory / "killed").touch()
    job.signal_node("worker:3")
    job.wait_for_step(job.wait_for_event("readers_changed")["step"] + 6)
    for node in "coordinator:0", relay:
        job.signal_node(node)
    continue_script(jobs)
    wait_for_exit(job, 40)
    is_complete = job.load_model()["weight"].reshape(4 * 50, -1).min(axis=1) > 0.5
    assert count_reported_batches(job) == (~is_complete).sum()
