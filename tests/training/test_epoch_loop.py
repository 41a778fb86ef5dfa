"""Scripts with their own epoch loop, and lookups before, between and after the epochs."""

import time

import numpy as np

from ltps.exchange.assignment import ExitCode
from tests.support.jobs import wait_until
from tests.training.settings import EXACT_MODE, ROLLBACKS

EPOCH_SCRIPT = """
    import sys, time, torch, ltps

    if sys.argv[1] == "not_reentrant":
        torch.multiprocessing.set_start_method("fork")
    model = torch.nn.Embedding.from_pretrained(torch.zeros(3, 1), freeze=False, sparse=True)
    state = {"epochs": []}
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), 3), state=state) as trainer:
        batches = [torch.tensor(trainer.worker_index)] * (20 if trainer.worker_index else 2)
        for epoch in range(int(sys.argv[2])):
            for index, ids in enumerate(trainer.iterate_batches(batches)):
                (-model(ids) * 10**epoch).sum().backward()
                trainer.step()
                while trainer.step_index == 30 and not trainer.config.job.script.with_name(
                    "continue"
                ).exists():
                    time.sleep(0.05)
                if trainer.worker_index == 1 and index == 1:
                    break
            state["epochs"].append(epoch)
    trainer.log_metrics({"epoch_count": len(state["epochs"])})
"""
LATE_RESTART = """
    has_rolled_back = ltps.torch.get_job_config().job.script.with_name("continue").exists()
    time.sleep(2 * (has_rolled_back and ltps.torch.get_worker_index() == 0))
    state = """
LOOKUP_SCRIPT = """
    import time, torch, ltps

    model = torch.nn.Sequential(torch.nn.Embedding(500, 64, sparse=True), torch.nn.Linear(64, 1))
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=0.1)) as trainer:
        for ids in trainer.iterate_batches(lambda partition, step: torch.arange(500)):
            model(ids).square().mean().backward()
            trainer.step()
        trainer.log_metrics({})
        while not trainer.config.job.script.with_name("continue").exists():
            time.sleep(0.05)
        time.sleep(trainer.worker_index)  # The other workers exit meanwhile.
        trainer.log_metrics(dict(enumerate(model(ids))))
"""
EPOCH_SETTINGS = {
    **EXACT_MODE,
    **ROLLBACKS,
    "cluster.worker_count": 3,
    "checkpoint.interval_s": 3600,
}
EXPECTED_WEIGHTS = [222, 222, 2220]


def run_job_with_rollback(jobs, script_kind, script=EPOCH_SCRIPT, overrides=None):
    """Kill a server in worker 2's second epoch, when the other workers have left their loops."""
    settings = {**EPOCH_SETTINGS, "job.arguments": [script_kind, "3"]}
    job_file = jobs.write_job(script, settings | (overrides or {}))
    job = jobs.start_job(job_file)
    job.wait_for_step(30)
    job.signal_node("server:0")
    job_file.with_name("continue").touch()
    job.wait_for_exit()
    assert job.read_events("generation_started")[1]["first_step"] == 0
    assert [event["values"]["epoch_count"] for event in job.read_events("metrics")] == [3] * 3
    return job


def test_rollback_into_an_earlier_epoch_reruns_the_script_exactly(jobs):
    job = run_job_with_rollback(jobs, "reentrant")
    assert job.load_model()["weight"].ravel().tolist() == EXPECTED_WEIGHTS
    assert len({event["incarnation"] for event in job.read_events("worker_step")}) == 2 * 3
    job.verify_logs()


def test_script_that_cannot_run_twice_gets_a_new_process(jobs):
    """With a relay, a second restart is a known issue; the next test has one."""
    job = run_job_with_rollback(jobs, "not_reentrant", overrides={"transport.host_relay": False})
    assert len(job.read_events("process_started", node="worker:2")) == 2


def test_worker_that_restarts_late_after_a_rollback_loses_no_batch(jobs):
    script = EPOCH_SCRIPT.replace("\n    state = ", LATE_RESTART)
    job = run_job_with_rollback(jobs, "not_reentrant", script)
    assert job.load_model()["weight"].ravel().tolist() == EXPECTED_WEIGHTS
    assert job.read_events("gradient_discarded", generation=2) == []


def test_finished_job_resumes_with_more_epochs(jobs):
    job_file = jobs.write_job(EPOCH_SCRIPT, {**EPOCH_SETTINGS, "cluster.worker_count": 1})
    for epoch_count, expected in [(2, 66), (2, 66), (4, 6666)]:
        job = jobs.run_job(
            job_file,
            overrides={"job.arguments": ["reentrant", str(epoch_count)]},
            environment={"LTPS_RESUME": "1"},
        )
        assert job.load_model()["weight"][0] == expected


