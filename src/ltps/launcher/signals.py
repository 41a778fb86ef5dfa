"""Stop signals. Schedulers send them to every process of a job, but only the launcher may react."""

import os
import signal
import time
from collections.abc import Callable

from ltps.exchange.assignment import ExitCode, Outcome
from ltps.worker.child_processes import record_launcher_signal, record_stop_signal

STOP_SIGNALS = (
    signal.SIGTERM,
    signal.SIGINT,
    signal.SIGHUP,
    signal.SIGQUIT,
    signal.SIGUSR1,
    signal.SIGUSR2,
    signal.SIGXCPU,
)
DUPLICATE_INTERVAL_S = 0.1
"""A wrapper such as `timeout` forwards a signal that the process group receives as well."""


def record_stop_signals() -> list[signal.Signals]:
    """Return a list to which each stop signal that this process receives is appended."""
    received: list[signal.Signals] = []
    last_time = 0.0

    def handle_signal(number: int, _: object) -> None:
        nonlocal last_time
        record_launcher_signal()
        if time.monotonic() - last_time > DUPLICATE_INTERVAL_S:
            last_time = time.monotonic()
            received.append(signal.Signals(number))

    _set_handlers(handle_signal)
    return received


def describe_signal(number: signal.Signals) -> Outcome:
    return Outcome(ExitCode.TERMINATED, f"received {number.name}", number == signal.SIGINT)


def survive_stop_signals() -> None:
    """Keep this process and its forks running, so that the launcher can save a checkpoint."""
    # Unlike SIG_IGN and the signal mask, a handler is not inherited by an executed program.
    _set_handlers(lambda *_: record_stop_signal())


def configure_forked_process() -> None:
    """Survive stop signals, but leave the default actions to this process's own children."""

    def handle_signal(*_: object) -> None:
        record_stop_signal()
        # PyTorch's handler would raise an error in any statement, for the ended loader processes.
        signal.signal(signal.SIGCHLD, lambda *_: None)

    _set_handlers(handle_signal)
    os.register_at_fork(after_in_child=lambda: _set_handlers(signal.SIG_DFL))


def _set_handlers(handler: Callable[[int, object], None] | signal.Handlers) -> None:
    for number in STOP_SIGNALS:
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # nohup
            signal.signal(number, handler)
