"""Promise 1: a gradient chunk changes server state at most once, and never when it is stale."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import combinations

from ltps.analysis.text import format_names
from ltps.analysis.verification.check import PromiseCheck, describe_step, get_account_key
from ltps.analysis.verification.history import History, ProcessLog
from ltps.analysis.verification.masks import list_indices
from ltps.logs.base import Event
from ltps.logs.exchange_events import (
    AccountClosed,
    GradientAccount,
    GradientDiscarded,
    GradientForwarded,
    MessageAbandoned,
    MessageGroup,
    StepClosed,
    WorkerConnected,
    WorkerDropped,
    WorkerStep,
)

_SETTLED_DISCARD_REASONS = ("expired", "non_finite", "uncompensated")
"""With any other reason, a message's fate is unknown, or a step ended without a close."""


@dataclass
class _Receiver:
    """A shard or an aggregator in one generation. Sets of sender indices are bit masks."""

    accepted_senders: dict[tuple[int, str], int] = field(default_factory=dict)
    """By message step, and sender role with a later stage's name; within the staleness bound."""
    all_senders: Counter[str] = field(default_factory=Counter)
    """By sender role."""
    accepted_counts: Counter[tuple[str, str]] = field(default_factory=Counter)
    """By sender role and site."""
    spans: dict[str, list[list[int]]] = field(default_factory=lambda: defaultdict(list))
    """By role: [first step, last step, senders], for the steps before `accepted_senders`."""
    shard_steps: range = range(0)
    """From the first to the last step in which it was the shard."""
    aggregated_senders: Counter[tuple[str, str]] = field(default_factory=Counter)
    """By sender role and site: those of which it was an aggregator."""
    divides_site: bool = True
    """In every step as an aggregator."""

    def archive_steps(self, stop_step: float) -> None:
        for step, role in sorted(key for key in self.accepted_senders if key[0] < stop_step):
            spans, mask = self.spans[role], self.accepted_senders.pop((step, role))
            if spans and spans[-1][1:] == [step - 1, mask]:
                spans[-1][1] = step
            else:
                spans.append([step, step, mask])

    def iterate_shared_messages(self, other: "_Receiver") -> Iterator[tuple[str, int, int]]:
        """Yield the sender's role and number, and the step, of each message that both accepted.

        All steps must be archived.
        """
        for kind in sorted(self.spans.keys() & other.spans.keys()):
            role = kind.partition(" ")[0]
            if not self.all_senders[role] & other.all_senders[role]:
                continue
            ours, theirs = sorted(self.spans[kind]), sorted(other.spans[kind])
            while ours and theirs:
                step, shared = max(ours[-1][0], theirs[-1][0]), ours[-1][2] & theirs[-1][2]
                for index in list_indices(shared):
                    for shared_step in range(step, min(ours[-1][1], theirs[-1][1]) + 1):
                        yield role, index, shared_step
                (ours if ours[-1][0] == step else theirs).pop()
        return None


@dataclass
class _Sender:
    account: GradientAccount = field(default_factory=GradientAccount)
    is_closed: bool = False
    earlier_accepted_count: int = 0
    """Of the closed accounts of earlier aggregators of the same shard in this process."""
    has_abandoned_messages: bool = False
    """The sender stopped with messages in flight, so it undercounts the accepted chunks."""


class _Receivers(dict[tuple[ProcessLog, int], _Receiver]):
    def __missing__(self, key: tuple[ProcessLog, int]) -> _Receiver:
        return self.setdefault(key, _Receiver())


class _Senders(dict[tuple[ProcessLog, int | None], _Sender]):
    def __missing__(self, key: tuple[ProcessLog, int | None]) -> _Sender:
        return self.setdefault(key, _Sender())