def test_step_count_ends_the_epoch_loop(jobs):
    script = """
        import torch, ltps

        model = torch.nn.Linear(1, 1)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
            while not trainer.is_finished:
                for batch in trainer.iterate_batches(torch.ones(3, 1)):
                    (loss := model(batch)).backward()
                    trainer.step()
                print(loss)
    """
    job_file = jobs.write_job(script, {**EXACT_MODE, "job.step_count": 7})
    for _ in range(2):
        assert (
            jobs.run_job(job_file, environment={"LTPS_RESUME": "1"}).get_status()["saved_step"] == 7
        )


def test_lookups_after_the_loop_read_the_exported_values(jobs):
    settings = {
        "job.step_count": 10,
        "cluster.worker_count": 3,
        "cluster.sites": ["a", "b"],
        "cluster.failure_timeout_s": 30,
        "transport.encoding": "fp32",
    }
    job_file = jobs.write_job(LOOKUP_SCRIPT, settings)
    job_file.with_name("continue").touch()
    job = jobs.run_job(job_file, faults=[{"drop": 0.05}])
    model = job.load_model()
    expected = model["0.weight"] @ model["1.weight"][0] + model["1.bias"]
    outputs = [list(event["values"].values()) for event in job.read_events("metrics")]
    np.testing.assert_allclose(list(filter(None, outputs)), [expected] * 3, atol=1e-6)


def test_server_loss_after_the_loop_is_an_error_and_keeps_the_model(jobs):
    job_file = jobs.write_job(LOOKUP_SCRIPT, {"job.step_count": 3})
    job = jobs.start_job(job_file)
    job.wait_for_event("metrics")
    job.signal_node("server:1")
    job_file.with_name("continue").touch()
    job.wait_for_exit(ExitCode.FAILED)
    assert "the job has finished and the shards do not answer" in job.read_output()
    assert job.load_model()["0.weight"].shape == (500, 64)


def test_scripts_that_cannot_run_twice_do_not_restart_in_turns(jobs):
    script = """
        import os, torch, ltps

        torch.multiprocessing.set_start_method("fork")
        model = torch.nn.Embedding.from_pretrained(torch.zeros(20, 1), freeze=False, sparse=True)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), 1)) as trainer:
            for index, ids in enumerate(trainer.iterate_batches(torch.arange(20))):
                (-model(ids)).sum().backward()
                trainer.step()
                if (trainer.generation, trainer.worker_index, index) == (1, 1, 9):
                    os.kill(os.getpid(), 9)
    """
    job = jobs.start_job(jobs.write_job(script, EPOCH_SETTINGS))
    job.wait_for_event("step_closed", lambda event: event["step"] == 19 or event["generation"] > 3)
    assert len(job.read_events("generation_started")) == 3
    job.wait_for_exit()
    assert job.load_model()["weight"].ravel().tolist() == [1] * 20


LATE_RESTART_SCRIPT = """
    import os, pathlib, time, torch, ltps

    marker = pathlib.Path(__file__).with_name("restarted")
    model = torch.nn.Embedding.from_pretrained(torch.zeros(20, 1), freeze=False, sparse=True)
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), 1)) as trainer:
        try:
            for index, ids in enumerate(trainer.iterate_batches(torch.arange(20))):
                (-model(ids)).sum().backward()
                trainer.step()
                if (trainer.generation, trainer.worker_index, index) == (1, 1, 9):
                    os.kill(os.getpid(), 9)
        finally:
            while trainer.worker_index == 2 and not marker.exists():
                time.sleep(0.02)
"""


def test_script_that_hangs_before_its_restart_is_evicted(jobs):
    script = LATE_RESTART_SCRIPT.replace("while ", "if ").replace(
        "time.sleep(0.02)", "marker.touch(), time.sleep(600)"
    )
    job = jobs.run_job(
        jobs.write_job(script, EPOCH_SETTINGS | {"data.max_partition_absence_s": 30})
    )
    assert "without a forward pass" in job.read_events("node_lost", name="worker:2")[0]["reason"]
    assert job.load_model()["weight"].ravel().tolist() == [1] * 20


def test_script_that_restarts_late_causes_no_further_rollback(jobs):
    job = jobs.start_job(jobs.write_job(LATE_RESTART_SCRIPT, EPOCH_SETTINGS))
    wait_until(lambda: sum(e["name"] == "worker:0" for e in job.read_events("node_joined")) == 2)
    time.sleep(1)  # For a premature rollback.
    (jobs.directory / "restarted").touch()
    job.wait_for_exit()
    assert len(job.read_events("generation_started")) == 3
    assert job.load_model()["weight"].ravel().tolist() == [1] * 20
