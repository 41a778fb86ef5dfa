"""`ltps compile`."""

import importlib
import os
from importlib.util import find_spec

import typer

from ltps.kernel_workers import KERNEL_MODULES, TORCH_MODULE


def compile_kernels() -> None:
    """Compile the kernels now, instead of at the first start, as when building an image."""
    for name in (*KERNEL_MODULES, *([TORCH_MODULE] if find_spec("torch") else [])):
        importlib.import_module(name)
    cpu_name = os.environ.get("NUMBA_CPU_NAME") or "this CPU model"
    typer.echo(f"the kernels are compiled for {cpu_name}")
