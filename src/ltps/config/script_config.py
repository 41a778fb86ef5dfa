"""The job configuration of a script that runs under plain `python`."""

import os
import sys
from pathlib import Path

from ltps.config.loading import build_config, load_config
from ltps.config.schema import JobConfig

LAUNCH_RECORD_NAME = "launch.json"
"""In an output directory. Its `config` is that of the last launch."""


def load_script_config(key: str) -> JobConfig:
    """Load LTPS_JOB, or the job.toml beside the script if `job.KEY` names it, or the defaults."""
    script = Path(sys.argv[0]).absolute()
    overrides = os.environ.get("LTPS_SET", "").split()
    if job := os.environ.get("LTPS_JOB"):
        return load_config(job, overrides)
    if (path := script.with_name("job.toml")).is_file():
        named_script = getattr(load_config(path, overrides, required_paths=()).job, key)
        if named_script and named_script.resolve() == script.resolve():
            return load_config(path, overrides)
    document = {"job": {"script": str(script)}, "cluster": {"worker_count": 1, "shard_count": 1}}
    return build_config(document, "LTPS_SET", script.parent, overrides, required_paths=())
