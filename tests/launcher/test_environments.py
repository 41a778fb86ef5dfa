"""Every environment that the documentation allows works."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

import ltps
from benchmarks import testbed
from ltps.torch.model.overlap.splitter import MAX_TORCH_VERSION, MIN_TORCH_VERSION
from tests.launcher.scripts import create_script
from tests.support.jobs import TIMEOUT_S
from tests.support.requirements import is_version_allowed
from tests.support.scripts import SINGLE_WORKER

PACKAGE_DIRECTORY = Path(ltps.__file__).parent


def run_python(code, environment, command_prefix=()):
    command = [*command_prefix, sys.executable, "-c", code]
    result = subprocess.run(
        command, env=os.environ | environment, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert result.returncode == 0, result.stderr


def test_job_finishes_if_its_parent_ignores_sigchld(jobs):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"job.step_count": 3})
    job = jobs.run_job(job_file, command_prefix=["env", "--ignore-signal=CHLD"])
    np.testing.assert_array_equal(job.load_model()["weight"], 3)


def test_trainer_is_imported_from_a_read_only_installation(tmp_path):
    script = 'for path in "$0" "$HOME"; do mount --bind -o ro "$path" "$path"; done; exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-ec", script, PACKAGE_DIRECTORY]
    prefix += ["env", "--unset=XDG_CACHE_HOME", "--unset=NUMBA_CACHE_DIR"]
    run_python("from ltps.torch import Trainer", {"HOME": str(tmp_path)}, prefix)


def test_kernel_with_a_truncated_cache_file_is_compiled_again(tmp_path):
    shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "ltps")
    environment = {"PYTHONPATH": str(tmp_path), "NUMBA_CACHE_DIR": ""}
    run_python("from ltps.torch import Trainer", environment)
    paths = list(tmp_path.rglob("slots._find_rows*.nbi"))
    assert paths
    for path in paths:
        path.write_bytes(b"")
    run_python("from ltps.torch import Trainer", environment)


def test_running_job_is_exported_and_drained_from_another_host(jobs, tmp_path):
    settings = {"cluster.worker_count": 1, "cluster.shard_count": 3, "checkpoint.interval_s": 1}
    job_file = jobs.write_job(create_script(in_step="time.sleep(0.05)"), settings)
    with testbed.Testbed(f"commands{os.getpid()}", host_count=2, site_count=1) as network:
        jobs.coordinator = f"{network.get_address(0)}:7000"
        prefixes = [network.build_command(index, []) for index in range(2)]
        roles = {"run_coordinator": True, "worker_count": 1, "server_count": 3}
        job = jobs.start_node(job_file, "output", command_prefix=prefixes[0], **roles)
        saved_step = job.wait_for_event("checkpoint_saved")["step"]
        for name, argument in ("export", tmp_path / "export.safetensors"), ("drain", "server:1"):
            arguments = [name, job.output_directory, argument]
            jobs.start_command(arguments, command_prefix=prefixes[1]).wait_for_exit()
    assert load_file(tmp_path / "export.safetensors")["weight"].min() >= saved_step


def test_msgspec_that_decodes_a_memoryview_with_a_wrong_length_is_excluded():
    assert not is_version_allowed("msgspec", "0.19.0")


def test_script_with_150_kib_of_arguments_can_execute_a_program(jobs):
    arguments = [f"{index:050}" for index in range(3000)]
    script = create_script("import subprocess", "subprocess.run('true', check=True)")
    settings = SINGLE_WORKER | {"job.arguments": arguments, "job.step_count": 2}
    job = jobs.run_job(jobs.write_job(script, settings))
    np.testing.assert_allclose(job.load_model()["weight"], 2, rtol=0.01)


def test_requirements_allow_only_pytorch_versions_with_every_feature():
    """Before 2.9, a CPU build lacks `_storage_Use_Count`, or torch.fx cannot trace a table."""
    allowed = [(2, minor) for minor in range(40) if is_version_allowed("torch", f"2.{minor}.1")]
    assert (allowed[0], allowed[-1]) == (MIN_TORCH_VERSION, MAX_TORCH_VERSION)
    assert allowed[0] >= (2, 9)
