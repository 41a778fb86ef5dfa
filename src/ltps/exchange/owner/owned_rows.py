"""Answers an owner's row requests, so that every read is current.

A row is *private* in step t if a final reply has marked it so, which needs requests for step t + 1
that lack it. The private bucket changes only such rows, so other reads do not wait for it.

A plan holds only values that equal the shard's: each update removes the rows that it has changed.
An early reply is an optimization. If its rows change all the same, a later reply corrects them.
"""

from collections.abc import Callable

import numpy as np

from ltps.exchange.compact.row_precision import encode_table_rows
from ltps.exchange.homes.mover import RowMover
from ltps.exchange.owner.updater import Update, Updater
from ltps.exchange.plans.plan import Mask
from ltps.exchange.plans.step_plans import Read, StepPlan, StepPlans
from ltps.exchange.wire.payloads import Stage
from ltps.tensors.id_probe import ABSENT
from ltps.tensors.layout import Ids, Values

ReplySender = Callable[[StepPlan, Read, Stage, int], None]


class OwnedRows:
    def __init__(
        self,
        plans: StepPlans,
        updater: Updater,
        mover: RowMover,
        send_reply: ReplySender,
        send_redirect: Callable[[StepPlan, Read, int], None],
        version: int,
    ) -> None:
        self._plans = plans
        self._updater = updater
        self._mover = mover
        self._send_reply = send_reply
        self._send_redirect = send_redirect
        self.version = version
        """Of all rows."""
        self.shared_version = version
        """Of all rows but the private ones."""
        self.last_step: float = -1
        """Later reads wait: for the routing's start, or for their repetition in the next one."""
        self.is_exact = True
        """Whether "compact" may not round the rows, since their step may be the last."""
        self.unmarked_step = version
        """The first step whose shared bucket is open, so that its rows can still be marked."""

    def remove_changed_rows(self, step: int, updates: list[Update]) -> None:
        is_splittable = self._updater.is_splittable
        for plan in self._plans.values():
            if plan.step <= step or not plan.stored_value_count:
                continue
            for update in updates:
                positions = plan.find_positions(update.ids, update.segment)
                plan.revisions[positions.compress(positions != ABSENT)] = 0
            if not is_splittable[1:].all():  # Momentum, expiry or eviction.
                is_volatile = (plan.revisions[: plan.count] > 0) & ~is_splittable[plan.groups]
                for part, values in self._updater.read_rows(plan, is_volatile.nonzero()[0]):
                    is_changed = plan.rows.gather_rows(part).reshape(values.shape) != values
                    plan.revisions[part[is_changed.any(axis=1)]] = 0

    def send_final_replies(self) -> None:
        for plan in self._plans.values():
            if plan.reads and plan.step <= min(self.shared_version, self.last_step):
                for read in list(plan.reads):
                    self._send_final_reply(plan, read)
                if not plan.reads:
                    plan.discard_values()

    def _send_final_reply(self, plan: StepPlan, read: Read) -> None:
        if plan.step > self.version and self._find_private_rows(plan, read.positions, 1).any():
            return
        positions = read.positions.compress(plan.revisions[read.positions] == 0)
        is_arriving = self._mover.find_arriving_rows(plan, positions, self._updater.home_step)
        positions, departed_rows = self._mover.read_departed_rows(plan, positions[~is_arriving])
        if is_arriving.any():  # The other rows travel meanwhile.
            if read.stage < Stage.UPDATED:
                self._load_rows(plan, positions)
                self._send_reply(plan, read, Stage.UPDATED, self.version)
            return
        if departed_rows is None:
            self._send_redirect(plan, read, self._updater.home_step)
            return
        self._load_rows(plan, positions)
        for _, part in plan.split_segments(departed_rows.list_positions()):
            self._store_rows(plan, part, departed_rows.gather_rows(part))
        unmarked = read.positions.compress(plan.stages[read.positions] != Stage.FINAL)
        plan.stages[unmarked] = Stage.FINAL
        following = self._plans.get(plan.step + 1)
        if self.unmarked_step <= plan.step < self.last_step and following and following.count:
            is_unread = plan.match_rows(following)[unmarked] == ABSENT
            is_unread &= ~self._mover.find_leaving_rows(plan, unmarked, following.step)
            plan.is_private[unmarked] = (
                is_unread & self._updater.is_splittable[plan.groups[unmarked]]
            )
        self._send_reply(plan, read, Stage.FINAL, plan.step)

    def send_early_reply(self) -> bool:
        """Send at most one, for the step after the one being computed. Return whether it did."""
        plan = self._plans.get(self.shared_version + 1)
        stage = Stage.SETTLED if self.version == self.shared_version else Stage.EARLY
        reads = (read for read in plan.reads if read.stage < stage) if plan else iter(())
        if plan is None or plan.step > self.last_step or (read := next(reads, None)) is None:
            return False
        positions = read.positions.compress(plan.revisions[read.positions] == 0)
        if previous := self._plans.get(plan.step - 1):  # A step changes the rows that it reads.
            positions = positions.compress(plan.match_rows(previous)[positions] == ABSENT)
        if stage == Stage.EARLY:
            positions = positions.compress(~self._find_private_rows(plan, positions, 2))
        positions = positions[~self._mover.find_arriving_rows(plan, positions, plan.step)]
        self._load_rows(plan, positions)
        self._send_reply(plan, read, stage, self.version)
        if following := self._plans.get(plan.step + 1):
            plan.match_rows(following)  # The marks of the final reply then need no lookup.
        return True

    def _find_private_rows(self, plan: StepPlan, positions: Ids, age: int) -> Mask:
        """Return which of `positions` are private in the step that is `age` steps earlier."""
        earlier = self._plans.get(plan.step - age)
        if earlier is None or not earlier.is_private.any():
            return np.zeros(len(positions), np.bool_)
        earlier_positions = plan.match_rows(earlier)[positions]
        return earlier.is_private[earlier_positions] & (earlier_positions != ABSENT)

    def _load_rows(self, plan: StepPlan, positions: Ids) -> None:
        for part, values in self._updater.read_rows(plan, positions):
            self._store_rows(plan, part, values.reshape(-1))

    def _store_rows(self, plan: StepPlan, positions: Ids, packed: Values) -> None:
        plan.store_values(positions, packed)
        if (max_errors := self._updater.get_max_errors(self.is_exact)) is not None:
            encoded = encode_table_rows(plan, positions, packed, max_errors)
            plan.encoded_rows.store_rows(positions, *encoded)
