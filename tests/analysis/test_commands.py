"""`ltps status`, `report --json` and `verify`, and the monitor, on synthetic logs."""

import io
import json
import shutil
import socket
from pathlib import Path

import msgspec
import numpy as np
import pytest
from rich.console import Console

from ltps.analysis.monitor import JobMonitor
from ltps.analysis.report import BestCheckpointReport, build_report
from ltps.analysis.series import DurationHistogram
from ltps.analysis.status import read_status
from ltps.analysis.summary import JobSummary
from ltps.analysis.summary_file import SUMMARY_FILE_NAME, load_summary, read_saved_summary
from ltps.config.schema import MetricsSection
from ltps.logs.control_events import JobEnded
from tests.analysis.synthetic_job import (
    SyntheticJob,
    create_loss_matrix,
    summarize_records,
    write_logs,
)
from tests.support.jobs import run_ltps

BIASED_LOSS = create_loss_matrix(0.02, 0.11, slice(8, 12), 2)


def create_console(**options) -> Console:
    return Console(file=io.StringIO(), width=200, **options)


def test_report_json_has_the_documented_fields(tmp_path):
    records = list(SyntheticJob(get_loss=lambda step: BIASED_LOSS).generate_records())
    for record in records:
        if record["event"] == "step_closed" and record["step"] == 50:
            record["interval_ms"] = 250.0
    write_logs(tmp_path, records)
    report = json.loads(run_ltps("report", tmp_path, "--json").stdout)
    assert (report["step_count"], report["saved_step"]) == (200, 200)
    assert report["step_time_ms"]["p50"] == pytest.approx(100, rel=0.005)
    assert report["step_time_ms"]["max"] == 250
    assert (report["deadline_miss_count"], report["delayed_step_count"]) == (1, 0)
    assert report["gradient_retransmit_fraction"] == 0
    assert report["inter_site_bytes_per_step"] == 6 * 2 * 1000
    assert report["degraded_links"] == []
    fractions = [shard["missing_fraction"] for shard in report["shards"]]
    assert fractions == pytest.approx([0.02, 0.02, 0.05, 0.02, 0.02, 0.02], abs=0.003)
    assert report["verdict"]["level"] == "failed"
    assert "promise 3 (Deadline) was violated" in report["verdict"]["problems"][0]
    assert run_ltps("report", tmp_path).stdout.startswith("failed: Finished 200 steps")


@pytest.mark.parametrize("has_summary", [True, False])
def test_output_directory_of_the_first_release_gives_the_same_report(tmp_path, has_summary):
    directory = shutil.copytree(Path(__file__).with_name("first_release"), tmp_path / "output")
    assert read_saved_summary(directory).get_step() == 6
    if not has_summary:
        (directory / SUMMARY_FILE_NAME).unlink()
    run_ltps("verify", directory)
    report = json.loads(run_ltps("report", directory, "--json").stdout)
    for key, expected in json.loads((directory / "report.json").read_text()).items():
        if key == "verdict":
            assert report[key].items() >= expected.items()
        else:
            assert report[key] == (pytest.approx(expected) if "step_time" in key else expected)
    assert [site["trained_count"] for site in report["site_batches"]] == [6, 6]


def test_report_names_the_best_checkpoint(tmp_path):
    write_logs(tmp_path, SyntheticJob(step_count=40).generate_records())
    (tmp_path / "best").mkdir()
    (tmp_path / "best" / "metrics.json").write_text('{"step": 20, "metrics": {"ndcg": 0.5}}')
    best = json.loads(run_ltps("report", tmp_path, "--json").stdout)["best_checkpoint"]
    assert best == {"step": 20, "metrics": {"ndcg": 0.5}, "path": str(tmp_path / "best")}
    run_ltps("report", tmp_path)
    assert "step 20 (ndcg 0.5)" in (tmp_path / "report.html").read_text()


