"""The interface of `job.evaluation_script`, which runs in its own process on saved checkpoints."""

import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from safetensors import SafetensorError, safe_open

from ltps.checkpoint.evaluated_checkpoint import (
    Checkpoint,
    get_current_checkpoint,
    set_current_checkpoint,
)
from ltps.checkpoint.format import CheckpointError
from ltps.config.loading import ConfigError
from ltps.config.removed_keys import drop_removed_keys
from ltps.config.schema import JobConfig
from ltps.config.script_config import LAUNCH_RECORD_NAME, load_script_config
from ltps.logs.base import Event
from ltps.logs.training_events import MetricsLogged


def open_checkpoint() -> Checkpoint:
    """Return the checkpoint that this process evaluates."""
    if (checkpoint := get_current_checkpoint()) is None:  # The script runs under plain `python`.
        set_current_checkpoint(checkpoint := _open_given_checkpoint())
    return checkpoint


class _MetricPrinter:
    def emit(self, event: Event) -> None:
        if isinstance(event, MetricsLogged):
            values = ", ".join(f"{name} {value:.6g}" for name, value in event.values.items())
            print(f"held-out at step {event.step}: {values}")

    def set_node_name(self, name: str) -> None:
        """The output names no node."""


def _open_given_checkpoint() -> Checkpoint:
    """Open LTPS_CHECKPOINT, which is an exported model or an output directory."""
    text = os.environ.get("LTPS_CHECKPOINT") or os.environ.get("LTPS_OUTPUT_DIRECTORY")
    if not text or not (path := Path(text)).exists():
        raise ConfigError(
            f"LTPS_CHECKPOINT: expected an output directory or an exported model, got {text!r}"
        )
    record_path = (path if path.is_dir() else path.parent) / LAUNCH_RECORD_NAME
    path = _export_model(path) if path.is_dir() else path
    try:
        with safe_open(path, "numpy") as file:
            step = int((file.metadata() or {}).get("step", 0))
    except SafetensorError as error:
        raise ConfigError(f"LTPS_CHECKPOINT: {path} is no safetensors file: {error}") from None
    if record_path.exists():
        document = json.loads(record_path.read_bytes())["config"]
        config = JobConfig.model_validate(drop_removed_keys(document))
    else:
        config = load_script_config("evaluation_script")
    return Checkpoint(step, path, config, _MetricPrinter())


def _export_model(directory: Path) -> Path:
    """A subprocess keeps the kernels and the sockets of an export out of the script's process."""
    path = Path(tempfile.mkdtemp(prefix="ltps-evaluation-"), "model.safetensors")
    atexit.register(shutil.rmtree, path.parent, ignore_errors=True)
    command = [sys.executable, "-P", "-m", "ltps", "export", str(directory.absolute()), str(path)]
    if (result := subprocess.run(command, capture_output=True, text=True)).returncode:
        raise CheckpointError(f"LTPS_CHECKPOINT: {result.stderr.strip().removeprefix('error: ')}")
    return path
