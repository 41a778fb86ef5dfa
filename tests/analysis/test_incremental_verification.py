"""A verification that continues from a saved state equals one from scratch."""

import gzip
import io
import os
import pickle
import random
import shutil
import signal
import time

import psutil
import pytest
from rich.console import Console

from ltps.analysis import background_verification
from ltps.analysis.monitor import JobMonitor
from ltps.analysis.verification import Verifier, incremental, step_table, verify_records
from ltps.analysis.verification.incremental import STATE_FILE_NAME, update_state, verify_directory
from ltps.simulation import run_scenario
from ltps.simulation.generator import generate_scenario
from ltps.simulation.handover_generator import generate_handover_scenario
from tests.analysis.editable_log import EditableLog
from tests.analysis.synthetic_job import SyntheticJob, write_logs
from tests.support.jobs import run_ltps, wait_until


@pytest.fixture
def checked_events(monkeypatch):
    headers, observe_event = [], Verifier.observe_event

    def record_event(self, header, event):
        headers.append(header)
        observe_event(self, header, event)

    monkeypatch.setattr(Verifier, "observe_event", record_event)
    return headers


def create_violating_records():
    log = EditableLog()
    log.find_closed_step(10)["summed_chunk_count"] += 1
    return log.records


def write_logs_in_parts(directory, records, seed):
    """Update the state after each part. Each log, also a coordinator's, lags by a random amount."""
    generator, part_size = random.Random(seed), len(records) // 6 + 1
    incarnations = sorted({record["incarnation"] for record in records})
    for stop in range(part_size, len(records), part_size):
        stops = {name: stop - generator.choice([0, 0, 50, stop]) for name in incarnations}
        write_logs(directory, [r for i, r in enumerate(records) if i < stops[r["incarnation"]]])
        update_state(directory)
    write_logs(directory, records)


def assert_equal_results(directory, scenario, monkeypatch):
    records = run_scenario(scenario).records
    generator = random.Random(scenario.seed)
    steps = [record for record in records if record["event"] == "step_closed"]
    for record in generator.sample(steps, min(len(steps), 4)):
        record["interval_ms"] = 3000.0
        record["summed_chunk_count"] += 1
    expected = verify_records(records)
    monkeypatch.setattr(step_table, "BLOCK_STEP_COUNT", 4)
    monkeypatch.setattr(step_table, "MAX_OPEN_BLOCK_COUNT", 2)
    write_logs_in_parts(directory, records, scenario.seed)
    assert expected.violations
    assert verify_directory(directory) == expected
    assert verify_directory(directory, is_from_scratch=True) == expected


@pytest.mark.parametrize("seed", range(6))
def test_result_is_independent_of_late_logs_and_failures(tmp_path, monkeypatch, seed):
    scenario = generate_scenario(seed, seed % 2) if seed < 4 else generate_handover_scenario(seed)
    assert_equal_results(tmp_path, scenario, monkeypatch)


def test_each_event_is_checked_once(tmp_path, checked_events):
    records = create_violating_records()
    write_logs(tmp_path, records[:-100])
    update_state(tmp_path)
    write_logs(tmp_path, records)
    result = verify_directory(tmp_path)
    assert len(checked_events) == len(records)
    assert result == verify_records(records)
    assert len(result.violations) == 1


@pytest.mark.parametrize("is_recent", [True, False])
def test_steps_wait_for_a_late_coordinator_log_or_are_checked_again(
    tmp_path, checked_events, is_recent
):
    records = create_violating_records()
    for record in records if is_recent else ():
        record["time"] = time.time() + 3600
    write_logs(tmp_path, [record for record in records if record["node"] != "coordinator:0"])
    update_state(tmp_path)
    write_logs(tmp_path, records)
    result = verify_directory(tmp_path)
    assert (len(checked_events) == len(records)) == is_recent
    assert result == verify_records(records)


@pytest.mark.parametrize("remaining_count", [0, 5])
def test_state_is_ignored_if_a_log_was_removed_or_truncated(tmp_path, remaining_count):
    records = create_violating_records()
    write_logs(tmp_path, records)
    update_state(tmp_path)
    shutil.rmtree(tmp_path / "logs/server-server2")
    records = [r for r in records if r["node"] != "server:2" or r["sequence"] < remaining_count]
    write_logs(tmp_path, records)
    assert verify_directory(tmp_path) == verify_records(records)
    assert not verify_directory(tmp_path).violations


def test_state_keeps_a_violation_that_rotation_has_removed(tmp_path, monkeypatch):
    monkeypatch.setattr("ltps.logs.segments.SEGMENT_BYTES", 4096)
    records = create_violating_records()
    for start in range(0, len(records), 300):
        write_logs(tmp_path, records[start : start + 300], max_bytes=8192)
        update_state(tmp_path)
    assert verify_directory(tmp_path) == verify_records(records)
    run_ltps("verify", tmp_path, expected_exit_code=1)
    assert "rotated away" in run_ltps("verify", tmp_path, "--from-scratch").stdout


class DirectoryCreator:
    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return os.mkdir, (str(self.path),)


@pytest.mark.parametrize("damage", ["truncated", "changed", "other_version", "foreign_class"])
def test_unusable_state_is_ignored(tmp_path, checked_events, damage):
    write_logs(tmp_path, records := create_violating_records())
    update_state(tmp_path)
    data, digest = (tmp_path / STATE_FILE_NAME).read_bytes(), incremental._compute_source_digest()
    damaged_data = {
        "truncated": data[:-20],
        "changed": data[:2000] + bytes(8) + data[2008:],
        "other_version": gzip.compress(bytes(32) + gzip.decompress(data)[32:]),
        "foreign_class": gzip.compress(digest + pickle.dumps(DirectoryCreator(tmp_path / "new"))),
    }
    (tmp_path / STATE_FILE_NAME).write_bytes(damaged_data[damage])
    result = verify_directory(tmp_path)
    assert len(checked_events) == 2 * len(records)
    assert result == verify_records(records)
    assert not (tmp_path / "new").exists()


def test_monitor_updates_the_state_after_its_process_was_killed(
    tmp_path, monkeypatch, checked_events
):
    monkeypatch.setattr(background_verification, "BATCH_EVENT_COUNT", 500)
    records, output = create_violating_records(), io.StringIO()
    os.mkfifo(state_path := tmp_path / STATE_FILE_NAME)  # It blocks the first process.
    monitor = JobMonitor(SyntheticJob().get_config(), tmp_path, Console(file=output, width=200))

    def poll_until(condition):
        wait_until(lambda: monitor.poll() or condition())

    def find_checkers():
        children = set(psutil.Process().children())
        processes = (item for item in psutil.process_iter(["cmdline"]) if item in children)
        return [item for item in processes if str(tmp_path) in (item.info["cmdline"] or ())]

    write_logs(tmp_path, records[:700])
    poll_until(find_checkers)
    find_checkers()[0].send_signal(signal.SIGKILL)
    poll_until(lambda: "its process exited with code -9" in output.getvalue())
    state_path.unlink()
    write_logs(tmp_path, records)
    poll_until(state_path.exists)
    monitor.close()
    result = verify_directory(tmp_path)
    assert not checked_events
    assert result == verify_records(records)
