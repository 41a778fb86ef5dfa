"""`python train.py` and `python evaluate.py`, without the ltps command."""

import os
import pstats
import subprocess
import sys

import numpy as np
import pytest
from safetensors.numpy import load_file

from ltps.logs.event_log import read_events
from tests.launcher.scripts import EVALUATION_SCRIPT, EXACT_SETTINGS, create_script
from tests.support.jobs import TIMEOUT_S, run_ltps


def run_python(directory, *arguments, input_text="", **environment):
    return subprocess.run(
        [sys.executable, *arguments],
        cwd=directory,
        env=os.environ | environment,
        input=input_text,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )


def test_script_stops_at_a_breakpoint_and_its_model_is_evaluated(jobs, tmp_path):
    settings = {"job.step_count": 10, "cluster.stall_timeout_s": 1, "cluster.failure_timeout_s": 1}
    jobs.write_job(create_script(in_step="if batch == 7: breakpoint()"), EXACT_SETTINGS | settings)
    commands = "p 'weight', model.weight.max().item(), os.environ['RANK']\ntime.sleep(3)\nc\n"
    result = run_python(tmp_path, "job_script.py", input_text=commands)
    assert result.returncode == 0, result.stderr
    assert "('weight', 7.0, '0')" in result.stdout
    [directory] = (tmp_path / "runs").iterdir()
    np.testing.assert_array_equal(load_file(directory / "model.safetensors")["weight"], 10)
    run_ltps("verify", directory)

    (tmp_path / "evaluate.py").write_text(EVALUATION_SCRIPT)
    for path in directory, directory / "model.safetensors":
        result = run_python(tmp_path, "evaluate.py", LTPS_CHECKPOINT=str(path))
        assert result.stdout == "held-out at step 10: weight 10\n", result.stderr
    assert "LTPS_CHECKPOINT: expected" in run_python(tmp_path, "evaluate.py").stderr


def test_script_without_a_job_file_is_profiled(tmp_path):
    setup = "source = torch.utils.data.DataLoader(range(12), num_workers=1)"
    (tmp_path / "train.py").write_text(create_script(setup))
    result = run_python(tmp_path, "-m", "cProfile", "-o", "profile.bin", "train.py")
    assert result.returncode == 0 and "step 12 is saved" in result.stderr, result.stderr
    statistics = pstats.Stats(str(tmp_path / "profile.bin")).stats
    calls = {(os.path.basename(key[0]), key[2]): value[0] for key, value in statistics.items()}
    assert calls["trainer.py", "step"] == 12


@pytest.mark.parametrize("error", ["ValueError", "KeyboardInterrupt"])
def test_exception_saves_and_ends_the_job(tmp_path, error):
    (tmp_path / "train.py").write_text(create_script(in_step=f"if batch == 30: raise {error}"))
    result = run_python(tmp_path, "train.py", LTPS_OUTPUT_DIRECTORY="output")
    assert result.returncode != 0
    [end] = (item for item in read_events(tmp_path / "output") if item["event"] == "job_ended")
    assert error in end["reason"]
    assert end["saved_step"] == 30
