"""An operator's commands must work with standbys and frequent checkpoints."""

import socket

from ltps.cli.launch import _resolve_coordinators
from ltps.config.loading import ConfigError
from ltps.simulation import create_config
from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import create_script
from tests.support.scripts import SINGLE_WORKER

SLOW_DOWNLOAD = """
import time
from ltps.coordinator.launcher_session import CoordinatorClient

def download_late(client, manifest, download_parts=CoordinatorClient._download_parts):
    time.sleep(2)
    download_parts(client, manifest)

CoordinatorClient._download_parts = download_late
"""


@mark_known_issue("a launch requires an address for every coordinator's name")
def test_launch_starts_although_the_name_of_a_standby_does_not_resolve(monkeypatch):
    def resolve_name(name):
        if name == "standby":
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return name

    monkeypatch.setattr(socket, "gethostbyname", resolve_name)
    names = [("127.0.0.1", 7000), ("standby", 7000)]
    config = create_config({"cluster.stall_timeout_s": 3, "cluster.failure_timeout_s": 0.2})
    try:
        addresses, _ = _resolve_coordinators(names, "127.0.0.1", config, should_listen=False)
    except ConfigError as error:
        raise AssertionError(error) from None
    assert addresses[0] == names[0]


@mark_known_issue("a download does not pin its checkpoint", strict=False)
def test_export_of_a_running_job_outlasts_the_retention_of_its_checkpoint(jobs, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SLOW_DOWNLOAD)
    job_file = jobs.write_job(
        create_script(in_step="time.sleep(0.05)"), SINGLE_WORKER | {"checkpoint.interval_s": 0.05}
    )
    job = jobs.start_node(job_file, "output", run_coordinator=True, worker_count=1, server_count=2)
    job.wait_for_event("checkpoint_saved")
    arguments = ["export", job.output_directory, tmp_path / "export.safetensors"]
    jobs.start_command(arguments, environment={"PYTHONPATH": str(tmp_path)}).wait_for_exit()
