"""With `data.scope = "worker"`, a replacement host must get the index of the lost one."""

import shutil
import time

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import ENDLESS_STEP_COUNT, create_script
from tests.support.jobs import wait_until
from tests.support.scripts import wait_for_exit, write_job

SCRIPT = f"""import os, pathlib, ltps.torch
index = ltps.torch.get_worker_index()
pathlib.Path(os.environ["INDEX_PATH"]).write_text(str(index))
{create_script()}"""


def start_host(jobs, job_file, name, **options):
    """The host's worker writes its index to the file `name`.index."""
    (path := jobs.directory / f"{name}.index").unlink(missing_ok=True)
    return jobs.start_node(job_file, name, environment={"INDEX_PATH": str(path)}, **options)


def wait_for_index(jobs, name):
    path = jobs.directory / f"{name}.index"
    return wait_until(lambda: path.exists() and path.read_text())


def has_wait_notice(job, start_time):
    notices = [event for event in job.read_events("model_notice") if event["time"] > start_time]
    return any("get their indexes once" in event["message"] for event in notices)


def test_replacement_trains_while_another_lost_host_is_absent(jobs):
    """Only one with a lost host's name and directory can. Any other waits with a message."""
    settings = {"cluster.worker_count": 4, "data.scope": "worker", "sync.loss_limit": 0.3}
    job_file = jobs.write_job(SCRIPT, settings | {"job.step_count": ENDLESS_STEP_COUNT})
    job = start_host(jobs, job_file, "output", run_coordinator=True, server_count=2, worker_count=2)
    hosts = {name: start_host(jobs, job_file, name, worker_count=1) for name in ("first", "second")}
    job.wait_for_step(3)
    indexes = {name: wait_for_index(jobs, name) for name in hosts}
    for host in hosts.values():
        host.kill_host()
    wait_until(lambda: len({event["name"] for event in job.read_events("node_lost")}) >= 2)
    start_time = time.time()
    start_host(jobs, job_file, "unknown", worker_count=1)
    wait_until(lambda: has_wait_notice(job, start_time))
    assert not (jobs.directory / "unknown.index").exists()

    lower, higher = sorted(indexes, key=indexes.get)
    shutil.rmtree(jobs.directory / higher)
    start_host(jobs, job_file, higher, worker_count=1)
    assert wait_for_index(jobs, higher) == indexes[higher]
    assert wait_for_index(jobs, "unknown") == indexes[lower]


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
    wait_until(lambda: has_wait_notice(hosts[1], 0) or (jobs.directory / "replaced.index").exists())
    for host in hosts:
        host.kill_host()
    start_hosts(roles, 4)
    assert wait_for_index(jobs, "healthy") == expected


def test_two_replaced_hosts_keep_their_indexes_in_either_start_order(jobs):
    check_two_replacements(jobs, lambda name, step_count: name)


def test_replacements_that_may_have_swapped_partitions_train_no_other_data(jobs):
    script = """
    def load_batch(partition_index, step):
        return torch.tensor([float(os.environ["DATA"]), partition_index, step])

    model = nn.Linear(3, 1)
    with Trainer(model, SGD(model.parameters(), 0.0)) as trainer:
        for batch in trainer.iterate_batches(load_batch):
            time.sleep(0.05)
            trainer.minimize_loss(model(batch).sum())
    """
    settings = {"cluster.worker_count": 2, "data.scope": "worker", "checkpoint.interval_s": 1}
    job_file = write_job(jobs, script, settings | {"job.step_count": ENDLESS_STEP_COUNT})

    def start_workers(*values):
        return [
            jobs.start_node(job_file, f"host-{value}", worker_count=1, environment={"DATA": value})
            for value in values
        ]

    job = jobs.start_node(job_file, "output", run_coordinator=True, server_count=2)
    hosts = start_workers("1", "2")
    job.wait_for_event("checkpoint_saved", lambda event: event["step"] > 0)
    for host in hosts:
        host.kill_host()
    start_workers("3", "4")  # In either order, both have other data than their predecessors.
    wait_for_exit(job, 180, ExitCode.INVALID_INPUT)
    assert "by its order of arrival" in job.read_output()
    assert "load_batch now returns another batch" in job.read_output()


def check_two_replacements(jobs, get_directory_name):
    """`get_directory_name` gets a host's name and the launch's `job.step_count`."""
    prologue = "open(os.environ['INDEX_PATH'], 'w').write(str(ltps.torch.get_worker_index()))"
    script = f"import os, ltps.torch\n{prologue}\n{create_script()}"
    job_file = jobs.write_job(script, {"cluster.worker_count": 2, "data.scope": "worker"})

    def run_hosts(names, step_count):
        """Return the worker index of each host."""
        options = {"overrides": {"job.step_count": step_count}}
        roles = {"run_coordinator": True, "server_count": 2, "worker_count": 0}
        hosts = [jobs.start_node(job_file, "output", **roles, **options)]
        paths = {name: jobs.directory / f"{name}-{step_count}.index" for name in names}
        for name, path in paths.items():
            environment = {"INDEX_PATH": str(path)}
            arguments = job_file, get_directory_name(name, step_count)
            hosts.append(
                jobs.start_node(*arguments, worker_count=1, environment=environment, **options)
            )
            time.sleep(5)  # No event shows that a worker waits for an index.
        for host in hosts:
            host.wait_for_exit()
        return {name: path.read_text() for name, path in paths.items()}

    expected = run_hosts(["first", "second"], 2)
    for step_count, names in (4, ["first", "second"]), (6, ["second", "first"]):
        for name in names:
            shutil.rmtree(jobs.directory / get_directory_name(name, step_count - 2))
        assert run_hosts(names, step_count) == expected


def test_new_host_of_a_resume_gets_an_unused_index_while_another_host_is_absent(jobs):
    job_file = jobs.write_job(SCRIPT, {"cluster.worker_count": 1, "data.scope": "worker"})
    roles = {"run_coordinator": True, "server_count": 2, "worker_count": 1}
    start_host(jobs, job_file, "output", overrides={"job.step_count": 2}, **roles).wait_for_exit()
    overrides = {"job.step_count": 4, "cluster.worker_count": 3}
    start_host(jobs, job_file, "output", overrides=overrides, **roles)
    start_host(jobs, job_file, "new", overrides=overrides, worker_count=1)
    assert wait_for_index(jobs, "new") == "1"
