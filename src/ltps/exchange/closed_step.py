"""The result of closing a step, and its summary for the event log."""

from collections import defaultdict
from dataclasses import dataclass

from ltps.exchange.gradient import GradientPart
from ltps.exchange.inbox import SealedMessage
from ltps.exchange.messages import EndMarker
from ltps.logs.exchange_events import MessageGroup


class HyperparameterMismatchError(Exception):
    """Two workers pushed the same step with different hyperparameters."""


@dataclass(slots=True)
class ClosedStep:
    marker: EndMarker
    """The senders' end markers, combined into the one that an aggregator forwards."""
    parts: list[GradientPart]
    divisor: int


def select_hyperparameters(messages: list[SealedMessage], step: int) -> bytes:
    """Return the hyperparameters of `step`, on which all senders must agree, or b"" for none."""
    names = {
        message.marker.hyperparameters: message.peer.name
        for message in messages
        if message.marker.step == step and message.marker.hyperparameters
    }
    if len(names) > 1:
        first_name, second_name, *_ = names.values()
        raise HyperparameterMismatchError(
            f"{first_name} and {second_name} sent different optimizer hyperparameters for"
            f" step {step}; every worker must use the same schedule"
        )
    return next(iter(names), b"")


def group_messages(messages: list[SealedMessage]) -> list[MessageGroup]:
    groups = defaultdict(list)
    for message in messages:
        groups[message.peer.site, message.marker.step, message.peer.role].append(message)
    return [
        MessageGroup(
            *key,
            _compress_indices(sorted(message.peer.index for message in members)),
            sum(message.marker.chunk_count for message in members),
            sum(message.accepted_count for message in members),
        )
        for key, members in groups.items()
    ]


def _compress_indices(indices: list[int]) -> list[tuple[int, int]]:
    ranges: list[tuple[int, int]] = []
    for index in indices:
        if ranges and ranges[-1][1] == index - 1:
            ranges[-1] = (ranges[-1][0], index)
        else:
            ranges.append((index, index))
    return ranges
