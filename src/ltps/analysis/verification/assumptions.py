"""Decides whether a failed assumption explains one deadline miss.

The promise assumes live servers, at most 10% loss, enough bandwidth, and slow or absent workers
within the loss limit. Each cause explains only as much time as it took, and a pause or a slow
script explains it once per shard or worker. Time in the code of ltps explains nothing, and neither
does a receiver's own account of a delay.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Container, Iterator, Mapping
from typing import Literal, NamedTuple

from ltps.analysis.records import parse_node_index
from ltps.analysis.text import format_names
from ltps.analysis.verification.loss_statistics import (
    MIN_LOG_LIKELIHOOD_RATIO,
    compute_log_likelihood_ratio,
    describe_excess_loss,
)
from ltps.analysis.verification.masks import create_mask
from ltps.analysis.verification.miss_window import MissWindow, is_server

MAX_WORKER_WEIGHT = 2
"""The loss limit counts chunks, so a worker that delayed a step may weigh more than others."""
SLOW_WORKERS = "slow, starting or absent workers"
MAX_SERVER_HOP_COUNT = 3
SUCCESSOR_TIMEOUT_COUNT = 2
"""In failure timeouts: at a staleness bound of 0, an eviction waits this long for a successor."""
MIN_BUSY_DEADLINE_FRACTION = 0.25
MAX_LOSS_FRACTION = 0.8
"""Higher loss is an outage, whose duration is measured."""
MIN_TOTAL_OUTAGE_COUNT = MIN_LOG_LIKELIHOOD_RATIO / -math.log(MAX_LOSS_FRACTION)
"""So many consecutive lost datagrams are improbable even at MAX_LOSS_FRACTION."""


class Diagnosis(NamedTuple):
    result: Literal["explained", "violation", "not checkable"]
    description: str
    """For an explained miss, "KIND: details"."""
    alternatives_ms: Mapping[str, float] = {}
    """By node whose pause or slow script is a cause: what all other causes could explain."""


class LateWorkers(NamedTuple):
    duration_ms: float = 0.0
    description: str = ""
    nodes: tuple[str, ...] = ()


class DeadlineMiss(MissWindow):
    """Weighs the causes of a miss against its length."""

    def find_cause(self) -> Diagnosis:
        sites, absent_nodes, unknown_nodes = self._find_participants()
        eviction_times_ms = {node: self._measure_eviction_ms(node) for node in absent_nodes}
        pauses = sorted((ms, node) for node, ms in self._external_ms.items() if is_server(node))
        pauses = pauses[-MAX_SERVER_HOP_COUNT:]
        server_ms = sum(duration_ms for duration_ms, _ in pauses)
        workers = self._find_late_workers(sites, self._external_ms, eviction_times_ms)
        if server_ms + workers.duration_ms < self._excess_ms:
            workers = max(workers, self._sum_consecutive_stragglers(sites))
        external_ms = server_ms + workers.duration_ms
        busy_ms, busy_node = max(((ms, n) for n, ms in self._busy_ms.items()), default=(0.0, ""))
        min_busy_ms = MIN_BUSY_DEADLINE_FRACTION * (self._settings.step_deadline_ms or 0)
        if busy_ms > max(external_ms, self._excess_ms - external_ms, min_busy_ms):
            return Diagnosis("violation", f"ltps blocked {busy_node} for {busy_ms:.0f} ms")
        if external_ms < self._excess_ms:
            workers = max(workers, self._find_computing_worker())
        explained_ms = server_ms + workers.duration_ms
        other_causes = list(self._iterate_other_causes(sites, eviction_times_ms, workers))
        other_ms = sum(duration_ms for duration_ms, _ in other_causes)
        alternatives_ms = {node: explained_ms + other_ms - ms for ms, node in pauses if ms}
        for node in workers.nodes:
            others = self._find_late_workers(
                sites, self._external_ms | {node: 0}, eviction_times_ms
            )
            alternatives_ms[node] = server_ms + other_ms + others.duration_ms
        if explained_ms >= self._excess_ms:
            cause = f"{SLOW_WORKERS}: {workers.description}"
            if workers.duration_ms < server_ms:
                paused_ms, node = pauses[-1]
                cause = f"paused server: {node} did not run for {paused_ms:.0f} ms nearby"
            return Diagnosis("explained", cause, alternatives_ms)
        for duration_ms, cause in other_causes:
            explained_ms += duration_ms
            if explained_ms >= self._excess_ms:
                return Diagnosis("explained", cause, alternatives_ms)
        if unknown_nodes:
            return Diagnosis("not checkable", f"the logs of {format_names(unknown_nodes)} lack it")
        if any(self._measure_leader_absence_ms(node) is None for node in absent_nodes):
            return Diagnosis("not checkable", "no log has the duration of a coordinator's failover")
        return Diagnosis(
            "violation",
            "no loss above 10%, slow path, paused server or slow workers explain it"
            + (f" beyond {explained_ms:.0f} ms" if explained_ms else ""),
        )

    def _measure_leader_absence_ms(self, lost_node: str) -> float | None:
        outages, generation = self._evidence.outages, self._generation
        return self._leader_absence_ms or outages.estimate_leader_absence(generation, lost_node)

    def _measure_eviction_ms(self, node: str) -> float:
        """Return the time from the last activity of `node` to its eviction."""
        outages, generation = self._evidence.outages, self._generation
        total_ms = outages.get_detection_ms(generation, node)
        total_ms += self._measure_leader_absence_ms(node) or 0
        may_rewind = self._history.get_settings(generation).checkpoint.rewind
        is_held = may_rewind and not self._settings.staleness_bound and not is_server(node)
        if is_held and outages.was_lost(node):
            total_ms += SUCCESSOR_TIMEOUT_COUNT * outages.get_timeout_ms(generation)
        for log, participation in self._evidence.participations.items():
            last_step = participation.spans[-1][1]
            if log.node == node and last_step <= self._step and self._is_last_incarnation(log):
                steps = range(last_step, last_step + 2)
                total_ms += outages.sum_earlier_inactivity(generation, node, steps)
        return total_ms

    def _iterate_other_causes(
        self, sites: dict[str, str], eviction_times_ms: dict[str, float], workers: LateWorkers
    ) -> Iterator[tuple[float, str]]:
        """Yield each cause with the milliseconds that it adds to pauses and to `workers`."""
        if servers := [node for node in eviction_times_ms if is_server(node)]:
            eviction_ms = max(eviction_times_ms[node] for node in servers)
            yield eviction_ms, f"lost server: the log of {format_names(servers)} ends"
        yield self._sum_reader_waits(), f"{SLOW_WORKERS}: training waited for readers"
        if self._has_only_absent_workers():
            absence_ms = sum(evidence.absence_ms for evidence in self._window.values())
            cause = f"{SLOW_WORKERS}: no worker was left for this step"
            yield absence_ms + self._leader_absence_ms, cause
        if self._follows_first_step():
            cause = f"{SLOW_WORKERS}: a new process waited for the older ones or for a leader"
            yield self._measure_confirmation_ms(), cause
        outage_times_ms = self._sum_outages(eviction_times_ms.keys())
        if servers := [node for node in outage_times_ms if is_server(node)]:
            outage_ms = sum(outage_times_ms[node] for node in servers)
            yield outage_ms, f"outage: {format_names(servers)} did not answer"
        steps = range(self._step - self._max_distance, self._step + 1)
        if (paused_ms := self._evidence.handovers.find_paused_ms(steps)) is not None:
            cause = "lost coordinator: it was unavailable during a placement change"
            yield max(paused_ms, self._leader_absence_ms), cause
        absent_ms = Counter(eviction_times_ms) + Counter(outage_times_ms)
        silent = self._find_late_workers(sites, self._external_ms, absent_ms)
        added_ms = max(silent.duration_ms - workers.duration_ms, 0)
        yield added_ms, f"outage: {silent.description} did not answer"
        yield from self._iterate_network_faults()

    def _follows_first_step(self) -> bool:
        first_step = self._history.get_first_step(self._generation)
        return self._step - first_step <= 1 + self._evidence.max_staleness

    def _measure_confirmation_ms(self) -> float:
        """A new process starts once a leader has seen the older ones push in the generation."""
        times_ms: dict[bool, list[float]] = {False: [], True: []}
        for log, participation in self._evidence.participations.items():
            if not is_server(log.node):
                is_older = min(log.generations) < self._generation
                times_ms[is_older].append(participation.first_script_ms)
        script_ms = max(times_ms[True], default=0.0) if times_ms[False] else 0.0
        return script_ms + self._leader_absence_ms

    def _find_computing_worker(self) -> LateWorkers:
        """Return the longest delay of a gradient that this step was the last to wait for.

        A worker's interval ends with its push, which follows the previous step's close.
        """
        result = LateWorkers()
        for step in self._step - 1, self._step:
            origin_step = step - self._settings.staleness_bound
            if (origin := self._evidence.steps.get(origin_step)) and step in self._window:
                workers = self._list_computing_workers(step, origin_step)
                workers = self._select_required_senders(workers, step)
                for delay in (item for item in origin.delays if item.node in workers):
                    spent_ms = self._sum_spent_script_ms(delay.node, origin_step)
                    delay_ms = delay.script_ms + delay.paused_ms - spent_ms
                    text = f"{delay.node} was still computing at the staleness bound"
                    result = max(result, LateWorkers(delay_ms, text, (delay.node,)))
        return result

    def _list_computing_workers(self, step: int, origin_step: int) -> frozenset[str]:
        """A server names only the relay of a worker whose gradient of `origin_step` is due."""
        evidence = self._window[step]
        groups = [
            item for item in self._list_undelivered_messages(step) if item.step == origin_step
        ]
        mask = create_mask(span for group in groups for span in group.senders)
        return evidence.computing_nodes.union(
            worker
            for relay, worker in evidence.relayed_workers
            if relay in evidence.computing_nodes and mask >> parse_node_index(worker) & 1
        )

    def _has_only_absent_workers(self) -> bool:
        """Return whether no worker pushed this step, except those that rejoined for it."""
        evidence, step = self._evidence, self._step
        first_steps = [
            item.spans[0][0]
            for log, item in evidence.participations.items()
            if not is_server(log.node) and item.spans[0][0] <= step <= item.spans[-1][1]
        ]
        is_empty = step in self._window and self._window[step].has_no_workers
        return min(first_steps) == step if first_steps else is_empty

    def _sum_reader_waits(self) -> float:
        """In milliseconds. Only a leader times a wait in which no worker is left.

        A worker's longer time counts only as far as a lost or paused leader accounts for it.
        """
        window = self._window.values()
        blocked_ms: dict[str, float] = defaultdict(float)
        inherited_ms: dict[str, float] = defaultdict(float)
        for evidence in window:
            for node, wait in evidence.worker_waits:
                blocked_ms[node] += wait.duration_ms
                inherited_ms[node] += wait.inherited_ms
        timed_ms = sum(evidence.reader_wait_ms for evidence in window)
        leader_ms = timed_ms + sum(evidence.leader_pause_ms for evidence in window)
        first_step = self._step - self._max_distance
        # The leader dates a wait by heartbeats, which can be many short steps old.
        steps = (step for step in self._evidence.reader_change_steps if step < first_step)
        if blocked_ms and (step := max(steps, default=None)) is not None:
            earlier = self._evidence.steps[step]
            leader_ms += earlier.reader_wait_ms + earlier.leader_pause_ms
        waits_ms = (min(ms, leader_ms + inherited_ms[node]) for node, ms in blocked_ms.items())
        return max([timed_ms, *waits_ms])

    def _find_participants(self) -> tuple[dict[str, str], set[str], set[str]]:
        """Return the site of each node that the step waited for, the absent ones among them,
        and the nodes whose logs have a gap at the step."""
        sites, absent_sites, unknown_nodes, step = {}, {}, set(), self._step
        for log, participation in self._evidence.participations.items():
            first_step, last_step = participation.spans[0][0], participation.spans[-1][1]
            is_hop = is_server(log.node)
            # A silent worker that could still close its account has logged a pause or an outage.
            is_lost = participation.is_evicted and self._evidence.outages.was_responsive(log.node)
            has_left = (participation.has_closed_account and not is_lost) or (
                is_hop and log.has_end_of(self._generation)
            )
            is_awaited = log.node in self._awaited_nodes
            if step >= last_step and not has_left:
                if step - last_step <= self._max_distance or is_awaited:
                    absent_sites[log.node] = log.header.site
            elif any(first <= step <= last for first, last in participation.spans):
                sites[log.node] = log.header.site
            elif step > last_step:
                # A worker's slow last step delays the next step of those that continue.
                if is_awaited or self._external_ms.get(log.node):
                    sites[log.node] = log.header.site
            elif log.missing_event_count:
                unknown_nodes.add(log.node)
            elif is_awaited and not is_hop and first_step - step <= self._max_distance:
                absent_sites[log.node] = log.header.site
        absent_sites |= self._find_workers_lost_before_their_push()
        for log in self._history.logs.values():
            if log.missing_event_count and min(log.generations, default=-1) > self._generation:
                unknown_nodes.add(log.node)
        return sites | absent_sites, set(absent_sites), unknown_nodes - sites.keys()

    def _find_workers_lost_before_their_push(self) -> dict[str, str]:
        """Return their sites. They have no step, so only a wait or a first step dates the loss."""
        evidence, first_step = self._evidence, self._history.get_first_step(self._generation)
        lost_nodes = set(self._awaited_nodes)
        if self._follows_first_step():
            lost_nodes = {log.node for log in self._history.list_logs("worker:")} - {
                log.node
                for log, participation in evidence.participations.items()
                if participation.spans[0][0] == first_step
            }
        return {
            log.node: log.header.site
            for log in self._history.list_logs("worker:")
            if log.node in lost_nodes
            and max(log.generations, default=-1) < self._generation
            and evidence.outages.was_lost(log.node)
        }

    def _needs_all_workers(self) -> bool:
        """A generation's first step and a worker's or an epoch's last wait for every worker.

        So does every step at a staleness bound of 0.
        """
        distance = max(self._max_distance - 1, self._evidence.max_staleness + 1)
        steps = range(self._step - distance, self._step + 1)
        return (
            not self._settings.staleness_bound
            or self._history.get_first_step(self._generation) in steps
            or any(self._window[step].is_flush for step in steps if step in self._window)
            or any(
                participation.has_closed_account and participation.spans[-1][1] in steps
                for participation in self._evidence.participations.values()
            )
        )

    def _sum_consecutive_stragglers(self, sites: dict[str, str]) -> LateWorkers:
        """A shard that is ahead of another also waits for the stragglers of that one's steps."""
        results, steps = [], range(self._step - self._evidence.max_staleness - 1, self._step + 1)
        for evidence in filter(None, map(self._window.get, steps)):
            delays_ms = {
                delay.node: delay.script_ms
                for delay in evidence.delays
                if delay.script_ms and delay.node in evidence.awaited_nodes
            }
            results.append(self._find_late_workers(sites, delays_ms, {}))
        earlier_ms = sum(item.excess_ms for item in map(self._earlier_misses.get, steps) if item)
        return LateWorkers(
            sum(item.duration_ms for item in results) - earlier_ms,
            ", then ".join(item.description for item in results if item.duration_ms),
        )

    def _find_late_workers(
        self, sites: dict[str, str], delays_ms: Mapping[str, float], absent_ms: Mapping[str, float]
    ) -> LateWorkers:
        """Return the longest time by which over `loss_limit` of a site was late, and who was."""
        limit = 0 if self._needs_all_workers() else self._settings.loss_limit
        site_delays = defaultdict(list)
        for node, site in sites.items():
            if not is_server(node):
                delay_ms = delays_ms.get(node, 0.0) + absent_ms.get(node, 0.0)
                # A site is measured both before and after its finished workers have left it.
                for is_after in (False,) if node in self._finished_nodes else (False, True):
                    site_delays[site, is_after].append((delay_ms, node))
        result = LateWorkers()
        for (site, _), delays in site_delays.items():
            workers, weight = [], 0
            for delay_ms, node in sorted(delays, reverse=True):
                workers.append(node)
                weight += MAX_WORKER_WEIGHT if node in self._awaited_nodes else 1
                is_required = node in self._required_nodes or len(workers) == len(delays)
                if is_required or weight > limit * len(delays):
                    text = (
                        f"{format_names(workers)} ({len(workers)} of {len(delays)} in site {site})"
                    )
                    result = max(result, LateWorkers(delay_ms, text, (node,)))
                    break
        return result

    def _sum_outages(self, lost_nodes: Container[str]) -> dict[str, float]:
        """Return the milliseconds for which each peer did not answer although it was running."""
        outages = [
            outage
            for outage in self._outages
            if outage.duration_ms is not None
            or (outage.peer not in lost_nodes and outage.observer.node not in lost_nodes)
        ]
        unanswered_counts: Counter[str] = Counter()
        for outage in outages:
            unanswered_counts[outage.peer] += outage.datagram_count
        unended_peers = {outage.peer for outage in outages if outage.duration_ms is None}
        times_ms = self._evidence.outages.sum_outages(self._generation, outages)
        return {
            node: max(times_ms[node] - self._busy_ms[node] - self._paused_ms[node], 0)
            + self._leader_absence_ms * (node in unended_peers)
            for node, count in unanswered_counts.items()
            if compute_log_likelihood_ratio(count, count) > self._min_ratio
        }

    def _has_total_outage(self, step: int) -> bool:
        """Its lost chunks show no loss rate. A sender logs it after `step`, or before."""
        return any(
            outage.datagram_count >= MIN_TOTAL_OUTAGE_COUNT
            for index in (step, step + 1)
            for outage in self._evidence.step_outages.get(index, ())
        )

    def _iterate_network_faults(self) -> Iterator[tuple[float, str]]:
        """With loss, a step needs 1 / (1 - loss)^2 attempts at what takes one failure timeout."""
        window = self._window.values()
        received = [item for step, item in self._window.items() if not self._has_total_outage(step)]
        lost_count = sum(evidence.lost_count for evidence in received)
        sent_count = sum(evidence.sent_count for evidence in received)
        total_loss = describe_excess_loss(lost_count, sent_count, "over all links")
        sent_losses = sorted(
            {item for evidence in window for item in evidence.sent_losses},
            key=lambda item: (item.steps.start, item.sender, item.site, item.lost_count),
        )
        sites = {log.node: log.header.site for log in self._history.logs.values()}
        overflows = self._evidence.overflows
        losses = (
            *(evidence.excess_loss for evidence in received),
            *(item.measure_excess(overflows[item.site], sites) for item in sent_losses),
            total_loss,
        )
        if significant := [item for item in losses if item.log_likelihood_ratio > self._min_ratio]:
            fraction = min(max(item.fraction for item in significant), MAX_LOSS_FRACTION)
            timeout_ms = self._evidence.outages.get_timeout_ms(self._generation)
            yield timeout_ms / (1 - fraction) ** 2, significant[0].description
        if faults := sorted({item for step in window for item in step.path_faults}):
            totals_ms: dict[str, float] = defaultdict(float)
            for fault in faults:
                totals_ms[fault.observer] += fault.duration_ms
            yield sum(sorted(totals_ms.values())[-MAX_SERVER_HOP_COUNT:]), faults[0].description
