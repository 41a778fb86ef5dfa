"""Tracers see only PyTorch operations, and would record a lookup's result as a constant."""

import torch
from torch.fx.experimental.proxy_tensor import get_proxy_mode


def refuse_tracing(table_name: str) -> None:
    if torch.jit.is_tracing() or get_proxy_mode() is not None:
        raise RuntimeError(
            f"torch.export and torch.jit.trace cannot record a lookup in {table_name!r}; load the "
            "exported state_dict, and give them ltps.torch.convert_for_serving(model)"
        )
