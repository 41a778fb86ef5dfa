"""Takes TorchRec's wrappers apart, so that the shards can run the optimizers inside them."""

from collections.abc import Iterable
from types import SimpleNamespace
from typing import Any, NamedTuple

from torch import Tensor
from torch.optim import Optimizer


def get_torchrec_name(optimizer: object) -> str:
    """Return the name of TorchRec's own class, or "". TorchRec is no dependency."""
    kind = type(optimizer)
    return kind.__name__ if kind.__module__.startswith("torchrec.optim.") else ""


class Clipping(NamedTuple):
    parameters: list[Tensor]
    max_norm: float
    norm_type: float


class WarmupScheduler:
    """The schedule of a WarmupOptimizer, with the interface of an LRScheduler."""

    def __init__(self, optimizer: Any) -> None:
        self.optimizer = optimizer
        self._key = optimizer._warmup_param
        # A copy that wraps no optimizer runs the schedule, and keeps the state that it has loaded.
        self._copy = object.__new__(type(optimizer))
        vars(self._copy).update(
            vars(optimizer),
            _optimizer=SimpleNamespace(step=lambda closure: None),
            state={key: item for key, item in optimizer.state.items() if key is self._key},
        )

    def step(self) -> None:
        self._copy.step()

    def state_dict(self) -> dict[str, Any]:
        return dict(self._copy.state.get(self._key, {}))

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        self._copy.state = {self._key: state_dict} if state_dict else {}


class UnwrappedOptimizers:
    def __init__(self, optimizers: Iterable[Optimizer]) -> None:
        self.optimizers: list[Optimizer] = []
        self.wrappers: list[Optimizer] = []
        self.schedulers: list[Any] = []
        self.clipping: Clipping | None = None
        """Of the first GradientClippingOptimizer by norm. The workers run any other whole."""
        for optimizer in optimizers:
            self._add_optimizer(optimizer)

    def _add_optimizer(self, optimizer: Any) -> None:
        name = get_torchrec_name(optimizer)
        if name == "GradientClippingOptimizer" and optimizer._clipping.value != "none":
            if optimizer._clipping.value != "norm" or self.clipping:
                name = ""
            else:
                limit = optimizer._max_gradient, optimizer._norm_type
                self.clipping = Clipping(optimizer._replicate_params, *limit)
        if name == "WarmupOptimizer":
            self.schedulers.append(WarmupScheduler(optimizer))
        if name == "CombinedOptimizer":
            members = [member for _, member in optimizer.optimizers]
        elif name in ("KeyedOptimizerWrapper", "WarmupOptimizer", "GradientClippingOptimizer"):
            members = [optimizer._optimizer]
        else:
            self.optimizers += [] if optimizer in self.optimizers else [optimizer]
            return
        self.wrappers.append(optimizer)
        for member in members:
            self._add_optimizer(member)
