"""Passes a script's calls to the exchange, and repeats them after a rewind (journal/rewind.md).

A resent step requests the same rows as the script did, so its rows get the same buckets, and all
sums keep their order. The script continues meanwhile, and its further calls are queued.
"""

import dataclasses
from collections import deque
from collections.abc import Callable

from ltps.exchange.rewind_limits import RETAINED_BYTE_LIMIT, STEP_BYTE_LIMIT
from ltps.exchange.worker.gradient import NO_ROWS, DenseViews, Gradient, StepPush, TableGradients
from ltps.exchange.worker.reads import RowLookup
from ltps.exchange.worker.worker import WorkerExchange
from ltps.tensors.layout import Ids
from ltps.tensors.model import Hyperparameters, NormLimit

_PINNED_PUSH_COUNT = 8
"""More than a worker can push once the owners have stopped, at the default staleness bound."""


class RetainedSteps:
    def __init__(self, exchange: WorkerExchange, max_step_count: int) -> None:
        self._exchange = exchange
        self._max_step_count = max_step_count
        self._pushes: deque[StepPush] = deque()
        """Consecutive, up to the script's current step."""
        self._byte_count = self._pinned_count = 0
        self._min_step = 0
        self.gap_reason = "has not kept its gradients of earlier steps"
        self._requests: dict[int, list[dict[str, Ids]]] = {}
        """By step: the lookups of the steps that the script has yet to push."""
        self._lookahead = 0
        self._open_rows: tuple[TableGradients, Hyperparameters, bool, NormLimit | None] | None = (
            None
        )
        self._open_views: DenseViews = []
        self._has_pushed_last = False
        self._resend_stop_step: int | None = None
        self._requested_stop_step = 0

    @property
    def is_resending(self) -> bool:
        return self._resend_stop_step is not None

    @property
    def step(self) -> int:
        """That of the script."""
        return self._exchange.step if self._resend_stop_step is None else self._resend_stop_step

    def get_step_range(self) -> tuple[int, int | None]:
        """Return the lowest and the highest step from which another exchange could continue."""
        has_left = self._has_pushed_last or self._exchange.has_left
        return max(self.step - len(self._pushes), self._min_step), None if has_left else self.step

    def pin_steps(self) -> None:
        self._pinned_count = _PINNED_PUSH_COUNT

    def exclude_step(self, step: int, reason: str) -> None:
        """Keep a rewind from undoing `step`."""
        self._min_step, self.gap_reason = max(self._min_step, step + 1), reason

    def request_rows(self, step: int, ids_by_table: dict[str, Ids]) -> dict[str, RowLookup]:
        """Return nothing while steps are resent."""
        self._requests.setdefault(step, []).append(ids_by_table)
        self._lookahead = max(self._lookahead, step - self.step)
        if self.is_resending and step >= self._requested_stop_step:
            return {}
        return self._exchange.request_rows(step, ids_by_table)

    def push_rows(
        self,
        tables: TableGradients,
        hyperparameters: Hyperparameters,
        is_flush: bool,
        norm_limit: NormLimit | None,
    ) -> None:
        self._open_rows = tables, hyperparameters, is_flush, norm_limit
        if not self.is_resending:
            self._exchange.push_rows(*self._open_rows)

    def push_dense_views(self, views: DenseViews) -> None:
        self._open_views += views
        if not self.is_resending:
            self._exchange.push_dense_rows(Gradient(*NO_ROWS, {}, views))

    def push_gradient(self, push: StepPush, now: float) -> None:
        step, gradient = self.step, push.gradient
        if self._resend_stop_step is None:
            self._exchange.push_gradient(push, now)
        else:
            self._resend_stop_step += 1
        tables, _, is_flush, _ = self._open_rows or (gradient.tables, None, False, None)
        gradient = dataclasses.replace(
            gradient, tables=tables, dense_views=self._open_views + gradient.dense_views
        )
        self._open_rows, self._open_views, self._has_pushed_last = None, [], push.is_last
        self._requests.pop(step, None)
        size, is_enabled = gradient.get_size(), self._exchange.context.config.checkpoint.rewind
        if size > STEP_BYTE_LIMIT or not is_enabled:
            self.exclude_step(step, f"keeps no gradient of more than {STEP_BYTE_LIMIT >> 20} MiB")
            if not self.is_resending:
                self._pushes, self._byte_count = deque(), 0
                return
        is_flush |= push.is_flush
        self._pushes.append(dataclasses.replace(push, gradient=gradient.copy(), is_flush=is_flush))
        self._byte_count += size
        self._pinned_count = max(self._pinned_count - 1, 0)
        while not (self._pinned_count or self.is_resending) and (
            self._byte_count > RETAINED_BYTE_LIMIT or len(self._pushes) > self._max_step_count
        ):
            self._byte_count -= self._pushes.popleft().gradient.get_size()

    def continue_in(self, exchange: WorkerExchange) -> None:
        """The first step of `exchange` is within `get_step_range`."""
        exchange.dense_reads.continue_read(self._exchange.dense_reads)
        exchange.script_s = self._exchange.script_s
        step, self._exchange = self.step, exchange
        while len(self._pushes) > max(step - exchange.step, 0):
            self._byte_count -= self._pushes.popleft().gradient.get_size()
        self._resend_stop_step = max(step, exchange.step)
        self._requested_stop_step = exchange.step

    def resend_steps(
        self, now: float, may_start: Callable[[int], bool], is_flushed: Callable[[int], bool]
    ) -> None:
        """Push every step whose parameters have arrived. `is_flushed` takes a version."""
        exchange = self._exchange
        while (stop_step := self._resend_stop_step) is not None:
            if (step := exchange.step) == stop_step:
                self._request_steps(max(self._requests, default=0) + 1)
                self._end_resending()
                return
            self._request_steps(step + self._lookahead + 1)
            if not (may_start(step) and exchange.can_start_step()):
                return
            push = self._pushes[step - stop_step]
            is_flush = push.is_flush or is_flushed(step + 1)
            exchange.push_gradient(dataclasses.replace(push, is_flush=is_flush), now, True)

    def _request_steps(self, stop_step: int) -> None:
        for step in range(self._requested_stop_step, stop_step):
            requests = self._requests.get(step, [])
            if step < self.step and (tables := self._pushes[step - self.step].gradient.tables):
                requests = [{name: ids for name, (ids, _) in tables.items()}]
            for ids_by_table in requests:
                self._exchange.request_rows(step, ids_by_table)
            self._requested_stop_step = step + 1

    def _end_resending(self) -> None:
        """A part of the script's current step waits for that step's parameters, as it did then."""
        exchange = self._exchange
        if self._open_rows:
            if not exchange.can_start_step():
                return
            exchange.push_rows(*self._open_rows)
            exchange.push_dense_rows(Gradient(*NO_ROWS, {}, self._open_views))
        elif self._has_pushed_last:
            exchange.leave()
        elif exchange.has_steps_left and not exchange.can_start_step():
            return
        self._resend_stop_step = None
