"""A loss-tolerant parameter server for PyTorch."""

import importlib
from types import ModuleType
from typing import TYPE_CHECKING

from ltps.kernel_cache import install_kernel_locator

if TYPE_CHECKING:
    from ltps import evaluation as evaluation
    from ltps import torch as torch

__version__ = "0.5.0"

install_kernel_locator()


def __getattr__(name: str) -> ModuleType:
    """Import the script-facing modules on first use, so that servers run without PyTorch."""
    if name in ("evaluation", "torch"):
        return importlib.import_module(f"{__name__}.{name}")
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
