"""The shards clip a step's final gradient, so it must be the one that the script has clipped."""

from collections.abc import Mapping

import torch
from torch import Tensor


class ClippedGradients:
    """The gradients at a call that clips them, by their norms."""

    def __init__(self, norms: Mapping[str, float], parameters: list[Tensor]) -> None:
        self._norms = norms
        self._remaining = parameters[::-1]
        """Those whose gradient the script is not known to have discarded since."""

    def are_discarded(self) -> bool:
        """Return whether the script has cleared them all. Call this after it has cleared any."""
        while self._remaining and _is_cleared(self._remaining[-1].grad):
            self._remaining.pop()
        return not self._remaining

    def check_unchanged(self, norms: Mapping[str, float]) -> None:
        for name in (*self._norms, *norms):
            if repr(self._norms.get(name, 0.0)) != repr(norms.get(name, 0.0)):  # NaN equals NaN.
                raise RuntimeError(
                    f"the gradient of {name!r} changed after the step was clipped, but the shards "
                    "clip last; call clip_grad_norm_ or clip_gradient_norm after the last "
                    "backward pass and after every other change"
                )


@torch.no_grad()
def _is_cleared(gradient: Tensor | None) -> bool:
    return gradient is None or not (gradient._values() if gradient.is_sparse else gradient).any()
