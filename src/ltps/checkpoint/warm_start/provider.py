"""A launcher's side of a warm start. Its file I/O runs on the launcher's executor."""

from pathlib import Path

import msgspec

from ltps.checkpoint.format import CheckpointError, CheckpointId, CorruptDataError
from ltps.checkpoint.object_storage import StorageError
from ltps.checkpoint.replication import RANGE_SIZE, STORAGE_ERRORS, PartRangeRequest
from ltps.checkpoint.tensor_stream import PieceReader
from ltps.checkpoint.warm_start.checkpoint_source import CheckpointSource
from ltps.checkpoint.warm_start.offer import WarmStartOffer
from ltps.checkpoint.warm_start.plan import WarmStartPlan
from ltps.checkpoint.warm_start.remote_source import RemoteSource
from ltps.checkpoint.warm_start.state_source import StateSource
from ltps.config.loading import ConfigError
from ltps.config.schema import JobConfig
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec
from ltps.tensors.state_file import InitialStateError


class WarmStartProvider:
    def __init__(self, config: JobConfig, reads_urls: bool = False) -> None:
        """Only the coordinators' hosts read URLs, so that the others need no credentials."""
        self._config = config
        self._reads_urls = reads_urls
        self._download: tuple[str, ModelSpec, WarmStartOffer] | None = None
        """The fingerprint, model and offer of a `_plan` that is from a URL."""
        self._plan: WarmStartPlan | None = None
        self._open_patches: dict[tuple[CheckpointId, str, int], tuple[int, PieceReader]] = {}
        """By the next offset of each download."""

    def inspect_source(self, model: ModelSpec | None) -> WarmStartOffer:
        """Describe this host's source. With `model`, also verify it and prepare its patches."""
        source = self._config.job.get_warm_start()
        if not isinstance(source, str):
            return self._inspect_path(source, model)
        description = self._config.job.describe_warm_start()
        if not self._reads_urls:
            return WarmStartOffer(has_path=False, error=f"{description}: no host can read it")
        try:
            remote = RemoteSource(source, is_checkpoint=bool(self._config.job.initial_checkpoint))
        except (ConfigError, StorageError) as error:
            return WarmStartOffer(error=f"{description}: {error}")
        if model is None:
            return WarmStartOffer(fingerprint=remote.fingerprint)
        # Only the selected host downloads, and only once, although a start may be repeated.
        if not (self._download and self._download[:2] == (remote.fingerprint, model)):
            self._download = remote.fingerprint, model, self._inspect_copy(remote, model)
        self._open_patches = {}
        return self._download[2]

    def _inspect_copy(self, remote: RemoteSource, model: ModelSpec) -> WarmStartOffer:
        try:
            with remote.download() as path:
                offer = self._inspect_path(path, model)
        except (InitialStateError, *STORAGE_ERRORS) as error:
            offer = WarmStartOffer(error=f"{self._config.job.describe_warm_start()}: {error}")
        message = offer.error and remote.replace_local_paths(offer.error)
        return msgspec.structs.replace(offer, fingerprint=remote.fingerprint, error=message)

    def _inspect_path(self, path: Path | None, model: ModelSpec | None) -> WarmStartOffer:
        job = self._config.job
        description = job.describe_warm_start()
        try:
            if not (path and path.exists()):
                return WarmStartOffer(has_path=False, error=f"{description}: no host has this path")
            source = (
                CheckpointSource(path, self._config.cluster.sites)
                if job.initial_checkpoint
                else StateSource(path)
            )
            if model:
                layout = Layout.from_config(model, self._config)
                self._plan, self._open_patches = source.create_plan(layout, description), {}
        except (InitialStateError, *STORAGE_ERRORS) as error:
            # Most hosts' copies of an output directory hold only some of its stores, or none.
            is_partial_copy = job.initial_checkpoint and not isinstance(error, CorruptDataError)
            is_fatal = bool(model) or not is_partial_copy
            return WarmStartOffer(error=f"{description}: {error}", is_fatal=is_fatal)
        defect = source.defect and f"{description}: {source.defect}"
        return WarmStartOffer(
            fingerprint=source.fingerprint,
            content_id=None if model else source.compute_content_id(),
            version=source.version,
            error=defect,
            is_ready=bool(model),
            has_failed=source.has_failed,
            parent=source.parent,
        )

    def release_source(self) -> None:
        """Unmap the source, which a job with a saved checkpoint never reads again."""
        self._plan, self._open_patches, self._download = None, {}, None

    def read_range(self, request: PartRangeRequest) -> tuple[int, bytes]:
        """A RangeReader for the patches, which are generated as they are read in order."""
        key, offset = (request.checkpoint_id, request.part), request.offset
        patch = self._open_patches.pop((*key, offset), None)
        if self._plan and offset == 0:
            patch = self._plan.open_patch(request.part)
        if patch is None:
            raise CheckpointError(f"{request.part} is not open at offset {offset}")
        size, reader = patch
        if offset + RANGE_SIZE < size:
            self._open_patches[*key, offset + RANGE_SIZE] = patch
        return size, reader.read_bytes(min(RANGE_SIZE, size - offset))
