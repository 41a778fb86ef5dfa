"""Output directories that `ltps node` of each release wrote. Never regenerate them.

One job of each release finished at step 3 of `releases/train.py`, and another was killed after its
first checkpoint. From release 0.2 on, they have a dynamic table (format 2).
"""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.numpy import load_file, save_file

from ltps.analysis.summary_file import load_summary
from ltps.checkpoint.records import StopRequest
from ltps.checkpoint.warm_start.checkpoint_source import CheckpointSource
from ltps.checkpoint.warm_start.state_source import StateSource
from ltps.config.loading import load_config
from ltps.coordinator.run_request import RunRequest
from ltps.exchange.assignment import ExitCode
from ltps.launcher.model_export import export_from_directory
from ltps.launcher.run_inputs import complete_run_request
from ltps.launcher.sources import SourceSnapshot
from tests.launcher.releases import train
from tests.launcher.scripts import EXACT_SETTINGS, create_script

RELEASES = Path(__file__).with_name("releases")
TABLE_KINDS = {"0.1": "fixed", "0.2": "dynamic", "0.3": "dynamic"}
SETTINGS = {**EXACT_SETTINGS, "cluster.worker_count": 1, "job.step_count": 3}


def write_job(jobs, release):
    shutil.copytree(RELEASES / release, jobs.directory / "old")
    return jobs.write_job(
        RELEASES / "train.py", SETTINGS | {"job.arguments": [TABLE_KINDS[release]]}
    )


def assert_equals_pytorch(actual, release, batches):
    model, optimizers = train.create_model(TABLE_KINDS[release])
    for ids in batches:
        train.compute_loss(model, torch.tensor(ids)).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    assert actual.keys() == model.state_dict().keys()
    for name, expected in model.state_dict().items():
        np.testing.assert_allclose(actual[name], expected, rtol=1e-5, atol=1e-6, err_msg=name)


@pytest.mark.parametrize("release", TABLE_KINDS)
@pytest.mark.parametrize("subdirectory", ["", "hosts", "collected-checkpoint"])
def test_export_equals_that_of_the_release(tmp_path, release, subdirectory):
    assert export_from_directory(RELEASES / release / subdirectory, tmp_path / "model") == 3
    expected = load_file(RELEASES / release / "model.safetensors")
    np.testing.assert_equal(load_file(tmp_path / "model"), expected)


@pytest.mark.parametrize("release", TABLE_KINDS)
def test_run_starts_another_job_and_resumes(jobs, release):
    job_file = write_job(jobs, release)
    job = jobs.run_job(job_file, overrides={"job.initial_checkpoint": jobs.directory / "old"})
    assert "unfinished" not in job.read_output()
    assert "lack their job's logs" not in job.read_output()
    assert_equals_pytorch(job.load_model(), release, 2 * train.IDS[:3])

    def run_old(expected_exit_code, overrides):
        options = {"worker_count": 1, "server_count": 2, "run_coordinator": True}
        job = jobs.start_node(job_file, "old", overrides=overrides, **options)
        job.wait_for_exit(expected_exit_code)
        return job

    job = run_old(ExitCode.INVALID_INPUT, {"job.step_count": 6, "job.seed": 1})
    assert "job.seed changed since step 3" in job.read_output()
    job = run_old(0, {"job.step_count": 6})
    assert job.read_events("generation_started")[-1]["first_step"] == 3
    assert_equals_pytorch(job.load_model(), release, train.IDS)


@pytest.mark.parametrize("release", TABLE_KINDS)
def test_killed_run_exports_starts_another_job_and_resumes(jobs, tmp_path, release):
    directory = shutil.copytree(RELEASES / f"{release}-killed", tmp_path / "old")
    settings = SETTINGS | {"job.arguments": [TABLE_KINDS[release]], "job.step_count": 6}
    job_file = jobs.write_job(RELEASES / "train_slowly.py", settings)
    step = export_from_directory(directory, tmp_path / "model")
    assert 0 < step == load_summary(directory).saved_step < 6
    assert_equals_pytorch(load_file(tmp_path / "model"), release, train.IDS[:step])

    job = jobs.run_job(job_file, overrides={"job.initial_checkpoint": directory})
    assert_equals_pytorch(job.load_model(), release, train.IDS[:step] + train.IDS)

    job = jobs.start_node(job_file, "old", worker_count=1, server_count=2, run_coordinator=True)
    job.wait_for_exit()
    assert job.read_events("generation_started")[-1]["first_step"] == step
    assert_equals_pytorch(job.load_model(), release, train.IDS)


def create_ending(exit_code):
    return {"event": "job_ended", "exit_code": exit_code, "reason": "low AUC", "saved_step": 3}


