"""The notice that the checkpoint of a best metric lacks the buffers of its validation."""

import re

from ltps.logs.table_events import ModelNotice

_PREFIX = "checkpoint.best_metric was computed with buffers that the best checkpoint lacks, at step"


def create_unsaved_buffers_notice(step: int) -> ModelNotice:
    message = (
        f"{_PREFIX} {step}: the script changed them just before the validation. Change them "
        "before trainer.step(), or compute the metric in job.evaluation_script"
    )
    return ModelNotice(message, is_warning=True, may_harm_model=True)


def parse_unsaved_buffers_step(message: str) -> int | None:
    """Return None for the `message` of any other notice."""
    match = re.match(rf"{re.escape(_PREFIX)} (\d+):", message)
    return int(match[1]) if match else None
