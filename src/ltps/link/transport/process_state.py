"""Whether another process of this host can run."""

import psutil


def is_process_stopped(pid: int) -> bool:
    """Return whether a signal or a debugger has stopped the process, or it has exited."""
    try:
        status = psutil.Process(pid).status()
    except psutil.NoSuchProcess:
        return True
    return status in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP, psutil.STATUS_ZOMBIE)