@pytest.mark.parametrize(
    ("settings", "best_step", "level", "expected_problem"),
    [
        ({"best_threshold": 0.4}, 40, "good", ""),
        ({"best_threshold": 0.5}, 40, "failed", "the best ndcg is 0.444444, at step 40"),
        ({"best_mode": "min", "best_threshold": 0.2}, 20, "failed", "the best ndcg is 0.285714"),
        ({"best_mode": "min", "best_threshold": 0}, 0, "warning", "step 40 misses it"),
        ({}, 20, "warning", "step 40 had the best ndcg (0.4444), but is not the best checkpoint"),
        ({"best_metric": "NDCG"}, None, "warning", "never reported: the job logged only ndcg"),
        ({"best_metric": "NDCG", "best_threshold": 0}, None, "failed", "none has a finite NDCG"),
    ],
)
def test_verdict_on_the_best_checkpoint(settings, best_step, level, expected_problem):
    summary = summarize_records(SyntheticJob(step_count=40).generate_records())
    summary.config["checkpoint"] |= {"best_metric": "ndcg", "best_mode": "max"} | settings
    best = None
    if best_step is not None:
        best = BestCheckpointReport(best_step, {"ndcg": best_step / (best_step + 50)}, "best")
    verdict = build_report(summary, False, best=best).verdict
    assert verdict.level == level
    assert expected_problem in " ".join(verdict.problems)


def test_job_that_failed_without_a_checkpoint_does_not_blame_the_threshold():
    summary = summarize_records(SyntheticJob(step_count=1).generate_records())
    summary.config["checkpoint"] |= {"best_metric": "ndcg", "best_mode": "max", "best_threshold": 1}
    summary.saved_step, summary.ended = None, JobEnded(1, "nothing was trained", None)
    verdict = build_report(summary, False).verdict
    assert verdict.level == "failed"
    assert "best_threshold" not in " ".join(verdict.problems)


def test_preempted_job_may_yet_reach_the_threshold():
    summary = summarize_records(SyntheticJob(step_count=40).generate_records())
    summary.config["checkpoint"] |= {"best_metric": "ndcg", "best_mode": "max", "best_threshold": 1}
    summary.ended = JobEnded(143, "received SIGTERM", 40)
    best = BestCheckpointReport(40, {"ndcg": 40 / 90}, "best")
    verdict = build_report(summary, False, best=best).verdict
    assert (verdict.title, verdict.problems) == ("Warning: the job stopped before its end", [])


def test_status_lists_the_nodes(tmp_path):
    write_logs(tmp_path, SyntheticJob(step_count=40).generate_records())
    status = json.loads(run_ltps("status", tmp_path, "--json").stdout)
    assert (status["state"], status["step"], status["saved_step"]) == ("finished", 40, 40)
    assert len(status["nodes"]) == 19
    expected = {"role": "server", "index": 5, "site": "c", "pid": 1006}
    assert status["nodes"][6].items() >= (expected | {"data_directory": "/data/server:5"}).items()
    assert "step 40/40" in run_ltps("status", tmp_path).stdout


@pytest.mark.parametrize("command", ["status", "report", "verify"])
def test_directory_without_logs_is_a_one_line_error(tmp_path, command):
    result = run_ltps(command, tmp_path, expected_exit_code=2)
    (line,) = result.stderr.splitlines()
    assert line.startswith(f"error: {tmp_path} contains no event logs")


def test_verify_exit_codes(tmp_path):
    records = list(SyntheticJob(step_count=20).generate_records())
    write_logs(tmp_path / "correct", records)
    run_ltps("verify", tmp_path / "correct", expected_exit_code=0)
    write_logs(tmp_path / "no_steps", [r for r in records if r["node"] == "coordinator:0"])
    run_ltps("verify", tmp_path / "no_steps", expected_exit_code=2)
    next(r for r in records if r["event"] == "step_closed")["summed_chunk_count"] += 1
    write_logs(tmp_path / "violated", records)
    result = run_ltps("verify", tmp_path / "violated", expected_exit_code=1)
    assert "1. At most once: violated" in result.stdout


def test_verify_checks_all_checkpoints_of_a_rotated_log(tmp_path):
    records = list(SyntheticJob(worker_count=1, shard_count=2, step_count=6000).generate_records())
    for start in range(0, len(records), 1000):
        write_logs(tmp_path, records[start : start + 1000], max_bytes=120_000)
    result = json.loads(run_ltps("verify", tmp_path, "--json").stdout)
    assert "rotated away" in result["gaps"][0]
    assert result["promises"][3]["checked_event_count"] == 300
    assert 0 < result["promises"][4]["checked_event_count"] < 12_000


