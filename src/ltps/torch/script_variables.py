"""Finds the variables that decide the training, and that a restore has not returned to."""

import dataclasses
import sys
import traceback
import zlib
from collections import deque
from collections.abc import Callable, Iterable
from types import CodeType, FrameType
from typing import Any

import numpy as np
from torch import Tensor

from ltps.logs.table_events import ModelNotice
from ltps.torch.script_slice import AccessPath, CarriedVariable, find_carried_variables

_LIBRARY_NAMES = {"ltps", "torch", *sys.stdlib_module_names} - {"__main__"}
_SAMPLE_SIZE = 64


@dataclasses.dataclass(frozen=True)
class VariableRecord:
    """Part of the checkpoint format."""

    loop_count: int = 0
    values: dict[str, str] = dataclasses.field(default_factory=dict)
    differences: dict[str, str] = dataclasses.field(default_factory=dict)
    """A description of each variable with whose wrong value a step has been trained."""


class VariableMonitor:
    def __init__(
        self, restored_objects: Iterable[object], emit_notice: Callable[[ModelNotice], None]
    ) -> None:
        self.record = VariableRecord()
        self.outermost_code: CodeType | None = None
        """That of the Trainer's `with` block. Its callers' loops are not part of the job."""
        self._restored_ids = set(map(id, restored_objects))
        self._emit_notice = emit_notice
        self._loop_count = self._push_count = 0
        self._is_restoring = False
        self._variables: dict[str, CarriedVariable] = {}
        self._pending_differences: dict[str, tuple[str, str]] = {}
        """The saved and the actual value of each variable."""

    def begin_loop(self) -> None:
        self._loop_count += 1
        if self._loop_count == 1:
            self.observe_values()

    def load_record(self, record: VariableRecord) -> None:
        self.record, self._is_restoring, self._pending_differences = record, True, {}
        self._push_count = 0
        self._report_differences(record.differences)

    def observe_values(self, is_loop_end: bool = False) -> None:
        """Record the values, or compare them once the script is in the loop of a loaded record."""
        saved = self.record
        if self._is_restoring and self._loop_count < saved.loop_count:
            return
        values = self._read_values()
        if self._is_restoring and self._loop_count == saved.loop_count:
            self._pending_differences = {
                name: (expected, values[name])
                for name, expected in saved.values.items()
                if values.get(name, expected) != expected
                and (self._variables[name].is_used_after_loop or not is_loop_end)
                and name not in saved.differences
            }
        self.record = VariableRecord(self._loop_count, values, saved.differences)
        self._is_restoring = False

    def record_push(self) -> None:
        """Report the differences, except of variables that the script assigns in every step."""
        self._push_count += 1
        if not self._pending_differences:
            return
        values, differences = self._read_values(), {}
        for name, (expected, actual) in list(self._pending_differences.items()):
            is_assigned = values.get(name, actual) != actual
            if self._variables[name].is_cumulative or (self._push_count > 1 and not is_assigned):
                differences[name] = f"{name} was {actual} instead of {expected}"
            if is_assigned or name in differences:
                del self._pending_differences[name]
        self._report_differences(differences)
        self.record = dataclasses.replace(
            self.record, differences=self.record.differences | differences
        )

    def _report_differences(self, differences: dict[str, str]) -> None:
        if differences:
            message = (
                f"after a restore, the script's {', and '.join(sorted(differences.values()))}, "
                "which changes the training. Keep such a variable in `state`, or compute it from "
                "trainer.step_index"
            )
            self._emit_notice(ModelNotice(message, is_warning=True, may_harm_model=True))

    def _read_values(self) -> dict[str, str]:
        values: dict[str, str] = {}
        for frame, line in traceback.walk_stack(sys._getframe()):
            if frame.f_globals.get("__name__", "").partition(".")[0] in _LIBRARY_NAMES:
                continue
            for variable in find_carried_variables(frame.f_code.co_filename, line):
                name = ".".join(map(str, variable.path))
                value, modulus = self._resolve_path(frame, variable.path), variable.modulus
                if isinstance(modulus, tuple):
                    modulus = self._resolve_path(frame, modulus)
                if modulus and isinstance(value, int) and isinstance(modulus, int):
                    name, value = f"{name} % {modulus}", value % modulus
                if description := _describe_value(value):
                    values.setdefault(name, description)
                    self._variables[name] = variable
            if frame.f_code is self.outermost_code or frame.f_code.co_name == "<module>":
                break
        return values

    def _resolve_path(self, frame: FrameType, path: AccessPath) -> Any:
        """Run no code of the script. Return Ellipsis for an unknown or a restored value."""
        value = frame.f_locals.get(str(path[0]), frame.f_globals.get(str(path[0]), ...))
        for key in path[1:]:
            if id(value) in self._restored_ids:
                return ...
            if isinstance(value, list) and isinstance(key, int):
                value = dict(enumerate(value[key : key + 1], key))
            members = value if isinstance(value, dict) else getattr(value, "__dict__", {})
            value = members.get(key, ...)
        return ... if id(value) in self._restored_ids else value


def _describe_value(value: object) -> str | None:
    if type(value) is Tensor or type(value) is np.ndarray:
        try:
            items = value.reshape(-1)[:_SAMPLE_SIZE].tolist()
        except RuntimeError:  # The tensor is sparse or nested.
            return None
        if len(items) != 1:
            return f"an array with checksum {zlib.crc32(ascii(items).encode()):08x}"
        value = items[0]
    if isinstance(value, float | np.floating):
        return f"{value:.6g}"
    if isinstance(value, int | np.integer | str | None):
        return repr(value)[:_SAMPLE_SIZE]
    return f"of length {len(value)}" if isinstance(value, list | set | dict | deque) else None
