"""When a hop may close a bucket that lacks gradients. `CloseRule._evaluate_site` is the rule."""

import math
from collections import defaultdict

from ltps.exchange.context import Context
from ltps.exchange.hop.inbox import Gathering, Inbox, StepInbox
from ltps.exchange.hop.lateness import LatenessBudget
from ltps.exchange.hop.loss_limit import RELAY_ABSENCE_LIMIT, LossLimit, SiteStatus
from ltps.exchange.hop.roster import Client, Roster, list_worker_indices, list_worker_names
from ltps.exchange.hop.step_log import StepLog
from ltps.exchange.hop.step_timer import StepTimer
from ltps.exchange.wire.payloads import PRIVATE, Level
from ltps.link.flows import PartialPayload
from ltps.logs.exchange_events import DelayCause, Hop

GRACE_FRACTION = 0.05
"""Of the step timeout: the shortest wait for stalled repairs, or for a relay's last workers."""
REPAIR_ROUND_TRIP_COUNT = 4
PRIVATE_TIMEOUT_FRACTION = 0.5
"""Of the step timeout. The rest of the computation is left for the replies that follow."""


class CloseRule:
    def __init__(self, context: Context, hop: Hop, roster: Roster, inbox: Inbox, log: StepLog):
        self._context = context
        self._sync = sync = context.config.sync
        self._hop = hop
        self._roster = roster
        self._inbox = inbox
        self._log = log
        self.limit = LossLimit(context, hop, roster, inbox)
        self.timer = StepTimer(context.config, has_moved=context.routing_number > 0)
        self._private_expiry: tuple[int, float] = -1, math.inf
        """The last step whose critical buckets have closed, and its private bucket's timer."""
        self.dense_version = 0
        """Of a forwarder."""
        self._budgets: dict[str, LatenessBudget] = defaultdict(lambda: LatenessBudget(sync))
        self._quorum_times: dict[tuple[int, str], float] = {}
        """By step and site."""
        self._progress: dict[Gathering, tuple[int, float]] = {}
        """The chunks that its partial messages had, and when to count them again."""

    def continue_rule(self, previous: "CloseRule") -> None:
        """Both can share this state, since all steps of `previous` close before this one's."""
        self.timer, self._budgets = previous.timer, previous._budgets

    def extend_relay_timer(self, gathering: Gathering, now: float) -> None:
        """Call this for each message. Each late worker of a relay costs one more on the network."""
        if self._hop == "relay" and gathering.bucket != PRIVATE and not gathering.is_closed:
            due_count = len(self._roster.get_due_clients(gathering.step))
            if len(gathering.outstanding) + 1 >= RELAY_ABSENCE_LIMIT * due_count:
                self.timer.postpone_expiry(now, GRACE_FRACTION)

    def _get_expiry_time(self, gathering: Gathering) -> float:
        step, private_time = self._private_expiry
        if gathering.step < step:
            return -math.inf
        if gathering.bucket == PRIVATE:
            return private_time if gathering.step == step else math.inf
        inbox = gathering.inbox
        if inbox.step < self.dense_version and not inbox.is_overtaken:
            tiles = self._context.topology.tiles
            inbox.is_overtaken = not all(inbox.gatherings[bucket].is_closed for bucket in tiles)
        return -math.inf if inbox.is_overtaken else self.timer.expiry_time

    def try_close(self, gathering: Gathering, now: float) -> float | None:
        """Close `gathering` and return None, or else return when to try again without input."""
        if gathering.step >= self._roster.hold_step:
            return math.inf
        gathering.inbox.is_flush |= gathering.step + 1 == self._context.stop_step
        statuses, expiry_time = list[SiteStatus](), self._get_expiry_time(gathering)
        if self._awaits_earlier_steps(gathering, now >= expiry_time):
            self._inbox.blocked[gathering] = None
            return expiry_time if now < expiry_time else math.inf
        if gathering.outstanding or self.limit.find_exited_workers(gathering):
            if now < expiry_time and not self._may_reach_quorum(gathering):
                return expiry_time
            partials: dict[Client, PartialPayload] | None = {}
            if now >= expiry_time:
                partials = self._find_stalled_messages(gathering, now)
            if partials is None:
                return self._progress[gathering][1]
            statuses = self.limit.measure_sites(gathering, partials)
            close_time = max(self._evaluate_site(gathering, item, now) for item in statuses)
            if close_time > now:
                is_awaited = gathering.outstanding and self._inbox.needs_complete_steps
                if is_awaited and now >= expiry_time and close_time < math.inf:
                    # Measuring again at every message would take a fifth of an aggregator's time.
                    self._progress[gathering] = (
                        self._progress.get(gathering, (-1, 0))[0],
                        close_time,
                    )
                return min(close_time, expiry_time) if now < expiry_time else close_time
        self._inbox.close_gathering(gathering)
        self._progress.pop(gathering, None)
        for status in statuses:
            inbox, late_workers = (
                gathering.inbox,
                status.absent_workers & ~gathering.inbox.omitted_workers,
            )
            inbox.omitted_workers |= late_workers
            if now < expiry_time and self._hop != "shard":
                inbox.quorum_omissions |= late_workers
            self._log.record_omissions(gathering.step, gathering.bucket, status)
        for part in {part.client: part for item in statuses for part in item.partials}.values():
            self._inbox.accept_partial_message(gathering, part)
        if gathering.bucket != PRIVATE and not gathering.inbox.open_critical_count:
            self._end_critical_buckets(gathering.inbox, now)
        return None

    def _awaits_earlier_steps(self, gathering: Gathering, is_overdue: bool) -> bool:
        """Return whether a gradient has yet to arrive that no later step may take."""
        last_step = gathering.step - (1 if gathering.inbox.is_flush else self._sync.staleness_bound)
        earlier = self._inbox.list_earlier_gatherings(gathering)
        awaited = [item for item in earlier if item.outstanding and item.step <= last_step]
        for status in self.limit.measure_sites(awaited[0]) if awaited and is_overdue else ():
            if status.absent_workers or status.lost_count:
                names = status.list_sender_names(status.absent_workers)
                cause: DelayCause = "computing_workers" if names else "loss"
                self._log.log_delay(gathering.step, status.site, 0.0, cause, names)
        return bool(awaited)

    def _may_reach_quorum(self, gathering: Gathering) -> bool:
        """Measuring takes time, so before the timer expires it needs nearly all clients."""
        inflow_count = len(gathering.inflows)
        if all(client in gathering.inflows for client in gathering.outstanding):
            return True
        if self._inbox.needs_complete_steps or gathering.inbox.is_flush:
            return False
        due_count = len(self._roster.get_due_clients(gathering.step))
        limit = RELAY_ABSENCE_LIMIT if gathering.inbox.omitted_workers else 0
        return due_count - inflow_count <= max(limit, self._sync.loss_limit) * due_count

    def _find_stalled_messages(
        self, gathering: Gathering, now: float
    ) -> dict[Client, PartialPayload] | None:
        """Return the partial first messages, or None while their repairs get a few round trips.

        In a model that needs complete steps, that wait repeats for as long as chunks arrive.
        Otherwise a step that lacks bandwidth would always apply the same rows late.
        """
        context, progress = self._context, self._progress.get(gathering)
        if progress and now < progress[1]:
            return None
        level = Level.OWNER if self._hop == "shard" else Level.FORWARDER
        tag = context.get_gradient_tag(level, gathering.step, gathering.bucket)
        partials = {
            client: partial
            for client in gathering.outstanding
            if client.sent_state and not client.is_removed and client.peer != context.identity
            if (partial := context.flows.get_partial_payload(client.peer.peer_id, tag))
        }
        count = sum(int(partial.is_received.sum()) for partial in partials.values())
        is_over = progress and (progress[0] == count or not self._inbox.needs_complete_steps)
        if not partials or is_over:
            return partials
        round_trip_s = max(context.flows.get_round_trip_time(c.peer.peer_id) for c in partials)
        wait_s = max(REPAIR_ROUND_TRIP_COUNT * round_trip_s, self._get_grace())
        self._progress[gathering] = count, now + wait_s
        return None

    def _evaluate_site(self, gathering: Gathering, status: SiteStatus, now: float) -> float:
        """Return the time from which a site lets the bucket close, unless its status changes.

        1. A flush waits for everything, and for the eviction of a worker that has exited. At a
           staleness bound of 0, every step waits for all that can still arrive, as does every
           tile of a model with an optimizer that the workers run.
        2. Every worker is waited for in a generation's first step, and in all complete steps.
           Without a deadline, so are the lost chunks of complete steps.
        3. The site's missing fraction must be within the loss limit.
        4. Lost chunks are waited for until the timer expires; see `_find_stalled_messages`.
        5. A late worker is waited for until the timer expires, or until shortly after a quorum if
           the lateness budget covers it. One that has spent its own budget is waited for.
        6. Without an exited worker, the timer sets the pace: each step skips one of its batches.
        """
        inbox, absent_workers = gathering.inbox, status.absent_workers
        is_tile = gathering.bucket in self._context.topology.tiles
        may_carry = self._sync.staleness_bound and not (
            is_tile and self._context.layout.worker_rows
        )
        is_exact = inbox.is_flush or (gathering.outstanding and not may_carry)
        if not (status.missing_workers or status.lost_count or status.partials):
            return math.inf if is_exact else now  # A client's last, empty message is outstanding.
        is_complete = self._inbox.needs_complete_steps
        needs_all_workers = is_complete or inbox.step == self._context.assignment.first_step
        if (
            is_exact
            or (absent_workers and needs_all_workers)
            or (is_complete and gathering.outstanding and not self._sync.step_deadline_ms)
            or self.limit.is_exceeded(status)
        ):
            return self._delay_close(gathering, status, now)
        wait_time = self._get_expiry_time(gathering)
        is_paced = status.exited_workers and self._hop != "shard" and gathering.bucket != PRIVATE
        if is_paced and now < wait_time:
            return wait_time
        late_workers = absent_workers & ~inbox.omitted_workers
        if not late_workers or (self._hop == "shard" and not status.silent_clients):
            return now
        budget, indices = self._budgets[status.site], list_worker_indices(late_workers)
        if indebted_workers := sum(1 << index for index in budget.list_indebted_senders(indices)):
            return self._delay_close(gathering, status, now, indebted_workers)
        omitted_workers = absent_workers | inbox.omitted_workers & status.due_workers
        fraction = omitted_workers.bit_count() / status.due_workers.bit_count()
        is_covered = fraction <= self._sync.loss_limit and budget.covers(fraction, indices)
        if is_covered and gathering.bucket != PRIVATE:
            quorum_time = self._quorum_times.setdefault((inbox.step, status.site), now)
            if status.silent_clients:  # The relays of late workers have had their own grace.
                quorum_time += budget.compute_grace(fraction, self.timer.step_s)
            wait_time = min(wait_time, quorum_time)
        return wait_time

    def _get_grace(self) -> float:
        return GRACE_FRACTION * min(self.timer.timeout_s, 1.0)

    def _delay_close(
        self, gathering: Gathering, status: SiteStatus, now: float, indebted_workers: int = 0
    ) -> float:
        """Further chunks may end the delay, but are no input, so this returns a time to poll."""
        if now < self._get_expiry_time(gathering):
            return math.inf
        cause: DelayCause = "absent_senders" if status.missing_workers else "loss"
        if indebted_workers:
            cause = "computing_workers"
        names = status.list_sender_names(indebted_workers or status.missing_workers)
        self._log.log_delay(gathering.step, status.site, status.missing_fraction, cause, names)
        return now + self._get_grace()

    def _end_critical_buckets(self, inbox: StepInbox, now: float) -> None:
        timer, due_workers = self.timer, self._roster.get_due_workers(inbox.step)
        is_in_time = now < timer.expiry_time
        for site, mask in self.limit.site_masks.items():
            if not (due_count := (due_workers & mask).bit_count()):
                continue
            indices = list_worker_indices(inbox.omitted_workers & mask)
            self._budgets[site].record_step(len(indices) / due_count, indices)
            if names := list_worker_names(inbox.quorum_omissions & mask):
                self._log.record_quorum(inbox.step, site, len(names) / due_count, names)
        self._quorum_times = {}
        interval_ms = timer.record_close(now, is_in_time or not inbox.omitted_workers)
        self._log.record_critical_close(inbox, interval_ms, now)
        self._private_expiry = inbox.step, now + PRIVATE_TIMEOUT_FRACTION * timer.timeout_s
        self._context.step_s = timer.step_s
        if private := inbox.gatherings.get(PRIVATE):
            self._inbox.changed[private] = None
