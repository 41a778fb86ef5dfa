"""With `data.scope = "worker"`, a replacement host must get the index of the lost one."""

import contextlib
import shutil
import time

from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import ENDLESS_STEP_COUNT, create_script
from tests.support.jobs import wait_until
from tests.support.scripts import wait_for_exit

SCRIPT = f"""import os, pathlib, ltps.torch
index = ltps.torch.get_worker_index()
pathlib.Path(os.environ["INDEX_PATH"]).write_text(str(index))
{create_script()}"""


def start_host(jobs, job_file, name, **options):
    """The host's worker writes its index to the file `name`.index."""
    (path := jobs.directory / f"{name}.index").unlink(missing_ok=True)
    return jobs.start_node(job_file, name, environment={"INDEX_PATH": str(path)}, **options)


def wait_for_index(jobs, name):
    """Return None if the worker of host `name` gets no index within 30 s."""
    path = jobs.directory / f"{name}.index"
    with contextlib.suppress(TimeoutError):
        return wait_until(lambda: path.exists() and path.read_text(), 30)


@mark_known_issue("a new host gets an index only once all workers are present", strict=False)
def test_replacement_trains_while_another_lost_host_is_absent(jobs):
    settings = {"cluster.worker_count": 4, "data.scope": "worker", "sync.loss_limit": 0.3}
    job_file = jobs.write_job(SCRIPT, settings | {"job.step_count": ENDLESS_STEP_COUNT})
    job = start_host(jobs, job_file, "output", run_coordinator=True, server_count=2, worker_count=2)
    hosts = [start_host(jobs, job_file, name, worker_count=1) for name in ("first", "second")]
    job.wait_for_step(3)
    for host in hosts:
        host.kill_host()
    wait_until(lambda: len({event["name"] for event in job.read_events("node_lost")}) >= 2)
    start_host(jobs, job_file, "replacement", worker_count=1)
    assert wait_for_index(jobs, "replacement")


@mark_known_issue("without metadata, the new host takes an unused index and keeps it", strict=False)
def test_replaced_coordinator_host_does_not_take_the_index_of_a_late_host(jobs):
    job_file = jobs.write_job(SCRIPT, {"cluster.worker_count": 2, "data.scope": "worker"})
    roles = {
        "healthy": {"worker_count": 1},
        "servers": {"server_count": 2},
        "replaced": {"run_coordinator": True, "worker_count": 1},
    }

    def start_hosts(names, step_count):
        overrides = {"job.step_count": step_count}
        return [start_host(jobs, job_file, key, overrides=overrides, **roles[key]) for key in names]

    hosts = start_hosts(["healthy", "servers"], 2)
    time.sleep(8)  # The healthy host's worker then registers first, and gets index 0.
    for host in hosts + start_hosts(["replaced"], 2):
        wait_for_exit(host, 180)
    expected = wait_for_index(jobs, "healthy")

    shutil.rmtree(jobs.directory / "replaced")
    hosts = start_hosts(["servers", "replaced"], 4)
    wait_for_index(jobs, "replaced")
    for host in hosts:
        host.kill_host()
    start_hosts(roles, 4)
    assert wait_for_index(jobs, "healthy") == expected
