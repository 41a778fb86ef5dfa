"""Makes files and directory entries durable."""

import errno
import os
import stat
from pathlib import Path


def sync_descriptor(descriptor: int, path: Path) -> bool:
    """Call fsync on the open `path`. An OSError names the operation and `path`.

    Some file systems, such as CIFS and many FUSE drivers, do not implement it for directories.
    The result is then False, and their entries are as durable as that file system makes them.
    """
    try:
        os.fsync(descriptor)
    except OSError as error:
        is_directory = stat.S_ISDIR(os.fstat(descriptor).st_mode)
        if not (is_directory and error.errno in (errno.EINVAL, errno.ENOTSUP, errno.ENOSYS)):
            raise OSError(error.errno, f"fsync failed: {error.strerror}", str(path)) from None
        return False
    return True


def sync_path(path: Path) -> bool:
    """Make a file's content, or a directory's entries, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return sync_descriptor(descriptor, path)
    finally:
        os.close(descriptor)
