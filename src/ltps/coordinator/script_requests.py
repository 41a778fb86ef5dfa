"""Serves the calls of scripts that concern all workers (journal/model-selection.md)."""

import math
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field

from ltps.checkpoint.score import Score
from ltps.control import script_messages as messages
from ltps.control.tensor_sums import EncodedArrays, SumError, check_size, get_byte_count, sum_arrays
from ltps.coordinator.best_checkpoint import BestCheckpointSelector
from ltps.coordinator.buffer_requests import BufferRequests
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
        self._retained = cluster.retained_calls
        self._membership = cluster.membership
        self._finish_recipients: set[Member] = set()
        self._finish_senders: set[Member] = set()
        self._confirmed_generations: dict[Member, int] = {}
        self._buffers = BufferRequests(cluster.membership)
        self._offers: dict[Member, messages.MetricsOffered] = {}
        self._averaging: _Averaging | None = None
        self._validator_indexes: defaultdict[str, set[int]] = defaultdict(set)
        """By metric: the workers that have contributed to any mean of it."""
        if name := cluster.config.checkpoint.best_metric:
            self._validator_indexes[name] = best.validators.indexes
        self._reported_omissions: set[str] = set()
        self._inherited_results: list[messages.MetricsAveraged] = []
        """Those of earlier leaders, which may have reached only some of the workers."""

    def handle_message(self, member: Member, message: messages.ScriptRequest) -> None:
        averaging = self._averaging
        match message:
            case messages.FinishRequested() if not self._is_undone(message):
                self._forget_undone_finish()
                self.finish_request = self.finish_request or message
                self._finish_senders.add(member)
            case messages.BuffersRequested():
                self._buffers.pending[member] = message
            case messages.BuffersProvided():
                self._buffers.handle_reply(self._retained.complete_buffer_reply(message))
            case messages.ScriptActive():
                member.script_activity_time = self.activity_time = self._cluster.clock.now
            case messages.MetricsOffered() if result := self._retained.find_result(
                member.peer.index, message
            ):
                self._membership.send_message(member, result)
            case messages.MetricsOffered() if not self._retained.failure:
                self._offers = {
                    other: offer
                    for other, offer in self._offers.items()
                    if other.peer.index != member.peer.index
                } | {member: message}
            case messages.AveragingDeclined(generation, step) if averaging:
                started = averaging.announcement
                if (started.generation, started.step) == (generation, step):
                    averaging.declines[member] = message
            case messages.MetricsAveraged():
                known_ids = (result.offer_ids for result in self._inherited_results)
                if message.offer_ids not in known_ids:
                    self._inherited_results.append(message)
                    self._best.validators.indexes.update(message.validator_indexes)
                    self._best.validators.invalidate_means(message.first_valid_step)

    def has_requests(self) -> bool:
        return bool(self.finish_request or self._offers or self._buffers.pending)

    def serve_requests(
        self, workers: list[Member], are_workers_known: bool, exited: Collection[Member]
    ) -> None:
        """`workers` are the registered ones of those whose scripts take part in the job.

        `exited` has the members that have left a finished job.
        """
        self._forget_undone_finish()
        if self.finish_request:
            self._send_once(self.finish_request, workers, self._finish_recipients)
            if are_workers_known and self._finish_senders.issuperset(workers):
                self._confirm_finish(workers)
        if are_workers_known:
            self._buffers.forward_requests(workers)
        for result in self._inherited_results:
            self._send_result(result, is_complete=False)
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
            self._averaging = _Averaging(_create_announcement(self._offers.values()))
        averaging = self._averaging
        if averaging.result is None:
            others = [member for member in workers if member not in self._offers]
            self._send_once(averaging.announcement, others, averaging.asked)
            if not all(member in averaging.declines for member in others):
                return
            averaging.result = self._compute_result(averaging, exited)
        if averaging.result is None:
            self._averaging = None
            return
        if not self._best.is_awaiting_snapshot:
            is_complete = len(workers) == self._cluster.config.cluster.worker_count
            self._send_result(averaging.result, is_complete)
            self._averaging = None

    def _is_undone(self, request: messages.FinishRequested) -> bool:
        record = self._cluster.catalog.record
        return record is not None and record.has_undone_call(request.generation, request.step)

    def _forget_undone_finish(self) -> None:
        if self.finish_request and self._is_undone(self.finish_request):
            self.finish_request, self._finish_recipients, self._finish_senders = None, set(), set()

    def _confirm_finish(self, workers: list[Member]) -> None:
        for member in workers:
            if self._confirmed_generations.get(member) != member.generation:
                self._confirmed_generations[member] = member.generation
                self._membership.send_message(member, messages.FinishConfirmed(member.generation))

    def _compute_result(
        self, averaging: _Averaging, exited: Collection[Member]
    ) -> messages.MetricsAveraged | None:
        """Return None if the averaging must start again."""
        generation, step = averaging.announcement.generation, averaging.announcement.step
        declines = {
            member: messages.AveragingDeclined(generation, step, offer.progress, True)
            for member, offer in self._offers.items()
            if offer.step > step
        } | averaging.declines
        offers = {key.peer.index: item for key, item in self._offers.items() if key not in declines}
        barrier = averaging.announcement.barrier
        if offers and _create_announcement(offers.values()).barrier != barrier:
            return None  # An offer of an earlier call has arrived.
        waiting = {
            index
            for index, offer in offers.items()
            if _get_barrier(offer) != barrier
            or (barrier is None and _is_later_call(offer, offers.values()))
        }
        is_released = any(map(_may_join_call, offers.values())) and any(
            not offers[index].is_barrier for index in waiting
        )
        waiting |= _select_later_kind({i: offers[i] for i in offers.keys() - waiting})
        offers = {index: offer for index, offer in offers.items() if index not in waiting}
        offer_ids = frozenset(offer.offer_id for offer in offers.values())
        behind = {key for key, item in declines.items() if _is_behind(item, offers.values())}
        if not is_released and any(declines[member].has_pushed for member in behind):
            return self._create_result(offer_ids, None)
        if arrays := {i: offer.arrays for i, offer in offers.items() if offer.arrays is not None}:
            return self._create_result(offer_ids, {}, self._sum_offers(step, arrays))
        if values := _average_offers([offers[index] for index in sorted(offers)]):
            self._cluster.events.emit(MetricsLogged(step, "evaluation", dict(values)))
            behind |= {
                key for key, item in declines.items() if _is_cut_short(item, offers.values())
            }
            others = (item.peer for item in (*(declines.keys() - behind), *exited))
            passive = {peer.index for peer in others if peer.role == "worker"}
            is_complete = self._check_completeness(step, offers, passive, waiting)
            if self._check_versions(step, offers) and is_complete:
                self._best.offer_version(generation, Score.from_values(step, values))
        return self._create_result(offer_ids, values)

    def _create_result(
        self,
        offer_ids: frozenset[int],
        values: dict[str, float] | None,
        sums: EncodedArrays | str | None = None,
    ) -> messages.MetricsAveraged:
        validators = self._best.validators
        indexes = frozenset(validators.indexes)
        return messages.MetricsAveraged(
            offer_ids, values, indexes, validators.first_valid_step, sums
        )

    def _sum_offers(self, step: int, arrays: dict[int, EncodedArrays]) -> EncodedArrays | str:
        worker_count = self._cluster.config.cluster.worker_count
        missing = format_names(f"worker:{i}" for i in range(worker_count) if i not in arrays)
        if missing and missing not in self._reported_omissions:
            self._reported_omissions.add(missing)
            message = (
                f"sum_tensors, or a torchmetrics compute(), at step {step} has no values of "
                f"{missing}, which was lost or did not call it. For a metric of one worker's "
                "samples, pass sync_on_compute=False"
            )
            self._cluster.events.emit(ModelNotice(message, is_warning=True))
        try:
            sums = sum_arrays(arrays)
            check_size(get_byte_count(sums), worker_count)
        except SumError as error:
            return str(error)
        return sums

    def _check_versions(self, step: int, offers: dict[int, messages.MetricsOffered]) -> bool:
        """Warn unless every worker had version `step` when it computed `checkpoint.best_metric`."""
        name = self._cluster.config.checkpoint.best_metric
        if outdated := format_names(
            f"worker:{index}"
            for index, offer in sorted(offers.items())
            if offer.is_repeated and name in offer.values
        ):
            self._warn_of_mean(
                f"at step {step} has the {name} of an earlier version from {outdated}, whose "
                "partition is shorter; call model.eval() before reading or copying any weight"
            )
        return not outdated

    def _warn_of_mean(self, problem: str) -> None:
        message = (
            f"average_metrics {problem}; these means select no best checkpoint and reach no "
            "threshold"
        )
        self._cluster.events.emit(ModelNotice(message, is_warning=True))

    def _check_completeness(
        self,
        step: int,
        offers: dict[int, messages.MetricsOffered],
        passive: set[int],
        waiting: set[int],
    ) -> bool:
        """Warn unless the means have all values.

        `passive` workers are running, but offer none. `waiting` ones are in a later call.
        """
        config, running = self._cluster.config, {*offers, *passive, *waiting}
        missing = set(range(config.cluster.worker_count)) - running
        for name in {name for offer in offers.values() for name in offer.values}:
            offering = {index for index, offer in offers.items() if name in offer.values}
            known, is_best = self._validator_indexes[name], name == config.checkpoint.best_metric
            missing |= known - offering if is_best else known - offers.keys() - waiting
            if is_best:
                validators = self._best.validators
                if known and offering.difference(known, validators.added_indexes):
                    validators.invalidate_means(step)
                validators.added_indexes = range(0)
            known |= offering
        if missing:
            cause = "did not call it" if missing <= running else "was lost or stopped"
            names = format_names(f"worker:{index}" for index in sorted(missing))
            self._warn_of_mean(f"at step {step} has no values of {names}, which {cause}")
        return not missing

    def _send_result(self, result: messages.MetricsAveraged, is_complete: bool) -> None:
        offers = {}
        for member, offer in list(self._offers.items()):
            if offer.offer_id in result.offer_ids:
                offers[member.peer.index] = self._offers.pop(member)
                self._averaging = None
                self._membership.send_message(member, result)
        if offers:
            self._retained.add_call(offers, result, is_complete)

    def _send_once(self, message: Message, members: list[Member], recipients: set[Member]) -> None:
        for member in members:
            if member not in recipients:
                recipients.add(member)
                self._membership.send_message(member, message)


