"""Allocates and grows the arrays of a `Link`, and compiles the kernels for their types."""

from collections.abc import Callable
from typing import Any

import numpy as np

from ltps.link import input_kernel, output_kernel, transfer_kernels
from ltps.link.burst import MAX_BATCH_SIZE, BurstBatch, get_row_size
from ltps.link.compilation import compile_kernel
from ltps.link.erasure_code import ZERO_ROW
from ltps.link.frames import MAX_SEGMENT_COUNT
from ltps.link.scheduler import QUEUE_COUNT
from ltps.link.state import (
    MIN_FREE_SPAN_COUNT,
    NOTIFICATION_SIZE,
    Connection,
    Link,
    SharedState,
    Span,
    TransferState,
)
from ltps.link.state import Path as PathState
from ltps.link.symbols import INITIAL_ROW_COUNT


class LinkTables:
    """A record that was read from a table is valid until that table grows."""

    def __init__(self, max_payload_size: int) -> None:
        self._shared = SharedState.create_array(1)
        self.shared: SharedState = self._shared[0]
        self.shared.max_payload_size = max_payload_size
        self._symbols = np.empty((INITIAL_ROW_COUNT, get_row_size(max_payload_size) // 8), np.int64)
        self._symbols[ZERO_ROW] = 0
        self.connections = Connection.create_array(8)
        self.paths = PathState.create_array(0)
        self._transfers = TransferState.create_array(256)
        self._spans = Span.create_array(2 * MIN_FREE_SPAN_COUNT)
        self._successors = np.zeros(len(self.connections) * QUEUE_COUNT, np.int64)
        self._notifications = np.empty((0, NOTIFICATION_SIZE), np.int64)
        self._update_arrays()

    def add_connection(self) -> Connection:
        index = int(self.shared.connection_count)
        if index == len(self.connections):
            self.connections = Connection.resize_array(self.connections, 2 * index)
            self._successors = np.pad(self._successors, (0, len(self._successors)))
            self._update_arrays()
        self.shared.connection_count = index + 1
        connection = self.connections[index]
        connection.index = index
        return connection

    def add_path(self) -> int:
        self.paths = PathState.resize_array(self.paths, len(self.paths) + 1)
        self._update_arrays()
        return len(self.paths) - 1

    def reserve_transfer(self, index: int) -> None:
        if index == len(self._transfers):
            self._transfers = TransferState.resize_array(self._transfers, 2 * index)
            self._update_arrays()

    def reserve_spans(self, used_count: int) -> None:
        while used_count + MIN_FREE_SPAN_COUNT > len(self._spans):
            self._spans = Span.resize_array(self._spans, 2 * len(self._spans))
            self._update_arrays()

    def grow_symbols(self) -> None:
        symbols = np.empty((2 * len(self._symbols), self._symbols.shape[1]), np.int64)
        symbols[: len(self._symbols)] = self._symbols
        self._symbols = symbols
        self._update_arrays()

    def list_notifications(self, count: int) -> list[list[int]]:
        return self._notifications[:count].tolist()

    def _update_arrays(self) -> None:
        # The most notifications that can accumulate until the end of one input or output kernel.
        count = (MAX_SEGMENT_COUNT + 2) * MAX_BATCH_SIZE
        count += 2 * len(self.connections) + 2 * len(self._transfers) + len(self._spans)
        if count > len(self._notifications):
            pending = self._notifications[: self.shared.notification_count]
            self._notifications = np.empty((count * 5 // 4, NOTIFICATION_SIZE), np.int64)
            self._notifications[: len(pending)] = pending
        self.arrays = (
            self._shared,
            self.connections,
            self.paths,
            self._transfers,
            self._spans,
            self._successors,
            self._notifications.reshape(-1),
            self._symbols,
        )


def _compile_kernel(function: Callable[..., Any], *examples: Any) -> Callable[..., Any]:
    """Compile `function(link, *examples)` into a function of `(LinkTables.arrays, examples)`."""

    def run_kernel(arrays: Any, arguments: Any) -> Any:
        return function(Link(arrays[0][0], *arrays[1:]), *arguments)

    run_kernel.__qualname__ = function.__name__
    return compile_kernel(LinkTables(1).arrays, examples)(run_kernel)


_BATCH = BurstBatch(1).arrays
deliver_batch = _compile_kernel(input_kernel.deliver_batch, _BATCH, _BATCH, 0, 0.0)
fill_batch = _compile_kernel(output_kernel.fill_batch, _BATCH, 0.0, 0.0, 0, 0.0)
add_transfer = _compile_kernel(transfer_kernels.add_transfer, 0, 0, 0, 0, True, True, (0,) * 5)
close_connection = _compile_kernel(transfer_kernels.close_connection, 0)