@pytest.mark.parametrize("is_terminal", [False, True])
def test_monitor_reports_progress_warnings_and_the_final_summary(tmp_path, is_terminal):
    job = SyntheticJob(get_loss=lambda step: BIASED_LOSS, metric_name="[red]ndcg")
    records = list(job.generate_records())
    console = create_console(force_terminal=is_terminal, _environ={"TERM": "xterm"})
    monitor = JobMonitor(job.get_config(), tmp_path, console)
    assert read_status(tmp_path).state == "starting"

    write_logs(tmp_path, [record for record in records if record["monotonic"] < 11.05])
    monitor.poll()
    status = json.loads((tmp_path / "status.json").read_text())
    assert (status["state"], status["step"], status["saved_step"]) == ("running", 110, 100)
    assert status["projected_finish_time"] - status["time"] == pytest.approx(9.0)
    assert status["worst_links"][0]["destination"] == "server:2"
    live_output = console.file.getvalue()
    assert "step 110/200" in live_output
    assert "warning: site:c -> server:2 delivered only" in live_output

    write_logs(tmp_path, records)
    monitor.close()
    final_output = console.file.getvalue().removeprefix(live_output)
    for text in (
        "Finished 200 steps",
        "Held-out [red]ndcg",
        "0.8 at step 200",
        "p99 100.0 ms",
        "shard 2: 5.",
        "site:c ->",
    ):
        assert text in final_output


def test_escape_sequences_in_logged_text_do_not_reach_the_terminal(tmp_path):
    text = "x\x1b]0;title\x07\x9b2J\r\u202ey"
    loss = create_loss_matrix(0.02, 0.3, slice(8, 12), 2)
    job = SyntheticJob(
        step_count=60,
        sites=("a", "b", text),
        metric_name=text,
        get_loss=lambda _: loss,
        loss_limit=0.125,
    )
    records = list(job.generate_records())
    ended = next(record for record in records if record["event"] == "job_ended")
    ended.update(exit_code=1, reason=text)
    records[-1] = {"reason": text, "traceback": text} | records[-1] | {"event": "script_failed"}
    records[-2] = {"message": f"notice\n{text}"} | records[-2] | {"event": "model_notice"}
    console, outputs = create_console(), []
    monitor = JobMonitor(
        job.get_config(), tmp_path, console, lambda _, trace: outputs.append(trace)
    )
    write_logs(tmp_path, records)
    monitor.poll()
    monitor.close()
    outputs.append(console.file.getvalue())
    assert outputs[-1].count("notice\n") == 1
    for command in ("status", "report", "verify"):
        for options in ((), ("--json",)):
            outputs.append(run_ltps(command, tmp_path, *options, expected_exit_code=None).stdout)
    for output in outputs:
        assert "]0;title" in output and output.replace("\n", "").isprintable()
    assert json.loads(outputs[3])["reason"] == text


def test_monitor_of_a_rerun_does_not_show_the_previous_processes(tmp_path):
    job = SyntheticJob(step_count=20)
    write_logs(tmp_path, job.generate_records())
    monitor = JobMonitor(job.get_config(), tmp_path, create_console())
    status = json.loads((tmp_path / "status.json").read_text())
    monitor.close()
    assert (status["state"], status["saved_step"], status["nodes"]) == ("starting", 20, [])


def test_monitor_warns_and_continues_when_its_outputs_fail(tmp_path):
    job, console = SyntheticJob(step_count=20), create_console()
    (tmp_path / "status.json").mkdir()
    (tmp_path / "tensorboard").touch()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        metrics = MetricsSection(port=listener.getsockname()[1])
        config = job.get_config().model_copy(update={"metrics": metrics})
        monitor = JobMonitor(config, tmp_path, console)
    write_logs(tmp_path, job.generate_records())
    monitor.poll()
    monitor.close()
    output = console.file.getvalue()
    for action in ("write status.json", "write TensorBoard scalars", "serve metrics"):
        assert output.count(f"cannot {action}") == 1
    assert "Finished 20 steps" in output


