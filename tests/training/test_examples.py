"""The examples run as their docstrings say, and learn."""

import runpy
import shutil
import subprocess
import sys
from pathlib import Path

import torch
from safetensors.torch import load_file

from ltps.launcher.addresses import LOOPBACK_HOST
from tests.support.jobs import TIMEOUT_S
from tests.support.ports import find_free_tcp_port
from tests.training.settings import EXACT_MODE

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
DDP_WRAPPER_PATH = Path(__file__).parent / "scripts" / "serialized_ddp.py"


def run_python(directory, *arguments):
    subprocess.run([sys.executable, *arguments], cwd=directory, check=True, timeout=TIMEOUT_S)


def test_port_matches_distributed_data_parallel(jobs, tmp_path, monkeypatch):
    directory = shutil.copytree(EXAMPLES_DIRECTORY / "ddp_port", tmp_path / "example")
    job = jobs.run_job(directory / "job.toml", overrides=EXACT_MODE)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    run_python(
        directory,
        *("-m", "torch.distributed.run", "--nproc-per-node=2", f"--master-addr={LOOPBACK_HOST}"),
        *(f"--master-port={find_free_tcp_port()}", DDP_WRAPPER_PATH, "train_ddp.py"),
    )
    torch.testing.assert_close(
        load_file(job.output_directory / "model.safetensors"),
        load_file(directory / "model.safetensors"),
        rtol=0,
        atol=1e-4,
    )


def test_port_learns_through_packet_loss(jobs):
    directory = EXAMPLES_DIRECTORY / "ddp_port"
    overrides = {"transport.encoding": "compact"}
    job = jobs.run_job(directory / "job.toml", overrides=overrides, faults=[{"drop": 0.05}])
    recommender = runpy.run_path(directory / "recommender.py")
    model = recommender["Recommender"]()
    model.load_state_dict(load_file(job.output_directory / "model.safetensors"), strict=True)
    users, items, ratings = recommender["generate_ratings"](2000, seed=2).tensors
    assert torch.nn.functional.mse_loss(model(users, items), ratings) < 0.1 * ratings.var()


def test_parquet_ranker_learns(jobs, tmp_path):
    directory = shutil.copytree(EXAMPLES_DIRECTORY / "parquet_ranker", tmp_path / "example")
    run_python(directory, "generate_data.py")
    job = jobs.run_job(directory / "job.toml")
    evaluation = job.read_events("metrics", source="evaluation")[-1]
    assert evaluation["step"] == job.read_events("checkpoint_saved")[-1]["step"]
    assert evaluation["values"]["accuracy"] > 0.7  # Chance is 0.25.


def test_session_recommender_learns(jobs):
    job = jobs.run_job(EXAMPLES_DIRECTORY / "session_recommender" / "job.toml")
    metrics = [event["values"] for event in job.read_events("metrics", node="worker:0")]
    assert sum("validation_hit_rate" in values for values in metrics) == 3
    evaluation = job.read_events("metrics", source="evaluation")[-1]
    assert evaluation["values"]["hit_rate"] > 0.5  # Chance is 0.1.
