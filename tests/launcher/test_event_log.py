"""Writing, rotating, reading and shipping event logs."""

import mmap
import os
import signal

import numpy as np
import pytest

from ltps.launcher.fault_state import FaultState
from ltps.launcher.log_shipping import LogBatch, LogCollector, LogShipper
from ltps.link.transport.faults_file import FaultFile, FaultRule
from ltps.logs import event_log, line_buffer
from ltps.logs import segments as log_segments
from ltps.logs.control_events import NodeLost
from ltps.logs.event_log import EventFollower, EventWriter, complete_log, get_log_root, read_events
from ltps.logs.exchange_events import (
    GradientAccount,
    GradientDiscarded,
    StepsSkipped,
    WorkerStep,
)
from ltps.logs.line_buffer import LineBuffer
from ltps.logs.link_events import PeerUnresponsive
from ltps.logs.segments import SegmentReader, SegmentWriter
from ltps.logs.training_events import MetricsLogged
from tests.support.jobs import wait_until

LOG_NAME = "worker-0a"
UNLIMITED_BYTES = 2**40


@pytest.fixture(autouse=True)
def use_small_segments(monkeypatch):
    monkeypatch.setattr(log_segments, "SEGMENT_BYTES", 20_000)


def append_events(directory, sequences, max_bytes=UNLIMITED_BYTES):
    """Every thousandth event is a rare one."""
    writer = SegmentWriter(get_log_root(directory) / LOG_NAME, max_bytes)
    for sequence in sequences:
        tag, padding = "worker_step" if sequence % 1000 else "node_lost", os.urandom(30).hex()
        line = f'{{"event":"{tag}","padding":"{padding}","sequence":{sequence}}}'
        writer.append_lines([line.encode()])
        writer.rotate_if_full()


def read_sequences(directory, after=None):
    return [record["sequence"] for record in read_events(directory, after)]


def test_writer_adds_metadata(tmp_path):
    writer = EventWriter(tmp_path, "worker", "zürich")
    writer.emit(MetricsLogged(np.int64(3), "training", {"loss": float("nan")}))
    writer.set_node_name("worker:1")
    writer.emit(NodeLost("server:0", "line one\nline two"))
    writer.flush()
    first, second = read_events(tmp_path)
    assert (first["step"], first["values"], first["node"]) == (3, {"loss": None}, "worker")
    assert (second["node"], second["site"], second["sequence"]) == ("worker:1", "zürich", 1)
    writer.close()
    assert list(read_events(tmp_path))[-1]["event"] == "log_closed"


@pytest.mark.parametrize(
    "event",
    [
        NodeLost("server:0", "killed"),
        GradientDiscarded(1, 0, 47, "expired", 2, {}),
        StepsSkipped(1, 47, 2),
        WorkerStep(1, 47, 2, None, 0, 47, None, GradientAccount()),
    ],
)
def test_rare_events_and_lost_data_are_written_before_the_interval(tmp_path, monkeypatch, event):
    monkeypatch.setattr(event_log, "FLUSH_INTERVAL_S", 3600)
    writer = EventWriter(tmp_path, "worker:3", "a")
    writer.emit(event)
    assert wait_until(lambda: read_sequences(tmp_path), 60) == [0]
    writer.close()


@pytest.mark.parametrize("seed", range(5))
def test_lines_of_a_process_that_is_killed_at_any_time_are_recovered(tmp_path, seed):
    buffer, emitted_count = LineBuffer(), memoryview(mmap.mmap(-1, 8)).cast("q")
    if not (pid := os.fork()):
        try:
            writer = EventWriter(tmp_path, "worker:3", "a", buffer=buffer)
            for step in range(100_000):
                writer.emit(StepsSkipped(1, step, 1))
                emitted_count[0] = step + 1
        finally:
            os._exit(0)
    wait_until(lambda: emitted_count[0] > 1000 * seed)
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
    name, lines = buffer.recover_lines()
    complete_log(get_log_root(tmp_path) / name, lines, UNLIMITED_BYTES, was_stopped=True)
    *records, last = read_events(tmp_path)
    assert len(records) >= emitted_count[0]
    assert [record["sequence"] for record in (*records, last)] == list(range(len(records) + 1))
    assert (last["event"], last["node"]) == ("process_stopped", "worker:3")
    assert buffer.recover_lines() == ("", [])


def test_full_buffer_drops_per_step_events_before_lost_data(tmp_path, monkeypatch):
    monkeypatch.setattr(line_buffer, "HALF_BYTES", 10_000)
    monkeypatch.setattr(EventWriter, "_flush_periodically", lambda _: None)
    writer = EventWriter(tmp_path, "server:0", "a")
    for _ in range(1000):
        writer.emit(PeerUnresponsive("server:1", 100))
    writer.emit(GradientDiscarded(1, 0, 47, "expired", 2, {}))
    writer.close()
    *early_sequences, discard_sequence, _ = read_sequences(tmp_path)
    assert len(early_sequences) < 100 and discard_sequence == 1000


