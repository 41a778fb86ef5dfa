"""Generates the log of a correct job with chosen loss rates, at any scale, without running it."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from ltps.analysis.summary import JobSummary
from ltps.config.schema import JobConfig
from ltps.logs import control_events
from ltps.logs.base import Event
from ltps.logs.event_log import LogClosed, get_log_root
from ltps.logs.exchange_events import (
    AccountClosed,
    GradientAccount,
    MessageGroup,
    SiteCounts,
    StepClosed,
    StepsSkipped,
    WorkerStep,
)
from ltps.logs.link_events import TransportCounters
from ltps.logs.segments import SegmentWriter
from ltps.logs.training_events import MetricsLogged

START_TIME = 1_700_000_000.0
STEP_TIME_MS = 100.0
DEADLINE_MS = 200.0
CHECKPOINT_INTERVAL = 20


@dataclass
class SyntheticJob:
    """Workers push directly to shards, and every lost chunk is rescaled."""

    worker_count: int = 12
    shard_count: int = 6
    step_count: int = 200
    chunk_count: int = 50
    """Per message."""
    sites: tuple[str, ...] = ("a", "b", "c")
    loss_limit: float = 1.0
    get_loss: Callable[[int], float | np.ndarray] = lambda step: 0.02
    """The loss rate at a step: one number, or one per worker and shard."""
    burst_length: int = 1
    is_skipped: Callable[[int, int], bool] = lambda worker, step: False
    is_absent: Callable[[int, int], bool] = lambda worker, step: False
    """Unlike a skipped step, an absence is not logged."""
    overflowing_server: int | None = None
    """All loss to this server is socket overflow."""
    counter_interval: int = 10
    """Steps between a server's transport counters."""
    metric_name: str = "ndcg"
    seed: int = 0

    def get_config(self) -> JobConfig:
        return JobConfig.model_validate(
            {
                "job": {"script": "train.py", "step_count": self.step_count},
                "cluster": {"worker_count": self.worker_count, "shard_count": self.shard_count},
                "sync": {"step_deadline_ms": DEADLINE_MS, "loss_limit": self.loss_limit},
            }
        )

    def get_site(self, node: str) -> str:
        role, _, index = node.partition(":")
        count = self.worker_count if role == "worker" else self.shard_count
        return self.sites[int(index) * len(self.sites) // count]

    def _create_record(self, node: str, event: Event) -> dict:
        self._sequences[node] += 1
        return msgspec.to_builtins(event) | {
            "node": node,
            "site": self.get_site(node),
            "incarnation": node.replace(":", ""),
            "time": START_TIME + self._elapsed_s,
            "monotonic": self._elapsed_s,
            "sequence": self._sequences[node] - 1,
        }

    def generate_records(self) -> Iterator[dict]:
        self._sequences: Counter[str] = Counter()
        self._elapsed_s = 0.0
        return (self._create_record(*item) for item in self._generate_events())

    def _generate_events(self) -> Iterator[tuple[str, Event]]:
        self._generator = np.random.default_rng(self.seed)
        self._accounts = [GradientAccount() for _ in range(self.worker_count)]
        self._socket_counts = np.zeros((self.shard_count, 2), int)
        nodes = ["coordinator:0", *(f"server:{index}" for index in range(self.shard_count))]
        nodes += [f"worker:{index}" for index in range(self.worker_count)]
        for pid, node in enumerate(nodes, 1000):
            yield node, control_events.ProcessStarted(pid, "host", f"/data/{node}")
        yield nodes[0], control_events.JobStarted(self.get_config().model_dump(mode="json"))
        servers = list(range(self.shard_count))
        yield nodes[0], control_events.GenerationStarted(1, 0, None, "start", servers)
        for step in range(self.step_count):
            self._elapsed_s += STEP_TIME_MS / 1000
            yield from self._generate_step(step)
            if (step + 1) % CHECKPOINT_INTERVAL == 0 or step + 1 == self.step_count:
                yield from self._generate_checkpoint(step + 1)
        for index, account in enumerate(self._accounts):
            yield f"worker:{index}", AccountClosed(1, None, account)
        yield nodes[0], control_events.JobEnded(0, "finished", self.step_count)
        for node in nodes:
            yield node, LogClosed()

    def _generate_step(self, step: int) -> Iterator[tuple[str, Event]]:
        is_active = [
            not self.is_skipped(index, step) and not self.is_absent(index, step)
            for index in range(self.worker_count)
        ]
        sent = np.outer(is_active, np.full(self.shard_count, self.chunk_count))
        burst_counts = self._generator.binomial(sent // self.burst_length, self.get_loss(step))
        lost = burst_counts * self.burst_length
        site_workers: dict[str, list[int]] = {}
        for index, account in enumerate(self._accounts):
            node = f"worker:{index}"
            if not is_active[index]:
                if not self.is_absent(index, step):
                    yield node, StepsSkipped(1, step, 1)
                continue
            site_workers.setdefault(self.get_site(node), []).append(index)
            account.computed += int(sent[index].sum())
            account.sent_chunk_count = account.sealed_chunk_count = account.computed
            account.rescaled += int(lost[index].sum())
            account.applied = account.accepted_chunk_count = account.computed - account.rescaled
            version = max(0, step - 1)
            yield node, WorkerStep(1, step, index, STEP_TIME_MS, 20.0, version, version, account)
            yield node, MetricsLogged(step, "training", {"loss": 1 + 20 / (20 + step)})
        for shard in range(self.shard_count):
            sites, groups = [], []
            for site, workers in site_workers.items():
                sent_count = len(workers) * self.chunk_count
                lost_count = int(lost[workers, shard].sum())
                is_contiguous = workers[-1] - workers[0] < len(workers)
                ranges = [(workers[0], workers[-1])] if is_contiguous else [(w, w) for w in workers]
                sites.append(SiteCounts(site, sent_count, 0, lost_count, lost_count, []))
                groups.append(
                    MessageGroup(site, step, "worker", ranges, sent_count, sent_count - lost_count)
                )
            sent_count, lost_count = int(sent[:, shard].sum()), int(lost[:, shard].sum())
            event = StepClosed(
                hop="shard",
                generation=1,
                shard=shard,
                step=step,
                interval_ms=STEP_TIME_MS,
                missing_fraction=lost_count / sent_count,
                end_to_end_missing_fraction=lost_count / sent_count,
                delay_cause=None,
                worker_count=sum(is_active),
                sites=sites,
                messages=groups,
                summed_chunk_count=sent_count - lost_count,
                oldest_origin_step=step,
                refused_chunk_count=0,
                hyperparameter_checksum=None,
                divisor=self.worker_count,
            )
            yield f"server:{shard}", event
            overflow_count = lost_count * (shard == self.overflowing_server)
            self._socket_counts[shard] += (sent_count - lost_count, overflow_count)
            if (step + 1) % self.counter_interval == 0:
                received, overflow = self._socket_counts[shard].tolist()
                sent_bytes = dict.fromkeys(self.sites, 1000 * (step + 1))
                counters = TransportCounters(0, received, sent_bytes, 0, overflow, {}, 1.0, 2**20)
                yield f"server:{shard}", counters

    def _generate_checkpoint(self, step: int) -> Iterator[tuple[str, Event]]:
        replicas = {}
        parts = [*(f"shard-{index}" for index in range(self.shard_count)), "workers"]
        for position, part in enumerate(parts):
            servers = [(position + offset) % self.shard_count for offset in range(2)]
            replicas[part] = [f"store{server}" for server in servers]
            for server in servers:
                checksum = f"{part}@{step}"
                event = control_events.PartStored(1, step, part, checksum, f"store{server}")
                yield f"server:{server}", event
        yield "coordinator:0", control_events.CheckpointSaved(1, step, 0.1, replicas)
        value = step / (step + 50)
        values = {self.metric_name: value, f"{self.metric_name}/site:{self.sites[0]}": value - 0.05}
        yield "evaluator:0", MetricsLogged(step, "evaluation", values)


def create_loss_matrix(base: float, loss: float, workers=slice(None), shards=slice(None)):
    """Return rates for the default job size: `loss` for the selection and `base` elsewhere."""
    matrix = np.full((SyntheticJob.worker_count, SyntheticJob.shard_count), base)
    matrix[workers, shards] = loss
    return matrix


def summarize_records(records: Iterable[dict]) -> JobSummary:
    summary = JobSummary()
    for record in records:
        summary.observe(record)
    summary.count_slow_steps()
    return summary


def write_logs(output_directory: Path, records: Iterable[dict], max_bytes: int = 2**30) -> None:
    """Append `records` to the logs below `output_directory`."""
    lines_by_log: dict[str, list[bytes]] = {}
    for record in records:
        name = f"{record['node'].partition(':')[0]}-{record['incarnation']}"
        lines_by_log.setdefault(name, []).append(msgspec.json.encode(record))
    for name, lines in lines_by_log.items():
        writer = SegmentWriter(get_log_root(output_directory) / name, max_bytes)
        writer.append_lines(lines)
        writer.rotate_if_full()
