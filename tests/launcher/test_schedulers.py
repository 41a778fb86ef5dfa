"""The Slurm example on a real two-node Slurm, and the Kubernetes example's pod. Requires root."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import yaml
from safetensors.numpy import load_file

from benchmarks import testbed
from ltps.exchange.assignment import ExitCode
from ltps.logs.event_log import read_events
from tests.launcher.scripts import ENDLESS_STEP_COUNT, EXACT_SETTINGS, create_script
from tests.support.jobs import Job, wait_until

EXAMPLES = Path(__file__).parents[2] / "examples"
ENVIRONMENT = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin"}
SETTINGS = {**EXACT_SETTINGS, "job.step_count": ENDLESS_STEP_COUNT, "checkpoint.interval_s": 3600}
SLURM_CONFIG = """
ClusterName=test
SlurmctldHost=node0
SlurmUser=root
AuthInfo=socket=/run/munge.socket,cred_expire=10
StateSaveLocation={directory}/state
SlurmdSpoolDir=/run/slurmd
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
ReturnToService=2
SchedulerParameters=sched_interval=1,batch_sched_delay=0
NodeName=node[0-1] CPUs=1
PartitionName=all Nodes=ALL Default=YES
"""
NODE_SCRIPT = """
set -e
hostname node$1
mount --bind hosts /etc/hosts
mount -t tmpfs tmpfs /run
munged --force --key-file=$PWD/munge.key --socket=/run/munge.socket \
    --pid-file=/run/munge.pid --log-file=/run/munge.log --seed-file=/run/munge.seed
mkdir -p /run/slurmd state
[ $1 != 0 ] || slurmctld -D &
touch ready-$1
slurmd -D
"""


@pytest.fixture
def run_slurm_command(tmp_path):
    """Each node has its own namespaces, whose processes all end with the test."""
    environment = os.environ | ENVIRONMENT | {"SLURM_CONF": str(tmp_path / "slurm.conf")}
    (tmp_path / "slurm.conf").write_text(SLURM_CONFIG.format(directory=tmp_path))
    (tmp_path / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1")  # Then none is needed.
    (tmp_path / "munge.key").write_bytes(os.urandom(128))
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(testbed.Testbed(f"slurm{os.getpid()}", 2, site_count=1))
        lines = [f"{network.get_address(index)} node{index}\n" for index in range(2)]
        (tmp_path / "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))
        for index in 1, 0:
            command = ["unshare", "--uts", "--pid", "--mount-proc", "--kill-child"]
            command = network.build_command(index, [*command, "sh", "-c", NODE_SCRIPT, "sh"])
            node = subprocess.Popen([*command, str(index)], cwd=tmp_path, env=environment)
            stack.enter_context(node)
            stack.callback(node.kill)
        wait_until((tmp_path / "ready-0").exists)

        def run_command(*arguments):
            command = ["nsenter", f"--target={node.pid}", "--net", "--uts", "--mount", "--wd"]
            return subprocess.check_output([*command, *arguments], env=environment, text=True)

        yield run_command


def test_slurm_job_saves_at_its_time_limit_and_is_requeued(jobs, tmp_path, run_slurm_command):
    def find_events(tag):
        return [record for record in read_events(output_directory) if record["event"] == tag]

    in_step = "time.sleep(0.05)\nif os.environ.get('SLURM_RESTART_COUNT'): break"
    job_file = jobs.write_job(create_script(in_step=in_step), SETTINGS)
    output_directory = tmp_path / "output"
    options = ["--parsable", "--nodes=2", "--cpus-per-task=1", "--export=ALL,LTPS_WORKERS=1"]
    script = EXAMPLES / "slurm" / "train.sbatch"
    job_id = run_slurm_command("sbatch", *options, script, job_file, output_directory).strip()
    wait_until(lambda: find_events("step_closed"))
    run_slurm_command("scontrol", "update", f"JobId={job_id}", "TimeLimit=2")
    wait_until(lambda: find_events("job_ended"))
    # With a limit of 2 minutes, Slurm's next periodic check would signal the requeued job too.
    run_slurm_command("scontrol", "update", f"JobId={job_id}", "TimeLimit=480")
    wait_until(lambda: len(find_events("job_ended")) == 2)
    wait_until(lambda: "JobState=COMPLETED" in run_slurm_command("scontrol", "show", "job", job_id))

    first, second = sorted(find_events("job_ended"), key=lambda record: record["time"])
    assert (first["exit_code"], second["exit_code"]) == (ExitCode.TERMINATED, ExitCode.FINISHED)
    assert first["saved_step"] > 0
    weight = load_file(output_directory / "model.safetensors")["weight"]
    np.testing.assert_array_equal(weight, first["saved_step"])


@pytest.fixture
def kubernetes_job():
    return list(yaml.safe_load_all((EXAMPLES / "kubernetes" / "job.yaml").read_text()))[-1]["spec"]


def find_failure_action(job_spec, exit_code):
    """Return what Kubernetes does with a failed pod that was not itself evicted."""
    for rule in job_spec["podFailurePolicy"]["rules"]:
        if exit_code in rule.get("onExitCodes", {}).get("values", ()):
            return rule["action"]
    return "Count"


def test_kubernetes_pod_is_replaced_only_if_the_job_can_continue(jobs, tmp_path, kubernetes_job):
    def start_pods(settings):
        job_file, pods = jobs.write_job(create_script(), SETTINGS | settings), []
        for index in range(2):
            environment = ENVIRONMENT | {
                "JOB_COMPLETION_INDEX": str(index),
                "LTPS_JOB": str(job_file),
                "LTPS_COORDINATOR": jobs.coordinator,
                "LTPS_SECRET_FILE": str(jobs.secret_file),
                "LTPS_OUTPUT_DIRECTORY": str(tmp_path / "output"),
                **{"LTPS_SITE": "main", "LTPS_WORKERS": "1", "LTPS_SERVERS": "1"},
            }
            output_path = tmp_path / f"pod-{index}.txt"
            pods.append(Job(container["command"], tmp_path / "output", output_path, environment))
            stack.callback(pods[-1].kill_host)
        return pods

    pod_spec = kubernetes_job["template"]["spec"]
    [container] = pod_spec["containers"]
    assert pod_spec["restartPolicy"] == "Never"
    assert kubernetes_job["successPolicy"] == {"rules": [{"succeededIndexes": "0"}]}
    volumes = {volume["name"]: volume for volume in pod_spec["volumes"]}
    mounts = {mount["mountPath"]: volumes[mount["name"]] for mount in container["volumeMounts"]}
    assert mounts["/dev/shm"]["emptyDir"]["medium"] == "Memory"
    assert find_failure_action(kubernetes_job, ExitCode.DIVERGED) == "FailJob"
    with contextlib.ExitStack() as stack:
        pods = start_pods({})
        pods[0].wait_for_step(5)
        pods[0].process.send_signal(signal.SIGTERM)  # The kubelet signals only the first process.
        for pod in pods:
            assert find_failure_action(kubernetes_job, pod.wait_for_exit(None)) == "Ignore"
        first_pod, _ = start_pods({"job.stop_time": "2020-01-01T00:00"})
        first_pod.wait_for_exit()
    assert first_pod.load_model()["weight"].min() > 5
