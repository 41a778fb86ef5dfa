"""A power loss keeps only what was fsynced."""

import errno
import gzip
import os
import queue
from contextlib import nullcontext
from pathlib import Path

import pytest

from ltps.checkpoint.file_system import LocalFileSystem
from ltps.file_sync import sync_path
from ltps.logs import event_log, segments
from ltps.logs.exchange_events import StepsSkipped


@pytest.fixture
def synced_contents(monkeypatch, tmp_path):
    contents = queue.Queue()

    def record_contents(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}")
        if path.resolve().is_relative_to(tmp_path):
            contents.put(path.read_bytes())

    monkeypatch.setattr(os, "fsync", record_contents)
    return contents


def test_running_process_syncs_its_log(monkeypatch, tmp_path, synced_contents):
    monkeypatch.setattr(event_log, "SYNC_INTERVAL_S", 0)
    writer = event_log.EventWriter(tmp_path, "worker:0", "a")
    writer.emit(StepsSkipped(1, 2, 3))
    assert any(b"steps_skipped" in synced_contents.get(timeout=60) for _ in range(100))
    writer.close()


def test_collected_log_is_synced_whole(tmp_path, synced_contents):
    writer = segments.SegmentWriter(event_log.get_log_root(tmp_path) / "worker-0", 1 << 30)
    lines = [b'{"text":"%s","sequence":%d}' % (b"x" * 1000, index) for index in range(1500)]
    for line in lines:
        writer.append_lines([line])
        writer.rotate_if_full()
    event_log.sync_logs(tmp_path)
    compressed, active = synced_contents.queue
    assert (gzip.decompress(compressed) + active).splitlines() == lines


@pytest.mark.parametrize(
    ("error_number", "is_directory", "is_ignored"),
    [
        (errno.EINVAL, True, True),
        (errno.ENOTSUP, True, True),
        (errno.EIO, True, False),
        (errno.EINVAL, False, False),
    ],
)
def test_only_an_unsupported_directory_sync_is_ignored(
    monkeypatch, tmp_path, error_number, is_directory, is_ignored
):
    def raise_error(descriptor):
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(os, "fsync", raise_error)
    (file_path := tmp_path / "file").touch()
    with nullcontext() if is_ignored else pytest.raises(OSError, match=f"fsync.*{tmp_path}"):
        LocalFileSystem().sync_directory(tmp_path) if is_directory else sync_path(file_path)
