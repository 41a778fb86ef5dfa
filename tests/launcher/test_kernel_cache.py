"""Cached kernels are reused exactly while everything that was compiled into them is unchanged."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import ltps

SOURCES = {
    "constants.py": "OFFSET = 100\nUNRELATED = 1\n",
    "tables.py": "import numpy as np\nWEIGHTS = np.zeros(5000, np.int64)\nWEIGHTS[2500] = 1000\n",
    "leaf.py": (
        "from numba.extending import register_jitable\n"
        "@register_jitable\ndef scale(value):\n    return value * 2\n"
    ),
    "middle.py": (
        "from numba import njit\nfrom ltps import constants, leaf\n"
        "@njit(inline='always')\ndef shift(value):\n"
        "    return leaf.scale(value) + constants.OFFSET\n"
    ),
    "kernel.py": (
        "from numba import njit\nfrom ltps.middle import shift\nfrom ltps.tables import WEIGHTS\n"
        "@njit('i8(i8)', cache=True)\ndef compute(value):\n"
        "    return shift(value) + WEIGHTS[2500]\n"
    ),
}


@pytest.fixture
def package(tmp_path: Path) -> Path:
    """A package named ltps with one kernel, which has been compiled."""
    directory = tmp_path / "ltps"
    directory.mkdir()
    for name in "__init__.py", "kernel_cache.py":
        shutil.copy(Path(ltps.__file__).with_name(name), directory)
    for name, source in SOURCES.items():
        (directory / name).write_text(source)
    assert call_kernel(directory) == (1102, "compiled")
    return directory


def call_kernel(package: Path, first_import: str = "ltps", **environment: str) -> tuple[int, str]:
    code = (
        f"import {first_import}; from ltps.kernel import compute; "
        "print(compute(1), 'cached' if compute.stats.cache_hits else 'compiled')"
    )
    environment = os.environ | {"NUMBA_CACHE_DIR": ""} | environment
    value, origin = subprocess.check_output(
        [sys.executable, "-B", "-c", code], cwd=package.parent, env=environment, text=True
    ).split()
    return int(value), origin


def replace_text(path: Path, old: str, new: str) -> None:
    path.write_text(path.read_text().replace(old, new))


def test_kernel_is_recompiled_only_after_a_dependency_changes(package: Path) -> None:
    replace_text(package / "constants.py", "UNRELATED = 1", "UNRELATED = 2")
    assert call_kernel(package, first_import="numba") == (1102, "cached")
    replace_text(package / "leaf.py", "* 2", "* 3")
    assert call_kernel(package) == (1103, "compiled")
    replace_text(package / "constants.py", "100", "200")
    assert call_kernel(package) == (1203, "compiled")
    replace_text(package / "tables.py", "1000", "2000")
    assert call_kernel(package) == (2203, "compiled")


def test_installed_kernels_are_used_with_another_cache_directory(package: Path) -> None:
    """Numba selects another directory in the same way for a read-only installation."""
    assert call_kernel(package, NUMBA_CACHE_DIR=str(package.parent / "cache")) == (1102, "cached")


def test_second_import_compiles_no_kernel() -> None:
    code = """
from numba.core import event
with event.install_recorder("numba:compile") as recorder:
    import ltps.launcher.host
print(sorted({str(item.data["dispatcher"]) for _, item in recorder.buffer}))
"""
    outputs = [subprocess.check_output([sys.executable, "-c", code], text=True) for _ in range(2)]
    assert outputs[1].strip() == "[]"
