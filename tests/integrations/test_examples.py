"""The frameworks' examples change at most five lines, and learn through packet loss."""

import json
import re
import sys
from pathlib import Path

import pytest

from tests.integrations.torchrun import run_two_ranks
from tests.support.jobs import run_ltps
from tests.training.settings import EXACT_MODE

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
FAULTS = [{"drop": 0.03}]


@pytest.mark.parametrize(
    ("script", "name", "low", "high"),
    [
        ("lightning_ranker/train.py", "auc", 0.9, 1),
        ("hugging_face/train.py", "eval_loss", 0, 1),  # Chance is 3.9.
        ("hugging_face/train_accelerate.py", "eval_loss", 0, 1),
    ],
)
def test_example_learns_and_selects_a_checkpoint(jobs, monkeypatch, script, name, low, high):
    monkeypatch.chdir(jobs.directory)
    path = EXAMPLES_DIRECTORY / script
    assert path.read_text().count("  # ltps\n") <= 5
    job = jobs.run_job(path.with_name("job.toml"), overrides={"job.script": path}, faults=FAULTS)
    values = [event["values"][name] for event in job.read_events("metrics", source="evaluation")]
    assert len(values) == 3 and low < values[-1] <= high
    best = json.loads((job.output_directory / "best" / "metrics.json").read_text())
    assert best["metrics"][name] == (max if low else min)(values)
    assert not job.read_events("model_notice", is_warning=True)


def test_doctor_runs_a_script_with_collective_operations(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job_file = EXAMPLES_DIRECTORY / "lightning_ranker" / "job.toml"
    assert "sync.step_deadline_ms" in run_ltps("doctor", job_file, expected_exit_code=None).stdout


def read_last_loss(output):
    return float(re.search(r"last loss: (\S+)", output)[1])


def test_torchrec_port_matches_distributed_model_parallel(jobs, monkeypatch):
    directory = EXAMPLES_DIRECTORY / "torchrec_dlrm"
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
    # The teardown of DistributedDataParallel can deadlock; see serialized_ddp.py.
    source = "import os, sys, train_dmp; sys.stdout.flush(); os._exit(0)"
    output = run_two_ranks("--no-python", sys.executable, "-c", source)
    job = jobs.run_job(directory / "job.toml", overrides=EXACT_MODE)
    assert read_last_loss(job.read_output()) == pytest.approx(read_last_loss(output), abs=1e-4)
    assert read_last_loss(output) < 0.1  # Chance is 0.69.
