"""Early stopping, metrics averaged over workers, and the best checkpoint."""

import json
import shutil
import signal

import pytest
from safetensors.numpy import load_file

from ltps.checkpoint.warm_start.checkpoint_source import CheckpointSource
from ltps.checkpoint.warm_start.state_source import StateSource
from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port
from tests.support.etcd import EtcdCluster
from tests.support.jobs import run_ltps, wait_until
from tests.training.settings import EXACT_MODE

# In all scripts, the weight equals the number of steps that all workers contributed to.
HEADER = """
    import math, time, torch, ltps

    model = torch.nn.Embedding.from_pretrained(torch.zeros(1, 1), freeze=False, sparse=True)
    ids = torch.tensor(0)
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1)) as trainer:
        def train_steps(step_count, epoch_count=None):
            for batch in trainer.iterate_batches([ids] * step_count, epoch_count):
                (-model(batch).sum()).backward()
                trainer.step()
"""
VALIDATION_SCRIPT = f"""{HEADER}
        for epoch in range(100):
            train_steps(3)
            error = abs(model(ids).item() - 6) + 4 * trainer.worker_index
            error = trainer.average_metrics({{"error": error}}, 1 + 2 * trainer.worker_index)
            if trainer.is_finished:
                break
            if error["error"] >= 9 and trainer.worker_index == 1:
                trainer.stop_job("no improvement")
    print("last epoch", epoch)
"""
SELECTION = {**EXACT_MODE, "checkpoint.best_metric": "error", "checkpoint.best_mode": "min"}


def read_best(job):
    directory = job.output_directory / "best"
    weight = load_file(directory / "model.safetensors")["weight"].item()
    return json.loads((directory / "metrics.json").read_text()), weight


def read_held_out_metrics(job, name):
    events = job.read_events("metrics", source="evaluation")
    return [(event["step"], event["values"][name]) for event in events]


@pytest.mark.parametrize("host_count", [1, 2])
def test_worker_stops_the_job_and_the_best_version_is_kept(jobs, host_count):
    job_file = jobs.write_job(VALIDATION_SCRIPT, SELECTION)
    if host_count == 1:
        job = jobs.run_job(job_file)
    else:
        counts = {"worker_count": 1, "server_count": 1}
        job = jobs.start_node(job_file, "output", run_coordinator=True, **counts)
        jobs.start_node(job_file, "other", **counts).wait_for_exit()
        job.wait_for_exit()
    assert read_held_out_metrics(job, "error")[:4] == [(3, 6), (6, 3), (9, 6), (12, 9)]
    assert read_best(job) == ({"step": 6, "metrics": {"error": 3}}, 6)
    assert [path.name for path in jobs.directory.glob("*/best*")] == ["best"]
    assert job.load_model()["weight"] in (12, 12.5)  # Worker 0 may have started step 12.
    assert job.read_output().count("last epoch 4") == 2 // host_count
    assert "worker:1 ('no improvement')" in job.read_events("job_ended")[-1]["reason"]
    for directory, minimum, maximum in [("best", 6, 6), (".", 12, 12.5)]:
        run_ltps("export", job.output_directory / directory, path := jobs.directory / "export")
        assert minimum <= load_file(path)["weight"] <= maximum


def test_evaluation_script_stops_the_job_and_selects_a_checkpoint(jobs, tmp_path):
    (path := tmp_path / "evaluate.py").write_text(
        "import pathlib, ltps.evaluation\n"
        "checkpoint = ltps.evaluation.open_checkpoint()\n"
        "with pathlib.Path(__file__).with_name('count').open('a') as file:\n"
        "    file.write('x')\n"
        "    checkpoint.log_metrics({'error': abs(file.tell() - 2)})\n"
        "    if file.tell() == 3:\n"
        "        checkpoint.stop_job()\n"
    )
    settings = {**SELECTION, "job.evaluation_script": path, "checkpoint.interval_s": 0.5}
    job = jobs.run_job(jobs.write_job(HEADER + "        train_steps(50, math.inf)", settings))
    step = read_held_out_metrics(job, "error")[1][0]
    assert read_best(job) == ({"step": step, "metrics": {"error": 0}}, step)
    assert job.load_model()["weight"] > step

    settings = {**EXACT_MODE, "job.initial_checkpoint": job.output_directory / "best"}
    settings |= {"checkpoint.best_metric": "error", "checkpoint.best_mode": "max"}
    settings["job.evaluation_script"] = path
    job_file = jobs.write_job(HEADER + "        train_steps(2)", settings)
    next_job = jobs.run_job(job_file, output_name="next")
    assert read_best(next_job)[1] == step + 2


