"""A lost, replaced or reverted host must cost only time."""

import shutil
import time

from ltps.exchange.assignment import ExitCode
from tests.known_issues.support import mark_known_issue
from tests.launcher import test_final_script_code as final_code
from tests.launcher.scripts import ENDLESS_STEP_COUNT, create_script
from tests.launcher.test_etcd_records import SHORT_TIMEOUT, start_node  # noqa: F401
from tests.launcher.test_replacement_indexes import check_two_replacements
from tests.recovery import test_cold_start as cold_start
from tests.recovery.storage_hosts import StorageHosts
from tests.support.jobs import wait_until
from tests.support.scripts import wait_for_script, write_job


@mark_known_issue("no process runs the final script code of a host that is lost within it")
def test_trained_job_succeeds_if_a_host_is_lost_in_the_final_script_code(jobs):
    script = create_script(epilogue=final_code.WAIT_ON_SECOND_HOST)
    job_file = write_job(jobs, script, {"job.step_count": 2, "cluster.stall_timeout_s": 40})
    job = final_code.start_first_host(jobs, job_file, 1)
    second = final_code.start_second_host(jobs, job_file)
    wait_for_script(jobs, second)
    second.kill_host()
    assert job.wait_for_exit(None) == ExitCode.FINISHED


@mark_known_issue("a crash may itself have cost the directory that etcd's record names")
def test_crashed_night_that_was_deleted_is_trained_again(start_node):  # noqa: F811
    job = start_node("nights/1", ENDLESS_STEP_COUNT, settings={"checkpoint.interval_s": 1})
    job.wait_for_event("checkpoint_saved", lambda event: event["step"] > 0)
    job.kill_host()
    shutil.rmtree(job.output_directory)
    job = start_node("nights/1", 2, settings=SHORT_TIMEOUT)
    assert job.wait_for_exit(None) == ExitCode.FINISHED


@mark_known_issue("after a reboot, nothing shows that a disk was reverted")
def test_reverted_disk_and_absent_host_do_not_resume_an_older_checkpoint_after_a_reboot(jobs):
    hosts = StorageHosts(jobs, dict.fromkeys("abc", 1))
    saved_step = cold_start.revert_majority(hosts)
    cold_start.clear_witnesses(hosts)
    start_time = time.time()
    job = hosts.start_hosts("ac", overrides=cold_start.SHORT_WAIT)

    def list_starts():
        return [item for item in job.read_events("generation_started") if item["time"] > start_time]

    wait_until(lambda: job.process.poll() is not None or list_starts())
    assert list_starts() or job.process.returncode == ExitCode.CHECKPOINT_LOST
    assert all(item["first_step"] >= saved_step for item in list_starts())


@mark_known_issue("nothing ties an empty host at a new location to a partition", strict=False)
def test_two_replacements_at_new_locations_keep_their_indexes_in_either_start_order(jobs):
    check_two_replacements(jobs, "{}-{}".format)
