"""Host ids. Each is unique, and tells the coordinator which earlier host had the same location."""

import hashlib
import os
import socket
from pathlib import Path

_RANDOM_DIGIT_COUNT = 8


def create_host_id(prefix: str, hosts_directory: Path) -> str:
    """Append a digest of the host name and `hosts_directory`, followed by random digits."""
    location = os.fsencode(f"{socket.gethostname()}:{hosts_directory.resolve()}")
    digest = hashlib.blake2b(location, digest_size=3).hexdigest()
    return f"{prefix}-{digest}{os.urandom(_RANDOM_DIGIT_COUNT // 2).hex()}"


def get_location_digest(host_id: str) -> str:
    """Return an empty string for an id of releases up to 0.3, which has only the random digits."""
    return host_id.rpartition("-")[2][:-_RANDOM_DIGIT_COUNT]
