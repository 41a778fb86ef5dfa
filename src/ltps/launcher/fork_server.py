"""Starts processes by forking a single-threaded template that has already imported their modules.

Children share the template's memory and start in milliseconds. None outlives the launcher: when
the launcher's socket closes the template kills all its descendants, and when the template dies
the kernel kills its children.
"""

import contextlib
import gc
import importlib
import os
import select
import signal
import socket
import sys
import traceback
from collections.abc import Callable, Sequence
from typing import ClassVar

import msgspec
import psutil

from ltps.launcher import runtime, signals
from ltps.launcher.process_messages import (
    MAX_MESSAGE_BYTES,
    ProcessExited,
    ProcessSpec,
    ReportChannel,
)

_Request = ProcessSpec | str
"""A process to start, or the name of a process to kill."""


def _flush_output() -> None:
    for stream in sys.stdout, sys.stderr:
        with contextlib.suppress(OSError, ValueError):
            stream.flush()


def _fork_process(function: Callable[[], int]) -> int:
    """Run `function` in a child that exits with its result and never returns to the caller."""
    _flush_output()
    if pid := os.fork():
        return pid
    exit_code = 1
    try:
        exit_code = function()
    except BaseException:
        traceback.print_exc()
    finally:
        _flush_output()
        os._exit(exit_code)


class ForkServer:
    """The launcher's handle to a template. Create it before the launcher starts any thread."""

    _launcher_sockets: ClassVar[list[socket.socket]] = []

    def __init__(
        self,
        run_process: Callable[[ProcessSpec], int],
        reports: ReportChannel,
        preloaded_modules: Sequence[str] = (),
    ) -> None:
        self._socket, template_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._launcher_sockets.append(self._socket)

        def run_template() -> int:
            for launcher_socket in self._launcher_sockets:
                launcher_socket.close()
            _Template(template_socket, run_process, reports).serve_requests(preloaded_modules)
            return 0

        self._pid = _fork_process(run_template)
        template_socket.close()

    def start_process(self, spec: ProcessSpec) -> None:
        self._send_request(spec)

    def kill_process(self, name: str) -> None:
        self._send_request(name)

    def _send_request(self, request: _Request) -> None:
        with contextlib.suppress(ConnectionError):  # Reported through `get_return_code`.
            self._socket.send(msgspec.msgpack.encode(request))

    def get_return_code(self) -> int | None:
        """Return None while the template runs, and a negated signal number as `Popen` does."""
        if (result := os.waitid(os.P_PID, self._pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)) is None:
            return None
        return result.si_status if result.si_code == os.CLD_EXITED else -result.si_status

    def close(self) -> None:
        """Kill all processes and wait until they have exited."""
        self._socket.close()
        os.waitpid(self._pid, 0)


class _Template:
    def __init__(
        self,
        requests: socket.socket,
        run_process: Callable[[ProcessSpec], int],
        reports: ReportChannel,
    ) -> None:
        self._requests = requests
        self._run_process = run_process
        self._reports = reports
        self._names: dict[int, str] = {}
        self._pid = os.getpid()

    def serve_requests(self, preloaded_modules: Sequence[str]) -> None:
        runtime.set_process_name("ltps-forkserver")
        runtime.become_subreaper()
        signals.survive_stop_signals()
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        gc.disable()
        for module in preloaded_modules:
            importlib.import_module(module)
        gc.freeze()  # A collection in a child would otherwise copy every shared page.
        gc.enable()

        wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
        try:
            with contextlib.suppress(ConnectionError):
                while True:
                    ready = select.select([self._requests.fileno(), wakeup_reader], [], [])[0]
                    if wakeup_reader in ready:
                        os.read(wakeup_reader, 65536)
                        self._reap_children()
                    else:
                        self._handle_request()
        finally:
            self._names.clear()
            self._kill_orphans()

    def _handle_request(self) -> None:
        if not (data := self._requests.recv(MAX_MESSAGE_BYTES)):
            raise ConnectionError("the launcher closed its socket")
        request = msgspec.msgpack.decode(data, type=_Request)
        if isinstance(request, ProcessSpec):
            self._names[_fork_process(lambda: self._run_child(request))] = request.name
            return
        for pid, name in self._names.items():
            if name == request:
                os.kill(pid, signal.SIGKILL)

    def _run_child(self, spec: ProcessSpec) -> int:
        runtime.exit_with_parent(self._pid)
        runtime.set_process_name(f"ltps-{spec.role}")
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signals.configure_forked_process()
        self._requests.close()
        return self._run_process(spec)

    def _reap_children(self) -> None:
        while self._names:
            pid, status = os.waitpid(-1, os.WNOHANG)
            if not pid:
                break
            if name := self._names.pop(pid, None):
                self._reports.send_report(ProcessExited(name, os.waitstatus_to_exitcode(status)))
        self._kill_orphans()

    def _kill_orphans(self) -> None:
        """Kill the descendants of exited children, such as DataLoader workers."""
        while pids := {child.pid for child in psutil.Process().children()} - self._names.keys():
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            for pid in pids:
                os.waitpid(pid, 0)
