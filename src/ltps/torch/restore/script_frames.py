"""Reads and assigns the variables of the script's running functions."""

import ctypes
import sys
import traceback
from collections.abc import Iterator
from types import CodeType, FrameType
from typing import Any

from ltps.torch.restore.script_objects import is_library


def generate_frames(outermost_code: CodeType | None) -> Iterator[tuple[FrameType, int]]:
    """Yield the script's frames and their lines, from the innermost up to `outermost_code`."""
    for frame, line in traceback.walk_stack(sys._getframe()):
        if not is_library(frame.f_globals.get("__name__", "")):
            yield frame, line
            if frame.f_code is outermost_code or frame.f_code.co_name == "<module>":
                return


def get_variable(frame: FrameType, name: Any) -> Any:
    """Return Ellipsis if it is unassigned."""
    return frame.f_locals.get(name, frame.f_globals.get(name, ...))


def set_variable(frame: FrameType, name: Any, value: object) -> None:
    code = frame.f_code
    if name not in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
        frame.f_globals[name] = value
        return
    frame.f_locals[name] = value
    if sys.version_info < (3, 13):  # `f_locals` is a copy.
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), ctypes.c_int(0))
