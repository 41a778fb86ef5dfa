"""Every environment that pyproject.toml and the documentation allow must work."""

import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
import pytest
from packaging.requirements import Requirement
from safetensors.numpy import load_file

import ltps
from benchmarks import testbed
from ltps.torch.overlap.splitter import MAX_TORCH_VERSION
from tests.known_issues.support import SINGLE_WORKER, create_case, mark_known_issue, write_job
from tests.launcher.scripts import create_script
from tests.support.jobs import TIMEOUT_S

PACKAGE_DIRECTORY = Path(ltps.__file__).parent


def is_version_allowed(name, version):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    lines = project["dependencies"] + project["optional-dependencies"]["torch"]
    [requirement] = [item for item in map(Requirement, lines) if item.name == name]
    return version in requirement.specifier


def run_python(code, environment, command_prefix=()):
    command = [*command_prefix, sys.executable, "-c", code]
    result = subprocess.run(
        command, env=os.environ | environment, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    ("name", "version"),
    [
        create_case("msgspec", "it decodes a memoryview with a wrong length", "msgspec", "0.19.0"),
        create_case("torch_start", "its CPU build lacks _storage_Use_Count", "torch", "2.7.1"),
        create_case("torch_serving", "torch.fx cannot trace a dynamic table", "torch", "2.8.0"),
    ],
)
def test_requirements_exclude_a_version_that_is_known_to_fail(name, version):
    """The tests run on one version of each package, so only the declared range is checked."""
    assert not is_version_allowed(name, version)


@mark_known_issue("the backward split is off after PyTorch 2.13, so its tests fail there")
def test_backward_split_covers_the_newest_allowed_pytorch():
    assert MAX_TORCH_VERSION >= (2, 14) or not is_version_allowed("torch", "2.14.1")


@mark_known_issue("the launcher keeps the inherited disposition, so waitpid fails")
def test_job_finishes_if_its_parent_ignores_sigchld(jobs):
    job_file = jobs.write_job(create_script(), SINGLE_WORKER | {"job.step_count": 3})
    job = jobs.run_job(job_file, command_prefix=["env", "--ignore-signal=CHLD"])
    np.testing.assert_array_equal(job.load_model()["weight"], 3)


@mark_known_issue("only the ltps command falls back to a temporary kernel cache")
def test_trainer_is_imported_from_a_read_only_installation(tmp_path):
    script = 'for path in "$0" "$HOME"; do mount --bind -o ro "$path" "$path"; done; exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-ec", script, PACKAGE_DIRECTORY]
    prefix += ["env", "--unset=XDG_CACHE_HOME", "--unset=NUMBA_CACHE_DIR"]
    run_python("from ltps.torch import Trainer", {"HOME": str(tmp_path)}, prefix)


@mark_known_issue("the EOFError of an empty cache file is not handled")
def test_kernel_with_a_truncated_cache_file_is_compiled_again(tmp_path):
    shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "ltps")
    environment = {"PYTHONPATH": str(tmp_path), "NUMBA_CACHE_DIR": ""}
    run_python("from ltps.torch import Trainer", environment)
    for path in tmp_path.rglob("row_kernels.compute_local_rows*.nbi"):
        path.write_bytes(b"")
    run_python("from ltps.torch import Trainer", environment)


@mark_known_issue("the command binds the address of the coordinator's host")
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


@mark_known_issue("any mention of set_epoch in the script's module counts as a call")
def test_dataset_gets_its_epoch_although_the_script_mentions_set_epoch(jobs):
    """From Python 3.12 on, a mention within a comprehension has this effect too."""
    script = """
    class Samples(data.IterableDataset):
        index = -1

        def set_epoch(self, epoch):
            self.index = epoch

        def __iter__(self):
            yield self.index

    def prepare_validation(sampler):
        sampler.set_epoch(0)

    model, loader = UseCounts(3), data.DataLoader(Samples())
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for epoch in range(3):
            for batch in trainer.iterate_batches(loader):
                trainer.minimize_loss(model(batch))
    """
    job = jobs.run_job(write_job(jobs, script, SINGLE_WORKER))
    assert job.load_model()["counts"].tolist() == [1, 1, 1]
