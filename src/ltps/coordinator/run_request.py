"""What a launcher tells the coordinator on its host about the launch."""

from typing import Any

import msgspec

from ltps.checkpoint.records import RunRecord
from ltps.control.run_identity import HostRun

WARM_START_PATH_KEYS = ("job.initial_state", "job.initial_checkpoint")
JOB_KEYS = ("job.arguments", "job.seed", *WARM_START_PATH_KEYS)
WARM_START_KEY = "the model at the path of the warm start"
WARM_START_CONTENT_KEY = "the step or the content of the warm start"
DATA_KEYS = (*JOB_KEYS, WARM_START_KEY, WARM_START_CONTENT_KEY)
"""The inputs besides the digests of the script and its modules."""
EVALUATION_KEY = "job.evaluation_script"
"""An input only with `checkpoint.best_metric`. The keys of its modules start with it."""
SELECTION_KEY = "checkpoint.best_metric, best_mode or best_threshold"
"""Of a host's input digests. It is no input of the run, so a later launch may change it."""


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
    is_logged_as_finished: bool = False
    is_after_stop_time: bool = False
    """Whether the launch began after `job.stop_time`."""
    history_ids: frozenset[str] = frozenset()
    """The runs of which the output directory shows a saved checkpoint."""
    ended_launch_ids: list[str] = []
    sibling_runs: dict[str, str | None] = {}
    """The history ids in this coordinator's other output directories, by path."""
    witnessed_server_count: int = 0
    """The servers with which a job in the output directory last saved, since the host's boot."""
    host_run: HostRun | None = None
    """None without a launcher, as in the simulator."""

    def would_discard_run(self, restart_id: str | None) -> bool:
        """Return whether this launch has a `--restart` other than the one with `restart_id`.

        A Slurm job that cannot tell whether it is a batch job appends a suffix to its id, until it
        is requeued.
        """
        known_ids = (restart_id, restart_id.rpartition("/")[0]) if restart_id else ()
        return self.restart_id not in (None, *known_ids)
