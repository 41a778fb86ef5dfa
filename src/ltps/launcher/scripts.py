"""Runs a user's script in a forked process as `python SCRIPT ARGUMENTS` would."""

import atexit
import contextlib
import gc
import io
import os
import re
import sys
import threading
import traceback
import types
import weakref
import zlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from ltps.import_hooks import call_after_import
from ltps.launcher.sources import SourceSnapshot
from ltps.worker.child_processes import SOURCE_CRC_VARIABLE
from ltps.worker.client import JobEndedError

_MAX_DESCRIPTION_LENGTH = 300
_TRACEBACK_END = re.compile(r"Traceback \(most recent call last\):\n(?: .*\n)+(.+)")


def set_rank_variables(index: int, count: int, local_index: int, local_count: int) -> None:
    """Set the environment variables by which torchrun identifies a worker."""
    os.environ.update(RANK=str(index), WORLD_SIZE=str(count))
    os.environ.update(LOCAL_RANK=str(local_index), LOCAL_WORLD_SIZE=str(local_count))
    call_after_import("accelerate.state", _adapt_accelerate)


def _adapt_accelerate() -> None:
    from ltps.torch.integrations.process_group import adapt_accelerate

    adapt_accelerate()


def run_script(sources: SourceSnapshot, arguments: Sequence[str]) -> BaseException | None:
    """Return the exception that ended the script, or None if it succeeded."""
    path = sources.script
    sys.argv = [str(path), *arguments]
    sources.install_importer()
    digests = sorted(sources.compute_digests().items())
    os.environ[SOURCE_CRC_VARIABLE] = str(zlib.crc32(ascii(digests).encode()))
    module = sys.modules["__main__"] = types.ModuleType("__main__")
    module.__file__ = str(path)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True, write_through=False)
    # Forked processes would otherwise all draw the same random numbers.
    np.random.seed()
    if torch := sys.modules.get("torch"):
        torch.default_generator.seed()
    try:
        exec(sources.compile_file(path), vars(module))
    except BaseException as error:
        if isinstance(error, SystemExit) and not (error.code or isinstance(error, JobEndedError)):
            return None
        frames = error.__traceback__
        while frames and frames.tb_frame.f_code.co_filename != str(path):
            frames = frames.tb_next
        return error.with_traceback(frames)
    return None


def describe_exception(error: BaseException) -> str:
    """Return one line with the type and message of `error`, and its location in the script."""
    message, _, details = str(error).partition("\n")
    # A DataLoader or a process pool puts another process's traceback into the message.
    if causes := _TRACEBACK_END.findall(details):
        message = f"{message.removesuffix('.')}: {causes[-1]}"
    message = message[:_MAX_DESCRIPTION_LENGTH]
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
    sys.modules["__main__"] = types.ModuleType("__main__")  # Releases the script's objects.
    flush_files()


def release_resources() -> None:
    """Flush the files and remove the temporary directories of a script that has not ended."""
    flush_files()
    weakref.finalize._exitfunc()  # type: ignore[attr-defined]


def flush_files() -> None:
    for value in gc.get_objects():
        if type(value) in (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom):
            with contextlib.suppress(OSError, ValueError):
                value.flush()
