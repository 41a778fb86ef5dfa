"""Promise 1: a gradient chunk changes server state at most once, and never when it is stale."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from ltps.analysis.verification.check import PromiseCheck, describe_step
from ltps.analysis.verification.history import History, ProcessLog, format_names
from ltps.logs.base import Event
from ltps.logs.exchange_events import (
    AccountClosed,
    GradientAccount,
    GradientDiscarded,
    GradientForwarded,
    MessageGroup,
    StepClosed,
    WorkerStep,
)


@dataclass
class _Receiver:
    """A shard or an aggregator in one generation. Sets of sender indices are bit masks."""

    accepted_senders: dict[tuple[int, str], int] = field(default_factory=dict)
    """By message step and sender role, for the steps within the staleness bound."""
    all_senders: Counter[str] = field(default_factory=Counter)
    """By sender role."""
    accepted_counts: Counter[tuple[str, str]] = field(default_factory=Counter)
    """By sender role and site."""


@dataclass
class _Sender:
    account: GradientAccount = field(default_factory=GradientAccount)
    is_closed: bool = False
    has_abandoned_messages: bool = False
    """The sender stopped before all receipts arrived, so it undercounts the accepted chunks."""


class AtMostOnceCheck(PromiseCheck):
    number = 1
    title = "At most once"

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._interrupted_generations: set[int] = set()
        """Those in which a receiver sent receipts for a step that it never closed."""
        # Both are indexed by generation, then by log and shard.
        self._receivers: dict[int, dict[tuple[ProcessLog, int], _Receiver]] = defaultdict(
            lambda: defaultdict(_Receiver)
        )
        self._senders: dict[int, dict[tuple[ProcessLog, int | None], _Sender]] = defaultdict(
            lambda: defaultdict(_Sender)
        )

    def check_event(self, log: ProcessLog, event: Event) -> None:
        if isinstance(event, WorkerStep):
            self._check_account(log, event.generation, None, event.account)
        elif isinstance(event, StepClosed):
            self._check_step(log, event)
        elif isinstance(event, GradientForwarded | AccountClosed):
            sender = self._check_account(log, event.generation, event.shard, event.account)
            sender.is_closed = isinstance(event, AccountClosed)
        elif isinstance(event, GradientDiscarded) and event.reason in ("rollback", "shutdown"):
            if event.is_in_account:
                shard = None if log.node.startswith("worker") else event.shard
                self._senders[event.generation][log, shard].has_abandoned_messages = True
            else:
                self._interrupted_generations.add(event.generation)

    def _check_account(
        self, log: ProcessLog, generation: int, shard: int | None, account: GradientAccount
    ) -> _Sender:
        sender = self._senders[generation][log, shard]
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
        receiver = self._receivers[event.generation][log, event.shard]
        groups = [group for group in event.messages if group.accepted_chunk_count]
        for group in groups:
            if problem := self._add_group(receiver, group, event.step):
                self.add_violation(f"{describe_step(log, event)}: {problem}")
        for key in [key for key in receiver.accepted_senders if key[0] < event.step - bound]:
            del receiver.accepted_senders[key]

        accepted_count = sum(group.accepted_chunk_count for group in groups)
        if event.summed_chunk_count != accepted_count:
            self.add_violation(
                f"{describe_step(log, event)}: summed {event.summed_chunk_count} chunks, "
                f"but its receipts list {accepted_count} distinct chunks"
            )
        origin_steps = [group.step for group in groups]
        if event.oldest_origin_step is not None:
            origin_steps.append(event.oldest_origin_step)
        if origin_steps and event.step - min(origin_steps) > bound:
            self.add_violation(
                f"{describe_step(log, event)}: accepted a gradient of step {min(origin_steps)}, "
                f"older than staleness_bound = {bound} allows"
            )

    def _add_group(self, receiver: _Receiver, group: MessageGroup, step: int) -> str | None:
        """Record the group's senders, and describe what is wrong with it, if anything."""
        role, problem = group.sender_role, None
        accepted = receiver.accepted_senders.get((group.step, role), 0)
        for first, last in group.senders:
            mask = (2 << last) - (1 << first)
            if repeated := accepted & mask:
                sender = f"{role}:{repeated.bit_length() - 1}"
                problem = f"accepted the message of {sender} for step {group.step} a second time"
            accepted |= mask
        receiver.accepted_senders[group.step, role] = accepted
        receiver.all_senders[role] |= accepted
        receiver.accepted_counts[role, group.site] += group.accepted_chunk_count
        if group.accepted_chunk_count > group.sent_chunk_count:
            return f"accepted {group.accepted_chunk_count} of {group.sent_chunk_count} sent chunks"
        if group.step > step:
            return f"accepted a message of the later step {group.step}"
        return problem

    def check_across_logs(self) -> None:
        unchecked_generations = []
        for generation in sorted(self._receivers):
            self._check_routes(generation)
            if not self._compare_receipts(generation):
                unchecked_generations.append(str(generation))
        if unchecked_generations:
            self.notes.append(
                "senders' and receivers' totals of accepted chunks were not all comparable in "
                f"generation {format_names(unchecked_generations)}: a log is incomplete or the "
                "generation was interrupted"
            )

    def _check_routes(self, generation: int) -> None:
        """Receivers deduplicate independently, so a worker must reach a shard through only one."""
        routed_workers: Counter[int] = Counter()
        for (log, shard), receiver in self._receivers[generation].items():
            if repeated := routed_workers[shard] & receiver.all_senders["worker"]:
                self.add_violation(
                    f"generation {generation}: {log.node} and another receiver both accepted "
                    f"gradients of worker:{repeated.bit_length() - 1} for shard {shard}"
                )
            routed_workers[shard] |= receiver.all_senders["worker"]

    def _compare_receipts(self, generation: int) -> bool:
        """A sender carries forward what it counts as not accepted, so both sides must agree.

        Return whether the logs allowed every comparison.
        """
        receivers, senders = self._receivers[generation], self._senders[generation]
        if self.history.get_servers(generation) != {log.node for log, _ in receivers} or any(
            log.missing_event_count or not log.has_end_of(generation) for log, _ in receivers
        ):
            return False
        receiver_counts: Counter[tuple[str, str]] = Counter()
        worker_mask = 0
        for receiver in receivers.values():
            receiver_counts += receiver.accepted_counts
            worker_mask |= receiver.all_senders["worker"]
        workers = {f"worker:{i}" for i in range(worker_mask.bit_length()) if worker_mask >> i & 1}
        if workers - {log.node for log, _ in senders}:
            return False

        sender_counts: Counter[tuple[str, str]] = Counter()
        # A killed worker may have pushed steps without logging any of them.
        inexact_keys = {
            ("worker", log.header.site)
            for log in self.history.list_logs("worker")
            if not log.has_end_of(generation)
        }
        for (log, _), sender in senders.items():
            key = (log.node.partition(":")[0], log.header.site)
            sender_counts[key] += sender.account.accepted_chunk_count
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