def test_report_covers_history_that_rotation_removed(tmp_path):
    job = SyntheticJob(get_loss=lambda step: BIASED_LOSS if step < 100 else 0.02)
    records = list(job.generate_records())
    monitor = JobMonitor(job.get_config(), tmp_path, create_console())
    write_logs(tmp_path, records[: len(records) * 3 // 4])
    monitor.close()
    shutil.rmtree(tmp_path / "logs")
    write_logs(tmp_path, records[len(records) // 2 :])
    report = build_report(load_summary(tmp_path), is_alive=False)
    assert report == build_report(summarize_records(records), is_alive=False)
    assert [finding.subject for finding in report.bias_findings] == ["site:c -> server:2"]


def test_corrupt_summary_file_is_rebuilt_from_the_logs(tmp_path):
    write_logs(tmp_path, SyntheticJob(step_count=20).generate_records())
    (tmp_path / SUMMARY_FILE_NAME).write_bytes(b"\x85\xa3")
    assert load_summary(tmp_path).get_step() == 20


def test_report_does_not_depend_on_the_order_of_logs():
    records = list(SyntheticJob(step_count=700, worker_count=3).generate_records())
    reordered = sorted(records, key=lambda record: record["incarnation"])
    reports = [
        build_report(summarize_records(order), is_alive=False) for order in (records, reordered)
    ]
    assert reports[0] == reports[1]


def build_burst_report(step_count: int, server_count: int, first_step: int, stop_step: int):
    records = list(SyntheticJob(step_count=step_count, worker_count=3).generate_records())
    tags = {first_step: "link_degraded", stop_step: "link_recovered"}
    for record in records:
        is_closed_step = record["event"] == "step_closed"
        if is_closed_step and record["shard"] < server_count and record["step"] in tags:
            record.update(event=tags[record["step"]], loss_fraction=0.2)
            record.update(source="site:a", destination=record["node"])
    return build_report(summarize_records(records), is_alive=False)


@pytest.mark.parametrize(("first_step", "expected_level"), [(90, "good"), (50, "warning")])
def test_link_that_is_degraded_at_the_last_step_warns_unless_briefly(first_step, expected_level):
    verdict = build_burst_report(100, 1, first_step, stop_step=100).verdict
    assert verdict.level == expected_level
    (message,) = verdict.problems + verdict.notes
    assert "link site:a -> server:0" in message


@pytest.mark.parametrize(
    ("server_count", "stop_step", "expected_level", "expected_text"),
    [
        (6, 50, "good", "6 links exceeded the loss limit for up to 2.9 s"),
        (1, 50, "good", "link site:a -> server:0 (shard 0) exceeded the loss limit, first at"),
        (1, 380, "warning", "link site:a -> server:0 (shard 0) exceeded the loss limit for 36 s"),
    ],
)
def test_only_a_persistently_degraded_link_lowers_the_verdict(
    server_count, stop_step, expected_level, expected_text
):
    report = build_burst_report(400, server_count, 20, stop_step)
    assert (len(report.degraded_links), report.verdict.level) == (server_count, expected_level)
    (message,) = report.verdict.problems + report.verdict.notes
    assert expected_text in message


def test_killed_job_is_reported_as_interrupted(tmp_path):
    write_logs(tmp_path, [r for r in SyntheticJob().generate_records() if r["monotonic"] < 5])
    report = json.loads(run_ltps("report", tmp_path, "--json").stdout)
    assert (report["state"], report["verdict"]["level"]) == ("interrupted", "failed")


def test_summary_size_is_bounded_over_72000_steps():
    summary, sizes = JobSummary(), {}
    job = SyntheticJob(worker_count=1, shard_count=2, step_count=72_000)
    for record in job.generate_records():
        summary.observe(record)
        if record["event"] == "checkpoint_saved" and record["step"] in (18_000, 72_000):
            sizes[record["step"]] = len(msgspec.msgpack.encode(summary))
    assert sizes[72_000] < 1.25 * sizes[18_000] < 300_000


def test_histogram_quantiles_are_within_half_a_percent():
    durations = np.random.default_rng(0).lognormal(5, 1, 10_000)
    histogram = DurationHistogram()
    for duration in durations.tolist():
        histogram.add(duration)
    quantiles = histogram.get_quantiles()
    expected = np.quantile(durations, [0.5, 0.99, 1], method="inverted_cdf")
    assert [quantiles.p50, quantiles.p99, quantiles.max] == pytest.approx(expected, rel=0.005)
