"""The running summary of a job's events, from which the status and all reports are derived.

Events must be in order within an incarnation, and `job_started` must precede the steps that it
configures. The summary is serializable, so it outlives the log segments that rotation removes.
"""

import bisect
import math
import statistics
from collections import Counter
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec import field

from ltps.analysis.data_coverage import DataAccount, PartitionCounts, describe_unread_partitions
from ltps.analysis.degraded_links import DegradedLink
from ltps.analysis.delivery import (
    DeliverySeries,
    count_lost_datagrams,
    count_overflows,
    create_delivery_history,
    create_recent_delivery,
    format_link,
)
from ltps.analysis.detours import Detours
from ltps.analysis.identical_partitions import PartitionFingerprints
from ltps.analysis.incidents import StepHistory, describe_incident, describe_recovery
from ltps.analysis.launches import LaunchSummary
from ltps.analysis.node_summaries import GenerationSize, ProcessSummary, ShardSummary
from ltps.analysis.overlap import OverlapSummary
from ltps.analysis.pauses import Pauses, SlowStep
from ltps.analysis.records import Header, get_script_ms, parse_node_index, parse_record
from ltps.analysis.restore_discards import RestoreDiscards
from ltps.analysis.row_locality import RowLocality
from ltps.analysis.series import (
    DurationHistogram,
    StepSeries,
    StepSet,
    create_timeline,
    divide_or_zero,
)
from ltps.analysis.step_breakdown import StepSamples
from ltps.exchange.assignment import MAX_REWIND_STEP_COUNT
from ltps.logs import control_events, exchange_events
from ltps.logs.exchange_events import GradientAccount
from ltps.logs.link_events import ProcessStalled, RouteChanged, TransportCounters
from ltps.logs.script_events import ScriptPaused
from ltps.logs.table_events import DynamicTableChanged, ModelNotice, RowsMoved
from ltps.logs.training_events import (
    BatchesSkipped,
    BatchExpired,
    BatchMissing,
    DataEnded,
    FirstBatchesRead,
    IdleStep,
    MetricsLogged,
    OverlapMeasured,
    PartitionEnded,
    PositionRestored,
    PositionRestoring,
    ReadersChanged,
    ScriptFailed,
    StepCountEstimated,
)

MAX_SLOW_STEP_COUNT = 20_000
MIN_SLOW_STEP_MS = 500
"""Without a deadline, a shorter step time is counted without looking for a pause in it."""


