"""A command prefix that runs `python -m ltps ...` with faults in its stores' file operations.

Each is active while the file of its name exists in $DISK_FAULT_DIRECTORY:
- read_error: the next read of a part fails, and removes the file.
- corrupt_write: the next shard part is damaged after its checksum is computed, likewise once.
- hang: every write blocks.
- hang_shard: likewise, from the next shard part on.
- no_directory_sync: fsync of a directory is not implemented.
"""

import contextlib
import errno
import os
import runpy
import stat
import sys
import time
from pathlib import Path

from ltps.checkpoint.file_system import LocalFileSystem

read_range, rename_file, fsync = LocalFileSystem.read_range, LocalFileSystem.rename_file, os.fsync


def get_fault_path(name):
    return Path(os.environ["DISK_FAULT_DIRECTORY"], name)


def consume_fault(name):
    with contextlib.suppress(FileNotFoundError):
        get_fault_path(name).unlink()
        return True
    return False


def read_range_with_faults(self, path, offset, length):
    if path.suffix == ".safetensors" and consume_fault("read_error"):
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    return read_range(self, path, offset, length)


def rename_file_with_faults(self, source, destination):
    names = ["hang", "hang_shard"] if destination.name.startswith("shard-") else ["hang"]
    while any(get_fault_path(name).exists() for name in names):
        time.sleep(0.1)
    if destination.name.startswith("shard-") and consume_fault("corrupt_write"):
        source.write_bytes(bytes(source.stat().st_size))
    rename_file(self, source, destination)


def fsync_with_faults(descriptor):
    if stat.S_ISDIR(os.fstat(descriptor).st_mode) and get_fault_path("no_directory_sync").exists():
        raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
    fsync(descriptor)


if __name__ == "__main__":
    LocalFileSystem.read_range = read_range_with_faults
    LocalFileSystem.rename_file = rename_file_with_faults
    os.fsync = fsync_with_faults
    sys.argv = sys.argv[sys.argv.index("ltps") :]
    runpy.run_module("ltps", run_name="__main__")
