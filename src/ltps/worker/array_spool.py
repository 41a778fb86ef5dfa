"""A copy of named arrays that keeps the large ones out of the process's memory."""

import contextlib
import functools
import shutil
import tempfile
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import IO

import numpy as np

MIN_SPOOLED_BYTES = 1 << 20
RESERVED_DISK_BYTES = 1 << 30


def _read_spare_disk_bytes() -> int:
    return shutil.disk_usage(tempfile.gettempdir()).free - RESERVED_DISK_BYTES


class ArraySpool(Mapping[str, np.ndarray]):
    """Large arrays are in an unlinked temporary file, or in memory if its disk is nearly full."""

    def __init__(self, arrays: Mapping[str, np.ndarray]) -> None:
        self._readers = {name: self._store_array(array) for name, array in arrays.items()}

    @functools.cached_property
    def _file(self) -> IO[bytes]:
        file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        weakref.finalize(self, file.close)
        return file

    def _store_array(self, array: np.ndarray) -> Callable[[], np.ndarray]:
        with contextlib.suppress(OSError):
            if MIN_SPOOLED_BYTES <= array.nbytes <= _read_spare_disk_bytes():
                offset = self._file.tell()
                array.tofile(self._file)
                return functools.partial(
                    np.memmap, self._file, array.dtype, "c", offset, array.shape
                )
        return array.copy().view

    def __getitem__(self, name: str) -> np.ndarray:
        return self._readers[name]()

    def __iter__(self) -> Iterator[str]:
        return iter(self._readers)

    def __len__(self) -> int:
        return len(self._readers)
