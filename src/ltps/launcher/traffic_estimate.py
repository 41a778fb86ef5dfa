"""Estimates a job's traffic by running a few steps of its script without a cluster."""

import math
import statistics
import time
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from ltps.analysis.overlap import OverlapSummary
from ltps.config.schema import DataScope, JobConfig
from ltps.exchange.assignment import ExitCode, WorkerState
from ltps.exchange.compact.gradient_rounder import select_gradient_encodings
from ltps.exchange.worker.gradient import Gradient
from ltps.launcher.connection import NullSink
from ltps.launcher.scripts import run_script, set_rank_variables
from ltps.launcher.sources import SourceSnapshot
from ltps.link.interfaces import Peer
from ltps.logs.base import Event
from ltps.logs.script_events import ScriptPaused
from ltps.logs.training_events import OverlapMeasured
from ltps.tensors.codec import FP32, get_encoded_size
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Ids, Layout, Values
from ltps.tensors.model import Hyperparameters, ModelSpec, NormLimit
from ltps.worker.client import WorkerClient, set_current_client
from ltps.worker.node import StepStart

MIN_STEP_COUNT = 4
SAMPLED_STEP_COUNT = 100
"""Enough to show the spread of the durations, unless they exceed MAX_DURATION_S."""
MAX_DURATION_S = 10.0


@dataclass(frozen=True)
class TrafficEstimate:
    """Byte counts are payloads per step and direction."""

    compute_s: float
    durations_s: list[float]
    """Of each step's computation. No deadline applies to the first step, which is omitted."""
    worker_bytes: float
    server_bytes: float
    site_link_bytes: float
    """With hashed homes, as in a job's first steps or if all sites use the same rows."""
    movable_link_bytes: float
    """The part of `site_link_bytes` that learned homes can avoid."""
    overlap: OverlapSummary
    model: ModelSpec


class _DryRunSink(NullSink):
    def __init__(self) -> None:
        self.overlap = OverlapSummary()
        self.paused_s = 0.0

    def emit(self, event: Event) -> None:
        if isinstance(event, OverlapMeasured):
            self.overlap.add_event(event)
        elif isinstance(event, ScriptPaused):
            self.paused_s += event.duration_ms / 1000