def _get_barrier(offer: messages.MetricsOffered) -> messages.LoopProgress | None:
    return offer.progress if offer.is_barrier else None


def _may_join_call(offer: messages.MetricsOffered) -> bool:
    """A validation in an epoch's last iteration may be one that all workers run at this step."""
    barrier = _get_barrier(offer)
    return barrier is not None and barrier[1] == messages.LAST_ITERATION and not offer.is_repeated


def _create_announcement(offers: Collection[messages.MetricsOffered]) -> messages.AveragingStarted:
    """Select the earliest call. At one position in the script, a barrier precedes the means."""

    def get_order(offer: messages.MetricsOffered) -> tuple[object, ...]:
        position: tuple[float, float] = offer.position or (-1, 0)
        if (
            not offer.is_barrier and position[1] == math.inf
        ):  # Workers may differ in their loop counts.
            position = math.inf, math.inf
        return offer.step, not _may_join_call(offer), position, not offer.is_barrier

    first = min(offers, key=get_order)
    return messages.AveragingStarted(first.generation, first.step, _get_barrier(first))


def _is_later_call(
    offer: messages.MetricsOffered, others: Collection[messages.MetricsOffered]
) -> bool:
    """Return whether another offer of the same step is of an earlier call in the script."""
    return any(
        offer.progress
        and other.progress
        and other.progress < offer.progress
        and (offer.is_repeated or offer.get_names().isdisjoint(other.get_names()))
        for other in others
    )


