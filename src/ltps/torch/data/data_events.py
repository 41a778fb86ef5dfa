"""What a worker logs about its data: the first batches of a source, and a restore's progress."""

import contextlib
import time
import zlib
from collections.abc import Iterator
from typing import Any

from torch.utils.data import DataLoader

from ltps.logs.table_events import ModelNotice
from ltps.logs.training_events import FirstBatchesRead, PositionRestored, PositionRestoring
from ltps.torch.data.batch_digest import compute_field_crcs, is_index_batch
from ltps.worker.client import WorkerClient

_FIRST_BATCH_COUNT = 3


@contextlib.contextmanager
def log_restore(client: WorkerClient, batch_index: int, is_replay: bool) -> Iterator[None]:
    """Tell `ltps status` that this block returns to the data position `batch_index`."""
    clock, start_time = WorkerClient.script_clock, time.monotonic()
    start_count = clock.replayed_batch_count
    client.events.emit(PositionRestoring(batch_index, is_replay))
    yield
    duration_ms = 1000 * (time.monotonic() - start_time)
    client.events.emit(PositionRestored(clock.replayed_batch_count - start_count, duration_ms))


def report_stream(client: WorkerClient, source: object) -> None:
    """Say at the start that a restore of `source` takes longer, the later it happens."""
    name = type(source.dataset if isinstance(source, DataLoader) else source).__name__
    message = (
        f"every restore reads the trained part of the epoch of this {name} again. To skip it, pass "
        "iterate_batches a map-style DataLoader without a wrapper, a load_batch function, or a "
        "source with state_dict, such as a StatefulDataLoader of a dataset with state_dict"
    )
    if not client.wait_for_identity().index:
        client.events.emit(ModelNotice(message))


class FirstBatches:
    """Logs a CRC of a source's first batches, by which the verdict finds identical partitions."""

    def __init__(self, client: WorkerClient) -> None:
        self._client = client
        self._crcs: list[tuple[int, ...]] = []

    def add_batch(self, partition: int, step: int, batch: Any) -> None:
        # A plain integer, as of `range`, counts iterations whose data the script loads itself.
        if len(self._crcs) == _FIRST_BATCH_COUNT or type(batch) is int:
            return
        self._crcs.append(compute_field_crcs(batch))
        # A constant batch is a placeholder, and says nothing about the data.
        if len(self._crcs) == _FIRST_BATCH_COUNT and len(set(self._crcs)) > 1:
            crc = zlib.crc32(repr(self._crcs).encode())
            self._client.events.emit(FirstBatchesRead(partition, step, crc, is_index_batch(batch)))
