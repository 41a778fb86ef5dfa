"""Runs file operations on a thread, so that a stalled disk delays no loop of the launcher."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")


class TaskQueue:
    """Tasks run in submission order. `is_idle` raises their exceptions."""

    def __init__(self) -> None:
        self._pool: ThreadPoolExecutor | None = ThreadPoolExecutor(1, "ltps-files")
        self._futures: deque[Future[None]] = deque()

    def submit_task(self, function: Callable[[], None]) -> None:
        if self._pool:
            self._futures.append(self._pool.submit(function))
        else:
            function()

    def call_function(self, function: Callable[[], T]) -> Future[T]:
        """Like `submit_task`, but the result and any exception are the caller's."""
        if self._pool is None:
            raise RuntimeError("the task queue's thread has stopped")
        return self._pool.submit(function)

    def is_idle(self) -> bool:
        while self._futures and self._futures[0].done():
            self._futures.popleft().result()
        return not self._futures

    def stop_thread(self) -> None:
        """Wait for the submitted tasks. Later ones run in the submitting thread."""
        if self._pool:
            self._pool.shutdown()
        self._pool = None
        self.is_idle()
