"""The Prometheus endpoint of a whole job."""

import contextlib
import socket
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from wsgiref.types import StartResponse, WSGIEnvironment

from prometheus_client import CollectorRegistry, Metric, make_wsgi_app, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from ltps.analysis.bias import BiasFinding
from ltps.analysis.status import (
    JobStatus,
    count_skipped_batches,
    get_active_degraded_links,
    rank_links,
)
from ltps.analysis.summary import JobSummary

DEFAULT_SCRAPE_INTERVAL_S = 15.0
MAX_SCRAPE_INTERVAL_S = 60.0
MAX_CONNECTION_COUNT = 16
"""Each takes a thread and a file descriptor of the launcher, and needs no secret."""


class MetricsServer(Collector):
    """Serves the metrics of the last `update` over HTTP, from a background thread."""

    def __init__(self, host: str, port: int) -> None:
        self._metrics: list[Metric] = []
        self._is_scraped = threading.Event()
        self._scrape_time: float | None = None
        self._scrape_interval_s = DEFAULT_SCRAPE_INTERVAL_S
        self._training_start_time: float | None = None
        self._skipped_batch_count = 0
        registry = CollectorRegistry()
        registry.register(self)
        self._server, _ = start_http_server(port, host, registry)
        self._connections: list[socket.socket] = []
        self._server.verify_request = self._admit_connection  # type: ignore[method-assign, assignment]
        self._application = make_wsgi_app(registry)
        self._server.set_app(self._handle_request)
        url_host = f"[{host}]" if ":" in host else host
        self.url = f"http://{url_host}:{self._server.server_port}/metrics"

    def collect(self) -> list[Metric]:
        return self._metrics

    def update(self, summary: JobSummary, status: JobStatus, findings: list[BiasFinding]) -> None:
        now = time.monotonic()
        if self._training_start_time is None and status.state == "running":
            self._training_start_time = now
        training_s = now - (self._training_start_time or now)
        # A rollback recomputes skipped batches, but Prometheus takes any decrease for a reset.
        self._skipped_batch_count = max(self._skipped_batch_count, count_skipped_batches(summary))
        self._metrics = [
            *_build_job_metrics(summary, status, training_s, self._skipped_batch_count),
            *_build_labelled_metrics(summary, status, findings),
        ]
        self._is_scraped = threading.Event()

    def wait_for_scrape(self) -> None:
        """If Prometheus scrapes the endpoint, wait until it has read the last `update`."""
        if self._scrape_time is not None:
            deadline = self._scrape_time + 1.5 * min(self._scrape_interval_s, MAX_SCRAPE_INTERVAL_S)
            self._is_scraped.wait(max(0.0, deadline - time.monotonic()))

    def _admit_connection(self, connection: socket.socket, client_address: object) -> bool:
        """End the oldest connections, so that idle ones cannot keep a scrape out either."""
        self._connections = [item for item in self._connections if item.fileno() >= 0]
        self._connections.append(connection)
        for item in self._connections[:-MAX_CONNECTION_COUNT]:
            with contextlib.suppress(OSError):
                item.shutdown(socket.SHUT_RDWR)  # Its thread then closes it.
        return len(self._connections) <= 2 * MAX_CONNECTION_COUNT

    def _handle_request(
        self, environment: WSGIEnvironment, start_response: StartResponse
    ) -> Iterable[bytes]:
        is_scraped, now = self._is_scraped, time.monotonic()
        is_prometheus = "HTTP_X_PROMETHEUS_SCRAPE_TIMEOUT_SECONDS" in environment
        if is_prometheus:
            if self._scrape_time is not None:
                self._scrape_interval_s = now - self._scrape_time
            self._scrape_time = now
        yield from self._application(environment, start_response)
        if is_prometheus:
            is_scraped.set()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()


def _build_metric(
    name: str, description: str, labels: Sequence[str], samples: Mapping[tuple, float | None]
) -> Metric:
    """Build a counter if `name` ends in "_total", else a gauge. None samples are omitted."""
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_type(f"ltps_{name}", description, labels=labels)
    for label_values, value in samples.items():
        if value is not None:
            family.add_metric([str(label_value) for label_value in label_values], value)
    return family


