"""The script's modules, and the variables and pending operands of its running functions."""

import ctypes
import dis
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
_FRAMEWORKS = ("lightning", "pytorch_lightning", "transformers", "accelerate")
_FRAMEWORK_ENTRY_POINTS = ("Trainer.fit", "Trainer.train")
"""An integration restores a framework's loop from the objects that these functions reach."""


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
        name = frame.f_globals.get("__name__", "")
        is_framework = name.partition(".")[0] in _FRAMEWORKS
        is_inner = is_framework and frame.f_code.co_qualname not in _FRAMEWORK_ENTRY_POINTS
        if not (is_library(name) or is_inner):
            yield frame
            if frame.f_code is outermost_code or frame.f_code.co_name == "<module>":
                return


def set_variable(frame: FrameType, name: str, value: object) -> None:
    frame.f_locals[name] = value
    if sys.version_info < (3, 13):  # `f_locals` is a copy.
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), ctypes.c_int(0))


def list_loop_body(frame: FrameType) -> list[dis.Instruction]:
    """Return the instructions of the `for` loop whose next item `frame` awaits, if there is one."""
    first, *later = _list_instructions(frame)[1]
    is_loop = first.opname == "FOR_ITER"
    return [item for item in later if item.offset < first.argval] if is_loop else []


def is_in_comprehension(frame: FrameType) -> bool:
    """Return whether `frame` collects its loop's results in an object that no variable holds."""
    names = [item.opname for item in list_loop_body(frame) if item.opname != "EXTENDED_ARG"]
    return not {"LIST_APPEND", "SET_ADD", "MAP_ADD"}.isdisjoint(names[-2:])


def find_pending_operand(frame: FrameType) -> str | None:
    """Return `total` during the call in `total += call()`, which has already read that variable."""
    earlier, (call, *later) = _list_instructions(frame)
    ends = (item for item in later if item.opname.startswith(("STORE_", "POP_", "UNPACK_", "RET")))
    end = next(ends, None)
    if not (end and end.opname.startswith("STORE_") and end is not later[0] and end.positions):
        return None
    loads = [item for item in earlier if item.opname.startswith("LOAD_") and item.positions]
    loads = [item for item in loads if (item.positions.lineno or 0) >= (end.positions.lineno or 0)]  # type: ignore[union-attr]
    loads = [item for item in loads if not _is_within(item, call)]  # The call has consumed those.
    is_read = call.opname.startswith("CALL") and any(item.argval == end.argval for item in loads)
    return end.argval if is_read else None


def _is_within(inner: dis.Instruction, outer: dis.Instruction) -> bool:
    first, second = inner.positions, outer.positions
    if not (first and second) or None in (*first, *second):
        return False
    return (first.lineno, first.col_offset) >= (second.lineno, second.col_offset)


def _list_instructions(frame: FrameType) -> tuple[list[dis.Instruction], list[dis.Instruction]]:
    """Return those before the running one, and those from it on."""
    instructions = _disassemble_code(frame.f_code)
    index = sum(item.offset <= frame.f_lasti for item in instructions) - 1
    return instructions[:index], instructions[index:]


@functools.lru_cache(64)
def _disassemble_code(code: CodeType) -> list[dis.Instruction]:
    return list(dis.get_instructions(code))
