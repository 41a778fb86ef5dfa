"""Identifies what is at a job's paths, so that a resume notices a replacement. Loads kernels."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import msgspec

from ltps.checkpoint.warm_start.offer import WarmStartOffer
from ltps.checkpoint.warm_start.provider import WarmStartProvider
from ltps.config.schema import JobConfig
from ltps.coordinator.run_request import WARM_START_CONTENT_KEY, WARM_START_KEY, RunRequest
from ltps.launcher.sources import SourceSnapshot


def add_input_files(
    request: RunRequest, config: JobConfig, evaluation_sources: SourceSnapshot | None
) -> RunRequest:
    """A file that this host lacks adds no input, and so equals any earlier one."""
    inputs = dict(request.inputs)
    offer = _inspect_warm_start(config)
    if offer.fingerprint:
        inputs[WARM_START_KEY] = offer.fingerprint
    if offer.content_id and not offer.error:  # The job cannot have started from an outdated copy.
        inputs[WARM_START_CONTENT_KEY] = offer.content_id
    if config.checkpoint.best_metric and evaluation_sources:
        # The best checkpoint's score is comparable only with those of the same script.
        digests = evaluation_sources.compute_digests()
        inputs |= {key.replace(".script", ".evaluation_script", 1): digests[key] for key in digests}
    return msgspec.structs.replace(request, inputs=inputs)


def _inspect_warm_start(config: JobConfig) -> WarmStartOffer:
    provider = WarmStartProvider(config, reads_urls=True)
    if not isinstance(config.job.get_warm_start(), str):
        return provider.inspect_source(None)
    # fsspec starts a permanent thread, and the launcher has yet to fork its fork servers.
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        return pool.submit(provider.inspect_source, None).result()
