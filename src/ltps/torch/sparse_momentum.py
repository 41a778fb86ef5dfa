"""Detects momentum on sparse gradients, for which no estimate can stand in for a late worker.

That worker may be a row's only writer. And SparseAdam skips a row without a gradient, as every
optimizer skips a parameter without one, so a late gradient would apply its whole momentum once
more. journal/late-estimate.md has the measurements.
"""

from torch import Tensor

from ltps.tensors.model import ModelSpec

MIN_DENSITY = 0.125
"""A worker's gradient with a smaller nonzero fraction is sparse. A site with a quorum has 8 workers
or more, so this includes a parameter whose rows are divided evenly among them."""
DENSITY_STEP_NUMBER = 4
"""The one step whose density is measured. Earlier, layers that start at zero block gradients.
Later, ReLUs that are inactive for all workers would make a gradient look sparse."""


class SparseMomentumDetector:
    def __init__(self, model: ModelSpec) -> None:
        self.is_detected = False
        self._momentum_names: set[str] = set()
        self._unbounded_names: set[str] = set()
        """Those of `_momentum_names` without Adam, which bounds each update."""
        for parameter in model.parameters:
            if parameter.group_index is None:
                continue
            group = model.groups[parameter.group_index]
            if group.has_momentum:
                self._momentum_names.add(parameter.name)
                self.is_detected |= parameter.is_table
            if group.options.get("momentum"):
                self._unbounded_names.add(parameter.name)
        self._previous_names: set[str] = set()
        self._step_count = 0

    def record_step(self, gradients: dict[str, Tensor]) -> None:
        """Take the gradients of dense parameters. One that never has a gradient is harmless."""
        self.is_detected |= not self._previous_names <= gradients.keys()
        self._previous_names = self._momentum_names & gradients.keys()
        self._step_count += 1
        if self._step_count == DENSITY_STEP_NUMBER:
            self.is_detected |= any(
                bool(gradients[name].count_nonzero() < MIN_DENSITY * gradients[name].numel())
                for name in self._unbounded_names & gradients.keys()
            )