def test_failed_write_leaves_a_gap_and_raises_nothing(tmp_path):
    get_log_root(tmp_path).touch()
    writer = EventWriter(tmp_path, "server", "a")
    writer.emit(NodeLost("worker:0", "dropped"))
    writer.flush()
    get_log_root(tmp_path).unlink()
    writer.close()
    assert read_sequences(tmp_path) == [1]


def test_follower_returns_each_record_once_across_rotations(tmp_path):
    follower, sequences = EventFollower(tmp_path), []
    for start in range(0, 3000, 150):
        append_events(tmp_path, range(start, start + 150))
        while records := follower.poll():
            sequences += [record["sequence"] for record in records]
    assert sequences == list(range(3000))
    assert read_sequences(tmp_path, after={"0a": 1234}) == list(range(1235, 3000))


def test_size_is_bounded_and_rare_events_outlive_per_step_events(tmp_path):
    max_bytes = 1_200_000
    append_events(tmp_path, range(72_000), max_bytes)
    size = sum(path.stat().st_size for path in tmp_path.rglob("*.jsonl*"))
    assert size <= 1.25 * max_bytes + log_segments.SEGMENT_BYTES
    sequences = read_sequences(tmp_path)
    assert sequences[:3] == [0, 1000, 2000]
    assert set(sequences) >= {*range(0, 72_000, 1000), *range(60_000, 72_000)}


def test_partial_line_is_ignored_and_then_overwritten(tmp_path):
    append_events(tmp_path, range(3))
    [path] = tmp_path.rglob("*.jsonl")
    os.truncate(path, path.stat().st_size - 5)
    assert read_sequences(tmp_path) == [0, 1]
    append_events(tmp_path, range(5))
    assert read_sequences(tmp_path) == list(range(5))


def test_corrupt_segment_is_a_gap(tmp_path):
    append_events(tmp_path, range(1000))
    os.truncate(min(tmp_path.rglob("*.gz")), 100)
    sequences = read_sequences(tmp_path)
    assert sequences[0] > 0
    assert sequences == list(range(sequences[0], 1000))


def ship_logs(source, destination, batch_count, shipper_faults=None, collector_faults=None):
    """Connect a new shipper to a new collector; return the bytes sent."""
    collector = LogCollector(destination, UNLIMITED_BYTES, collector_faults or FaultState(None))
    sizes = []

    def send_batch(batch: LogBatch, now: float):
        sizes.extend(map(len, batch.logs.values()))
        shipper.handle_acknowledgment(collector.store_batch(b"host", batch, now), now)

    shipper = LogShipper(source, shipper_faults or FaultState(None), send_batch, 100.0)
    for index in range(batch_count):
        shipper.poll(100.0 + index, is_finishing=True)
    return sum(sizes)


def test_shipping_resumes_after_both_sides_restart(tmp_path):
    source, destination = tmp_path / "source", tmp_path / "destination"
    append_events(source, range(2000))
    ship_logs(source, destination, batch_count=4)
    assert 0 < len(read_sequences(destination)) < 2000
    ship_logs(source, destination, batch_count=100)
    assert list(read_events(destination)) == list(read_events(source))
    assert ship_logs(source, destination, batch_count=100) < 100


def test_shipping_distributes_fault_rules_and_their_time_origin(tmp_path):
    collector_faults = FaultState(FaultFile(rule=[FaultRule(drop=0.5)]))
    collector_faults.observe_first_step(40.0)
    shipper_faults = FaultState(None)
    ship_logs(tmp_path / "source", tmp_path / "destination", 1, shipper_faults, collector_faults)
    injector = shipper_faults.create_injector("restarted process")
    assert FaultFile.model_validate_json(shipper_faults.rules[1]).rule == [FaultRule(drop=0.5)]
    assert injector.time_origin == 40.0


def test_follower_misses_no_event_if_one_segment_exceeds_max_bytes(tmp_path):
    directory = get_log_root(tmp_path) / LOG_NAME
    writer, reader = SegmentWriter(directory, max_bytes=1000), SegmentReader(directory)
    padding, line_count = os.urandom(50_000).hex().encode(), 0
    for sequence in range(40):
        line = b'{"event":"worker_step","x":"%s","sequence":%d}' % (padding, sequence)
        writer.append_lines([line])
        writer.rotate_if_full()
        line_count += len(reader.read_lines())
    assert line_count == 40
    assert len(list(directory.iterdir())) <= 2
