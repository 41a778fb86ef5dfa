"""The result of closing a step, and its summary for the event log."""

import statistics
from collections import defaultdict
from dataclasses import dataclass

import msgspec

from ltps.exchange.push.inbox import SealedMessage
from ltps.exchange.push.loss_limit import SiteStatus
from ltps.exchange.push.step_sum import StepSum
from ltps.exchange.wire.chunks import Stage
from ltps.exchange.wire.messages import EndMarker
from ltps.logs.exchange_events import MessageGroup, StepClosed


class HyperparameterMismatchError(Exception):
    """Two workers pushed the same step with different hyperparameters."""


@dataclass(slots=True)
class ClosedStep:
    marker: EndMarker
    """The senders' end markers, combined into the one that an aggregator forwards."""
    gradient: StepSum
    absent_senders: list[str]
    estimate_ratio: float = 0.0


def select_hyperparameters(markers: list[tuple[str, EndMarker]], step: int) -> bytes:
    """Return the hyperparameters on which all named senders must agree, or b"" for none."""
    names = {marker.hyperparameters: name for name, marker in markers if marker.hyperparameters}
    if len(names) > 1:
        first_name, second_name, *_ = names.values()
        raise HyperparameterMismatchError(
            f"{first_name} and {second_name} sent different optimizer hyperparameters for"
            f" step {step}; every worker must use the same schedule"
        )
    return next(iter(names), b"")


def add_descriptions(marker: EndMarker, markers: list[tuple[str, EndMarker]]) -> EndMarker:
    """Return `marker` with all that `markers`, by sender name, say about applying their sum.

    A message of an earlier step adds its segments, but has no say in the step that it joins.
    A script's own schedule stands still in idle steps, so the workers with the fewest decide.
    """
    current = [(name, item) for name, item in markers if item.step == marker.step]
    idle_count = min(
        (item.idle_step_count for _, item in current if item.hyperparameters), default=0
    )
    deciding = [(name, item) for name, item in current if item.idle_step_count == idle_count]
    return msgspec.structs.replace(
        marker,
        hyperparameters=select_hyperparameters(deciding, marker.step),
        idle_step_count=idle_count,
        segments=sorted({segment for _, item in markers for segment in item.segments}),
        norm_limit=min((item.norm_limit for _, item in current if item.norm_limit), default=None),
        needs_complete_steps=any(item.needs_complete_steps for _, item in markers),
    )


def combine_markers(
    step: int, statuses: list[SiteStatus], messages: list[SealedMessage]
) -> EndMarker:
    worker_count = 0
    markers = []
    for status in statuses:
        site_markers = [message.marker for message in status.messages]
        markers += site_markers
        worker_count += sum(marker.worker_count for marker in site_markers) + sum(
            sender.get_worker_count() if sender.peer.role != "worker" else 1
            for sender in status.absent_senders
        )
    omitted = [marker for marker in markers if marker.omitted_count]
    marker = EndMarker(
        0,
        step,
        is_flush=all(marker.is_flush for marker in markers) if markers else not worker_count,
        awaits_all_workers=all(marker.is_flush or marker.awaits_all_workers for marker in markers),
        later_stages=sorted({stage for marker in markers for stage in marker.later_stages}),
        worker_count=worker_count,
        omitted_count=sum(item.absent_count for item in statuses)
        + sum(item.omitted_count for item in omitted),
        missing_fraction=max((item.end_to_end_missing_fraction for item in statuses), default=0.0),
        discarded_fraction=statistics.fmean([item.discarded_fraction for item in markers] or [0]),
    )
    return add_descriptions(marker, [(item.peer.name, item.marker) for item in messages])


def add_arrival_times(event: StepClosed, statuses: list[SiteStatus], now: float) -> None:
    if arrivals := sorted(
        (message for status in statuses for message in status.messages),
        key=lambda message: message.end_time or now,
    ):
        event.first_message_ms, event.median_message_ms, event.last_message_ms = (
            round(1000 * (now - (arrivals[index].end_time or now)), 2)
            for index in (0, len(arrivals) // 2, -1)
        )
        event.last_sender = arrivals[-1].sender.peer.name


def summarize_messages(event: StepClosed, messages: list[SealedMessage]) -> None:
    expected_count = max(1, sum(site.expected for site in event.sites))
    missing_count = sum(site.lost + site.absent for site in event.sites)
    event.missing_fraction = round(missing_count / expected_count, 5)
    event.messages = group_messages(messages)


def group_messages(messages: list[SealedMessage]) -> list[MessageGroup]:
    groups = defaultdict(list)
    for message in sorted(messages, key=lambda message: message.peer.index):
        peer, marker = message.peer, message.marker
        # A restarted relay's empty message has the index and step of its predecessor's message.
        is_empty = not (marker.worker_count or marker.chunk_count)
        groups[peer.site, marker.step, peer.role, marker.stage, is_empty].append(message)
    return [
        MessageGroup(
            *key[:3],
            compress_indices([message.peer.index for message in members]),
            sum(message.marker.chunk_count for message in members),
            sum(message.accepted_count for message in members),
            is_private=key[3] == Stage.PRIVATE,
            is_dense=key[3] == Stage.DENSE,
            relay_ids=[item.peer.peer_id[:4].hex() for item in members if key[2] == "relay"],
        )
        for key, members in groups.items()
    ]


def compress_indices(indices: list[int]) -> list[tuple[int, int]]:
    ranges: list[tuple[int, int]] = []
    for index in indices:
        if ranges and ranges[-1][1] == index - 1:
            ranges[-1] = (ranges[-1][0], index)
        else:
            ranges.append((index, index))
    return ranges