def test_averaging_waits_for_a_longer_epoch_and_follows_the_end_of_the_job(jobs):
    script = f"""{HEADER}
        values = {{"index": trainer.worker_index}}
        assert trainer.average_metrics(values) == {{"index": 1}}
        train_steps(2 + trainer.worker_index // 2)
        trainer.average_metrics(values)
        train_steps(trainer.worker_index, epoch_count=1)
        assert trainer.average_metrics(values, weight=trainer.worker_index > 0) == {{"index": 1.5}}
    """
    job = jobs.run_job(jobs.write_job(script, {**EXACT_MODE, "cluster.worker_count": 3}))
    assert read_held_out_metrics(job, "index") == [(0, 1), (3, 1), (5, 1.5)]


INTERRUPTED_SCRIPT = f"""{HEADER}
        import os
        for epoch, error in enumerate([9, 5, 7, 6, 1, 8]):
            train_steps(3)
            if not trainer.is_skipping:
                trainer.average_metrics({{"error": error}})
            while epoch == int(os.environ["LAST_EPOCH"]):
                print("waiting", flush=True)
                time.sleep(1)
"""


@pytest.mark.parametrize("is_whole_cluster", [True, False])
def test_best_checkpoint_of_a_running_a_killed_and_a_copied_job(jobs, is_whole_cluster):
    job_file = jobs.write_job(INTERRUPTED_SCRIPT, SELECTION)

    def start_job(output_name, last_epoch):
        options = {"environment": {"LAST_EPOCH": str(last_epoch)}}
        if is_whole_cluster:
            return jobs.start_job(job_file, output_name=output_name, **options)
        options |= {"worker_count": 2, "server_count": 2, "run_coordinator": True}
        return jobs.start_node(job_file, output_name, **options)

    def export_weight(directory):
        run_ltps("export", directory, path := jobs.directory / "export.safetensors")
        return load_file(path)["weight"].item()

    job = start_job("output", last_epoch=2)
    best, score_path = job.output_directory / "best", job.output_directory / "best/metrics.json"
    wait_until(lambda: score_path.exists() and json.loads(score_path.read_text())["step"] == 6)
    assert export_weight(best) == 6
    job.kill_host()
    assert export_weight(best) == 6

    job = start_job("output", last_epoch=3)
    wait_until(lambda: job.read_output().count("waiting") > 2)
    job.process.send_signal(signal.SIGTERM)
    job.wait_for_exit(ExitCode.TERMINATED)
    assert read_best(job) == ({"step": 6, "metrics": {"error": 5}}, 6)

    # Releases up to 0.2 wrote a symbolic link, which a copy may or may not resolve.
    best.rename(best.with_name("best-step-6-0123abcd"))
    best.symlink_to("best-step-6-0123abcd")
    copy = shutil.copytree(job.output_directory, jobs.directory / "copy", symlinks=is_whole_cluster)
    assert (export_weight(copy / "best"), export_weight(copy)) == (6, 12)
    job = start_job("copy", last_epoch=-1)
    job.wait_for_exit()
    assert read_best(job) == ({"step": 15, "metrics": {"error": 1}}, 15)
    assert [path.name for path in copy.glob("best*")] == ["best"]


