"""Connects a training script to its job."""

from ltps.worker.client import (
    WorkerClient,
    get_current_client,
    has_current_client,
    set_current_client,
)
from ltps.worker.epoch_calls import watch_classes


def open_client() -> WorkerClient:
    """Return this worker's client. Under plain `python`, the first call starts a job."""
    watch_classes()
    if not has_current_client():
        from ltps.launcher.foreground import ForegroundJob

        set_current_client(ForegroundJob().client)
    return get_current_client()
