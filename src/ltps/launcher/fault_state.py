"""Distributes a job's fault rules, and the time from which they count, to a host's processes."""

import contextlib
import mmap
import struct
import threading
import zlib
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from ltps.analysis.summary_file import replace_file
from ltps.link.transport.faults_file import FaultFile

if TYPE_CHECKING:
    from ltps.link.transport.faults import FaultInjector

RuleRevision = tuple[int, str]
"""A revision number and the JSON of a FaultFile."""
_RULES_FILE_NAME = "active-faults.json"
_CAPACITY_BYTES = 16 << 20
_HEADER = struct.Struct("<II")
"""The length and the CRC-32 of the state that follows."""


def write_active_faults(output_directory: Path, faults: FaultFile | None) -> None:
    path = output_directory / _RULES_FILE_NAME
    if faults is None:
        path.unlink(missing_ok=True)
    else:
        replace_file(path, faults.model_dump_json().encode())


def read_active_faults(output_directory: Path) -> str | None:
    """Return the JSON of the FaultFile in force, if any."""
    try:
        return (output_directory / _RULES_FILE_NAME).read_text(encoding="utf-8")
    except OSError:
        return None


def collect_selectors(faults: FaultFile) -> set[str]:
    return {selector for rule in faults.rule for selector in (rule.source, rule.destination)}


class FaultState:
    """Shared memory that the launcher writes and its forked processes read without a lock."""

    def __init__(self, faults: FaultFile | None) -> None:
        self._memory = mmap.mmap(-1, _CAPACITY_BYTES)
        self._write_lock = threading.Lock()
        self._seed = faults.seed if faults else 0
        self.initial_selectors = collect_selectors(faults or FaultFile())
        self._applied_checksum: int | None = None
        self._applied_rules: str | None = None
        self._file_text: str | None = None
        self.rules: RuleRevision = (1, faults.model_dump_json()) if faults else (0, "{}")
        self.time_origin: float | None = None
        """The monotonic time of the job's first step."""
        self._publish_state()

    def follow_file(self, output_directory: Path) -> None:
        """Start a new revision if `ltps faults` has changed the file, or write another host's."""
        text = read_active_faults(output_directory)
        if text and text != self._file_text:
            self._file_text = text
            self.merge_rules((self.rules[0] + 1, text))
        elif self.rules[0] and self.rules[1] != self._file_text:
            with contextlib.suppress(OSError):  # The next call repeats a failed write.
                replace_file(output_directory / _RULES_FILE_NAME, self.rules[1].encode())
                self._file_text = self.rules[1]

    def merge_rules(self, rules: RuleRevision) -> None:
        """Keep the highest revision, so that all hosts agree even with several coordinators."""
        if rules > self.rules:
            self.rules = rules
            self._publish_state()

    def get_elapsed_s(self, now: float) -> float | None:
        return None if self.time_origin is None else now - self.time_origin

    def observe_first_step(self, now: float, elapsed_s: float | None = 0.0) -> None:
        """Record that a step ran `elapsed_s` before `now`; the earliest one is the origin."""
        if elapsed_s is not None and (
            self.time_origin is None or now - elapsed_s < self.time_origin
        ):
            self.time_origin = now - elapsed_s
            self._publish_state()

    def _publish_state(self) -> None:
        with self._write_lock:
            data = msgspec.msgpack.encode((self.rules[1], self.time_origin))
            self._memory[: _HEADER.size + len(data)] = (
                _HEADER.pack(len(data), zlib.crc32(data)) + data
            )

    def create_injector(self, stream_name: str) -> "FaultInjector":
        # The import compiles kernels, which most commands do not need.
        from ltps.link.transport.faults import FaultInjector

        injector = FaultInjector(FaultFile(seed=self._seed), stream_name)
        self.update_injector(injector)
        return injector

    def update_injector(self, injector: "FaultInjector") -> None:
        """Apply the published state, unless it is unchanged or being written."""
        length, checksum = _HEADER.unpack_from(self._memory)
        if checksum == self._applied_checksum:
            return
        data = self._memory[_HEADER.size : _HEADER.size + length]
        if zlib.crc32(data) != checksum:
            return
        self._applied_checksum = checksum
        rules, injector.time_origin = msgspec.msgpack.decode(data)
        if rules != self._applied_rules:
            self._applied_rules = rules
            injector.set_rules(FaultFile.model_validate_json(rules).rule)
