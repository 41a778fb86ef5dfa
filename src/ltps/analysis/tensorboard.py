"""TensorBoard scalars. Importing this module requires the `report` extra."""

import os
import time
from pathlib import Path

from tensorboardX.proto.event_pb2 import Event
from tensorboardX.proto.summary_pb2 import Summary
from tensorboardX.record_writer import RecordWriter

from ltps.analysis.status import JobStatus


class ScalarWriter:
    """Writes one event file synchronously. SummaryWriter's background thread is avoided because
    it exits on a write error, after which its queue blocks the caller."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        path = directory.absolute() / f"events.out.tfevents.{int(time.time())}.{os.getpid()}"
        self._writer = RecordWriter(str(path))
        self._last_step: int | None = None
        self._write_event(Event(wall_time=time.time(), file_version="brain.Event:2"))

    def write_status(self, status: JobStatus) -> None:
        if status.step == self._last_step or status.step_time_ms is None:
            return
        self._last_step = status.step
        self.write_scalars(status.step, "training", dict(status.training_metrics))
        self.write_scalars(
            status.step,
            "cluster",
            {
                "step_time_ms": status.step_time_ms,
                "packet_loss_fraction": status.recent_loss_fraction,
                "deadline_miss_count": status.deadline_miss_count,
                "delayed_step_count": status.delayed_step_count,
                "saved_step": status.saved_step,
            },
        )

    def write_scalars(self, step: int, prefix: str, scalars: dict[str, float | None]) -> None:
        values = [
            Summary.Value(tag=f"{prefix}/{name}", simple_value=value)
            for name, value in scalars.items()
            if value is not None
        ]
        self._write_event(Event(wall_time=time.time(), step=step, summary=Summary(value=values)))

    def _write_event(self, event: Event) -> None:
        self._writer.write(event.SerializeToString())
        self._writer.flush()

    def close(self) -> None:
        self._writer.close()
