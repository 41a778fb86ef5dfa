"""The result of `clip_gradient_norm`: the norm of an average that exists only after the step."""

import math
from collections import deque

import numpy as np
import torch
from torch import Tensor

_MAX_RESULT_COUNT = 16
"""More than the steps that a worker can push before it gets the result of the first."""


class NormResults:
    def __init__(self) -> None:
        self._results: deque[tuple[int, float, float, np.ndarray]] = deque(maxlen=_MAX_RESULT_COUNT)
        """The step, this worker's own norm, `earlier_limit`, and the returned tensor's storage."""
        self._ratio = 1.0
        """Of the averaged norm to this worker's own, in the latest step that had both."""

    def create_result(self, step: int, own_norm: float, earlier_limit: float = math.inf) -> Tensor:
        """Return an estimate, which `set_averaged_norm` overwrites unless it is not finite.

        An earlier call in this step has clipped the gradient to `earlier_limit`.
        """
        result = np.array(self._ratio * own_norm, np.float32)
        if math.isfinite(own_norm):
            result.fill(min(result.item(), earlier_limit))
            self._results.append((step, own_norm, earlier_limit, result))
        return torch.from_numpy(result)

    def set_averaged_norm(self, step: int, norm: float) -> None:
        for result_step, own_norm, earlier_limit, result in self._results:
            if result_step == step:
                result.fill(min(norm, earlier_limit))
                if norm and own_norm:
                    self._ratio = norm / own_norm
