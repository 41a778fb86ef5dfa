"""A launch must not start below a step that the stores of a late host have saved."""

import shutil

from ltps.exchange.assignment import ExitCode
from ltps.server.store_witness import get_witness_path
from tests.launcher.scripts import create_script
from tests.recovery.support import wait_for_next_checkpoint
from tests.support.jobs import wait_until


def relaunch_after_disk_loss(jobs, has_rebooted):
    """Return the first host, and the step that was saved before it lost its disk."""
    settings = {"cluster.worker_count": 1, "cluster.server_count": 2, "checkpoint.interval_s": 1}
    job_file = jobs.write_job(create_script(in_step="time.sleep(0.05)"), settings)
    roles = {"run_coordinator": True, "worker_count": 1, "server_count": 2}
    job = jobs.start_node(job_file, "first", **roles)
    other_host = jobs.start_node(job_file, "second", server_count=2)
    job.get_process("server:3")
    saved_step = wait_for_next_checkpoint(job)["step"]
    job.process.terminate()
    for host in job, other_host:
        host.wait_for_exit(ExitCode.TERMINATED)
    shutil.rmtree(job.output_directory)
    if has_rebooted:
        path = get_witness_path(job.output_directory)
        for count_path in path.parent.glob(f"{path.name}.*"):
            count_path.unlink()

    job = jobs.start_node(job_file, "first", **roles)
    wait_until(
        lambda: any(
            record["event"] == "generation_started" or "may hold" in record.get("reason", "")
            for record in job.read_events()
        )
    )
    jobs.start_node(job_file, "second", server_count=2)
    return job, saved_step


def check_resume_after_disk_loss(jobs, has_rebooted):
    job, saved_step = relaunch_after_disk_loss(jobs, has_rebooted)
    assert job.wait_for_event("generation_started")["first_step"] >= saved_step


def test_job_resumes_from_additional_servers_after_the_first_host_lost_its_disk(jobs):
    check_resume_after_disk_loss(jobs, has_rebooted=False)


def test_launch_that_started_before_the_additional_servers_says_how_to_resume_their_run(jobs):
    job, _ = relaunch_after_disk_loss(jobs, has_rebooted=True)
    notice = job.wait_for_event(
        "model_notice", lambda item: "To resume that run" in item["message"]
    )
    assert notice["is_warning"]