def _select_later_kind(offers: dict[int, messages.MetricsOffered]) -> set[int]:
    """Return the workers that wait if some call `sum_tensors` and others `average_metrics`.

    The fewer workers are in a call that the others have omitted, and will join those afterwards.
    """
    summing = {index for index, offer in offers.items() if offer.arrays is not None}
    others = offers.keys() - summing
    return max(others, summing, key=len) if summing and others else set()


def _is_behind(
    decline: messages.AveragingDeclined, offers: Collection[messages.MetricsOffered]
) -> bool:
    """Return whether the declining worker has yet to reach the part of the script of `offers`."""
    own = decline.progress
    return all(own and offer.progress and own <= offer.progress for offer in offers)


def _is_cut_short(
    decline: messages.AveragingDeclined, offers: Collection[messages.MetricsOffered]
) -> bool:
    """Return whether the job's end has stopped a worker in an epoch that `offers` follow."""
    own, positions = decline.progress, [offer.position for offer in offers]
    return not decline.has_pushed and all(
        own and position and position[1] == math.inf and own < position for position in positions
    )


def _average_offers(offers: list[messages.MetricsOffered]) -> dict[str, float]:
    averages = {}
    for name in {name: None for offer in offers for name in offer.values}:
        weighted = [offer for offer in offers if name in offer.values and offer.weight]
        total = sum(offer.values[name] * offer.weight for offer in weighted)
        averages[name] = total / sum(offer.weight for offer in weighted) if weighted else math.nan
    return averages