def _build_job_metrics(
    summary: JobSummary, status: JobStatus, training_s: float, skipped_batch_count: int
) -> Iterator[Metric]:
    deadline_ms = summary.get_setting("sync", "step_deadline_ms")
    interval_s = summary.get_setting("checkpoint", "interval_s")
    step_time_s = status.step_time_ms and status.step_time_ms / 1000
    for name, description, value in (
        ("running", "1 while the job is starting or training.", status.is_active),
        ("step", "Steps that every shard has applied.", status.step),
        ("target_steps", "job.step_count.", status.target_step_count),
        ("generation", "Increases with every rewind or restore.", status.generation),
        ("saved_step", "Step of the newest saved checkpoint.", status.saved_step),
        ("checkpoint_age_seconds", "Age of the newest checkpoint.", status.checkpoint_age_s),
        ("training_seconds", "Time since this launch's first step.", training_s),
        ("waiting_for_readers", "1 while partitions lack readers.", bool(status.wait_reason)),
        ("recomputed_steps", "Steps that rollbacks undid.", status.recomputed_step_count),
        ("rewinds_total", "Recoveries without a rollback.", status.rewind_count),
        ("rollbacks_total", "Failures that needed a checkpoint.", status.rollback_count),
        ("lost_seconds", "Time that incidents have cost.", status.lost_time_s),
        ("checkpoint_interval_seconds", "checkpoint.interval_s.", interval_s),
        ("step_time_seconds", "Mean step time of the last 60 steps.", step_time_s),
        ("step_deadline_seconds", "The step deadline.", deadline_ms and deadline_ms / 1000),
        ("projected_finish_timestamp_seconds", "Unix time.", status.projected_finish_time),
        ("steps_total", "Executed steps, repeated ones included.", summary.closed_steps.count),
        ("deadline_misses_total", "Steps that missed the deadline.", status.deadline_miss_count),
        ("delayed_steps_total", "Steps delayed by the loss limit.", status.delayed_step_count),
        ("skipped_batches_total", "Batches that workers skipped.", skipped_batch_count),
        ("sent_chunks_total", "Gradient chunks sent.", summary.sent_chunk_count),
        ("retransmitted_chunks_total", "Chunks sent again.", summary.retransmitted_chunk_count),
        ("computed_blocks_total", "Gradient blocks computed.", summary.computed_block_count),
    ):
        yield _build_metric(name, description, (), {(): value})


def _build_labelled_metrics(
    summary: JobSummary, status: JobStatus, findings: list[BiasFinding]
) -> Iterator[Metric]:
    yield _build_metric(
        "shard_expected_chunks_total",
        "Gradient chunks that the shard expected.",
        ["shard"],
        {(index,): shard.expected_chunk_count for index, shard in summary.shards.items()},
    )
    yield _build_metric(
        "shard_missing_chunks_total",
        "Gradient chunks that the shard missed before retransmission.",
        ["shard"],
        {(index,): shard.missing_chunk_count for index, shard in summary.shards.items()},
    )
    # increase() sees a counter's first increment only if the series started at zero.
    discarded_counts = {"expired": 0, "non_finite": 0} | summary.count_discarded_blocks()
    yield _build_metric(
        "discarded_blocks_total",
        "Gradient blocks that were never applied.",
        ["reason"],
        {(reason,): count for reason, count in discarded_counts.items()},
    )
    links = rank_links(summary.recent_delivery)
    yield _build_metric(
        "link_loss_ratio",
        "Gradient chunks lost on first transmission in the last 60 steps.",
        ["source", "destination"],
        {(link.source, link.destination): link.loss_fraction for link in links},
    )
    yield _build_metric(
        "link_degraded",
        "1 while the link's loss exceeds sync.loss_limit.",
        ["source", "destination"],
        {(link.source, link.destination): 1 for link in get_active_degraded_links(summary)},
    )
    yield _build_metric(
        "bias_applied_ratio",
        "Applied share of a link, site or node, while it stays below that of its peers.",
        ["subject", "cause"],
        {(finding.subject, finding.cause): finding.applied_share for finding in findings},
    )
    yield _build_metric(
        "nodes",
        "Nodes by role and state.",
        ["role", "state"],
        Counter((node.role, node.state) for node in status.nodes),
    )
    parts_ms = status.step_breakdown.parts_ms if status.step_breakdown else {}
    yield _build_metric(
        "step_part_seconds",
        "Mean time of each part of the last 60 steps.",
        ["part"],
        {(part,): duration_ms / 1000 for part, duration_ms in parts_ms.items()},
    )
    shard_count = summary.get_setting("cluster", "shard_count")
    yield _build_metric(
        "dynamic_table_rows",
        "Stored rows.",
        ["table"],
        {
            (table,): sum(count for shard, (_, count) in shards.items() if shard < shard_count)
            for table, shards in summary.table_row_counts.items()
        },
    )
    overflow_counts: Counter[tuple] = Counter()
    for process in summary.processes.values():
        if process.counters:
            overflow_counts[(process.header.node,)] += process.counters.socket_overflow_count
    yield _build_metric(
        "socket_overflows_total", "Datagrams dropped by a full socket.", ["node"], overflow_counts
    )
    yield _build_metric(
        "send_errors_total",
        "Packets that the kernel refused to send.",
        ["node"],
        {(node,): count for node, count in summary.count_send_errors().items()},
    )
    yield _build_metric(
        "model_metric",
        "The latest values from log_metrics.",
        ["source", "name"],
        {("evaluation", name): value for name, value in status.evaluation_metrics.items()}
        | {("training", name): value for name, value in status.training_metrics.items()},
    )
