"""What a launcher tells the coordinator on its host about the launch."""

from typing import Any

import msgspec

from ltps.checkpoint.records import RunRecord

JOB_KEYS = ("job.arguments", "job.seed", "job.initial_state", "job.initial_checkpoint")
WARM_START_KEY = "the model at the path of the warm start"
DATA_KEYS = (*JOB_KEYS, WARM_START_KEY)
"""The inputs besides the digests of the script and its modules."""


class RunRequest(msgspec.Struct, frozen=True):
    inputs: dict[str, Any] = {}
    is_resume_forced: bool = False
    restart_id: str | None = None
    """Set by `--restart`. A run that this id has begun is not discarded again."""
    logged_saved_step: int | None = None
    """The newest saved step in the logs of earlier launches. It forbids a start at step 0."""
    output_directory: str = ""
    step_count: int | None = None
    local_run: RunRecord = RunRecord()
    """Stands in if the stores have no record of the run, as after an upgrade or an import."""
