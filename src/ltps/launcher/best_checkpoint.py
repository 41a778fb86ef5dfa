"""Keeps the checkpoint with the best held-out metric in the output directory."""

import json
import math
import os
import shutil
import tempfile
import threading
from collections.abc import Mapping
from pathlib import Path

from ltps.checkpoint.export import BEST_DIRECTORY_PREFIX
from ltps.checkpoint.format import CheckpointError
from ltps.control.script_messages import CheckpointScored
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.launcher.directories import BEST_LINK_NAME, BEST_METRICS_FILE_NAME, MODEL_FILE_NAME
from ltps.launcher.launch import Launch
from ltps.launcher.model_export import copy_from_servers, copy_from_stores, export_from_stores
from ltps.launcher.output import print_error
from ltps.link.transport.event_loop import EventLoop


class BestCheckpoint:
    """`best` is a symbolic link, so that a better checkpoint replaces it atomically."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._config = launch.connection.config.checkpoint
        self._link = launch.output_directory / BEST_LINK_NAME

    def is_improved_by(self, values: Mapping[str, float]) -> bool:
        name = self._config.best_metric
        if name is None or not math.isfinite(values.get(name, math.nan)):
            return False
        path = self._link / BEST_METRICS_FILE_NAME
        best = json.loads(path.read_text())["metrics"].get(name) if path.exists() else None
        sign = 1 if self._config.best_mode == "max" else -1
        return best is None or sign * values[name] > sign * best

    def copy_newest_checkpoint(self, directory: Path, has_job_ended: bool = False) -> int:
        """Make `directory` a store with the newest saved checkpoint, and return its step."""
        if self._launch.is_whole_cluster or has_job_ended:
            return copy_from_stores([self._launch.store_root], directory)
        return copy_from_servers(self._launch.connection, directory)

    def replace_best(self, source_directory: Path, step: int, values: Mapping[str, float]) -> None:
        """Move the store and the exported model in `source_directory` to `best`."""
        target = self._link.with_name(f"{BEST_DIRECTORY_PREFIX}{step}-{os.urandom(4).hex()}")
        shutil.move(source_directory, target)
        metrics = {name: item if math.isfinite(item) else None for name, item in values.items()}
        (target / BEST_METRICS_FILE_NAME).write_text(json.dumps({"step": step, "metrics": metrics}))
        _sync_paths(*target.rglob("*"), target)
        previous = self._link.resolve() if self._link.is_symlink() else None
        (new_link := target.with_suffix(".link")).symlink_to(target.name)
        new_link.replace(self._link)
        _sync_paths(target.parent)
        if previous and previous.name.startswith(BEST_DIRECTORY_PREFIX):
            shutil.rmtree(self._link.with_name(previous.name), ignore_errors=True)


class ScoreHandler:
    """Saves and keeps the version for which the workers have averaged a better metric."""

    def __init__(self, launch: Launch, loop: EventLoop, client: CoordinatorClient) -> None:
        self._best = BestCheckpoint(launch)
        self._host_directory = launch.host_directory.path
        self._loop = loop
        self._client = client
        self._score: CheckpointScored | None = None
        self._thread: threading.Thread | None = None
        client.keeps_best_checkpoint = launch.coordinator_address is not None

    def poll_scores(self) -> None:
        client, score = self._client, self._client.score
        if score is None or (self._thread and self._thread.is_alive()):
            return
        if score is not self._score:
            self._score, self._thread = score, None
            if score.step and self._best.is_improved_by(score.values):
                self._loop.call_soon(lambda _: client.request_checkpoint(score.step))
            else:
                self._start_thread(score, should_keep=False)
        elif self._thread is None and (client.saved_step or 0) >= score.step:
            self._start_thread(score, should_keep=True)

    def _start_thread(self, score: CheckpointScored, should_keep: bool) -> None:
        def handle_score() -> None:
            try:
                if should_keep:
                    self._keep_checkpoint(score)
            except (CheckpointError, OSError) as error:
                print_error(f"warning: cannot keep step {score.step} as the best: {error}")
            finally:
                self._loop.call_soon(lambda _: self._client.acknowledge_score(score))

        self._thread = threading.Thread(target=handle_score, name="best-checkpoint", daemon=True)
        self._thread.start()

    def _keep_checkpoint(self, score: CheckpointScored) -> None:
        with tempfile.TemporaryDirectory("", BEST_DIRECTORY_PREFIX, self._host_directory) as name:
            directory = Path(name, "candidate")
            if (step := self._best.copy_newest_checkpoint(directory)) != score.step:
                raise CheckpointError(
                    f"training had continued to step {step}; call average_metrics on every worker"
                )
            export_from_stores([directory], directory / MODEL_FILE_NAME)
            self._best.replace_best(directory, step, score.values)


def _sync_paths(*paths: Path) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
