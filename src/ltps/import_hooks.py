"""Adapts an optional or slow module without importing it."""

import importlib.util
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any


class _ImportHook:
    def __init__(self, name: str, callback: Callable[[], None]) -> None:
        self._name = name
        self._callback = callback

    def find_spec(self, name: str, *_: object) -> ModuleSpec | None:
        if name != self._name:
            return None
        # Another thread may be iterating over the list.
        sys.meta_path = [finder for finder in sys.meta_path if finder is not self]
        spec: Any = importlib.util.find_spec(name)
        execute_module = spec.loader.exec_module

        def execute_and_call(module: ModuleType) -> None:
            execute_module(module)
            self._callback()

        spec.loader.exec_module = execute_and_call
        return spec


def call_after_import(name: str, callback: Callable[[], None]) -> None:
    """Call `callback` once the module `name` is imported, or now if it already is."""
    if name in sys.modules:
        callback()
    else:
        sys.meta_path.insert(0, _ImportHook(name, callback))