class _DryRunClient(WorkerClient):
    """Gives each step another partition of the first site, and counts the rows of its gradient."""

    def __init__(self, config: JobConfig) -> None:
        self.config = config
        self.events = self.sink = _DryRunSink()
        self._rows: dict[int, Ids] = {}
        """Those of the open step's gradient, by segment."""
        self._pushed_views: list[Ids] = []
        self.site_worker_count = math.ceil(config.cluster.worker_count / len(config.cluster.sites))
        self.durations: list[float] = []
        """From push to push, so with data loading, but without the script's pauses."""
        self.worker_bytes: list[int] = []
        self.union_bytes: list[int] = []
        """The size of the sum of the first n gradients."""
        self.movable_bytes: list[int] = []
        """The part of `union_bytes` that is in movable tables."""
        self._union_rows: defaultdict[int, Ids] = defaultdict(lambda: np.empty(0, np.int64))

    def wait_for_identity(self) -> Peer:
        return Peer(b"", ("", 0), "worker", 0, self.config.cluster.sites[0])

    def declare_model(
        self,
        model: ModelSpec,
        initial_values: dict[str, np.ndarray],
        data_scope: DataScope,
        initial_state: WorkerState | None = None,
    ) -> Layout:
        self.model = model
        self._layout = Layout.from_config(model, self.config)
        self._dense = np.zeros(
            (self._layout.segments[DENSE_SEGMENT].row_count, DENSE_WIDTH), np.float32
        )
        for name, rows in self._layout.dense_rows.items():
            if (values := initial_values.get(name)) is not None:
                self._dense[rows.start :].reshape(-1)[: values.size] = values.reshape(-1)
        return self._layout

    def restrict_data_scope(self, data_scope: DataScope) -> None:
        pass

    def get_restored_states(self) -> dict[int, WorkerState]:
        return {}

    def get_dense(self) -> Values:
        return self._dense

    def begin_step(self, allows_pending_dense: bool = False) -> StepStart | None:
        step = len(self.durations)
        step_count = max(self.site_worker_count, SAMPLED_STEP_COUNT)
        has_enough_steps = (
            step >= step_count or sum(self.durations, self.sink.paused_s) > MAX_DURATION_S
        )
        if (step >= MIN_STEP_COUNT and has_enough_steps) or step == self.config.job.step_count:
            raise SystemExit
        if step == 0:
            self._start_time = self._read_clock()
        return StepStart(1, step, self._dense, step == 0, {}, needs_state=False, prefetched_rows={})

    def _read_clock(self) -> float:
        return time.monotonic() - self.sink.paused_s

    def is_step_interrupted(self) -> bool:
        return False

    def get_partition(self, step: int) -> int:
        return step % self.site_worker_count if self.config.data.scope == "global" else 0

    def prefetch_rows(self, step: int, ids_by_table: dict[str, Ids]) -> None:
        pass

    def request_current_rows(self, step: int, ids_by_table: dict[str, Ids]) -> None:
        pass

    def pull_rows(self, table: str, ids: Ids) -> Values:
        segment = self._layout.segments[self._layout.table_segments[table]]
        return np.zeros((len(ids), segment.row_width), np.float32)

    def push_rows(
        self,
        tables: dict[str, tuple[Ids, Values]],
        hyperparameters: Hyperparameters,
        is_flush: bool,
        norm_limit: NormLimit | None = None,
    ) -> bool:
        self._rows |= {self._layout.table_segments[name]: ids for name, (ids, _) in tables.items()}
        return True

    def push_dense_views(self, views: list[tuple[int, Values]]) -> bool:
        self._pushed_views += [np.arange(row, row + len(values)) for row, values in views]
        return True

    def push_gradient(
        self,
        gradient: Gradient,
        hyperparameters: Hyperparameters,
        is_last: bool = False,
        is_flush: bool = False,
        norm_limit: NormLimit | None = None,
        awaits_all_workers: bool = False,
    ) -> bool:
        self.durations.append(self._read_clock() - self._start_time)
        self.push_rows(gradient.tables, hyperparameters, is_flush)
        rows, self._rows = self._rows, {}
        dense_ids = [*self._pushed_views, *(ids for ids, _ in gradient.iterate_dense_parts())]
        rows[DENSE_SEGMENT], self._pushed_views = np.concatenate(dense_ids), []
        for segment, ids in rows.items():
            self._union_rows[segment] = np.union1d(self._union_rows[segment], ids)
        self.worker_bytes.append(self._count_bytes(rows))
        self.union_bytes.append(self._count_bytes(self._union_rows))
        movable_rows = {key: self._union_rows[key] for key in self._layout.movable_segments}
        self.movable_bytes.append(self._count_bytes(movable_rows))
        self._start_time = self._read_clock()
        return True

    def _count_bytes(self, rows: dict[int, Ids]) -> int:
        """Return the size of the gradient of `rows`, and about that of their parameters."""
        size, encodings = 0, select_gradient_encodings(self._layout).tolist()
        for index, ids in rows.items():
            segment = self._layout.segments[index]
            encoding = FP32 if self.config.transport.encoding == "fp32" else encodings[index]
            row_size = segment.blocks_per_row * get_encoded_size.py_func(
                encoding, segment.block_width
            )
            if index != DENSE_SEGMENT:  # A request has the row's segment and id.
                row_size += 1 + np.min_scalar_type(ids.view(np.uint64).max(initial=0)).itemsize
            size += len(ids) * row_size
        return size

    def submit_state(self, state: WorkerState) -> None:
        pass

    def finish(self, state: WorkerState, retain_shards: bool = False) -> bool:
        raise SystemExit

    def fail(self, exit_code: ExitCode, reason: str) -> None:
        raise SystemExit


def estimate_traffic(config: JobConfig) -> TrafficEstimate | BaseException:
    """Return the estimate, or the exception that the script raised."""
    client = _DryRunClient(config)
    set_current_client(client)
    set_rank_variables(0, config.cluster.worker_count, 0, 1)
    if error := run_script(SourceSnapshot(config.job.script), config.job.arguments):
        return error
    if not client.durations:
        return RuntimeError("the script ended without a call of trainer.step()")
    cluster, site_count = config.cluster, len(config.cluster.sites)
    worker_bytes = statistics.mean(client.worker_bytes)
    site_bytes = worker_bytes * client.site_worker_count
    movable_bytes: float = client.movable_bytes[0] * client.site_worker_count
    # An upper bound: a relay sums the gradients of its host's workers.
    total_server_bytes = worker_bytes * cluster.worker_count
    if config.sync.aggregation:
        site_bytes = _extrapolate_union(client.union_bytes, client.site_worker_count)
        movable_bytes = _extrapolate_union(client.movable_bytes, client.site_worker_count)
        total_server_bytes += 2 * site_bytes * (site_count - 1)
    # A link carries its source's gradients of the rows whose home is the destination, and the
    # values of the rows whose home is the source.
    link_fraction = 2 / site_count if site_count > 1 else 0
    return TrafficEstimate(
        statistics.median(client.durations),
        client.durations[1:] or client.durations,
        worker_bytes,
        total_server_bytes / min(cluster.shard_count, cluster.get_server_count()),
        link_fraction * site_bytes,
        link_fraction * min(movable_bytes, site_bytes),
        client.sink.overlap,
        client.model,
    )


def _extrapolate_union(union_bytes: list[int], worker_count: int) -> float:
    """The number of distinct ids follows a power law of the number of batches (Heaps' law)."""
    count = len(union_bytes)
    if worker_count <= count:
        return union_bytes[worker_count - 1]
    if count == 1 or not union_bytes[count // 2 - 1]:
        return union_bytes[-1] * worker_count / count
    exponent = math.log(union_bytes[-1] / union_bytes[count // 2 - 1], count / (count // 2))
    return union_bytes[-1] * (worker_count / count) ** exponent
