"""A job succeeds only if the script of every worker index has run to its end."""

import signal

import pytest

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import create_script
from tests.support.preloading import PRELOAD_PREFIX, continue_launchers
from tests.support.scripts import (
    SCRIPT_HEADER,
    STOP_AT_MARKER,
    continue_script,
    wait_for_script,
    write_job,
)
from tests.support.udp_proxy import NO_DETOURS, UdpProxy

RECORD_END = "(DIRECTORY / f'end-{trainer.worker_index}').touch()"
WAIT_ON_SECOND_HOST = "if 'IS_SECOND_HOST' in os.environ: wait_for_fault()\n"
EPILOGUE = """
while "FAILS" in os.environ and not os.path.exists(os.environ["FAILS"]):
    time.sleep(0.02)
assert "FAILS" not in os.environ
"""
MANY_WORKERS = {"cluster.worker_count": 3, "sync.loss_limit": 0.5, "transport.host_relay": False}
"""Training continues without one of them."""


def list_ended_indexes(jobs):
    return sorted(int(path.name[4:]) for path in jobs.directory.glob("end-*"))


def start_first_host(jobs, job_file, worker_count):
    return jobs.start_node(
        job_file, "output", run_coordinator=True, server_count=2, worker_count=worker_count
    )


def start_second_host(jobs, job_file):
    return jobs.start_node(job_file, "second", worker_count=1, environment={"IS_SECOND_HOST": "1"})


def test_job_whose_host_is_lost_in_the_final_script_code_succeeds_only_in_a_rerun(jobs):
    script = create_script(epilogue=WAIT_ON_SECOND_HOST + RECORD_END)
    job_file = write_job(jobs, script, {"job.step_count": 2, "cluster.stall_timeout_s": 40})
    job, second = start_first_host(jobs, job_file, 1), start_second_host(jobs, job_file)
    wait_for_script(jobs, second)
    second.kill_host()
    job.wait_for_exit(ExitCode.FAILED)
    assert "was lost before the end of its script" in job.read_output()
    assert len(list_ended_indexes(jobs)) == 1

    rerun = start_first_host(jobs, job_file, 1)  # It starts a second worker at its end.
    rerun.wait_for_exit()
    assert list_ended_indexes(jobs) == [0, 1]
    assert (rerun.load_model()["weight"] == 2).all()


def test_job_waits_for_a_host_that_pauses_in_the_final_script_code(jobs):
    script = create_script(
        epilogue=WAIT_ON_SECOND_HOST + "assert 'IS_SECOND_HOST' not in os.environ"
    )
    job_file = write_job(jobs, script, {"job.step_count": 2})
    job, second = start_first_host(jobs, job_file, 1), start_second_host(jobs, job_file)
    wait_for_script(jobs, second)
    second.signal_host(signal.SIGSTOP)
    with pytest.raises(TimeoutError):
        job.wait_for_exit(None, timeout_s=10)
    second.signal_host(signal.SIGCONT)
    continue_script(jobs)
    job.wait_for_exit(ExitCode.FAILED)
    assert "AssertionError" in job.read_output()


def test_final_script_code_runs_although_its_worker_is_killed_in_the_last_steps(jobs):
    in_step = "if batch == 18 and trainer.worker_index == 0: os.kill(os.getpid(), 9)"
    script = create_script(in_step=in_step, epilogue="assert trainer.worker_index != 0")
    settings = MANY_WORKERS | {"job.step_count": 20}
    job = jobs.run_job(jobs.write_job(script, settings), ExitCode.FAILED)
    assert "worker:0" in job.read_output().splitlines()[-1]
    assert "AssertionError" in job.read_output().splitlines()[-1]


@pytest.mark.parametrize("scope", ["global", "worker"])
def test_worker_that_is_absent_at_the_end_is_replaced_or_fails_the_job(jobs, scope):
    in_step = f"if batch == 6:\n    {WAIT_ON_SECOND_HOST}{STOP_AT_MARKER}"
    script = create_script(in_step=in_step, epilogue=RECORD_END)
    settings = MANY_WORKERS | {"data.scope": scope, "data.max_partition_absence_s": 30}
    job_file = write_job(jobs, script, settings)
    job, second = start_first_host(jobs, job_file, 2), start_second_host(jobs, job_file)
    wait_for_script(jobs, second)
    for shard in range(2):  # A partial batch would cause a rollback, which may need worker 0.
        job.wait_for_step(5, shard=shard)
    second.kill_host()
    job.wait_for_event("node_lost")
    (jobs.directory / "finish").touch()
    if scope == "global":
        job.wait_for_exit()
        assert list_ended_indexes(jobs) == [0, 1, 2]
    else:
        job.wait_for_exit(ExitCode.STALLED)
        assert "final script code" in job.read_output().splitlines()[-1]
        assert not (job.output_directory / "model.safetensors").exists()


def test_script_may_end_its_process_with_exit_code_0(jobs):
    job = jobs.run_job(
        write_job(jobs, create_script(epilogue="os._exit(0)"), {"job.step_count": 2})
    )
    assert (job.load_model()["weight"] == 2).all()


def test_host_that_never_receives_the_result_of_a_failed_job_does_not_exit_with_0(jobs):
    settings = NO_DETOURS | {"job.step_count": 2, "cluster.stall_timeout_s": 10}
    job_file = jobs.write_job(create_script(epilogue=EPILOGUE), settings)
    marker_path = jobs.directory / "fail"
    roles = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
    options = {"environment": {"FAILS": str(marker_path)}, "command_prefix": PRELOAD_PREFIX}
    job = jobs.start_node(job_file, "first", **options, **roles)
    with UdpProxy(jobs.coordinator) as proxy:
        jobs.coordinator = proxy.address
        host = jobs.start_node(job_file, "second", worker_count=1, command_prefix=PRELOAD_PREFIX)
        continue_launchers(job, host)
        # Only the second host's worker can exit, after that host has learned of the last step.
        job.wait_for_event("log_closed", lambda event: event["node"].startswith("worker"))
        proxy.is_blocked = True
        marker_path.touch()
        job.wait_for_exit(ExitCode.FAILED)
        host.wait_for_exit(ExitCode.STALLED)


def test_host_that_is_preempted_during_the_last_evaluation_does_not_fail_the_job(jobs):
    is_last = "ltps.evaluation.open_checkpoint().path.parent.name == 'pending-model'"
    evaluation = f"import ltps.evaluation\nif {is_last}: wait_for_fault()"
    (jobs.directory / "evaluate.py").write_text(SCRIPT_HEADER + evaluation)
    settings = {"job.step_count": 2, "job.evaluation_script": "evaluate.py"}
    job_file = write_job(jobs, create_script(), settings)
    job, second = start_first_host(jobs, job_file, 1), start_second_host(jobs, job_file)
    wait_for_script(jobs, job)
    second.process.terminate()
    second.wait_for_exit(ExitCode.TERMINATED)
    continue_script(jobs)
    job.wait_for_exit()
    assert (job.load_model()["weight"] == 2).all()