class AtMostOnceCheck(PromiseCheck):
    number = 1
    title = "At most once"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._interrupted_generations: set[int] = set()
        """Those in which a receiver summed messages of a step that it never closed."""
        self._abandoned_messages: set[tuple[int, int, str, int]] = set()
        """Generation, shard, sender and step."""
        self._logged_worker_ids: set[str] = set()
        self._dropped_worker_ids: dict[int, set[str]] = defaultdict(set)
        """By generation."""
        # Both are indexed by generation, then by log and shard.
        self._receivers: dict[int, _Receivers] = defaultdict(_Receivers)
        self._senders: dict[int, _Senders] = defaultdict(_Senders)

    def check_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, WorkerStep):
            self._check_account(log, event.generation, None, event.account)
        elif isinstance(event, StepClosed):
            self._check_step(log, event)
        elif isinstance(event, GradientForwarded | AccountClosed):
            sender = self._check_account(log, event.generation, event.shard, event.account)
            sender.is_closed = isinstance(event, AccountClosed)
        elif isinstance(event, WorkerConnected):
            self._logged_worker_ids.add(event.peer_id)
        elif isinstance(event, WorkerDropped):
            self._dropped_worker_ids[event.generation].add(event.peer_id)
        elif isinstance(event, MessageAbandoned):
            self._abandoned_messages.add((event.generation, event.shard, log.node, event.step))
        elif isinstance(event, GradientDiscarded) and event.reason not in _SETTLED_DISCARD_REASONS:
            if event.is_in_account:
                shard = get_account_key(log, event.shard)
                self._senders[event.generation][log, shard].has_abandoned_messages = True
            else:
                self._interrupted_generations.add(event.generation)

    def _check_account(
        self, log: ProcessLog, generation: int, shard: int | None, account: GradientAccount
    ) -> _Sender:
        sender = self._senders[generation][log, get_account_key(log, shard)]
        if sender.is_closed:
            sender.earlier_accepted_count += sender.account.accepted_chunk_count
            sender.is_closed = False
        sender.account = account
        settled_count = account.applied + account.rescaled + account.discarded
        if settled_count > account.computed:
            self.add_violation(
                f"{log.node}, generation {generation}: {settled_count} blocks were applied, "
                f"rescaled or discarded, but only {account.computed} were computed"
            )
        return sender

    def _check_step(self, log: ProcessLog, event: StepClosed) -> None:
        self.checked_event_count += 1
        bound = self.history.get_settings(event.generation).sync.staleness_bound
        if event.hop == "relay":  # It adds a late message to the step that it has just forwarded.
            bound = max(bound, 1)
        receiver = self._receivers[event.generation][log, event.shard]
        if event.hop == "shard":
            first_step = receiver.shard_steps.start if receiver.shard_steps else event.step - bound
            receiver.shard_steps = range(first_step, event.step + 1)
        elif event.hop == "aggregator":
            receiver.divides_site &= bool(event.divides_site)
        groups = [group for group in event.messages if group.accepted_chunk_count]
        for group in groups:
            if problem := self._add_group(receiver, group, event):
                self.add_violation(f"{describe_step(log, event)}: {problem}")
        receiver.archive_steps(event.step - bound)

        accepted_count = sum(group.accepted_chunk_count for group in groups)
        if event.summed_chunk_count != accepted_count and not event.is_copy:
            self.add_violation(
                f"{describe_step(log, event)}: summed {event.summed_chunk_count} chunks, "
                f"but its messages have {accepted_count} distinct chunks"
            )
        origin_steps = [group.step for group in groups]
        if event.oldest_origin_step is not None:
            origin_steps.append(event.oldest_origin_step)
        if origin_steps and event.step - min(origin_steps) > bound:
            self.add_violation(
                f"{describe_step(log, event)}: accepted a gradient of step {min(origin_steps)}, "
                f"older than staleness_bound = {bound} allows"
            )

    def _add_group(self, receiver: _Receiver, group: MessageGroup, event: StepClosed) -> str | None:
        """Record the group's senders, and describe what is wrong with it, if anything."""
        role, problem = group.sender_role, None
        stage = " private" if group.is_private else " dense" if group.is_dense else ""
        key = group.step, role + stage
        accepted = receiver.accepted_senders.get(key, 0)
        forwarding = self.history.forwarding[event.generation]
        for mask in forwarding.create_sender_masks(group):
            if repeated := accepted & mask:
                sender = forwarding.get_sender_name(role, repeated.bit_length() - 1)
                problem = f"accepted the message of {sender} for step {group.step} a second time"
            accepted |= mask
            if event.hop == "aggregator":
                receiver.aggregated_senders[role, group.site] |= mask
        receiver.accepted_senders[key] = accepted
        receiver.all_senders[role] |= accepted
        receiver.accepted_counts[role, group.site] += group.accepted_chunk_count
        if group.accepted_chunk_count > group.sent_chunk_count:
            return f"accepted {group.accepted_chunk_count} of {group.sent_chunk_count} sent chunks"
        if group.step < self.history.get_first_step(event.generation):
            return f"accepted a message of step {group.step}, which precedes the generation"
        if group.step > event.step:
            return f"accepted a message of the later step {group.step}"
        return problem

    def check_across_logs(self) -> None:
        unchecked_generations = []
        for generation in sorted(self._receivers):
            self._check_routes(generation)
            if not self._compare_totals(generation):
                unchecked_generations.append(str(generation))
        if unchecked_generations:
            self.notes.append(
                "senders' and receivers' totals of accepted chunks were not all comparable in "
                f"generation {format_names(unchecked_generations)}: a log is incomplete or the "
                "generation was interrupted"
            )

    def _is_passed_on(self, generation: int, log: ProcessLog, shard: int, step: int) -> bool:
        """A relay or an aggregator that is lost or fenced takes what it has accepted with it."""
        is_shard = step in self._receivers[generation][log, shard].shard_steps
        return is_shard or self.history.forwarding[generation].is_forwarded(log.header, shard, step)

    def is_delivered(self, generation: int, worker: int, step: int) -> bool:
        """Return whether a hop accepted and passed on a message. Needs `check_across_logs`."""
        return any(
            first <= step <= last and mask >> worker & 1
            for (log, shard), receiver in self._receivers[generation].items()
            if receiver.all_senders["worker"] >> worker & 1
            and self._is_passed_on(generation, log, shard, step)
            for first, last, mask in receiver.spans["worker"]
        )

    def _find_exclusive_senders(
        self, generation: int, first: tuple[ProcessLog, int], second: tuple[ProcessLog, int]
    ) -> dict[str, int]:
        """Return, by role, the senders whose messages only one of two receivers may have."""
        # A relay, whose shard is -1, receives for all shards.
        if first[1] == second[1] or -1 in (first[1], second[1]):
            return dict.fromkeys(("worker", "relay", "server"), -1)
        masks: Counter[str] = Counter()
        receivers = self._receivers[generation]
        # If the aggregators of a site divide all slots, its senders need no other site's.
        if first[0].header.site != second[0].header.site:
            sites = {key[0].header.site for key in (first, second) if receivers[key].divides_site}
            for (role, site), mask in receivers[first].aggregated_senders.items():
                if site in sites:
                    masks[role] |= mask & receivers[second].aggregated_senders[role, site]
        return masks

    def _check_routes(self, generation: int) -> None:
        """Receivers deduplicate independently, so only one may accept and pass on a message."""
        receivers = self._receivers[generation]
        for receiver in receivers.values():
            receiver.archive_steps(float("inf"))
        keys = sorted(receivers, key=lambda key: (key[0].node, key[0].header.incarnation, key[1]))
        for (log, shard), (other_log, other_shard) in combinations(keys, 2):
            key, other = (generation, max(shard, other_shard)), receivers[other_log, other_shard]
            masks = self._find_exclusive_senders(generation, (log, shard), (other_log, other_shard))
            if not any(masks.values()):
                continue
            messages = (
                (self.history.forwarding[generation].get_sender_name(role, number), step)
                for role, number, step in receivers[log, shard].iterate_shared_messages(other)
                if masks[role] >> number & 1
            )
            descriptions = (
                f"the message of {sender} for step {step}"
                for sender, step in messages
                if (*key, sender, step) not in self._abandoned_messages
                and self._is_passed_on(generation, log, shard, step)
                and self._is_passed_on(generation, other_log, other_shard, step)
            )
            if message := next(descriptions, None):
                self.add_violation(
                    f"generation {generation}, shard {max(shard, other_shard)}: {other_log.node} "
                    f"and another receiver ({log.node}) both accepted {message}"
                )

    def _compare_totals(self, generation: int) -> bool:
        """A chunk that a receiver has summed twice, or never, makes the two sides disagree.

        Return whether the logs allowed every comparison.
        """
        receivers, senders = self._receivers[generation], self._senders[generation]
        if generation not in self.history.generations:
            return False  # Only the coordinator's log names the servers whose logs must exist.
        if self.history.get_servers(generation) - {log.node for log, _ in receivers} or any(
            log.missing_event_count or not log.has_end_of(generation) for log, _ in receivers
        ):
            return False
        # The log of an evicted worker can be gone with its disk, although its successor has one.
        if self._dropped_worker_ids[generation] - self._logged_worker_ids:
            return False
        # A killed server or relay may have accepted messages without logging any step.
        if any(
            not log.generations and not log.header.is_end_of_log
            for log in self.history.list_logs("server:") + self.history.list_logs("relay:")
        ):
            return False
        receiver_counts: Counter[tuple[str, str]] = Counter()
        sender_nodes, forwarding = set(), self.history.forwarding[generation]
        for receiver in receivers.values():
            receiver_counts += receiver.accepted_counts
            for role, mask in receiver.all_senders.items():
                sender_nodes |= {
                    forwarding.get_sender_name(role, item) for item in list_indices(mask)
                }
        if sender_nodes - {log.node for log, _ in senders}:
            return False

        sender_counts: Counter[tuple[str, str]] = Counter()
        # A killed worker may have pushed steps without logging any of them.
        inexact_keys = {
            (role, log.header.site)
            for role in ("worker", "relay")
            for log in self.history.list_logs(role)
            if not log.has_end_of(generation)
        }
        for (log, _), sender in senders.items():
            key = (log.node.partition(":")[0], log.header.site)
            sender_counts[key] += (
                sender.earlier_accepted_count + sender.account.accepted_chunk_count
            )
            if sender.has_abandoned_messages or not sender.is_closed or log.missing_event_count:
                inexact_keys.add(key)
        for key in sorted(sender_counts | receiver_counts):
            difference = sender_counts[key] - receiver_counts[key]
            if (difference > 0 and generation not in self._interrupted_generations) or (
                difference < 0 and key not in inexact_keys
            ):
                self.add_violation(
                    f"generation {generation}: receivers accepted {receiver_counts[key]} chunks "
                    f"from the {key[0]}s of site {key[1]}, which counted {sender_counts[key]}"
                )
        return not inexact_keys
