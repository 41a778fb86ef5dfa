"""Runs a user's script in a forked process as `python SCRIPT ARGUMENTS` would."""

import atexit
import contextlib
import gc
import io
import runpy
import sys
import threading
import traceback
from collections.abc import Sequence
from pathlib import Path

import numpy as np

_MAX_DESCRIPTION_LENGTH = 300


def run_script(path: Path, arguments: Sequence[str]) -> BaseException | None:
    """Return the exception that ended the script, or None if it succeeded."""
    sys.argv = [str(path), *arguments]
    sys.path.insert(0, str(path.resolve().parent))
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    # Forked processes would otherwise all draw the same random numbers.
    np.random.seed()
    if torch := sys.modules.get("torch"):
        torch.default_generator.seed()
    try:
        runpy.run_path(str(path), run_name="__main__")
    except BaseException as error:
        if isinstance(error, SystemExit) and not error.code:
            return None
        frames = error.__traceback__
        while frames and frames.tb_frame.f_code.co_filename != str(path):
            frames = frames.tb_next
        return error.with_traceback(frames)
    return None


def describe_exception(error: BaseException) -> str:
    """Return one line with the type and message of `error`, and its location in the script."""
    message = str(error).partition("\n")[0][:_MAX_DESCRIPTION_LENGTH]
    frames = traceback.extract_tb(error.__traceback__)
    frames_in_script = [frame for frame in frames if frame.filename == frames[0].filename]
    description = f"{type(error).__name__}: {message}".encode(errors="replace").decode()
    for frame in frames_in_script[-1:]:
        description += f" ({Path(frame.filename).name}, line {frame.lineno})"
    return description


def finalize_script() -> None:
    """Do what the interpreter does at exit, since a forked process ends with `os._exit`."""
    threading._shutdown()  # type: ignore[attr-defined]
    atexit._run_exitfuncs()
    for value in gc.get_objects():
        if type(value) in (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom):
            with contextlib.suppress(OSError, ValueError):
                value.flush()
