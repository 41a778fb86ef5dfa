"""As in DistributedDataParallel, the buffers outside `state_dict()` start from worker 0's too."""

import torch
from torch import Tensor, nn

from ltps.tensors.model import get_plain_name

MAX_BYTES = 8 << 20
"""A quarter of the limit of a worker's state, in which they travel."""


class NonPersistentBuffers:
    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._adopted: dict[str, Tensor] | None = None
        """Worker 0's values of those that this worker has built differently; None until known."""
        self._has_saved = False

    @property
    def is_loaded(self) -> bool:
        return self._adopted is not None

    def get_saved_values(self) -> dict[str, Tensor]:
        """The first state, a job's initial one, has all. Others have what a resume cannot build."""
        if self._has_saved:
            return self._adopted or {}
        self._has_saved = True
        values, byte_count = {}, 0
        for name, buffer in sorted(self._list_buffers().items(), key=lambda item: item[1].nbytes):
            if (byte_count := byte_count + buffer.nbytes) <= MAX_BYTES:
                values[name] = _copy_bytes(buffer)
        return values

    def load_values(self, values: dict[str, Tensor]) -> None:
        self._adopted = {}
        for name, buffer in self._list_buffers().items():
            value = values.get(name)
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
