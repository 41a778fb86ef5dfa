"""Identifies what is at a job's paths, so that a resume notices a replacement. Loads kernels."""

import msgspec

from ltps.checkpoint.warm_start.provider import WarmStartProvider
from ltps.config.schema import JobConfig
from ltps.coordinator.run_request import WARM_START_KEY, RunRequest
from ltps.launcher.sources import SourceSnapshot


def add_input_files(request: RunRequest, config: JobConfig) -> RunRequest:
    """A file that this host lacks adds no input, and so equals any earlier one."""
    inputs = dict(request.inputs)
    if fingerprint := WarmStartProvider(config).inspect_source(None).fingerprint:
        inputs[WARM_START_KEY] = fingerprint
    if config.checkpoint.best_metric and (script := config.job.evaluation_script):
        # The best checkpoint's score is comparable only with those of the same script.
        digests = SourceSnapshot(script).compute_digests()
        inputs |= {key.replace(".script", ".evaluation_script", 1): digests[key] for key in digests}
    return msgspec.structs.replace(request, inputs=inputs)
