"""Cached kernels are reused exactly while everything that was compiled into them is unchanged."""

import os
import platform
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import ltps
from tests.launcher.scripts import EXACT_SETTINGS, create_script
from tests.support.jobs import run_ltps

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
    for name in (
        "__init__.py",
        "kernel_cache.py",
        "kernel_workers.py",
        "cgroups.py",
        "import_hooks.py",
    ):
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


def test_cpu_models_share_no_cache_file(package: Path) -> None:
    """Two hosts that add their targets to one index at once would select the same data file."""
    assert call_kernel(package, NUMBA_CPU_NAME="generic") == (1102, "compiled")
    assert call_kernel(package) == (1102, "cached")
    index_paths, data_paths = (list(package.rglob(pattern)) for pattern in ("*.nbi", "*.1.nbc"))
    assert len(index_paths) == len(data_paths) == 2


def test_workers_call_a_kernel_that_they_skipped_with_its_declared_types(package: Path) -> None:
    workers_path = package / "kernel_workers.py"
    replace_text(workers_path, "min(int(read_core_limit()), MAX_WORKER_COUNT)", "3")
    replace_text(workers_path, "in KERNEL_MODULES", "in ['ltps.kernel']")
    (package / "kernel.py").write_text(
        "from numba import njit\n"
        "@njit('u1(u1)', cache=True)\ndef wrap(value):\n    return value\n"
        "@njit('i8(i8)', cache=True)\ndef add_first(value):\n    return wrap(value + 256)\n"
        "@njit('i8(i8)', cache=True)\ndef add_second(value):\n    return wrap(value + 513)\n"
        "@njit('i8(i8)', cache=True)\ndef compute(value):\n"
        "    return add_first(value) + add_second(value) + wrap(value + 258)\n"
    )
    assert call_kernel(package) == (1 + 2 + 3, "cached")


def test_version_is_printed_without_loading_any_kernel() -> None:
    command = [sys.executable, "-X", "importtime", "-m", "ltps", "--version"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert result.stdout == f"ltps {ltps.__version__}\n"
    assert "ltps.cli.launch" in result.stderr and "numba" not in result.stderr


RECORD_COMPILATIONS = """
import os
from ltps.launcher.runtime import configure_environment
configure_environment()
import llvmlite.binding
from numba.core import event

class Recorder(event.Listener):
    def on_start(self, item):
        if "LTPS_KERNEL_WORKER_DIRECTORY" not in os.environ or "OTHER_CPU" in os.environ:
            with open(os.environ["COMPILATIONS_PATH"], "a") as file:
                print(item.data["dispatcher"], file=file)

    def on_end(self, item):
        pass

event.register("numba:compile", Recorder())
if "OTHER_CPU" in os.environ:
    llvmlite.binding.get_host_cpu_name = lambda: os.environ["OTHER_CPU"]
    llvmlite.binding.get_host_cpu_features = llvmlite.binding.FeatureMap
"""


def test_image_compiles_in_workers_and_never_again_on_another_cpu(jobs, tmp_path, monkeypatch):
    """The commands of docs/operations.md. The job runs the kernels that the workers compiled."""
    package = tmp_path / "image" / "ltps"
    shutil.copytree(Path(ltps.__file__).parent, package, ignore=shutil.ignore_patterns("*.nb[ic]"))
    (package.parent / "sitecustomize.py").write_text(RECORD_COMPILATIONS)
    (compilations_path := tmp_path / "compilations").touch()
    monkeypatch.setenv("PYTHONPATH", str(package.parent), prepend=":")
    monkeypatch.setenv("COMPILATIONS_PATH", str(compilations_path))
    monkeypatch.setenv("NUMBA_CPU_NAME", {"x86_64": "x86-64-v3"}.get(platform.machine(), "generic"))
    monkeypatch.setenv("NUMBA_CPU_FEATURES", "")
    monkeypatch.delenv("NUMBA_CACHE_DIR", raising=False)
    run_ltps("compile")
    assert compilations_path.read_text() == "" and list(package.rglob("*.nbi"))

    environment = {"OTHER_CPU": "nehalem", "NUMBA_CACHE_DIR": str(tmp_path / "empty-cache")}
    job_file = jobs.write_job(create_script(), EXACT_SETTINGS | {"job.step_count": 20})
    job = jobs.run_job(job_file, environment=environment, faults=[{"drop": 0.1}])
    assert (job.load_model()["weight"] == 20).all()
    assert compilations_path.read_text() == ""
