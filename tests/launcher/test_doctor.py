"""The findings of `ltps doctor` about a host and a job, and errors of the file system."""

import errno
import fcntl
import os
import re

import pytest

from ltps import cgroups
from ltps.analysis.deadline_advice import describe_deadline
from ltps.analysis.report import build_report
from ltps.analysis.series import Quantiles
from ltps.launcher import diagnostics
from ltps.launcher.directories import is_job_running, lock_output_directory
from ltps.simulation import create_config
from ltps.tensors import memory_limit
from ltps.tensors.model import GroupSpec, ModelSpec, ParameterSpec
from tests.analysis.synthetic_job import SyntheticJob, summarize_records, write_logs
from tests.launcher.scripts import create_script
from tests.support.jobs import run_ltps


def get_warnings():
    return "\n".join(item.message for item in diagnostics.check_host() if item.level == "warning")


@pytest.mark.parametrize(
    ("cgroup_list", "files"),
    [
        ("0::/a/b", {"a/cpu.max": "50000 100000", "a/b/cpu.max": "max 100000", "a/pids.max": "9"}),
        (
            "2:cpu,cpuacct:/a\n1:pids:/a",
            {
                "cpu,cpuacct/a/cpu.cfs_quota_us": "50000",
                "cpu,cpuacct/a/cpu.cfs_period_us": "100000",
                "cpu,cpuacct/cpu.cfs_quota_us": "-1",
                "cpu,cpuacct/cpu.cfs_period_us": "100000",
                "pids/a/pids.max": "9",
            },
        ),
    ],
)
def test_cgroup_limits_are_reported(tmp_path, monkeypatch, cgroup_list, files):
    for name, text in (files | {"list": cgroup_list}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    monkeypatch.setattr(cgroups, "CGROUP_LIST", tmp_path / "list")
    monkeypatch.setattr(cgroups, "CGROUP_ROOT", tmp_path)
    assert "cgroup CPU quota: 0.5 of" in get_warnings()
    assert "pids.max: 9 threads" in get_warnings()


def test_software_aes_is_reported(monkeypatch):
    monkeypatch.setattr(diagnostics, "measure_encryption_time", lambda: 54e-6)
    assert "218.1 Mbit/s; AES runs in software" in get_warnings()


@pytest.mark.parametrize(
    ("optimizer", "settings", "available_mib", "level", "text"),
    [
        ("sparse_adam", {}, 2000, "ok", "256 MiB for its shards, and 768 MiB for standby"),
        ("rowwise_adagrad", {}, 2000, "ok", "87 MiB for its shards, and 260 MiB for standby"),
        ("sparse_adam", {}, 1100, "warning", "would refuse the copies"),
        ("sparse_adam", {"checkpoint.standby_interval_step_count": 0}, 1100, "ok", "256 MiB"),
        ("sparse_adam", {"cluster.server_count": 1}, 700, "warning", "768 MiB for its shards; the"),
    ],
)
def test_memory_estimate_counts_standby_copies(
    monkeypatch, optimizer, settings, available_mib, level, text
):
    limit = memory_limit.MemoryLimit(available_mib << 20, 2000 << 20)
    for module in diagnostics, memory_limit:
        monkeypatch.setattr(module, "read_memory_limit", lambda: limit)
    table = ParameterSpec("table", (1 << 20, 64), 0, is_table=True)
    model = ModelSpec((table,), (GroupSpec(optimizer, {}),))
    finding = diagnostics.check_server_memory(create_config(settings), model)
    assert finding.level == level and text in finding.message


def test_bandwidth_that_no_server_has_is_an_error(jobs):
    settings = {"cluster.worker_count": 512, "cluster.shard_count": 1, "sync.step_deadline_ms": 100}
    job_file = jobs.write_job(create_script("model = torch.nn.Linear(1000, 1000)"), settings)
    output = run_ltps("doctor", job_file, expected_exit_code=1).stdout
    assert "error   required bandwidth per server" in output


TABLE_SCRIPT = """import torch, ltps.torch
model = torch.nn.Sequential(torch.nn.Embedding(60_000, 64, sparse=True), torch.nn.Linear(64, 1000))
with ltps.torch.Trainer(model, [torch.optim.SGD(model.parameters(), 0.1)]) as trainer:
    for ids in trainer.iterate_batches(lambda partition, _: 1000 * partition + torch.arange(1000)):
        trainer.minimize_loss(model(ids).mean())
"""


def test_traffic_estimate_counts_dense_and_table_rows(jobs):
    settings = {"cluster.worker_count": 6, "cluster.shard_count": 6, "cluster.server_count": 3}
    settings |= {"cluster.sites": ["a", "b", "c"], "job.step_count": 4}
    output = run_ltps("doctor", jobs.write_job(TABLE_SCRIPT, settings)).stdout
    assert "memory per server: about 5 MiB for its shards, and 15 MiB for standby" in output
    sizes = re.findall(r"bandwidth per ([a-z ]+):.*\((\S+) MB per step", output)
    dense_mb, rows_mb = 1016 * 256e-6, 1000 * (256 + 3) * 1e-6
    site_mb = dense_mb + 2 * rows_mb
    expected = {
        "worker": dense_mb + rows_mb,
        "server": (6 * (dense_mb + rows_mb) + 4 * site_mb) / 3,
        "site link": 2 * site_mb / 3,
    }
    assert {name: float(size) for name, size in sizes} == pytest.approx(expected, 0.01)
    assert "learned homes: 67% of a site link's traffic" in output


@pytest.mark.parametrize(
    ("p99_ms", "max_ms", "expected"),
    [(0.1, 0.2, ["1"]), (60, 69, ["99"]), (400, 455, ["650"]), (100, 3600, ["5200", "150"])],
)
def test_recommended_deadline_follows_the_longest_step(p99_ms, max_ms, expected):
    text = describe_deadline(Quantiles(p99_ms / 2, p99_ms, max_ms))
    assert re.findall(r"(\d+) covers", text) == expected


def test_doctor_and_report_recommend_one_deadline_from_logged_steps(tmp_path):
    records = list(SyntheticJob().generate_records())
    slow_record = [record for record in records if record["event"] == "step_closed"][600]
    slow_record["interval_ms"] = 400.0
    write_logs(tmp_path, records)
    expected = "sync.step_deadline_ms = 580 covers every measured step (p50 100 ms, p99 100 ms, max"

    assert expected in build_report(summarize_records(records), False).verdict.actions[0]
    output = run_ltps("doctor", "--earlier-run", tmp_path).stdout
    assert f"ok      deadline, from the logs of {tmp_path}: {expected}" in output
    run_ltps("doctor", "--earlier-run", tmp_path / "logs", expected_exit_code=2)

    config = SyntheticJob().get_config()
    job = config.job.model_copy(update={"initial_checkpoint": tmp_path / "best"})
    [finding] = diagnostics.check_deadline(config.model_copy(update={"job": job}), None, None)
    assert finding.level == "warning"
    assert expected in finding.message


def test_dry_run_deadline_covers_a_slow_batch_but_no_validation(jobs):
    setup = """
    clock = [0.0]
    time.monotonic = lambda: clock[0]
    def source(partition, step):
        clock[0] += 1.0 if step == 50 else 0.01
        return step
    """
    in_step = """
    if batch == 20:
        with torch.no_grad():
            model.eval()(torch.ones(64))
        clock[0] += 5
        model.train()(torch.ones(64))
    """
    job_file = jobs.write_job(create_script(setup, in_step), {"job.step_count": 1000})
    output = run_ltps("doctor", job_file).stdout
    assert "ok      deadline, from 99 steps of the script" in output
    assert "sync.step_deadline_ms = 1800 covers every measured step" in output


def test_file_system_errors_name_the_operation_the_path_and_the_cause(tmp_path, monkeypatch):
    def raise_unsupported(*_):
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))

    monkeypatch.setattr(fcntl, "flock", raise_unsupported)
    for function in lock_output_directory, is_job_running:
        with pytest.raises(OSError, match=f"lock {tmp_path}/lock.*flock: Function not implemented"):
            function(tmp_path)
    with pytest.raises(OSError, match=f"create the directory {tmp_path}/lock/a: Not a directory"):
        lock_output_directory(tmp_path / "lock" / "a")