class JobSummary(LaunchSummary, msgspec.Struct):
    generation: int = -1
    generation_count: int = 0
    worker_move_count: int = 0
    first_step: int = 0
    initial_step: int | None = None
    """The first step of the oldest logged generation."""
    generation_sizes: dict[int, GenerationSize] = {}
    saved_step: int | None = None
    saved_time: float | None = None
    checkpoint_count: int = 0
    processes: dict[str, ProcessSummary] = {}
    earlier_problems: list[str] = []
    """`list_script_problems` before the current launch."""
    lost_nodes: set[str] = set()
    node_hosts: dict[str, str] = {}
    host_joins: dict[str, list[tuple[float, str]]] = {}
    """By node: when it joined from each of its hosts, by time."""
    relayed_ranges: set[tuple[int, int]] = set()
    """Inclusive index ranges of the workers that push through a relay."""
    shards: dict[int, ShardSummary] = {}
    degraded_links: dict[str, DegradedLink] = {}
    detours: Detours = field(default_factory=Detours)

    closed_steps: StepSet = field(default_factory=StepSet)
    delayed_steps: StepSet = field(default_factory=StepSet)
    incomplete_steps: StepSet = field(default_factory=StepSet)
    """Those that an aggregator or a shard closed without a sender."""
    deadline_misses: StepSet = field(default_factory=StepSet)
    unhealthy_worker_step_count: int = 0
    """Steps omitted from `step_times`: the worker computed or was paused beyond the deadline."""
    pauses: Pauses = field(default_factory=Pauses)
    slow_steps: list[SlowStep] = []
    """Not yet in `deadline_misses` and the step times; see `count_slow_steps`."""
    step_times: dict[str, DurationHistogram] = field(
        default_factory=lambda: {kind: DurationHistogram() for kind in ("shard", "worker", "all")}
    )
    step_time_sums: StepSeries = field(default_factory=create_timeline)
    step_time_maxima: StepSeries = field(
        default_factory=lambda: StepSeries(1, 400, keeps_maximum=True)
    )
    recent_step_times: StepSeries = field(
        default_factory=lambda: StepSeries(5, 12, is_sliding=True)
    )
    shard_timeline: StepSeries = field(default_factory=create_timeline)
    """(missing, expected) chunk counts by shard."""
    dense_staleness_counts: dict[int, int] = {}
    row_staleness_counts: dict[int, int] = {}
    delivery: DeliverySeries = field(default_factory=create_delivery_history)
    recent_delivery: DeliverySeries = field(default_factory=create_recent_delivery)

    sent_chunk_count: int = 0
    retransmitted_chunk_count: int = 0
    refused_chunk_count: int = 0
    computed_block_count: int = 0
    discarded_block_counts: dict[str, int] = {}
    shutdown_block_counts: dict[int, int] = {}
    """By generation: the part of `discarded_block_counts` with the reason "shutdown"."""
    restore_discards: RestoreDiscards = field(default_factory=RestoreDiscards)
    malformed_event_count: int = 0

    data: DataAccount = field(default_factory=DataAccount)
    fingerprints: PartitionFingerprints = field(default_factory=PartitionFingerprints)
    step_history: StepHistory = field(default_factory=StepHistory)
    step_samples: StepSamples = field(default_factory=StepSamples)
    overlap: OverlapSummary = field(default_factory=OverlapSummary)
    row_locality: RowLocality = field(default_factory=RowLocality)

    def get_setting(self, section: str, key: str) -> Any:
        return self.config.get(section, {}).get(key)

    def get_step(self) -> int:
        """Return the number of steps that every shard has applied in the newest generation."""
        versions = [shard.version for shard in self.shards.values()]
        steps = [step for generation, step in versions if generation == self.generation]
        step = min(steps, default=self.first_step)
        return max(step, self.saved_step or 0)

    def get_initial_step(self) -> int:
        """Return the first step of any log. Those of the shards can outlive the coordinator's."""
        steps = [span.first_step for span in self.step_history.generations.values()]
        return min([*steps, self.initial_step or 0])

    def list_hosts(self, node: str, steps: list[int]) -> list[str | None]:
        """Return the host of `node` in each of `steps`."""
        joins = self.host_joins.get(node, [])
        if len(joins) < 2 or not (times := self.step_history.estimate_times(*steps)):
            return [self.node_hosts.get(node)] * len(steps)
        change_times = [time for time, _ in joins[1:]]
        return [joins[bisect.bisect_left(change_times, time)][1] for time in times]

    def count_discarded_blocks(self) -> dict[str, int]:
        """Return the counts by reason."""
        counts = {
            "restore": self.restore_discards.count_blocks(),
            "lost_process": sum(count for *_, count in self._list_lost_accounts()),
        }
        return self.discarded_block_counts | {key: count for key, count in counts.items() if count}

    def compute_discarded_fraction(self) -> float:
        """Return the share of the gradient that the model lacks: recomputed steps do not count."""
        spans = self.step_history.generations

        def is_recomputed(generation: int, step: float) -> bool:
            return any(key > generation and span.first_step <= step for key, span in spans.items())

        counts = [(key, math.inf, count) for key, count in self.shutdown_block_counts.items()]
        counts += self._list_lost_accounts()
        recomputed_count = sum(count for key, step, count in counts if is_recomputed(key, step))
        recomputed_count += self.discarded_block_counts.get("rollback", 0)
        discarded_count = sum(self.count_discarded_blocks().values()) - recomputed_count
        return divide_or_zero(discarded_count, self.computed_block_count)

    def _list_lost_accounts(self) -> list[tuple[int, int, int]]:
        """Return the generation, step and pending block count of lost or replaced processes."""
        processes = sorted(self.processes.values(), key=lambda process: process.start_time)
        newest = {process.header.node: process for process in processes}
        return [
            (generation, process.step, account.pending)
            for process in processes
            if process is not newest[process.header.node] or process.header.node in self.lost_nodes
            for generation, account in process.accounts.values()
        ]

    def count_rewinds(self) -> int:
        return sum(size.is_rewind for size in self.generation_sizes.values())

    def count_rollbacks(self) -> int:
        return sum(bool(size.rollback_cause) for size in self.generation_sizes.values())

    def count_send_errors(self) -> Counter[str]:
        """Return the counts by node."""
        counts: Counter[str] = Counter()
        for process in self.processes.values():
            if process.counters:
                counts[process.header.node] += process.counters.send_error_count
        return counts

    def describe_wait(self) -> str | None:
        """Say why training waits for readers, if it does."""
        readers = self.data.readers.get(self.generation)
        if readers is None or not readers.is_waiting:
            return None
        return f"training waits: {describe_unread_partitions(readers)}"

    def get_positions(self) -> dict[str, int]:
        """Return the sequence number of the last observed event of each incarnation."""
        return {key: process.header.sequence for key, process in self.processes.items()}

    def begin_run(self) -> None:
        """Forget the previous run's outcome, and its processes until they log again."""
        self.count_slow_steps()
        self.earlier_problems = self.list_script_problems()
        self.ended, self.start_time, self.first_generation = None, 0.0, None
        self.discard_notices(self.checkpoint_count)
        for process in self.processes.values():
            process.is_from_earlier_run = True

    def list_script_problems(self) -> list[str]:
        """Return the last exception and the harmful notices of the last accepted launch."""
        if self.ended and self.ended.refusal and self.earlier_problems:
            return self.earlier_problems
        processes = [
            p
            for p in self.processes.values()
            if not (p.is_from_earlier_run or self.is_of_ended_launch(p.start_time, p.header.time))
        ]
        is_delivered = self.ended and self.ended.refusal and self.ended.exit_code == 0
        failures = [p.script_failure for p in processes if p.script_failure and not is_delivered]
        return failures[-1:] + [item.message for item in self.notices if item.may_harm_model]

    def observe(self, record: Mapping[str, Any]) -> None:
        """Add one log record. A record that was already observed is ignored."""
        try:
            header, event = parse_record(record)
        except msgspec.ValidationError:
            self.malformed_event_count += 1
            return
        process = self.processes.get(header.incarnation)
        if process is None:
            process = self.processes[header.incarnation] = ProcessSummary(header, header.time)
            process.has_gap = header.sequence > 0
        elif header.sequence <= process.header.sequence:
            return
        process.has_gap |= header.sequence > process.header.sequence + 1
        process.header = header
        process.is_from_earlier_run = False

        match event:
            case exchange_events.WorkerStep():
                process.position_restore = None
                self._add_worker_step(process, event)
            case exchange_events.StepClosed():
                self._add_closed_step(process, event)
                self.overlap.add_closed_step(event)
            case MetricsLogged():
                self.add_metrics(event, header.time)
                self.fingerprints.add_metrics(parse_node_index(header.node), event)
            case FirstBatchesRead():
                self.fingerprints.add_batches(event)
            case PositionRestoring() | PositionRestored():
                process.position_restore = event
            case control_events.ScoresSuperseded():
                self.scores_superseded_time = max(self.scores_superseded_time, header.time)
            case control_events.TrainingScriptChanged():
                self.script_change_times.setdefault(event.best_step, header.time)
            case exchange_events.GradientForwarded():
                self._add_account(process, event.generation, event.shard, event.account)
                if header.node.startswith("server:"):
                    self.row_locality.add_forwarded_step(header.site, event)
            case exchange_events.AccountClosed():
                self._add_account(process, event.generation, event.shard, event.account)
            case exchange_events.StepDelayed() if event.hop != "relay":
                self.delayed_steps.add(event.generation, event.step)
                self._get_shard(event.shard).delayed_steps.add(event.generation, event.step)
            case TransportCounters():
                self._add_counters(process, event)
            case exchange_events.GradientDiscarded():
                _increment_count(self.discarded_block_counts, event.reason, event.block_count)
                if event.reason == "shutdown":
                    _increment_count(
                        self.shutdown_block_counts, event.generation, event.block_count
                    )
            case exchange_events.GradientCarried():
                self.restore_discards.add_event(event)
            case exchange_events.StepsSkipped():
                self._add_skipped_steps(header.node, event)
                self._get_partition(process).lag_count += event.step_count
            case IdleStep():
                process.idle_steps = [*process.idle_steps[-MAX_REWIND_STEP_COUNT:], event.step]
                self._get_partition(process).add_idle_step(event.generation, event.step)
            case exchange_events.WorkerConnected():
                self._get_partition(process).incarnations[event.peer_id] = header.incarnation
            case exchange_events.WorkerDropped():
                self.data.get_partition(event.worker_index).add_dropped_worker(event)
            case BatchExpired():
                self._get_partition(process).count_expired_batch()
            case BatchMissing():
                self.data.get_partition(event.partition).missing_steps.add(event.step)
            case PartitionEnded():
                partition = self.data.get_partition(event.partition)
                partition.batch_count = max(partition.batch_count, event.step)
            case DataEnded():
                self._get_partition(process).add_end(event.generation, event.step)
            case BatchesSkipped():
                self._get_partition(process).add_restart(event)
            case exchange_events.LinkEvent():
                self._add_link_event(process, event)
            case RouteChanged():
                self.detours.add_event(process, event)
            case ModelNotice():
                self.add_notice(event)
            case DynamicTableChanged():
                self.add_table_change(event, header.time)
            case RowsMoved():
                self.row_locality.add_move(event)
            case OverlapMeasured():
                self.overlap.add_event(event)
            case StepCountEstimated():
                process.estimated_step_count = event.step_count
            case ScriptPaused():
                self.pauses.add_pause(header.time - event.duration_ms / 1000, header.time)
                process.paused_ms += event.duration_ms
            case ScriptFailed():
                process.script_failure = event.reason
            case ProcessStalled():
                process.stalled_ms += event.duration_ms
                if process.generation >= 0:
                    # A worker's event loop is also blocked while its script holds the GIL.
                    busy_ms = 0 if header.node.startswith("worker:") else event.busy_ms
                    stall = (header.node, event.duration_ms + busy_ms)
                    self.step_samples.add_stall(process.generation, process.step, *stall)
            case control_events.ClockCompared():
                process.add_clock_sample(event)
            case control_events.ProcessStarted():
                process.started = event
            case _:
                self._add_control_event(header, event)

    def _add_control_event(self, header: Header, event: object) -> None:
        match event:
            case control_events.JobStarted():
                self.add_start(event, header.time, self.get_leader(header.incarnation))
                if self.generation_count:
                    self.add_incident(header.time, f"{header.node} became the leader")
            case control_events.OutcomeConfirmed():
                self.add_confirmation(event, header.time, self.get_leader(header.incarnation))
            case control_events.JobEnded():
                self.add_end(event, header.time, self.get_leader(header.incarnation))
                if event.saved_step is not None:
                    self.saved_step = max(self.saved_step or 0, event.saved_step)
            case control_events.CheckpointSaved():
                self.checkpoint_count += 1
                self.get_leader(header.incarnation).generation = event.generation
                if event.step >= (self.saved_step or 0):
                    self.saved_step, self.saved_time = event.step, header.time
            case control_events.GenerationStarted():
                self.add_generation(event, header.time, self.get_leader(header.incarnation))
                self._add_generation(header, event)
            case control_events.NodeLost():
                self.lost_nodes.add(event.name)
            case control_events.NodeJoined():
                if self.node_hosts.get(event.name) != event.node_host:
                    joins = self.host_joins.setdefault(event.name, [])
                    if not joins and event.name in self.node_hosts:  # An earlier release's summary.
                        joins.append((0.0, self.node_hosts[event.name]))
                    bisect.insort(joins, (header.time, event.node_host))
                self.node_hosts[event.name] = event.node_host
                if event.name in self.lost_nodes:
                    self.lost_nodes.remove(event.name)
                    self.add_incident(header.time, f"{event.name} rejoined")
            case control_events.WorkerMoved():
                self.worker_move_count += 1
            case ReadersChanged():
                was_waiting = self.describe_wait()
                self.data.add_readers(event)
                if not was_waiting and (reason := self.describe_wait()):
                    self.add_incident(header.time, reason)
        if description := describe_incident(event, header.node):
            self.add_incident(header.time, description)

    def _add_generation(self, header: Header, event: control_events.GenerationStarted) -> None:
        self._advance_generation(event.generation)
        self.restore_discards.add_event(event)
        if event.generation == self.generation:
            self.first_step = event.first_step
        if event.restored_generation is not None and not event.is_rewind:
            self.saved_step = max(self.saved_step or 0, event.first_step)
        if self.initial_step is None:
            self.initial_step = 0 if self.generation_count else event.first_step
        self.initial_step = min(self.initial_step, event.first_step)
        self.generation_count += 1
        self.generation_sizes[event.generation] = GenerationSize(
            event.first_step,
            len(event.shard_servers),
            self.get_setting("cluster", "worker_count"),
            event.is_rewind,
            event.rollback_cause,
        )
        if event.restored_generation is not None or self.generation_count > 1:
            self.restore_steps.append(event.first_step)
            self.add_incident(
                header.time, describe_recovery(event), event.generation, event.is_rewind
            )

    def _advance_generation(self, generation: int) -> None:
        if generation > self.generation:
            self.generation = generation
            self.recent_delivery = create_recent_delivery()
            self.recent_step_times.buckets.clear()
            self.latest_training_metrics.clear()

    def _get_shard(self, index: int) -> ShardSummary:
        return self.shards.get(index) or self.shards.setdefault(index, ShardSummary())

    def _get_partition(self, worker: ProcessSummary) -> PartitionCounts:
        return self.data.get_partition(parse_node_index(worker.header.node))

    def _add_closed_step(self, process: ProcessSummary, event: exchange_events.StepClosed) -> None:
        self._advance_generation(event.generation)
        if process.generation != event.generation:
            process.counters_step = event.step
        process.generation, process.step = event.generation, event.step
        self.step_samples.add_closed_step(event)
        if event.hop == "relay":  # Its input is shared memory, which is no link.
            for group in event.messages:
                self.relayed_ranges.update(group.senders)
            return
        if any(site.absent_senders for site in event.sites):
            self.incomplete_steps.add(event.generation, event.step)
        self.refused_chunk_count += event.refused_chunk_count * (not event.is_copy)
        for site in event.sites:
            if event.is_copy or (site.local and not site.transmitted):
                continue
            link = format_link(f"site:{site.site}", process.header.node)
            if degraded_link := self.degraded_links.get(link):
                degraded_link.update_duration(event.generation, process.header.monotonic)
            is_aggregated = site.site == process.header.site and any(
                group.sender_role == "server" and group.site == site.site
                for group in event.messages
            )
            for series in self._get_delivery_series(process):
                series.links.add_pair(event.step, link, site.lost, site.transmitted)
                if is_aggregated:
                    series.aggregated_chunks.add_pair(event.step, link, 0, site.transmitted)
        if event.hop != "shard":
            return
        shard, missing_count = self._get_shard(event.shard), event.count_missing_chunks()
        expected_count = sum(site.expected for site in event.sites)
        if (version := (event.generation, event.step + 1)) > shard.version:
            shard.version, shard.server = version, process.header.node
        shard.closed_step_count += 1
        shard.empty_step_count += not event.summed_chunk_count
        self.step_history.add_step(event, process.header.time)
        shard.expected_chunk_count += expected_count
        shard.missing_chunk_count += missing_count
        shard.end_to_end_missing_sum += event.end_to_end_missing_fraction
        self.shard_timeline.add_pair(event.step, str(event.shard), missing_count, expected_count)
        self.closed_steps.add(event.generation, event.step)
        if event.interval_ms is not None:
            self._add_step_time("shard", process, event.interval_ms)
            if event.generation == self.generation:
                self.recent_step_times.add_pair(event.step, "shard", event.interval_ms, 1)

    def _get_delivery_series(self, process: ProcessSummary) -> tuple[DeliverySeries, ...]:
        if process.generation == self.generation:
            return self.delivery, self.recent_delivery
        return (self.delivery,)

    def _add_worker_step(self, process: ProcessSummary, event: exchange_events.WorkerStep) -> None:
        self._advance_generation(event.generation)
        node, script_ms = process.header.node, get_script_ms(event)
        paused_ms, process.paused_ms = process.paused_ms, 0.0
        script_ms = None if event.is_resent else script_ms and max(0.0, script_ms - paused_ms)
        if process.generation != event.generation:
            self._get_partition(process).site = process.header.site
            process.counters_step = event.step
        process.generation, process.step = event.generation, event.step
        process.is_flushed = event.is_flush
        partition = self.data.get_partition(event.partition)
        own_partition = self._get_partition(process)
        if event.step in partition.missing_steps:
            partition = own_partition
        partition.trained_count += 1
        partition.last_trained_step = max(partition.last_trained_step, event.step)
        if event.is_resent and event.step in process.idle_steps:
            own_partition.add_idle_step(event.generation, event.step)
        own_partition.add_push(process.header.incarnation, event.generation, event.step)
        if own_partition is not partition:
            # In a step that never closed, the batch would otherwise offset another step's skip.
            partition.add_absence(event.generation, event.step, event.step + 1)
            partition.substituted_steps.add(event.generation, event.step)
            own_partition.displaced_steps.add(event.generation, event.step)
            own_partition.read_partitions[event.generation, event.step] = event.partition
            partition.displaced_count -= 1
            own_partition.displaced_count += 1
        self._add_account(process, event.generation, None, event.account)
        for series in self._get_delivery_series(process):
            series.worker_steps.add_pair(event.step, node, 0, 1)
            if script_ms is not None and event.interval_ms is not None:
                series.script_times.add_pair(event.step, node, round(script_ms), 1)
        _increment_count(self.dense_staleness_counts, max(0, event.step - event.dense_version))
        if event.row_version is not None:
            _increment_count(self.row_staleness_counts, max(0, event.step - event.row_version))
        stalled_ms, process.stalled_ms = process.stalled_ms, 0.0
        if event.interval_ms is None or script_ms is None:
            return
        self.step_samples.add_worker_step(event, event.interval_ms, script_ms, paused_ms)
        deadline_ms = self.get_setting("sync", "step_deadline_ms")
        if deadline_ms and max(script_ms, stalled_ms) > deadline_ms:
            self.unhealthy_worker_step_count += 1
        else:
            self._add_step_time("worker", process, event.interval_ms)

    def _add_step_time(self, kind: str, process: ProcessSummary, interval_ms: float) -> None:
        generation, step = process.generation, process.step
        if interval_ms <= (self.get_setting("sync", "step_deadline_ms") or MIN_SLOW_STEP_MS):
            self._count_step_time(kind, generation, step, interval_ms)
            return
        self.slow_steps.append(SlowStep(kind, generation, step, interval_ms, process.header.time))
        if len(self.slow_steps) > MAX_SLOW_STEP_COUNT:
            self.count_slow_steps(statistics.median(item.end_time for item in self.slow_steps))

    def count_slow_steps(self, max_time: float = math.inf) -> None:
        """Count the withheld steps up to `max_time`, without the scripts' pauses in them."""
        for item in self.slow_steps:
            if (end := item.end_time) <= max_time:
                paused_ms = 1000 * self.pauses.measure_overlap(end - item.interval_ms / 1000, end)
                interval_ms = max(item.interval_ms - paused_ms, 0.0)
                self._count_step_time(item.kind, item.generation, item.step, interval_ms)
        self.slow_steps = [item for item in self.slow_steps if item.end_time > max_time]

    def _count_step_time(self, kind: str, generation: int, step: int, interval_ms: float) -> None:
        for key in (kind, "all"):
            self.step_times[key].add(interval_ms)
        self.step_time_sums.add_pair(step, kind, interval_ms, 1)
        self.step_time_maxima.add_maximum(step, kind, interval_ms)
        deadline_ms = self.get_setting("sync", "step_deadline_ms")
        if deadline_ms and interval_ms > deadline_ms:
            self.deadline_misses.add(generation, step)

    def _add_account(
        self, process: ProcessSummary, generation: int, shard: int | None, account: GradientAccount
    ) -> None:
        key = -1 if shard is None else shard
        entry = process.accounts.get(key)
        previous = entry[1] if entry and entry[0] == generation else GradientAccount()
        if account.computed < previous.computed:  # A retired aggregator has a successor.
            previous = GradientAccount()
        process.accounts[key] = (generation, account)
        sent_count = account.sent_chunk_count - previous.sent_chunk_count
        accepted_count = account.accepted_chunk_count - previous.accepted_chunk_count
        retransmitted_count = account.retransmitted_chunk_count - previous.retransmitted_chunk_count
        self.sent_chunk_count += sent_count
        self.retransmitted_chunk_count += retransmitted_count
        self.computed_block_count += account.computed - previous.computed
        if key == -1:
            sealed_count = account.sealed_chunk_count - previous.sealed_chunk_count
            repaired_count = account.repaired_chunk_count - previous.repaired_chunk_count
            lost_count = sealed_count - accepted_count + repaired_count
            for series in self._get_delivery_series(process):
                series.worker_chunks.add_pair(
                    process.step, process.header.node, lost_count, sealed_count
                )

    def _add_skipped_steps(self, worker: str, event: exchange_events.StepsSkipped) -> None:
        for step in range(event.first_step, event.first_step + event.step_count):
            self.delivery.worker_steps.add_pair(step, worker, 1, 1)
            if event.generation == self.generation:
                self.recent_delivery.worker_steps.add_pair(step, worker, 1, 1)

    def _add_counters(self, process: ProcessSummary, event: TransportCounters) -> None:
        node = process.header.node
        previous, process.counters = process.counters, event
        if not node.startswith(("server:", "worker:", "relay:")):
            return
        is_server = node.startswith("server:")
        count_datagrams = count_overflows if is_server else count_lost_datagrams
        steps = range(min(process.counters_step, process.step), process.step + 1)
        process.counters_step = steps.stop
        previous_counts = count_datagrams(previous) if previous else (0, 0)
        failed_count, total_count = (
            (count - previous_count) / len(steps)
            for count, previous_count in zip(count_datagrams(event), previous_counts, strict=True)
        )
        for delivery in self._get_delivery_series(process):
            series = delivery.sockets if is_server else delivery.sent_datagrams
            for step in steps:
                series.add_pair(step, node, failed_count, total_count)

    def _add_link_event(self, process: ProcessSummary, event: exchange_events.LinkEvent) -> None:
        link = self.degraded_links.setdefault(
            format_link(event.source, event.destination),
            DegradedLink(event.source, event.destination, event.step),
        )
        link.add_event(event, process.generation, process.header)


def _increment_count(counts: dict[Any, int], key: object, amount: int = 1) -> None:
    counts[key] = counts.get(key, 0) + amount
