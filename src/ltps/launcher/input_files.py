"""Identifies what is at a job's paths, so that a resume notices a replacement. Loads kernels."""

import msgspec

from ltps.checkpoint.warm_start.provider import WarmStartProvider
from ltps.config.schema import JobConfig
from ltps.coordinator.run_request import WARM_START_CONTENT_KEY, WARM_START_KEY, RunRequest
from ltps.launcher.sources import SourceSnapshot


def add_input_files(
    request: RunRequest, config: JobConfig, evaluation_sources: SourceSnapshot | None
) -> RunRequest:
    """A file that this host lacks adds no input, and so equals any earlier one."""
    inputs = dict(request.inputs)
    offer = WarmStartProvider(config, reads_urls=True).inspect_source(None)
    if offer.fingerprint:
        inputs[WARM_START_KEY] = offer.fingerprint
    if offer.content_id and not offer.error:  # The job cannot have started from an outdated copy.
        inputs[WARM_START_CONTENT_KEY] = offer.content_id
    if config.checkpoint.best_metric and evaluation_sources:
        # The best checkpoint's score is comparable only with those of the same script.
        digests = evaluation_sources.compute_digests()
        inputs |= {key.replace(".script", ".evaluation_script", 1): digests[key] for key in digests}
    return msgspec.structs.replace(request, inputs=inputs)
