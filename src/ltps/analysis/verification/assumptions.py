"""Decides whether a failed assumption explains one deadline miss.

The promise assumes live servers, at most 10% loss, enough bandwidth, and slow or absent workers
within the loss limit. A pause or a slow script explains only as much time as it took. Time in the
code of ltps explains nothing, and neither does a receiver's own account of a delay.
"""

import math
from collections import Counter, defaultdict
from typing import Literal, NamedTuple

from ltps.analysis.records import parse_node_index
from ltps.analysis.text import format_names
from ltps.analysis.verification.evidence import MAX_SCRIPT_DEADLINE_FRACTION, GenerationEvidence
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.loss_statistics import (
    MIN_LOG_LIKELIHOOD_RATIO,
    compute_log_likelihood_ratio,
    describe_excess_loss,
)
from ltps.analysis.verification.masks import create_mask
from ltps.logs.exchange_events import MessageGroup

MAX_WORKER_WEIGHT = 2
"""The loss limit counts chunks, so a worker that delayed a step may weigh more than others."""
SLOW_WORKERS = "slow, starting or absent workers"
MAX_SERVER_HOP_COUNT = 3
MIN_BUSY_DEADLINE_FRACTION = 0.25


class Diagnosis(NamedTuple):
    result: Literal["explained", "violation", "not checkable"]
    description: str
    """For an explained miss, "KIND: details"."""


