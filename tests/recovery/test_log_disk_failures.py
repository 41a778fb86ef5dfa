"""A failure of the logs' disk must cost neither older events nor time."""

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import EVALUATION_SCRIPT, create_script
from tests.support.scripts import SINGLE_WORKER, wait_for_exit, wait_while_running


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
