"""The script's modules, and the variables of its running functions."""

import ctypes
import functools
import sys
import sysconfig
from collections.abc import Iterator
from types import CodeType, FrameType

TRANSIENT_PACKAGES = frozenset(
    "ltps tqdm rich progressbar fastprogress alive_progress loguru structlog absl tensorboard "  # noqa: SIM905
    "tensorboardX wandb mlflow neptune comet_ml clearml aim matplotlib psutil fsspec".split()
)
"""Their objects display, log or connect. Those of the resumed script stay as they are."""
_LIBRARY_PACKAGES = TRANSIENT_PACKAGES | {"torch", *sys.stdlib_module_names} - {"__main__"}


def is_library(module_name: str) -> bool:
    return module_name.partition(".")[0] in _LIBRARY_PACKAGES


@functools.cache
def is_script_module(name: str | None) -> bool:
    """Return whether it is the script or one of its own files, and not an installed package."""
    path = getattr(sys.modules.get(name or ""), "__file__", None)
    directories = sysconfig.get_path("purelib"), sysconfig.get_path("platlib")
    is_installed = not path or path.startswith(directories) or "-packages/" in path
    return name is not None and not is_library(name) and (name == "__main__" or not is_installed)


def generate_frames(outermost_code: CodeType | None) -> Iterator[FrameType]:
    """Yield the script's frames, from the innermost up to `outermost_code`."""
    frame: FrameType | None = sys._getframe()
    while frame := frame and frame.f_back:
        if not is_library(frame.f_globals.get("__name__", "")):
            yield frame
            if frame.f_code is outermost_code or frame.f_code.co_name == "<module>":
                return


def set_variable(frame: FrameType, name: str, value: object) -> None:
    frame.f_locals[name] = value
    if sys.version_info < (3, 13):  # `f_locals` is a copy.
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), ctypes.c_int(0))
