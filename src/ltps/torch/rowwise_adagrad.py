"""Adagrad with one accumulator per table row."""

from collections.abc import Callable
from typing import Any

import torch
from torch.optim.optimizer import Optimizer, ParamsT


class RowwiseAdagrad(Optimizer):
    """Adagrad for `sparse=True` tables that accumulates each row's mean squared gradient.

    Its state is one value per row instead of one per parameter. Under a Trainer the shards apply
    it; `step` is for single-process training.
    """

    def __init__(
        self,
        params: ParamsT,
        lr: float = 1e-2,
        *,
        lr_decay: float = 0.0,
        initial_accumulator_value: float = 0.0,
        eps: float = 1e-10,
        maximize: bool = False,
    ) -> None:
        options = {
            "lr": lr,
            "lr_decay": lr_decay,
            "initial_accumulator_value": initial_accumulator_value,
            "eps": eps,
        }
        for name, value in options.items():
            if not value >= 0:
                raise ValueError(f"{name} must be at least 0, got {value}")
        super().__init__(params, {**options, "maximize": maximize})

    def step(self, closure: Callable[[], float] | None = None) -> Any:
        loss = None if closure is None else closure()
        with torch.no_grad():
            for group in self.param_groups:
                for table in group["params"]:
                    if table.grad is not None:
                        self._update_table(table, table.grad, group)
        return loss

    def _update_table(
        self, table: torch.Tensor, gradient: torch.Tensor, group: dict[str, Any]
    ) -> None:
        if not gradient.is_sparse:
            raise RuntimeError("RowwiseAdagrad requires tables with sparse=True")
        state = self.state[table]
        if not state:
            state["step"] = 0
            state["sum"] = table.new_full((len(table), 1), group["initial_accumulator_value"])
        rate = group["lr"] / (1 + state["step"] * group["lr_decay"])
        state["step"] += 1
        gradient = gradient.coalesce()
        rows, values = gradient.indices()[0], gradient.values()
        state["sum"][rows] += values.square().mean(dim=1, keepdim=True)
        update = values / (state["sum"][rows].sqrt() + group["eps"])
        table.index_add_(0, rows, update, alpha=rate if group["maximize"] else -rate)
