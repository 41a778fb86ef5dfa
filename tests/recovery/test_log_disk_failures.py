"""A failure of the logs' disk must cost neither older events nor time."""

from safetensors.numpy import load_file

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import EVALUATION_SCRIPT, create_script
from tests.recovery.test_standby_failures import BEST_WEIGHT
from tests.support.scripts import SINGLE_WORKER, STOP_AT_MARKER, wait_for_exit, wait_while_running


def test_job_stops_promptly_although_the_log_disk_of_the_coordinator_is_full(jobs, tmp_path):
    in_step = f"if batch == 20: os.system('cat /dev/zero > {tmp_path}/disk/filler')"
    job_file = jobs.write_job(
        create_script(in_step=in_step), {"cluster.worker_count": 1, "transport.encoding": None}
    )
    script = 'mkdir "$0"; mount -t tmpfs -o size=8m tmpfs "$0"; exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-ec", script, tmp_path / "disk"]
    options = {"run_coordinator": True, "worker_count": 1, "command_prefix": prefix}
    job = jobs.start_node(job_file, "disk/output", "--data-directory", tmp_path / "data", **options)
    servers = jobs.start_node(job_file, "servers", server_count=2)
    wait_while_running(job, lambda: "No space left" in job.read_output())
    job.process.terminate()
    for host in job, servers:
        wait_for_exit(host, 25, ExitCode.TERMINATED)


def test_log_of_an_evaluation_is_durable_soon_after_its_end(jobs, tmp_path):
    (tmp_path / "evaluate.py").write_text(EVALUATION_SCRIPT)
    settings = {"job.evaluation_script": "evaluate.py", "checkpoint.interval_s": 2}
    job_file = jobs.write_job(create_script(in_step="time.sleep(0.05)"), SINGLE_WORKER | settings)
    prefix = ["strace", "-f", "--seccomp-bpf", "-DD", "-y", "--trace=fsync,fdatasync"]
    job = jobs.start_job(job_file, command_prefix=[*prefix, f"--output={tmp_path}/trace"])
    evaluation = job.wait_for_event("metrics", lambda event: "evaluation" in event["node"])
    job.wait_for_event("step_closed", lambda event: event["time"] > evaluation["time"] + 8)
    assert evaluation["incarnation"] in (tmp_path / "trace").read_text()


READ_ERRORS = """
import contextlib, errno, itertools, os

def fail_periodically(function):
    call_indexes = itertools.count()

    def call(target, *arguments):
        path = os.readlink(f"/proc/self/fd/{target}") if isinstance(target, int) else str(target)
        if "/hosts/" in path and "/logs" in path and os.path.exists(os.environ["FAULT_PATH"]):
            if next(call_indexes) % 7 == 0:
                with contextlib.suppress(OSError):
                    os.mkdir(os.path.join(os.environ["FAULT_PATH"], function.__name__))
                raise OSError(errno.EIO, os.strerror(errno.EIO))
        return function(target, *arguments)

    return call

os.pread, os.listdir = fail_periodically(os.pread), fail_periodically(os.listdir)
"""


def test_read_errors_of_logs_lose_no_event(jobs, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(READ_ERRORS)
    environment = {"PYTHONPATH": str(tmp_path), "FAULT_PATH": str(path := tmp_path / "fault")}
    script = create_script(in_step=f"time.sleep(0.05)\n{STOP_AT_MARKER}")
    options = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
    job_file = jobs.write_job(script, {"cluster.worker_count": 1, "transport.encoding": None})
    job = jobs.start_node(job_file, "output", environment=environment, **options)
    job.wait_for_step(5)
    path.mkdir()
    wait_while_running(job, lambda: len(list(path.iterdir())) == 2)
    path.rename(tmp_path / "ended")
    (jobs.directory / "finish").touch()
    wait_for_exit(job, 60)
    steps = [event["step"] for event in job.read_events("worker_step")]
    assert steps == list(range(len(steps))) and job.load_model()["weight"].min() > 5
    job.verify_logs()


STALLED_WRITES = """
import os, time

def write_after_stall(*arguments, pwrite=os.pwrite):
    while os.path.exists(os.environ["FAULT_PATH"]):
        time.sleep(0.1)
    return pwrite(*arguments)

os.pwrite = write_after_stall
"""


def test_job_finishes_although_the_log_disk_of_a_worker_stalls(jobs, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(STALLED_WRITES)
    environment = {"PYTHONPATH": str(tmp_path), "FAULT_PATH": str(path := tmp_path / "fault")}
    script = create_script(in_step=f"time.sleep(0.05)\n{STOP_AT_MARKER}")
    job_file = jobs.write_job(script, {"cluster.worker_count": 1, "transport.encoding": None})
    job = jobs.start_node(job_file, "output", run_coordinator=True, server_count=2)
    host = jobs.start_node(job_file, "worker", worker_count=1, environment=environment)
    job.wait_for_step(5)
    path.touch()
    (jobs.directory / "finish").touch()
    wait_for_exit(job, 60)
    assert job.load_model()["weight"].min() > 5
    path.unlink()
    wait_for_exit(host, 60)


SCORE_READ_ERROR = """
import errno, os, pathlib

def read_with_fault(path, read_bytes=pathlib.Path.read_bytes):
    if path.parent.name == "evaluation" and path.exists():
        if not os.path.exists(os.environ["FAULT_PATH"]):
            os.mkdir(os.environ["FAULT_PATH"])
            raise OSError(errno.EIO, os.strerror(errno.EIO))
    return read_bytes(path)

pathlib.Path.read_bytes = read_with_fault
"""


def test_job_survives_a_read_error_of_a_score(jobs, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SCORE_READ_ERROR)
    (tmp_path / "evaluate.py").write_text(EVALUATION_SCRIPT)
    settings = {"cluster.worker_count": 1, "job.evaluation_script": "evaluate.py"}
    settings |= BEST_WEIGHT | {"checkpoint.interval_s": 1}
    script = create_script(in_step=f"time.sleep(0.05)\n{STOP_AT_MARKER}")
    environment = {"PYTHONPATH": str(tmp_path), "FAULT_PATH": str(path := tmp_path / "fault")}
    job = jobs.start_job(jobs.write_job(script, settings), environment=environment)
    wait_while_running(job, path.exists)
    (jobs.directory / "finish").touch()
    wait_for_exit(job, 60)


SCORE_READ_ERRORS = """
import errno, os, pathlib

def read_with_fault(path, read_bytes=pathlib.Path.read_bytes):
    if path.parent.name == "evaluation" and path.exists():
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    return read_bytes(path)

pathlib.Path.read_bytes = read_with_fault
"""


def test_unreadable_final_score_fails_the_job_until_a_rerun(jobs, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SCORE_READ_ERRORS)
    (tmp_path / "evaluate.py").write_text(EVALUATION_SCRIPT)
    settings = {"job.step_count": 5, "job.evaluation_script": "evaluate.py"}
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | BEST_WEIGHT | settings)
    job = jobs.start_job(job_file, environment={"PYTHONPATH": str(tmp_path)})
    job.wait_for_exit(ExitCode.FAILED)
    assert "error: cannot read the score" in job.read_output()
    assert not (job.output_directory / "model.safetensors").exists()
    job = jobs.run_job(job_file)
    assert load_file(job.output_directory / "best/model.safetensors")["weight"].min() == 5
