"""The steps near one deadline miss, and the pauses and slow scripts of each node in them."""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from ltps.analysis.records import parse_node_index
from ltps.analysis.verification.evidence import MAX_SCRIPT_DEADLINE_FRACTION, GenerationEvidence
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.loss_statistics import (
    MIN_LOG_LIKELIHOOD_RATIO,
)
from ltps.analysis.verification.required_senders import is_required_sender
from ltps.logs.exchange_events import MessageGroup


class EarlierMiss(NamedTuple):
    excess_ms: float
    alternatives_ms: Mapping[str, float]


class MissWindow:
    """A step that exceeded the deadline by `excess_ms`, and the evidence of the steps near it."""

    def __init__(
        self,
        history: History,
        evidence: GenerationEvidence,
        version: tuple[int, int],
        excess_ms: float,
        earlier_misses: Mapping[int, EarlierMiss],
    ) -> None:
        """`earlier_misses` are those of the same shard or worker, by step."""
        self._earlier_misses = earlier_misses
        self._history = history
        self._evidence = evidence
        self._generation, self._step = version
        self._excess_ms = excess_ms
        self._settings = history.get_settings(self._generation).sync
        # A process can be ahead of its peers by the staleness bound.
        self._max_distance = max(2, self._settings.staleness_bound + 1)
        offsets = sorted(range(-self._max_distance, self._max_distance + 1), key=abs)
        steps = [self._step + offset for offset in offsets]
        self._window = {step: item for step in steps if (item := evidence.steps.get(step))}
        self._outages = [item for step in steps for item in evidence.step_outages.get(step, ())]
        self._awaited_nodes = {n for step in self._window.values() for n in step.awaited_nodes}
        self._required_nodes = self._list_required_nodes()
        # Where loss comes in bursts, long runs of lost datagrams occur at a mean of 10% too.
        self._min_ratio = MIN_LOG_LIKELIHOOD_RATIO * evidence.dispersion.estimate_dispersion()
        self._external_ms: dict[str, float] = defaultdict(float)
        self._busy_ms: dict[str, float] = defaultdict(float)
        self._paused_ms: dict[str, float] = defaultdict(float)
        self._finished_nodes = {
            log.node
            for log, participation in evidence.participations.items()
            if participation.has_closed_account
            and participation.spans[-1][1] < self._step
            and self._is_last_incarnation(log)
        }
        self._leader_absence_ms = evidence.outages.sum_leader_absences(self._generation, steps)
        self._sum_delays()
        self._subtract_spent_delays()
        self._add_backlogs()

    def _list_required_nodes(self) -> set[str]:
        """Return the senders that this step could not omit, and the workers that blocked those."""
        nodes: set[str] = set()
        for step, evidence in self._window.items():
            if 0 <= self._step - step <= 1 + self._evidence.max_staleness:
                senders = evidence.computing_nodes
                relayed = (name for key, name in evidence.relayed_workers if key in senders)
                nodes |= self._select_required_senders(senders.union(relayed), step)
        return nodes

    def _select_required_senders(self, nodes: frozenset[str], step: int) -> frozenset[str]:
        evidence, settings = self._evidence, self._settings
        return frozenset(n for n in nodes if is_required_sender(evidence, settings, n, step))

    def _sum_spent_ms(self, node: str, first_step: int) -> float:
        """Return how much of the misses from `first_step` on only the delays of `node` explain."""
        misses = filter(None, map(self._earlier_misses.get, range(first_step, self._step)))
        return sum(
            max(excess_ms - alternatives_ms.get(node, excess_ms), 0)
            for excess_ms, alternatives_ms in misses
        )

    def _sum_node_delays(self, first_step: int, stop_step: int) -> dict[str, float]:
        totals_ms: dict[str, float] = defaultdict(float)
        for evidence in filter(None, map(self._evidence.steps.get, range(first_step, stop_step))):
            for delay in evidence.delays:
                script_ms = max(delay.script_ms, delay.whole_script_ms)
                totals_ms[delay.node] += script_ms + delay.paused_ms + delay.lag_ms
        return totals_ms

    def _sum_spent_script_ms(self, node: str, first_step: int) -> float:
        """Return the spent part of the steps from `first_step` on, after the earlier delays."""
        if not (spent_ms := self._sum_spent_ms(node, first_step)):
            return 0.0
        earlier_ms = self._sum_node_delays(first_step - 2 * self._max_distance, first_step)[node]
        return max(spent_ms - earlier_ms, 0)

    def _subtract_spent_delays(self) -> None:
        """Compare the delays with the earlier misses, over all steps that could share one."""
        distance = 2 + self._evidence.max_staleness
        first_step = self._step - 2 * distance
        totals_ms = self._sum_node_delays(
            first_step - max(distance, self._max_distance), self._step + distance
        )
        for node, delay_ms in self._external_ms.items():
            remaining_ms = max(totals_ms[node], delay_ms) - self._sum_spent_ms(node, first_step)
            self._external_ms[node] = max(min(delay_ms, remaining_ms), 0)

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
            for node, script_ms, _, duration_ms, lag_ms, preceding_ms, _ in evidence.delays:
                busy_ms[node] += duration_ms
                self._busy_ms[node] = max(self._busy_ms[node], busy_ms[node])
                self._paused_ms[node] = max(self._paused_ms[node], paused_ms[node])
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
            if log.node not in self._awaited_nodes or is_server(log.node):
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
                        - self._sum_spent_script_ms(log.node, group.step)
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


def is_server(node: str) -> bool:
    return node.startswith(("server", "relay"))
