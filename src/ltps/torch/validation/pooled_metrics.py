"""Makes `compute()` of a torchmetrics metric cover all workers, as it does with a process group."""

import functools
import os
import re
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Any, NoReturn

import torch
from torch import Tensor

from ltps.control.tensor_sums import SumError
from ltps.import_hooks import call_after_import

SumTensors = Callable[[Mapping[str, Tensor]], dict[str, Tensor]]
_OPT_OUT = "pass sync_on_compute=False to compute it from this worker's samples alone"
_current: "MetricPool | None" = None


class MetricPool:
    def __init__(
        self, sum_tensors: SumTensors, worker_index: int, is_entered: Callable[[], bool]
    ) -> None:
        self._sum_tensors = sum_tensors
        self._worker_index = worker_index
        self._is_entered = is_entered
        self.process_id = os.getpid()
        """A loader process inherits the pool, but is no worker."""

    def install(self) -> None:
        global _current
        _current = self
        call_after_import("torchmetrics.metric", _wrap_sync_methods)

    def pool_states(self, metric: Any) -> dict[str, Any]:
        """Return the states that `metric.sync()` would produce with a process group.

        A state that is not a sum is gathered: each worker offers it under a name of its own.
        """
        from torchmetrics.utilities.data import dim_zero_sum

        kind = type(metric).__name__
        if not self._is_entered():
            raise RuntimeError(
                f"{kind}.compute() covers all workers only inside the Trainer's `with` block; call "
                f"it there, or {_OPT_OUT}"
            )
        tensors = {}
        for name, reduce in metric._reductions.items():
            if isinstance(state := getattr(metric, name), Tensor) and reduce is dim_zero_sum:
                tensors[f"{kind}.{name}"] = state
                continue
            for position, part in enumerate(_list_parts(state, reduce, f"{kind}.{name}")):
                tensors[f"{kind}.{name}[{position}]@{self._worker_index}:{part.dtype}"] = part
        try:
            sums = self._sum_tensors(tensors)
        except SumError as error:
            raise SumError(
                f"cannot pool {kind}: {error}. A metric that keeps every prediction needs "
                "`thresholds=`, which keeps counts instead, or job.evaluation_script"
            ) from None
        parts = _collect_parts(sums)
        return {
            name: sums[key].to(torch.promote_types(sums[key].dtype, tensors[key].dtype))
            if (key := f"{kind}.{name}") in tensors
            else _reduce_parts(parts[key], getattr(metric, name), reduce)
            for name, reduce in metric._reductions.items()
        }


def _list_parts(state: Any, reduce: Any, name: str) -> list[Tensor]:
    from torchmetrics.utilities.data import dim_zero_cat

    parts = state if isinstance(state, list) else [state]
    if not all(isinstance(part, Tensor) for part in parts):
        raise TypeError(f"cannot pool {name}, which holds other values than tensors; {_OPT_OUT}")
    return [dim_zero_cat(parts)] if reduce is dim_zero_cat and len(parts) > 1 else parts


def _collect_parts(sums: dict[str, Tensor]) -> defaultdict[str, list[Tensor]]:
    """Return the gathered tensors by state, ordered by position and then by worker."""
    matches = filter(None, (re.fullmatch(r"(.*)\[(\d+)]@(\d+):torch\.(\w+)", key) for key in sums))
    parts = defaultdict(list)
    for match in sorted(matches, key=lambda match: (int(match[2]), int(match[3]))):
        parts[match[1]].append(sums[match[0]].to(getattr(torch, match[4])))
    return parts


def _reduce_parts(parts: list[Tensor], own_state: Any, reduce: Any) -> Any:
    gathered: Any = parts
    if isinstance(own_state, Tensor):  # PearsonCorrCoef has shape () or (1,), by its update count.
        gathered = torch.stack([part.reshape_as(own_state) for part in parts])
    return reduce(gathered) if reduce and parts else gathered


class _PoolRequest:
    """The `dist_sync_fn` of one `sync()`. A subclass passes it on to `Metric._sync_dist`."""

    def __init__(self, pool: MetricPool, metric: Any) -> None:
        self.pool = pool
        self.is_served = False
        self.error = RuntimeError(
            f"{type(metric).__name__} synchronizes with its own code, which needs a process group; "
            f"compute it in job.evaluation_script, or {_OPT_OUT}"
        )

    def __call__(self, *_: object, **__: object) -> NoReturn:
        raise self.error


@functools.cache
def _wrap_sync_methods() -> None:
    from torchmetrics.metric import Metric

    original_sync, original_sync_dist = Metric.sync, Metric._sync_dist

    @functools.wraps(original_sync)
    def sync(
        metric: Any,
        dist_sync_fn: Any = None,
        process_group: Any = None,
        should_sync: bool = True,
        distributed_available: Any = None,
    ) -> None:
        original_sync(metric, dist_sync_fn, process_group, should_sync, distributed_available)
        is_local = should_sync and not metric._is_synced and metric._reductions
        if is_local and _current and _current.process_id == os.getpid():
            original_sync(
                metric, request := _PoolRequest(_current, metric), None, True, lambda: True
            )
            if not request.is_served:
                raise request.error

    @functools.wraps(original_sync_dist)
    def sync_dist(metric: Any, *arguments: Any, **options: Any) -> None:
        request = arguments[0] if arguments else options.get("dist_sync_fn")
        if not isinstance(request, _PoolRequest):
            original_sync_dist(metric, *arguments, **options)
            return
        for name, state in request.pool.pool_states(metric).items():
            setattr(metric, name, state)
        request.is_served = True

    Metric.sync, Metric._sync_dist = sync, sync_dist  # type: ignore[method-assign,assignment]
