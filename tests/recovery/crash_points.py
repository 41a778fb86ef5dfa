"""A command prefix that runs `python -m ltps ...` with crash points in a checkpoint's phases.

To arm one, create the file $CRASH_DIRECTORY/NAME.process or NAME.host. The first process that
reaches the point removes the file and sends SIGKILL to itself or to its whole process group.
With NAME.pause, it writes its pid to $CRASH_DIRECTORY/paused and stops itself instead.
With NAME.busy, it computes for the seconds in that file.
"""

import contextlib
import functools
import os
import pkgutil
import runpy
import signal
import sys
import time
from pathlib import Path

from ltps.launcher.runtime import configure_environment

_STORE = "ltps.checkpoint.store:CheckpointStore"
_SCHEDULER = "ltps.coordinator.checkpoints:CheckpointScheduler"
SERVER_POINTS = {
    "announcement_received": ("after", "ltps.server.checkpointing:PartCreator.handle_announcement"),
    "snapshot_taken": ("before", f"{_STORE}.write_part"),
    "file_not_synced": ("before", "ltps.checkpoint.store:AtomicWriter.commit"),
    "first_replica_durable": ("after", f"{_STORE}.write_part"),
    "copy_partly_sent": ("after", f"{_STORE}.read_part_range"),
    "copy_partly_written": ("after", "ltps.checkpoint.replication:StoreSink.append"),
    "second_replica_durable": ("after", "ltps.checkpoint.replication:StoreSink.commit"),
    "manifest_received": ("before", f"{_STORE}.write_manifest"),
    "manifest_durable": ("after", f"{_STORE}.write_manifest"),
    "pruning": ("before", "ltps.checkpoint.file_system:LocalFileSystem.remove_directory"),
}
COORDINATOR_POINTS = {
    "part_reported": ("after", f"{_SCHEDULER}.handle_part"),
    "copy_reported": ("after", f"{_SCHEDULER}.handle_copy_result"),
    "manifest_reported": ("after", "ltps.coordinator.catalog:Catalog.handle_reply"),
    "before_acknowledgment": ("before", f"{_SCHEDULER}._acknowledge_checkpoint"),
    "after_acknowledgment": ("after", f"{_SCHEDULER}._acknowledge_checkpoint"),
}
RECOVERY_POINTS = {
    "generation_granted": ("after", f"{_STORE}.grant_generation"),
    "shard_loaded": ("after", "ltps.server.restore:ShardRestore._decode_part"),
    "data_plane_started": ("after", "ltps.server.node:ServerNode._start_data_plane"),
    "grant_collected": ("before", "ltps.coordinator.recovery:RecoveryAttempt._start_restore"),
    "assignment_applied": (
        "after",
        "ltps.coordinator.generation:RunningGeneration.handle_acknowledgment",
    ),
}
_COPY, _EXCHANGE = "ltps.server.shard_copy", "ltps.exchange.server:ServerExchange"
HANDOVER_POINTS = {
    "copy_sent": ("before", f"{_COPY}:OutgoingCopy.handle_acknowledgment"),
    "copy_received": ("after", f"{_COPY}:IncomingCopy.handle_data"),
    "steps_held": ("after", f"{_EXCHANGE}.hold_steps"),
    "shard_frozen": ("after", f"{_COPY}:OutgoingCopy.send_last_round"),
    "routing_started": ("after", f"{_EXCHANGE}.start_routing"),
}


def crash_if_armed(name: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        path = Path(os.environ["CRASH_DIRECTORY"]) / f"{name}.busy"
        end_time = time.monotonic() + float(path.read_text())
        path.unlink()
        while time.monotonic() < end_time:
            pass
    for scope, pid in (("process", os.getpid()), ("host", -os.getpgrp()), ("pause", os.getpid())):
        try:
            (Path(os.environ["CRASH_DIRECTORY"]) / f"{name}.{scope}").unlink()
        except FileNotFoundError:
            continue
        if scope == "pause":
            (Path(os.environ["CRASH_DIRECTORY"]) / "paused").write_text(str(pid))
        os.kill(pid, signal.SIGSTOP if scope == "pause" else signal.SIGKILL)


def install_crash_point(name: str, position: str, target: str) -> None:
    class_name, _, method_name = target.rpartition(".")
    owner = pkgutil.resolve_name(class_name)
    method = getattr(owner, method_name)

    @functools.wraps(method)
    def call_method(*arguments: object, **options: object) -> object:
        if position == "before":
            crash_if_armed(name)
        result = method(*arguments, **options)
        if position == "after":
            crash_if_armed(name)
        return result

    setattr(owner, method_name, call_method)


if __name__ == "__main__":
    configure_environment()
    for name, point in (
        SERVER_POINTS | COORDINATOR_POINTS | RECOVERY_POINTS | HANDOVER_POINTS
    ).items():
        install_crash_point(name, *point)
    sys.argv = sys.argv[sys.argv.index("ltps") :]
    runpy.run_module("ltps", run_name="__main__")
