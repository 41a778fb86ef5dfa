"""Serves the calls of scripts that concern all workers (journal/model-selection.md)."""

import math
from collections.abc import Collection
from dataclasses import dataclass, field

from ltps.checkpoint.score import Score
from ltps.control import script_messages as messages
from ltps.coordinator.best_checkpoint import BestCheckpointSelector
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import format_names
from ltps.coordinator.member import Member
from ltps.link.interfaces import Message
from ltps.logs.table_events import ModelNotice
from ltps.logs.training_events import MetricsLogged


@dataclass
class _Averaging:
    announcement: messages.AveragingStarted
    asked: set[Member] = field(default_factory=set)
    declines: dict[Member, messages.AveragingDeclined] = field(default_factory=dict)
    result: messages.MetricsAveraged | None = None
    """None until every worker has offered or declined."""


class ScriptRequests:
    def __init__(self, cluster: Cluster, best: BestCheckpointSelector) -> None:
        self.finish_request: messages.FinishRequested | None = None
        self.activity_time = -math.inf
        """The latest `script_activity_time` of any worker."""
        self._cluster = cluster
        self._best = best
        self._membership = cluster.membership
        self._finish_recipients: set[Member] = set()
        self._offers: dict[Member, messages.MetricsOffered] = {}
        self._averaging: _Averaging | None = None
        self._validator_indexes: set[int] = set()
        """The workers that have contributed to any mean."""
        self._inherited_results: list[messages.MetricsAveraged] = []
        """Those of earlier leaders, which may have reached only some of the workers."""

    def handle_message(self, member: Member, message: messages.ScriptRequest) -> None:
        averaging = self._averaging
        match message:
            case messages.FinishRequested():
                self.finish_request = self.finish_request or message
            case messages.ScriptActive():
                member.script_activity_time = self.activity_time = self._cluster.clock.now
            case messages.MetricsOffered():
                self._offers = {
                    other: offer
                    for other, offer in self._offers.items()
                    if other.peer.index != member.peer.index
                } | {member: message}
            case messages.AveragingDeclined(generation, step) if averaging:
                if averaging.announcement == messages.AveragingStarted(generation, step):
                    averaging.declines[member] = message
            case messages.MetricsAveraged():
                known_ids = (result.offer_ids for result in self._inherited_results)
                if message.offer_ids not in known_ids:
                    self._inherited_results.append(message)

    def has_requests(self) -> bool:
        return bool(self.finish_request or self._offers)

    def serve_requests(
        self, workers: list[Member], are_workers_known: bool, exited: Collection[Member]
    ) -> None:
        """`workers` are the registered ones of those whose scripts take part in the job.

        `exited` has the members that have left a finished job.
        """
        if self.finish_request:
            self._send_once(self.finish_request, workers, self._finish_recipients)
        for result in self._inherited_results:
            self._send_result(result)
        # A worker withdraws its offer when it learns of the rollback.
        generation = self._cluster.catalog.generation
        if any(offer.generation < generation for offer in self._offers.values()):
            self._offers = {
                key: offer for key, offer in self._offers.items() if offer.generation >= generation
            }
            self._averaging = None
        if not (self._offers and are_workers_known):
            return
        if self._averaging is None:
            first = min(self._offers.values(), key=lambda offer: offer.step)
            self._averaging = _Averaging(messages.AveragingStarted(first.generation, first.step))
        averaging = self._averaging
        if averaging.result is None:
            others = [member for member in workers if member not in self._offers]
            self._send_once(averaging.announcement, others, averaging.asked)
            if not all(member in averaging.declines for member in others):
                return
            averaging.result = self._compute_result(averaging, exited)
        if not self._best.is_awaiting_snapshot:
            self._send_result(averaging.result)
            self._averaging = None

    def _compute_result(
        self, averaging: _Averaging, exited: Collection[Member]
    ) -> messages.MetricsAveraged:
        offers = {
            member.peer.index: offer
            for member, offer in self._offers.items()
            if member not in averaging.declines
        }
        step = min((offer.step for offer in offers.values()), default=averaging.announcement.step)
        values = _average_offers([offers[index] for index in sorted(offers)])
        # The call that precedes a restarted script's loops covers only that worker's data.
        if values and not all(offer.is_rejoining for offer in offers.values()):
            self._cluster.events.emit(MetricsLogged(step, "evaluation", dict(values)))
            declined = [key for key, item in averaging.declines.items() if not item.is_rejoining]
            passive = {
                item.peer.index for item in (*declined, *exited) if item.peer.role == "worker"
            }
            if lost := self._find_lost_workers(set(offers), passive):
                message = (
                    f"average_metrics at step {step} has no values of "
                    f"{format_names(f'worker:{index}' for index in lost)}, which was lost; these "
                    "means select no best checkpoint and reach no threshold"
                )
                self._cluster.events.emit(ModelNotice(message, is_warning=True))
            else:
                generation = averaging.announcement.generation
                self._best.offer_version(generation, Score.from_values(step, values))
        offer_ids = frozenset(offer.offer_id for offer in offers.values())
        return messages.MetricsAveraged(offer_ids, values)

    def _find_lost_workers(self, offering: set[int], passive: set[int]) -> list[int]:
        """Return those whose values are missing. `passive` ones are running, but offer none."""
        self._validator_indexes |= offering
        # If only some workers validate, the loss of another one does not change the mean.
        is_subset = passive - self._validator_indexes
        indexes = range(self._cluster.config.cluster.worker_count)
        return sorted(set(self._validator_indexes if is_subset else indexes) - offering - passive)

    def _send_result(self, result: messages.MetricsAveraged) -> None:
        for member, offer in list(self._offers.items()):
            if offer.offer_id in result.offer_ids:
                del self._offers[member]
                self._averaging = None
                self._membership.send_message(member, result)

    def _send_once(self, message: Message, members: list[Member], recipients: set[Member]) -> None:
        for member in members:
            if member not in recipients:
                recipients.add(member)
                self._membership.send_message(member, message)


def _average_offers(offers: list[messages.MetricsOffered]) -> dict[str, float]:
    averages = {}
    for name in {name: None for offer in offers for name in offer.values}:
        weighted = [offer for offer in offers if name in offer.values and offer.weight]
        total = sum(offer.values[name] * offer.weight for offer in weighted)
        averages[name] = total / sum(offer.weight for offer in weighted) if weighted else math.nan
    return averages