@pytest.mark.parametrize("release", ["0.1", "0.2"])
@pytest.mark.parametrize(
    ("events", "has_failed"),
    [
        ([create_ending(0)], False),
        ([create_ending(143)], False),
        ([create_ending(4)], True),
        ([create_ending(0), {"event": "script_failed", "reason": "low AUC"}], True),
        ([create_ending(1), {"event": "job_started"}, create_ending(0)], False),
        ([create_ending(0), {"event": "job_started"}, create_ending(2)], False),
    ],
)
def test_failed_run_starts_no_other_job(tmp_path, release, events, has_failed):
    directory = shutil.copytree(RELEASES / release, tmp_path / "old")
    [path] = directory.glob("logs/coordinator-*/*")
    records = list(map(json.loads, path.read_text().splitlines()))
    index = [record["event"] for record in records].index("job_ended")
    for offset, event in enumerate(events):
        header = {"time": records[index]["time"] + offset, "sequence": index + offset}
        records[index + offset :] = [event | header]
    path.write_text("".join(json.dumps(item, separators=(",", ":")) + "\n" for item in records))
    export_from_directory(directory, tmp_path / "export")
    sources = [CheckpointSource(directory / name) for name in ("", "hosts", "collected-checkpoint")]
    sources += map(StateSource, (directory / "model.safetensors", tmp_path / "export"))
    for source in sources:
        assert "low AUC" in source.defect if has_failed else source.defect is None


def test_data_directory_of_a_failed_job_of_release_0_2_starts_no_job(tmp_path):
    directory = shutil.copytree(RELEASES / "0.2", tmp_path / "old")
    [path] = directory.glob("logs/coordinator-*/*")
    path.write_text(path.read_text().replace('"exit_code":0', '"exit_code":4'))
    (owners := tmp_path / "data/owners").mkdir(parents=True)
    for host in (directory / "hosts").rename(tmp_path / "data/hosts").iterdir():
        (owners / host.name).write_text(str(directory))
    assert "exit code 4" in CheckpointSource(tmp_path / "data").defect


@pytest.mark.parametrize(("release", "has_warning"), [("0.1", True), ("0.2", True), ("0.3", False)])
def test_stores_without_their_outcome_start_a_job_whose_verdict_says_so(jobs, release, has_warning):
    copy = shutil.copytree(RELEASES / release / "hosts", jobs.directory / "copy" / "hosts")
    job = jobs.run_job(write_job(jobs, release), overrides={"job.initial_checkpoint": copy})
    assert_equals_pytorch(job.load_model(), release, 2 * train.IDS[:3])
    assert ("lack their job's logs" in str(job.get_report()["verdict"])) == has_warning


def test_export_of_a_failed_job_of_release_0_2_starts_no_job(jobs):
    """`ltps export` of that release wrote the file, after the script had raised in step 3."""
    settings = SETTINGS | {"job.initial_state": RELEASES / "failed-0.2.safetensors"}
    job = jobs.run_job(jobs.write_job(create_script(), settings), ExitCode.INVALID_INPUT)
    assert "run `ltps export` on that job's output directory" in job.read_output()


def test_only_an_export_of_release_0_2_needs_its_logs(tmp_path):
    tensors = load_file(RELEASES / "0.2" / "model.safetensors")
    (best := tmp_path / "best-step-3-00000000").mkdir()
    (tmp_path / "best").symlink_to(best)
    shutil.copy(RELEASES / "0.2" / "model.safetensors", best)
    assert StateSource(tmp_path / "best" / "model.safetensors").defect is None
    for metadata in {"format": "pt"}, {"step": "3"}, {"format": "pt", "step": "3", "loss": "1"}:
        save_file(tensors, tmp_path / "other", metadata)
        assert StateSource(tmp_path / "other").defect is None


def test_stop_job_of_release_0_2_is_read_from_its_logs(jobs):
    config, directory = load_config(write_job(jobs, "0.2")), jobs.directory / "old"
    (directory / "summary.msgpack").unlink()
    [path] = directory.glob("logs/coordinator-*/*")
    path.write_text(path.read_text().replace("finished at step 3", "finished at step 3: low AUC"))
    sources = SourceSnapshot(config.job.script)
    request = complete_run_request(RunRequest(), directory, config, sources)
    assert request.local_run.stop_request == StopRequest(3, "low AUC")
    assert request.local_run.ending.is_exported
    assert request.local_run.inputs == request.inputs


@pytest.mark.parametrize("has_coordinator", [True, False])
def test_new_run_leaves_the_stores_of_release_0_1_in_its_data_directory(jobs, has_coordinator):
    job_file, data_directory = write_job(jobs, "0.1"), jobs.directory / "data"
    shutil.copytree(RELEASES / "0.1" / "hosts", data_directory / "hosts")
    job = jobs.start_node(
        job_file,
        "new",
        *("--data-directory", data_directory),
        worker_count=1,
        server_count=2,
        run_coordinator=has_coordinator,
        overrides={"job.step_count": 4},
    )
    if not has_coordinator:
        job = jobs.start_node(
            job_file, "new", run_coordinator=True, overrides={"job.step_count": 4}
        )
    job.wait_for_exit()
    assert [event["first_step"] for event in job.read_events("generation_started")] == [0]
    assert len(list(data_directory.glob("hosts/*/server-*/checkpoints/*-step-3"))) >= 2
