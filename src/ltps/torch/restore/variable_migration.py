"""Loads the variables of a worker state of release 0.4, which saved them by their dotted names."""

import ast
import contextlib
import re
import sys
from types import FrameType
from typing import Any

from torch import Tensor, nn

from ltps.tensors.model import get_plain_name
from ltps.torch.restore.object_kinds import ABSENT, Kind, get_kind, read_members, write_member
from ltps.torch.restore.random_state import set_generator_state
from ltps.torch.restore.serialization import decode_value


def load_named_variables(
    record: Any, is_edited: bool, frames: list[FrameType], model: nn.Module
) -> set[str]:
    """Return the names that reach a step but are not loaded. `frames` start with the innermost."""
    members = (*model.named_modules(), *model.named_parameters())
    owners = {get_plain_name(name): item for name, item in members}
    for name, value in (record.settings or {}).items():
        path, _, key = name.rpartition(".")
        if path in owners:
            setattr(owners[path], key, value)
    for name, state in record.random_states.items():
        if get_kind(generator := _get_member(*_locate_name(name, frames))) is Kind.GENERATOR:
            set_generator_state(generator, state)
    saved = {} if is_edited else record.saved_values or {}
    missing = {name.partition(" ")[0] for name in record.values} - {"memory", "loop"}
    for name, (data, _) in saved.get("values", {}).items():
        owner, key = _locate_name(name.partition(" ")[0], frames)
        value, current = decode_value(data), _get_member(owner, key)
        # That release did not save what the branch of a flag changes, so the branch must run.
        if owner is not ABSENT and (value == current if type(value) in (bool, str) else True):
            _load_member(owner, key, value)
            missing.discard(name.partition(" ")[0])
    for name in missing & record.values.keys():
        current = _get_member(*_locate_name(name, frames))
        text = f"a {type(current).__name__}" if isinstance(current, nn.Module) else repr(current)
        if record.values[name] in (text, f"{current:.6g}" if type(current) is float else text):
            missing.discard(name)
    return missing


def load_results(results: dict[str, Any], frames: list[FrameType]) -> None:
    """Load what an interrupted iteration had computed, by paths such as "train.losses['main']"."""
    for path, value in results.items():
        scope, _, name = path.partition("[")[0].rpartition(".")
        keys = [name, *map(ast.literal_eval, re.findall(r"\[(-?\d+|'[^']*')\]", path))]
        for frame in frames:
            owner: Any = frame if scope == frame.f_code.co_name else ABSENT
            owner = frame.f_globals if scope == frame.f_globals.get("__name__") else owner
            for key in keys[:-1]:
                owner = _get_member(owner, key)
            if type(current := _get_member(owner, keys[-1])) is type(value):
                if isinstance(current, Tensor) and current.shape == value.shape:
                    current.data = value
                elif type(value) is not int:  # The loop has set its own counters.
                    _load_member(owner, keys[-1], value)


def _locate_name(name: str, frames: list[FrameType]) -> tuple[Any, Any]:
    first, *keys = name.split(".")
    scopes: list[Any] = [*frames, *(frame.f_globals for frame in frames), sys.modules]
    owner = next((item for item in scopes if _get_member(item, first) is not ABSENT), frames[0])
    key: Any = first
    for text in keys:
        owner, key = _get_member(owner, key), text
        if text.isdigit() and _get_member(owner, text) is ABSENT:
            key = int(text)
    return owner, key


def _get_member(owner: Any, key: Any) -> Any:
    with contextlib.suppress(LookupError, TypeError, AttributeError):
        if isinstance(owner, nn.Module):
            return getattr(owner, key)
        is_container = isinstance(owner, dict | list | tuple)
        return (owner if is_container else read_members(owner, Kind.OBJECT)).__getitem__(key)
    return ABSENT


def _load_member(owner: Any, key: Any, value: Any) -> None:
    current = _get_member(owner, key)
    if isinstance(current, list | dict) and isinstance(current, type(value)):
        current.clear()
        current.extend(value) if isinstance(current, list) else current.update(value)
    elif isinstance(current, Tensor) and isinstance(value, Tensor) and current.requires_grad:
        current.data = value
    elif isinstance(owner, nn.Module):
        setattr(owner, key, value)
    elif isinstance(owner, list):
        owner[key] = value
    elif not isinstance(owner, tuple):
        write_member(owner, key, getattr(current, "_make", lambda item: item)(value))
