"""The code and the environment that workers run, and their restarts after exceptions."""

import pytest

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import ENDLESS_STEP_COUNT, EXACT_SETTINGS, create_script
from tests.support.jobs import wait_until

ENDLESS_SETTINGS = {**EXACT_SETTINGS, "job.step_count": ENDLESS_STEP_COUNT}


def write_sources(directory):
    (directory / "models").mkdir(parents=True)
    (directory / "models" / "__init__.py").write_text("from .tower import SCALE")
    (directory / "models" / "tower.py").write_text("SCALE = 1\n")
    script = create_script("import models", "trainer.log_metrics({'scale': 1 * models.SCALE})")
    (directory / "train.py").write_text(script)
    return directory / "train.py"


@pytest.mark.parametrize(
    ("name", "expected"), [("train.py", "job.script"), ("models/tower.py", "models/tower.py")]
)
def test_hosts_with_different_code_do_not_start(jobs, tmp_path, name, expected):
    first_file, second_file = (
        jobs.write_job(write_sources(tmp_path / host), ENDLESS_SETTINGS, host)
        for host in ("first", "second")
    )
    with (tmp_path / "second" / name).open("a") as file:
        file.write("SCALE = 2\n")
    for host in (
        jobs.start_node(first_file, "a", worker_count=1, server_count=2, run_coordinator=True),
        jobs.start_node(second_file, "b", worker_count=1),
    ):
        host.wait_for_exit(ExitCode.INVALID_INPUT)
        assert f"{expected} differs between host" in host.read_output()


def test_restarted_worker_runs_the_code_of_the_launch(jobs, tmp_path):
    script = write_sources(tmp_path)
    job = jobs.start_job(jobs.write_job(script, ENDLESS_SETTINGS))
    job.wait_for_step(5)
    script.write_text(script.read_text().replace("1 * models", "3 * models"))
    (tmp_path / "models" / "tower.py").write_text("SCALE = 20\n")
    killed_pid = job.signal_node("worker:1")
    restart = job.wait_for_event(
        "process_started", lambda record: record["pid"] != killed_pid, node="worker:1"
    )
    assert job.wait_for_event("metrics", incarnation=restart["incarnation"])["values"]["scale"] == 1


@pytest.mark.parametrize("failure_count", [2, 3])
def test_restarts_after_exceptions_are_bounded(jobs, tmp_path, failure_count):
    setup = """
        assert os.environ["RANK"] == os.environ["LOCAL_RANK"] == str(ltps.torch.get_worker_index())
        assert os.environ["WORLD_SIZE"] == os.environ["LOCAL_WORLD_SIZE"] == "2"
        failures = open(sys.argv[1], "ab", buffering=0)
    """
    in_step = f"""
        if os.environ["RANK"] == "1" and batch >= 5 and failures.tell() < {failure_count}:
            failures.write(b"x")
            raise OSError("the data server is unreachable")
    """
    settings = {"job.max_restart_count": 2, "job.arguments": [tmp_path / "failures"]}
    job = jobs.start_job(jobs.write_job(create_script(setup, in_step), ENDLESS_SETTINGS | settings))
    if failure_count > 2:
        job.wait_for_exit(ExitCode.FAILED)
        assert job.read_events("checkpoint_saved")[-1]["step"] >= 5
    else:
        [process] = wait_until(lambda: job.read_events("process_started", node="worker:1")[2:])
        job.wait_for_event("worker_step", incarnation=process["incarnation"])
    assert (tmp_path / "failures").stat().st_size == failure_count
    assert len(job.read_events("process_started", node="worker:1")) == 3
    assert len(job.read_events("process_started", node="worker:0")) == 1


def test_worker_that_keeps_crashing_ends_the_job_after_a_checkpoint(jobs):
    script = create_script(in_step="if trainer.worker_index and batch >= 5: os._exit(9)")
    job = jobs.run_job(jobs.write_job(script, ENDLESS_SETTINGS), ExitCode.FAILED)
    assert "keeps crashing: exited with code 9" in job.read_output()
    assert job.read_events("checkpoint_saved")[-1]["step"] >= 5
