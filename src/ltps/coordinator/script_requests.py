"""Serves the calls of scripts that concern all workers (journal/model-selection.md)."""

import math
from dataclasses import dataclass, field

from ltps.control import script_messages as messages
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.member import Member
from ltps.link.interfaces import Message
from ltps.logs.training_events import MetricsLogged


@dataclass
class _Averaging:
    announcement: messages.AveragingStarted
    asked: set[Member] = field(default_factory=set)
    answered: set[Member] = field(default_factory=set)
    """The workers that have declined, and the launchers that have handled the score."""
    offers: dict[Member, messages.MetricsOffered] | None = None
    """None until every worker has offered or declined."""


class ScriptRequests:
    def __init__(self, cluster: Cluster) -> None:
        self.finish_request: messages.FinishRequested | None = None
        self._cluster = cluster
        self._membership = cluster.membership
        self._finish_recipients: set[Member] = set()
        self._offers: dict[Member, messages.MetricsOffered] = {}
        self._averaging: _Averaging | None = None
        self._averaging_count = 0

    def handle_message(self, member: Member, message: messages.ScriptRequest) -> None:
        match message:
            case messages.FinishRequested():
                self.finish_request = self.finish_request or message
            case messages.MetricsOffered():
                self._offers[member] = message
            case messages.AveragingDeclined() | messages.ScoreHandled():
                if self._averaging and self._averaging.announcement.number == message.number:
                    self._averaging.answered.add(member)

    def has_requests(self) -> bool:
        return bool(self.finish_request or self._offers or self._averaging)

    def serve_requests(self, workers: list[Member]) -> None:
        """`workers` are those whose scripts take part in the job."""
        if self.finish_request:
            self._send_once(self.finish_request, workers, self._finish_recipients)
        if self._averaging is None and self._offers:
            first = min(self._offers.values(), key=lambda offer: (offer.generation, offer.step))
            self._averaging_count += 1
            self._averaging = _Averaging(
                messages.AveragingStarted(self._averaging_count, first.generation, first.step)
            )
        if self._averaging and self._advance_averaging(self._averaging, workers):
            self._averaging = None

    def _advance_averaging(self, averaging: _Averaging, workers: list[Member]) -> bool:
        """Return whether `averaging` is complete."""
        announcement = averaging.announcement
        if averaging.offers is None:
            offers = {
                member: offer
                for member, offer in self._offers.items()
                if member not in averaging.answered and offer.generation == announcement.generation
            }
            others = [member for member in workers if member not in self._offers]
            self._send_once(announcement, others, averaging.asked)
            if not averaging.answered.issuperset(others):
                return False
            averaging.offers = offers
        values = _average_offers(list(averaging.offers.values()))
        is_current = announcement.generation == self._cluster.catalog.generation
        if self._cluster.config.checkpoint.best_metric in values:
            launchers = self._list_launchers()
            # After a rollback, a score without values replaces the one that cannot be saved.
            score = messages.CheckpointScored(
                announcement.number, announcement.step, values if is_current else {}
            )
            self._send_once(score, launchers, averaging.asked if is_current else set())
            if is_current and not averaging.answered.issuperset(launchers):
                return False
        if values and is_current:
            self._cluster.events.emit(MetricsLogged(announcement.step, "evaluation", dict(values)))
        for member, offer in averaging.offers.items():
            del self._offers[member]
            self._membership.send_message(member, messages.MetricsAveraged(offer.number, values))
        return True

    def _list_launchers(self) -> list[Member]:
        """Return those that may hold an output directory, unlike that of `ltps export`."""
        hosts = {
            member.registration.slot.host_id for member in self._membership.get_members("server")
        }
        return [
            member
            for member in self._membership.get_members("launcher")
            if member.registration.is_collector or member.registration.slot.host_id in hosts
        ]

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
