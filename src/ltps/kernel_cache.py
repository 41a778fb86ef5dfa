"""Tells Numba where ltps's compiled kernels are cached, and when they are stale.

Numba checks only a kernel's own source file, although it compiles in the functions that the kernel
calls and the constants that it reads. Here a digest of all of them is part of the cache file's
name, and so is the compiler's target, because Numba's index of targets is written without a lock.
This applies to every `njit(cache=True)` in the package and to no function outside it.
"""

import ast
import atexit
import builtins
import dis
import enum
import functools
import hashlib
import os
import re
import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, Self

from ltps.import_hooks import call_after_import

_PACKAGE_DIRECTORY = Path(__file__).parent
_CACHING_MODULE = "numba.core.caching"
_NUMBA_IMPORT = re.compile(rb"^(from|import) numba\b", re.MULTILINE)


def _is_own_module(name: object) -> bool:
    return str(name).partition(".")[0] == __package__


@functools.cache
def _read_source(module_name: str) -> bytes:
    path = _PACKAGE_DIRECTORY.parent.joinpath(*module_name.split(".")).with_suffix(".py")
    return path.read_bytes() if path.is_file() else b""


@functools.cache
def _list_numba_imports(module_name: str) -> list[str]:
    """Return the imported modules that use Numba: they may supply options, types or overloads."""
    names = [
        name
        for node in ast.parse(_read_source(module_name)).body
        if isinstance(node, ast.ImportFrom) and node.module and _is_own_module(node.module)
        for name in (node.module, *(f"{node.module}.{alias.name}" for alias in node.names))
    ]
    return [name for name in names if _NUMBA_IMPORT.search(_read_source(name))]


@functools.cache
def _list_names(code: CodeType) -> tuple[list[str], list[str]]:
    """Return the globals that `code` and its nested functions load, and all their names."""
    loads = [item.argval for item in dis.get_instructions(code) if item.opname == "LOAD_GLOBAL"]
    names = list(code.co_names)
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            nested_loads, nested_names = _list_names(constant)
            loads += nested_loads
            names += nested_names
    return list(dict.fromkeys(loads)), names


class _DependencyWalker:
    """Yields the bytes that determine a kernel's machine code, in a reproducible order."""

    def __init__(self) -> None:
        self._visited: set[str | FunctionType] = set()

    def walk_function(self, function: FunctionType) -> Iterator[bytes]:
        if function in self._visited:
            return
        self._visited.add(function)
        yield from self._walk_module(function.__module__)
        loads, names = _list_names(function.__code__)
        values = [cell.cell_contents for cell in function.__closure__ or ()]
        for name in loads:
            if name in function.__globals__:
                values.append(function.__globals__[name])
            elif not hasattr(builtins, name) and name != function.__name__:
                # It is defined after the kernel, so it may depend on any module.
                yield from map(Path.read_bytes, sorted(_PACKAGE_DIRECTORY.rglob("*.py")))
        yield from self._walk_value((*values, function.__defaults__), names)

    def _walk_module(self, name: str) -> Iterator[bytes]:
        if name not in self._visited:
            self._visited.add(name)
            yield _read_source(name)
            for imported_name in _list_numba_imports(name):
                yield from self._walk_module(imported_name)

    def _walk_value(self, value: Any, attribute_names: list[str]) -> Iterator[bytes]:
        value = getattr(value, "py_func", value)
        if isinstance(value, tuple):
            yield repr(getattr(value, "_fields", len(value))).encode()
            for item in value:
                yield from self._walk_value(item, attribute_names)
        elif isinstance(value, ModuleType):
            yield value.__name__.encode()
            if _is_own_module(value.__name__):
                attributes = tuple(vars(value).get(name) for name in attribute_names)
                yield from self._walk_value(attributes, attribute_names)
        elif isinstance(value, FunctionType | type):
            yield f"{value.__module__}.{value.__qualname__}".encode()
            if isinstance(value, enum.EnumType):
                yield repr(list(value)).encode()
            elif isinstance(value, FunctionType) and _is_own_module(value.__module__):
                yield from self.walk_function(value)
            elif _is_own_module(value.__module__):
                yield from self._walk_module(value.__module__)
        elif hasattr(value, "tobytes"):  # The repr of a large array is abbreviated.
            yield f"{value.dtype}{value.shape}".encode() + value.tobytes()
        else:
            yield re.sub(r" at 0x\w+", "", repr(value)).encode()