def test_coordinator_host_that_was_down_during_the_best_epoch_collects_it(jobs, tmp_path):
    script = f"""{HEADER}
        import pathlib
        for epoch, error in enumerate([5, 1, 6, 7]):
            while not pathlib.Path({str(tmp_path)!r}, f"start-{{epoch}}").exists():
                time.sleep(0.02)
            train_steps(3)
            trainer.average_metrics({{"error": error}})
    """

    def run_epoch(epoch, host):
        (tmp_path / f"start-{epoch}").touch()
        wait_for_best(host, 3 * epoch + 3)

    def wait_for_best(host, step):
        path = host.output_directory / "best/metrics.json"
        wait_until(lambda: path.exists() and json.loads(path.read_text())["step"] == step)

    with EtcdCluster(tmp_path / "etcd") as etcd:
        job_file = jobs.write_job(script, SELECTION | {"metadata.etcd_endpoints": etcd.endpoints})
        jobs.coordinator += f",{LOOPBACK_HOST}:{find_free_port()}"
        first = jobs.start_node(job_file, "first", run_coordinator=True)
        cluster = jobs.start_node(job_file, "cluster", worker_count=2, server_count=2)
        run_epoch(0, first)
        standby = jobs.start_node(job_file, "standby", run_coordinator=True)
        wait_for_best(standby, 3)
        first.kill_host()
        run_epoch(1, standby)
        first = jobs.start_node(job_file, "first", run_coordinator=True)
        wait_for_best(first, 6)
        for epoch in 2, 3:
            (tmp_path / f"start-{epoch}").touch()
        for host in first, standby, cluster:
            host.wait_for_exit()
    assert read_best(first) == read_best(standby) == ({"step": 6, "metrics": {"error": 1}}, 6)


def test_diverged_job_keeps_its_best_checkpoint_for_the_next_job(jobs):
    script = f"""{HEADER}
        train_steps(3)
        trainer.average_metrics({{"error": 1}})
        for batch in trainer.iterate_batches([ids] * 100):
            (model(batch).sum() * math.nan).backward()
            trainer.step()
    """
    job = jobs.run_job(jobs.write_job(script, SELECTION), ExitCode.DIVERGED)
    assert read_best(job) == ({"step": 3, "metrics": {"error": 1}}, 3)

    script = f"""{HEADER}
        trainer.average_metrics({{"error": model(ids).item()}})
        train_steps(2)
        trainer.average_metrics({{"error": model(ids).item()}})
    """
    settings = {**SELECTION, "job.initial_checkpoint": job.output_directory / "best"}
    job = jobs.run_job(jobs.write_job(script, settings), output_name="next")
    assert read_best(job) == ({"step": 0, "metrics": {"error": 3}}, 3)
    assert job.load_model()["weight"] == 5


def test_job_below_the_threshold_fails_and_starts_no_other_job(jobs):
    script = f"""{HEADER}
        train_steps(3, epoch_count=1)
        trainer.average_metrics({{"error": 0.75}})
    """
    job_file = jobs.write_job(script, {**SELECTION, "checkpoint.best_threshold": 0.5})
    job = jobs.run_job(job_file, ExitCode.FAILED)
    reason = "no checkpoint reached checkpoint.best_threshold = 0.5: the best error is 0.75"
    assert reason in job.read_output()
    assert read_best(job) == ({"step": 3, "metrics": {"error": 0.75}}, 3)
    result = run_ltps("report", job.output_directory, "--check", expected_exit_code=1)
    assert result.stdout.startswith("failed: ") and reason in result.stdout
    for directory in (job.output_directory, job.output_directory / "best"):
        assert reason in CheckpointSource(directory).defect
        assert reason in StateSource(directory).defect


def test_score_of_the_best_checkpoint_is_replaced_atomically(jobs):
    (directory := jobs.directory / "hooks").mkdir()
    (directory / "sitecustomize.py").write_text(
        "import sys\n"
        "def report_removal(event, arguments):\n"
        "    if event == 'os.remove' and str(arguments[0]).endswith('output/best/metrics.json'):\n"
        "        print('removed the score', file=sys.stderr)\n"
        "sys.addaudithook(report_removal)\n"
    )
    job_file = jobs.write_job(VALIDATION_SCRIPT, SELECTION)
    job = jobs.run_job(job_file, environment={"PYTHONPATH": str(directory)})
    assert read_best(job)[0]["step"] == 6
    assert "removed the score" not in job.read_output()
