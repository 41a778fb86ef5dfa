"""The embedded metadata store, for a job with one coordinator host."""

import contextlib
import fcntl
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from ltps.coordinator.metadata import MetadataError, VersionedValue

_SCHEMA = """
CREATE TABLE IF NOT EXISTS metadata (id INTEGER PRIMARY KEY, version INTEGER, value BLOB);
INSERT OR IGNORE INTO metadata VALUES (0, 0, x'');
"""


def _is_corruption(error: sqlite3.DatabaseError | UnicodeDecodeError) -> bool:
    """The statements are constant, so SQLITE_ERROR means that the stored schema is damaged."""
    names = ("SQLITE_CORRUPT", "SQLITE_NOTADB", "SQLITE_ERROR")
    return isinstance(error, UnicodeDecodeError) or error.sqlite_errorname in names


class SqliteMetadataStore:
    """The lease is a file lock: it ignores the clock, and ends as soon as its process does."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock_file: BinaryIO | None = None

    def acquire_lease(self, holder: bytes, duration_s: float) -> bool:
        if self._lock_file is None:
            with self._translate_errors(), contextlib.ExitStack() as cleanup:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                lock_file = cleanup.enter_context(open(f"{self._path}.lock", "ab"))
                try:
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    return False
                cleanup.pop_all()
                self._lock_file = lock_file
        return True

    def renew_lease(self) -> bool:
        return self._lock_file is not None

    def release_lease(self) -> None:
        if self._lock_file is not None:
            self._lock_file.close()
            self._lock_file = None

    def get_value(self) -> VersionedValue:
        [row], _ = self._execute("SELECT version, value FROM metadata")
        return VersionedValue(*row)

    def compare_and_swap(self, expected_version: int, value: bytes) -> bool:
        if self._lock_file is None:
            return False
        statement = "UPDATE metadata SET version = version + 1, value = ? WHERE version = ?"
        _, changed_row_count = self._execute(statement, value, expected_version)
        return changed_row_count == 1

    def close(self) -> None:
        self.release_lease()

    def _execute(self, statement: str, *parameters: object) -> tuple[list[tuple], int]:
        def run_transaction() -> tuple[list[tuple], int]:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with contextlib.closing(sqlite3.connect(self._path)) as connection, connection:
                connection.executescript(_SCHEMA)
                cursor = connection.execute(statement, parameters)
                return cursor.fetchall(), cursor.rowcount

        with self._translate_errors():
            try:
                return run_transaction()
            except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
                if not _is_corruption(error) or self._lock_file is None:
                    raise
            # The checkpoint stores hold the generations and manifests, so empty metadata is safe.
            self._path.replace(f"{self._path}.corrupt")
            return run_transaction()

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, sqlite3.Error, UnicodeDecodeError) as error:
            raise MetadataError(f"cannot lock, read or write {self._path}: {error}") from error