@functools.cache
def _describe_target() -> bytes:
    """Return Numba's version, and the CPU model and features that it compiles for."""
    import numba
    from numba.core.registry import cpu_target

    return repr((numba.__version__, cpu_target.target_context.codegen().magic_tuple())).encode()


def compute_kernel_digest(function: FunctionType) -> str:
    parts = _describe_target(), *_DependencyWalker().walk_function(function)
    return hashlib.sha256(b"\0".join(parts)).hexdigest()[:16]


class _KernelLocator:
    """A Numba cache locator that wraps the one that Numba would have selected."""

    def __init__(self, function: FunctionType, locator: Any) -> None:
        self._locator = locator
        self._digest = compute_kernel_digest(function)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._locator, name)

    def get_source_stamp(self) -> str:
        return self._digest

    def get_disambiguator(self) -> str:
        return f"{self._locator.get_disambiguator()}-{self._digest}"

    @classmethod
    def from_function(cls, function: FunctionType, source_path: str) -> Self | None:
        if not _is_own_module(function.__module__):
            return None
        if (locator := cls._find_writable(function, source_path)) is None:
            _create_temporary_cache()
        return locator or cls._find_writable(function, source_path)

    @classmethod
    def _find_writable(cls, function: FunctionType, source_path: str) -> Self | None:
        for other_class in sys.modules[_CACHING_MODULE].CacheImpl._locator_classes:
            if other_class is not cls and (
                base := other_class.from_function(function, source_path)
            ):
                locator = cls(function, base)
                locator._copy_installed_files(Path(source_path).with_name("__pycache__"))
                return locator
        return None

    def _copy_installed_files(self, installed_directory: Path) -> None:
        """Numba reads only a directory that it can write, which a read-only installation is not."""
        directory = Path(self.get_cache_path())
        if directory == installed_directory:
            return
        # The index (.nbi) sorts after its data files (.1.nbc), and makes them visible.
        for path in sorted(installed_directory.glob(f"*-{self.get_disambiguator()}.*.nb[ci]")):
            if not (directory / path.name).exists() and os.access(path, os.R_OK):
                temporary_path = directory / f"{os.urandom(8).hex()}.tmp"
                shutil.copyfile(path, temporary_path)
                temporary_path.replace(directory / path.name)


def _create_temporary_cache() -> None:
    # The cache holds executable code, so a predictable path in /tmp would be unsafe.
    directory = os.environ["NUMBA_CACHE_DIR"] = tempfile.mkdtemp(prefix="ltps-kernels-")
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    sys.modules["numba.core.config"].reload_config()


def _register_locator() -> None:
    from ltps import kernel_workers

    caching = sys.modules[_CACHING_MODULE]
    caching.CacheImpl._locator_classes.insert(0, _KernelLocator)
    load_overload = caching.Cache.load_overload

    def load_intact(cache: Any, *arguments: Any) -> Any:
        """Numba does not sync its files, so a power loss can truncate them."""
        try:
            return load_overload(cache, *arguments)
        except Exception:  # Unpickling damaged data can raise any exception.
            cache.flush()
            return None

    def load_or_compile(cache: Any, *arguments: Any) -> Any:
        if not isinstance(cache._impl.locator, _KernelLocator):
            return load_overload(cache, *arguments)
        result = load_intact(cache, *arguments)
        is_worker = kernel_workers.DIRECTORY_VARIABLE in os.environ
        if result is None and not is_worker and kernel_workers.needs_most_kernels():
            kernel_workers.run_workers()
            return load_intact(cache, *arguments)
        return result

    caching.Cache.load_overload = load_or_compile


def install_kernel_locator() -> None:
    """Register the locator once Numba is imported, which must follow the set-up of threads."""
    call_after_import(_CACHING_MODULE, _register_locator)
