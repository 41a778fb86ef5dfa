"""Stop signals. Schedulers send them to every process of a job, but only the launcher may react."""

import multiprocessing.util
import os
import signal
import sys
import threading
import time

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

_terminated_pids: set[int] = set()


def record_stop_signals() -> list[signal.Signals]:
    """Return a list to which each stop signal that this process receives is appended."""
    received: list[signal.Signals] = []
    last_time = 0.0

    def handle_signal(number: int, _: object) -> None:
        nonlocal last_time
        if time.monotonic() - last_time > DUPLICATE_INTERVAL_S:
            last_time = time.monotonic()
            received.append(signal.Signals(number))

    for number in STOP_SIGNALS:
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # nohup
            signal.signal(number, handle_signal)
    return received


def ignore_stop_signals() -> None:
    """Keep this process and its descendants running, so that the launcher can save a checkpoint."""
    for number in STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    # SIG_IGN persists across exec, where it would disable `Popen.terminate`.
    signal.signal(signal.SIGTERM, lambda *_: _terminated_pids.add(os.getpid()))


def has_ignored_sigterm() -> bool:
    return os.getpid() in _terminated_pids


def protect_child_processes() -> None:
    """Make a multiprocessing child, such as a DataLoader's, accept SIGTERM only from its parent."""
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    multiprocessing.util.register_after_fork(_start_sigterm_filter, _start_sigterm_filter)


def _start_sigterm_filter(_: object) -> None:
    # PyTorch replaces any handler in a loader process, but leaves the signal mask.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    threading.Thread(target=_filter_sigterm, name="sigterm-filter", daemon=True).start()


def _filter_sigterm() -> None:
    while True:
        if signal.sigwaitinfo([signal.SIGTERM]).si_pid in (os.getppid(), os.getpid()):
            torch_data = sys.modules.get("torch.utils.data")
            if torch_data and torch_data.get_worker_info():
                os._exit(0)  # As PyTorch's handler would, if it could see the sender.
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
            signal.raise_signal(signal.SIGTERM)
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
