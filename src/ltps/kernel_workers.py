"""Fills the kernel cache in parallel, when a process finds that a kernel is missing from it.

Kernels are compiled while their modules are imported. Each worker process imports all modules, and
skips the kernels that another worker has claimed. The workers also share the functions that kernels
call, through a temporary cache. The waiting process compiles whatever they have failed to.
"""

import contextlib
import fcntl
import functools
import importlib
import itertools
import os
import subprocess
import sys
import tempfile
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from ltps.cgroups import read_core_limit

DIRECTORY_VARIABLE = "LTPS_KERNEL_WORKER_DIRECTORY"
"""Set in a worker: its claims, locks and temporary cache."""
KERNEL_MODULES = (
    "ltps.link.transport.event_loop",
    "ltps.launcher.connection",
    "ltps.launcher.host",
)
TORCH_MODULE = "ltps.torch"
"""Together these import all kernels. The slowest kernels come first."""
MAX_WORKER_COUNT = 6
"""More would only wait for the slowest kernel, and each takes up to 500 MB."""


@contextlib.contextmanager
def _lock_file(path: Path) -> Iterator[None]:
    with path.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def needs_most_kernels() -> bool:
    """Return whether this process is importing more than a few kernels."""
    return TORCH_MODULE in sys.modules or any(name in sys.modules for name in KERNEL_MODULES)


@functools.cache
def run_workers() -> None:
    """Compile all missing kernels, at most once per process."""
    if (worker_count := min(int(read_core_limit()), MAX_WORKER_COUNT)) < 2:
        return
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        # Processes that start together take turns, and the later ones find the cache full.
        package = os.open(Path(__file__).parent, os.O_RDONLY)
        stack.callback(os.close, package)
        with contextlib.suppress(OSError):
            fcntl.flock(package, fcntl.LOCK_EX)
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="ltps-kernels-"))
        variables = {DIRECTORY_VARIABLE: directory, "PYTHONPATH": os.pathsep.join(sys.path)}
        workers = [
            stack.enter_context(
                subprocess.Popen(
                    [sys.executable, "-P", "-m", __name__],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                    env=os.environ | variables,
                )
            )
            for _ in range(worker_count)
        ]
        for worker in workers:
            worker.wait()


class _Scheduler:
    """Replaces methods of Numba's `Dispatcher`, in a worker only."""

    def __init__(self, directory: Path) -> None:
        from numba.core.dispatcher import Dispatcher

        self._directory = directory
        self._skipped: dict[Any, list[Any]] = defaultdict(list)
        """The declared signatures of the kernels that other workers have claimed."""
        self._locked_names: list[str] = []
        self._compile = Dispatcher.compile
        self._disable_compile = Dispatcher.disable_compile
        self._get_call_template = Dispatcher.get_call_template
        for name in "compile", "disable_compile", "get_call_template":
            method = functools.partialmethod(functools.partial(getattr(self, name)))
            setattr(Dispatcher, name, method)

    def compile(self, dispatcher: Any, signature: Any) -> Callable[..., Any]:
        function = dispatcher.py_func
        if not str(function.__module__).startswith(f"{__package__}."):
            return self._compile(dispatcher, signature)
        if self._locked_names:
            self._share_callee(dispatcher)
        elif dispatcher.stats.cache_path:
            try:
                (self._directory / f"{_get_name(function)}.claim").touch(exist_ok=False)
            except FileExistsError:
                self._skipped[dispatcher].append(signature)
                return lambda *arguments: self._compile_locked(dispatcher, signature)(*arguments)
        return self._compile_locked(dispatcher, signature)

    def disable_compile(self, dispatcher: Any, *arguments: Any) -> None:
        if dispatcher not in self._skipped:
            self._disable_compile(dispatcher, *arguments)

    def get_call_template(self, dispatcher: Any, *arguments: Any) -> Any:
        """A kernel calls `dispatcher`, which must have its declared signatures and no others."""
        if signatures := self._skipped.pop(dispatcher, None):
            for signature in signatures:
                self._compile_locked(dispatcher, signature)
            self._disable_compile(dispatcher)
        return self._get_call_template(dispatcher, *arguments)

    def _share_callee(self, dispatcher: Any) -> None:
        from numba.core import targetconfig

        config: Any = sys.modules["numba.core.config"]
        # A cache ignores the options that a callee inherits from its caller.
        inherits_options = (
            "_nrt" not in dispatcher.targetoptions or targetconfig.ConfigStack().top().fastmath
        )
        if not (dispatcher.stats.cache_path or inherits_options):
            previous, config.CACHE_DIR = config.CACHE_DIR, str(self._directory)
            dispatcher.enable_caching()
            config.CACHE_DIR = previous

    def _compile_locked(self, dispatcher: Any, signature: Any) -> Callable[..., Any]:
        """Wait for a worker that is compiling the same function, and then load its result."""
        name = _get_name(dispatcher.py_func)
        with contextlib.ExitStack() as stack:
            if dispatcher.stats.cache_path and name not in self._locked_names:
                stack.enter_context(_lock_file(self._directory / f"{name}.lock"))
            self._locked_names.append(name)
            stack.callback(self._locked_names.pop)
            return self._compile(dispatcher, signature)


def _get_name(function: Any) -> str:
    return f"{function.__module__}.{function.__qualname__}"


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


def _run_worker() -> None:
    from numba.core.bytecode import FunctionIdentity

    threading.Thread(target=_exit_with_parent, daemon=True).start()
    # Symbols contain these ids, and the linker merges functions with the same symbol.
    FunctionIdentity._unique_ids = itertools.count(int.from_bytes(os.urandom(6)))
    _Scheduler(Path(os.environ[DIRECTORY_VARIABLE]))
    for name in KERNEL_MODULES:
        importlib.import_module(name)
    with contextlib.suppress(FileExistsError, ImportError):  # The first idle worker.
        Path(os.environ[DIRECTORY_VARIABLE], "torch.claim").touch(exist_ok=False)
        importlib.import_module(TORCH_MODULE)
    os._exit(0)


if __name__ == "__main__":
    _run_worker()