class DeadlineMiss:
    """A step that exceeded the deadline by `excess_ms`, and the evidence of the steps near it."""

    def __init__(
        self,
        history: History,
        evidence: GenerationEvidence,
        version: tuple[int, int],
        excess_ms: float,
        earlier_excess_ms: float,
    ) -> None:
        """`earlier_excess_ms` is that of the preceding steps of the same shard or worker."""
        self._earlier_excess_ms = earlier_excess_ms
        self._history = history
        self._evidence = evidence
        self._generation, self._step = version
        self._excess_ms = excess_ms
        self._settings = history.get_settings(self._generation).sync
        # A process can be ahead of its peers by the staleness bound.
        self._max_distance = max(2, self._settings.staleness_bound + 1)
        offsets = sorted(range(-self._max_distance, self._max_distance + 1), key=abs)
        steps = [self._step + offset for offset in offsets]
        self._window = {step: evidence.steps[step] for step in steps if step in evidence.steps}
        self._awaited_nodes = {n for step in self._window.values() for n in step.awaited_nodes}
        self._required_nodes = self._list_required_nodes()
        # Where loss comes in bursts, long runs of lost datagrams occur at a mean of 10% too.
        self._min_ratio = MIN_LOG_LIKELIHOOD_RATIO * evidence.dispersion.estimate_dispersion()
        self._external_ms: dict[str, float] = defaultdict(float)
        self._busy_ms: dict[str, float] = defaultdict(float)
        self._finished_nodes = {
            log.node
            for log, participation in evidence.participations.items()
            if participation.has_closed_account
            and participation.spans[-1][1] < self._step
            and self._is_last_incarnation(log)
        }
        self._sum_delays()
        self._add_backlogs()

    def _list_required_nodes(self) -> set[str]:
        """Return the senders that this step could not omit, and the workers that blocked those."""
        nodes: set[str] = set()
        for step, evidence in self._window.items():
            if 0 <= self._step - step <= 1 + self._evidence.max_staleness:
                senders = evidence.computing_nodes
                nodes |= senders | {
                    name for key, name in evidence.relayed_workers if key in senders
                }
        return nodes

    def _sum_delays(self) -> None:
        """A pause can be logged in parts on either side of a step, so pairs of steps are summed."""
        distance = 1 + self._evidence.max_staleness
        steps = range(self._step - distance - 1, self._step + distance + 1)
        window = {step: evidence for step, evidence in self._window.items() if step in steps}
        for step, evidence in window.items():
            following = window[step + 1].delays if step + 1 in window else ()
            next_script_ms = {delay.node: delay.script_ms for delay in following if delay.script_ms}
            paused_ms: dict[str, float] = defaultdict(float)
            busy_ms: dict[str, float] = defaultdict(float)
            for delay in evidence.delays + following:
                paused_ms[delay.node] += delay.paused_ms
            for node, script_ms, _, duration_ms, lag_ms, preceding_ms in evidence.delays:
                busy_ms[node] += duration_ms
                self._busy_ms[node] = max(self._busy_ms[node], busy_ms[node])
                if node in self._awaited_nodes:
                    # A lagging worker finishes its old step before it starts the awaited one.
                    script_ms += max(next_script_ms.get(node, 0.0), preceding_ms)
                self._external_ms[node] = max(
                    self._external_ms[node], script_ms, lag_ms, paused_ms[node]
                )

    def _add_backlogs(self) -> None:
        """An awaited worker can be behind since long before the window, while steps omitted it."""
        allowed_ms = MAX_SCRIPT_DEADLINE_FRACTION * (self._settings.step_deadline_ms or 0)
        for log, participation in self._evidence.participations.items():
            if log.node not in self._awaited_nodes or _is_server(log.node):
                continue
            delays_ms, index = [self._external_ms[log.node]], parse_node_index(log.node)
            for step, evidence in self._window.items():
                if (
                    log.node in evidence.awaited_nodes
                    and 0 <= self._step - step <= 1 + self._evidence.max_staleness
                ):
                    delays_ms += [
                        participation.script_history.sum_uninterrupted_ms(group.step, step)
                        - allowed_ms
                        for group in self._list_undelivered_messages(step)
                        if any(first <= index <= last for first, last in group.senders)
                    ]
            if self._is_last_incarnation(log) and participation.spans[-1][1] < self._step:
                delays_ms.append(participation.final_pause_ms)
            self._external_ms[log.node] = max(delays_ms)

    def _list_undelivered_messages(self, step: int) -> list[MessageGroup]:
        """Return the messages of earlier steps that had not arrived when `step` opened."""
        return [
            group
            for joined_step, evidence in self._window.items()
            for group in evidence.late_messages
            if group.step < step <= joined_step
        ]

    def _is_last_incarnation(self, log: ProcessLog) -> bool:
        """Return whether no successor of the worker had pushed before this step."""
        participations = self._evidence.participations
        last_step = participations[log].spans[-1][1]
        return not any(
            other.node == log.node and last_step < participation.spans[0][0] < self._step
            for other, participation in participations.items()
        )

    def find_cause(self) -> Diagnosis:
        sites, absent_nodes, unknown_nodes = self._find_participants()
        if servers := [node for node in absent_nodes if _is_server(node)]:
            return Diagnosis("explained", f"lost server: the log of {format_names(servers)} ends")
        pauses = sorted((ms, node) for node, ms in self._external_ms.items() if _is_server(node))
        server_ms = sum(duration_ms for duration_ms, _ in pauses[-MAX_SERVER_HOP_COUNT:])
        worker_ms, workers = self._find_late_workers(sites, absent_nodes, self._external_ms)
        if server_ms + worker_ms < self._excess_ms:
            worker_ms, workers = max((worker_ms, workers), self._sum_consecutive_stragglers(sites))
        external_ms = server_ms + worker_ms
        busy_ms, busy_node = max(((ms, n) for n, ms in self._busy_ms.items()), default=(0.0, ""))
        min_busy_ms = MIN_BUSY_DEADLINE_FRACTION * (self._settings.step_deadline_ms or 0)
        if busy_ms > max(external_ms, self._excess_ms - external_ms, min_busy_ms):
            return Diagnosis("violation", f"ltps blocked {busy_node} for {busy_ms:.0f} ms")
        if external_ms >= self._excess_ms:
            if worker_ms >= server_ms:
                return Diagnosis("explained", f"{SLOW_WORKERS}: {workers}")
            paused_ms, node = pauses[-1]
            return Diagnosis(
                "explained", f"paused server: {node} did not run for {paused_ms:.0f} ms nearby"
            )
        if external_ms + self._sum_reader_waits() >= self._excess_ms:
            return Diagnosis("explained", f"{SLOW_WORKERS}: training waited for readers")
        computing_ms, node = self._find_computing_worker()
        if computing_ms + server_ms >= self._excess_ms:
            return Diagnosis(
                "explained", f"{SLOW_WORKERS}: {node} was still computing at the staleness bound"
            )
        if self._has_only_absent_workers():
            return Diagnosis("explained", f"{SLOW_WORKERS}: no worker was left for this step")
        cause = self._find_outage(sites, absent_nodes, external_ms) or self._find_network_fault()
        if cause:
            return Diagnosis("explained", cause)
        if unknown_nodes:
            return Diagnosis("not checkable", f"the logs of {format_names(unknown_nodes)} lack it")
        return Diagnosis(
            "violation", "no loss above 10%, slow path, paused server or slow workers explain it"
        )

    def _find_computing_worker(self) -> tuple[float, str]:
        """Return the longest script time of a gradient that this step was the last to wait for.

        A worker's interval ends with its push, which follows the previous step's close.
        """
        result = (0.0, "")
        for step in self._step - 1, self._step:
            origin_step = step - self._settings.staleness_bound
            if (origin := self._evidence.steps.get(origin_step)) and step in self._window:
                workers = self._list_computing_workers(step, origin_step)
                for delay in origin.delays:
                    if delay.node in workers:
                        result = max(result, (delay.script_ms, delay.node))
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
        evidence, step = self._evidence, self._step
        is_pushed = any(
            not _is_server(log.node) and item.spans[0][0] <= step <= item.spans[-1][1]
            for log, item in evidence.participations.items()
        )
        is_empty = step in self._window and self._window[step].has_no_workers
        return is_empty and not is_pushed and evidence.first_absence_step <= step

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
        waits_ms = (min(ms, leader_ms + inherited_ms[node]) for node, ms in blocked_ms.items())
        return max([timed_ms, *waits_ms])

    def _find_participants(self) -> tuple[dict[str, str], set[str], set[str]]:
        """Return the site of each node that the step waited for, the absent ones among them,
        and the nodes whose logs have a gap at the step."""
        sites, absent_sites, unknown_nodes, step = {}, {}, set(), self._step
        for log, participation in self._evidence.participations.items():
            first_step, last_step = participation.spans[0][0], participation.spans[-1][1]
            is_server = _is_server(log.node)
            has_left = participation.has_closed_account or (
                is_server and log.has_end_of(self._generation)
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
            elif is_awaited and not is_server and first_step - step <= self._max_distance:
                absent_sites[log.node] = log.header.site
        for log in self._history.logs.values():
            if log.missing_event_count and min(log.generations, default=-1) > self._generation:
                unknown_nodes.add(log.node)
        return sites | absent_sites, set(absent_sites), unknown_nodes - sites.keys()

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

    def _sum_consecutive_stragglers(self, sites: dict[str, str]) -> tuple[float, str]:
        """A shard that is ahead of another also waits for the stragglers of that one's steps."""
        results = []
        for step in range(self._step - self._evidence.max_staleness - 1, self._step + 1):
            if evidence := self._window.get(step):
                delays_ms = {
                    delay.node: delay.script_ms
                    for delay in evidence.delays
                    if delay.script_ms and delay.node in evidence.awaited_nodes
                }
                results.append(self._find_late_workers(sites, set(), delays_ms))
        descriptions = (workers for delay_ms, workers in results if delay_ms)
        total_ms = sum(delay_ms for delay_ms, _ in results) - self._earlier_excess_ms
        return total_ms, ", then ".join(descriptions)

    def _find_late_workers(
        self, sites: dict[str, str], absent: set[str], delays_ms: dict[str, float]
    ) -> tuple[float, str]:
        """Return the longest time by which over `loss_limit` of a site was late, and who was."""
        limit = 0 if self._needs_all_workers() else self._settings.loss_limit
        site_delays = defaultdict(list)
        for node, site in sites.items():
            if not _is_server(node):
                delay_ms = math.inf if node in absent else delays_ms.get(node, 0.0)
                # A site is measured both before and after its finished workers have left it.
                for is_after in (False,) if node in self._finished_nodes else (False, True):
                    site_delays[site, is_after].append((delay_ms, node))
        result = (0.0, "")
        for (site, _), delays in site_delays.items():
            workers, weight = [], 0
            for delay_ms, node in sorted(delays, reverse=True):
                workers.append(node)
                weight += MAX_WORKER_WEIGHT if node in self._awaited_nodes else 1
                is_required = node in self._required_nodes or len(workers) == len(delays)
                if is_required or weight > limit * len(delays):
                    share = f"{len(workers)} of {len(delays)} in site {site}"
                    result = max(result, (delay_ms, f"{format_names(workers)} ({share})"))
                    break
        return result

    def _find_outage(
        self, sites: dict[str, str], absent_nodes: set[str], external_ms: float
    ) -> str | None:
        unanswered_counts: Counter[str] = Counter()
        for evidence in self._window.values():
            for event in evidence.unresponsive_peers:
                unanswered_counts[event.peer] += event.datagram_count
        unreachable_nodes = {
            node
            for node, count in unanswered_counts.items()
            if compute_log_likelihood_ratio(count, count) > self._min_ratio
            and self._busy_ms[node] + self._external_ms[node] < self._excess_ms
        }
        if servers := [node for node in unreachable_nodes if _is_server(node)]:
            return f"outage: {format_names(servers)} did not answer"
        steps = range(self._step - self._max_distance, self._step + 1)
        unavailable_ms = self._evidence.handovers.find_unavailable_ms(steps)
        if unavailable_ms is not None and (
            external_ms + unavailable_ms >= self._excess_ms
            or any(node.startswith("coordinator") for node in unreachable_nodes)
        ):
            return "lost coordinator: it was unavailable during a placement change"
        delay_ms, workers = self._find_late_workers(
            sites, absent_nodes | unreachable_nodes, self._external_ms
        )
        return f"outage: {workers} did not answer" if delay_ms >= self._excess_ms else None

    def _find_network_fault(self) -> str | None:
        window = self._window.values()
        lost_count = sum(evidence.lost_count for evidence in window)
        sent_count = sum(evidence.sent_count for evidence in window)
        total_loss = describe_excess_loss(lost_count, sent_count, "over all links")
        for ratio, description in (*(evidence.excess_loss for evidence in window), total_loss):
            if ratio > self._min_ratio:
                return description
        return next((evidence.path_fault for evidence in window if evidence.path_fault), None)


def _is_server(node: str) -> bool:
    return node.startswith(("server", "relay"))
