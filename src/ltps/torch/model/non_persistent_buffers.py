"""As in DistributedDataParallel, the buffers outside `state_dict()` start from worker 0's too."""

import hashlib
from typing import Any

import torch
from torch import Tensor, nn

from ltps.tensors.model import get_plain_name
from ltps.worker.client import get_current_client, has_current_client

_ENTRY_BYTES = 256
"""Exceeds what the encoding adds to a buffer's name and values."""


class NonPersistentBuffers:
    """They travel in a worker's state. Of those that exceed its limit, only a digest does."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._adopted: dict[str, Tensor] | None = None
        """Worker 0's values of those that this worker has built differently; None until known."""

    @property
    def is_loaded(self) -> bool:
        return self._adopted is not None

    def add_entries(self, values: dict[str, Any], free_byte_count: int) -> None:
        """Add all buffers to the `values` of a job's initial state, as far as they fit."""
        buffers, copies, digests = self._list_buffers(), {}, {}
        free_byte_count -= sum(_ENTRY_BYTES + len(name.encode()) for name in buffers)
        for name, buffer in sorted(buffers.items(), key=lambda item: item[1].nbytes):
            if (free_byte_count := free_byte_count - buffer.nbytes) >= 0:
                copies[name] = _copy_bytes(buffer)
            elif has_current_client() and get_current_client().config.cluster.worker_count > 1:
                digests[name] = buffer.nbytes, _compute_digest(buffer)
        values.update(non_persistent_buffers=copies, non_persistent_digests=digests)

    def get_adopted_values(self) -> dict[str, Tensor]:
        """Return those that a later state has, since a resume cannot build them."""
        return self._adopted or {}

    def load_entries(self, values: dict[str, Any]) -> None:
        self._adopted = {}
        for name, buffer in self._list_buffers().items():
            byte_count, digest = values.get("non_persistent_digests", {}).get(name, (0, ""))
            if byte_count == buffer.nbytes and digest != _compute_digest(buffer):
                raise ValueError(
                    f"the non-persistent buffer {name!r} differs from worker 0's, and its "
                    f"{byte_count} bytes exceed what a worker's state has left to broadcast it; "
                    "build it equally on all workers, or make it a frozen parameter"
                )
            value = values.get("non_persistent_buffers", {}).get(name)
            if value is None or len(value) != buffer.nbytes:
                continue
            if not value.equal(_copy_bytes(buffer)):
                self._adopted[name] = value
                value = value.clone().view(buffer.dtype).view(buffer.shape)
                is_expanded = not all(buffer.stride())
                buffer.data = value if is_expanded else buffer.data.copy_(value)

    def _list_buffers(self) -> dict[str, Tensor]:
        return {
            get_plain_name(f"{prefix}.{name}".lstrip(".")): buffer
            for prefix, module in self._model.named_modules()
            for name, buffer in module.named_buffers(recurse=False)
            if name in module._non_persistent_buffers_set and _is_plain(buffer)
        }


def _is_plain(buffer: Tensor) -> bool:
    is_dense = buffer.layout == torch.strided and not (buffer.is_nested or buffer.is_quantized)
    return type(buffer) is Tensor and is_dense and buffer.numel() > 0


def _copy_bytes(buffer: Tensor) -> Tensor:
    """A checkpoint cannot hold every dtype, such as complex128."""
    copy = buffer.new_empty(buffer.shape).copy_(buffer.detach())
    return copy.view(-1).view(torch.uint8)


def _compute_digest(buffer: Tensor) -> str:
    values = buffer.detach().resolve_conj().resolve_neg().contiguous().view(-1)
    return hashlib.sha256(values.view(torch.uint8).numpy().data).hexdigest()
