"""The gradient messages that a hop has received, until it has summed them.

The transport delivers every message. A bucket may close with only some of them, or with some rows
of one; the rest is summed when it arrives. Each row of a message is summed exactly once.
"""

import operator
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from ltps.exchange.compact.row_encoding import decode_rows
from ltps.exchange.context import Context
from ltps.exchange.hop.roster import Client, Roster
from ltps.exchange.plans.plan import NO_POSITIONS, Mask, Plan, Rows
from ltps.exchange.plans.step_plans import StepPlans
from ltps.exchange.wire import payloads
from ltps.exchange.wire.payloads import PRIVATE, SHARED, Description, GradientHeader
from ltps.link.flows import PartialPayload
from ltps.tensors.layout import Ids, Values

_get_order = operator.attrgetter("client.order")


class HyperparameterMismatchError(Exception):
    """Two workers pushed the same step with different hyperparameters."""


@dataclass(slots=True, eq=False)
class Part:
    """The rows of one message that have yet to be summed."""

    client: Client
    header: GradientHeader
    plan: Plan
    positions: Ids
    values: Values
    chunk_count: int
    lost_count: float
    """The chunks whose first transmission did not arrive."""
    row_sizes: Ids | None
    """In bytes, unless the message had fp32 values."""
    is_selected: Mask | None = None
    missing_count: int = 0
    """Of `chunk_count`, if the message has not arrived whole."""

    def add_to(self, rows: Rows, scale: float = 1.0) -> None:
        positions, values = self.positions, self.values
        if rows.plan is not self.plan:
            positions = rows.plan.insert_rows(self.plan.groups[positions], self.plan.ids[positions])
        rows.add_rows(
            positions, values if scale == 1 else np.float32(scale) * values, self.is_selected
        )


@dataclass(slots=True, eq=False)
class Inflow:
    """What one client has sent for one bucket of one step."""

    message_count: int = 0
    contributors: int = 0
    lost_fraction: float = 0.0
    """What the client itself lacks of their gradients."""
    chunk_count: int = 0
    is_settled: bool = False
    held_parts: dict[int, Part] = field(default_factory=dict)
    """By number: messages that have overtaken an earlier one."""
    partial: Part | None = None
    """What was summed of the first message, until all of it has arrived."""


class Gathering:
    """One bucket of one step."""

    def __init__(self, inbox: "StepInbox", bucket: int) -> None:
        self.inbox = inbox
        self.step = inbox.step
        self.bucket = bucket
        self.inflows: dict[Client, Inflow] = {}
        self.outstanding: set[Client] = set()
        """The clients from which a message has yet to arrive."""
        self.parts: list[Part] = []
        self.descriptions: dict[Description, Client] = {}
        self.is_closed = False
        self.is_finished = False
        """Whether it has closed, and nothing is left to sum."""
        self.forwarded_count = 0

    def take_parts(self) -> list[Part]:
        """Return the parts in the order of summation."""
        parts, self.parts = sorted(self.parts, key=_get_order), []
        return parts

    def get_contributors(self) -> int:
        mask = 0
        for inflow in self.inflows.values():
            mask |= inflow.contributors
        return mask

    def combine_descriptions(self) -> Description:
        """A script's own schedule stands still in idle steps, so the workers with fewest decide."""
        if len(items := self.descriptions) <= 1:
            return next(iter(items), Description())
        idle_count = min(
            (item.idle_step_count for item in items if item.hyperparameters), default=0
        )
        names = {
            item.hyperparameters: client.peer.name
            for item, client in items.items()
            if item.hyperparameters and item.idle_step_count == idle_count
        }
        if len(names) > 1:
            first_name, second_name, *_ = names.values()
            raise HyperparameterMismatchError(
                f"{first_name} and {second_name} sent different optimizer hyperparameters for"
                f" step {self.step}; every worker must use the same schedule"
            )
        # A script may list only the parameters that have a gradient on its worker.
        unclipped = [set(item.unclipped_indexes) for item in items if item.norm_limit]
        return Description(
            next(iter(names), b""),
            tuple(sorted({segment for item in items for segment in item.segments})),
            min((item.norm_limit for item in items if item.norm_limit), default=None),
            any(item.is_flush for item in items),
            any(item.is_urgent for item in items),
            any(item.needs_complete_steps for item in items),
            idle_count,
            min((item.reference for item in items if item.reference), default=None),
            tuple(sorted(set.intersection(*unclipped))) if unclipped else (),
        )


class StepInbox:
    def __init__(self, step: int, buckets: list[int]) -> None:
        self.step = step
        self.gatherings = {bucket: Gathering(self, bucket) for bucket in buckets}
        self.open_count = self.unfinished_count = len(buckets)
        self.open_critical_count = len(buckets) - (PRIVATE in buckets)
        self.is_flush = False
        self.is_urgent = False
        self.is_overtaken = False
        """The owners have closed a tile without this hop, which thus has no time left to wait."""
        self.omitted_workers = 0
        """Those without which a bucket has closed."""
        self.quorum_omissions = 0
        """Those of them that were not waited for until the timer."""
        self.arrival_times: dict[Client, float] = {}
        """Of each client's latest critical message."""
        self.summed_clients: set[Client] = set()

    @property
    def has_closed_bucket(self) -> bool:
        return self.open_count < len(self.gatherings)


class Inbox:
    def __init__(
        self, context: Context, roster: Roster, plans: StepPlans, tile_plans: dict[int, Plan]
    ) -> None:
        self._context = context
        self._roster = roster
        self._plans = plans
        self._tile_plans = tile_plans
        self.steps: dict[int, StepInbox] = {}
        self.changed: dict[Gathering, None] = {}
        """An ordered set of those that may have become closable."""
        self.blocked: dict[Gathering, None] = {}
        """Likewise, of those that wait for a gradient of an earlier step."""
        self.needs_complete_steps = False

    def open_step(self, step: int) -> StepInbox:
        if (inbox := self.steps.get(step)) is None:
            inbox = self.steps[step] = StepInbox(step, self._context.topology.buckets)
            due_clients = self._roster.get_due_clients(step)
            for gathering in inbox.gatherings.values():
                gathering.outstanding = set(due_clients)
        return inbox

    def iterate_gatherings(self) -> Iterator[Gathering]:
        return (
            item for step in sorted(self.steps) for item in self.steps[step].gatherings.values()
        )

    def list_earlier_gatherings(self, gathering: Gathering) -> list[Gathering]:
        """Return those of earlier steps whose rest an owner adds to `gathering`, oldest first."""
        bucket = gathering.bucket
        buckets = () if bucket == PRIVATE else (SHARED, PRIVATE) if bucket == SHARED else (bucket,)
        earlier = [self.steps[step] for step in sorted(self.steps) if step < gathering.step]
        return [inbox.gatherings[item] for inbox in earlier for item in buckets]

    def mark_all_changed(self) -> None:
        self.changed = {item: None for item in self.iterate_gatherings() if not item.is_finished}

    def select_outstanding_clients(self) -> None:
        """Follow a change of the roster. A client that has begun a bucket also ends it."""
        for gathering in self.iterate_gatherings():
            if not gathering.is_finished:
                inflows, due_clients = (
                    gathering.inflows,
                    self._roster.get_due_clients(gathering.step),
                )
                gathering.outstanding = (due_clients.keys() - inflows.keys()) | {
                    client for client, inflow in inflows.items() if not inflow.is_settled
                }
        self.mark_all_changed()

    def get_plan(self, step: int, bucket: int) -> Plan:
        return self._tile_plans.get(bucket) or self._plans[step]

    def _create_part(
        self, client: Client, header: GradientHeader, values: Values, chunk_count: int, lost: float
    ) -> Part:
        plan = self.get_plan(header.step, header.bucket)
        if (positions := client.tile_positions.get(header.bucket)) is None:
            requests, client_id = self._plans[header.step].requests, client.peer.peer_id
            parts = (requests[client_id, number] for number in header.requests)
            positions = np.concatenate([NO_POSITIONS, *parts])
        positions = payloads.select_positions(positions, header.selection)
        if header.keys:
            if header.bucket in self._tile_plans:
                raise ValueError(f"{client.peer.name} sent table rows for tile {header.bucket}")
            keys = header.keys.decode_arrays(self._context.layout)
            positions = np.concatenate([positions, plan.insert_rows(*keys)])
        row_sizes = None
        if header.encodings is not None:
            values, row_sizes = decode_rows(plan, positions, header.encodings, values)
        plan.check_values(positions, values)
        return Part(
            client, header, plan, positions, values, chunk_count, lost * chunk_count, row_sizes
        )

    def add_message(
        self,
        client: Client,
        header: GradientHeader,
        values: Values,
        chunk_count: int,
        lost_fraction: float,
        now: float,
    ) -> Gathering:
        inbox = self.open_step(header.step)
        gathering = inbox.gatherings[header.bucket]
        if (inflow := gathering.inflows.get(client)) is None:
            inflow = gathering.inflows[client] = Inflow()
        part = self._create_part(client, header, values, chunk_count, lost_fraction)
        inflow.held_parts[header.provenance.number] = part
        while next_part := inflow.held_parts.pop(inflow.message_count, None):
            if (partial := inflow.partial) and partial.is_selected is not None:
                next_part.is_selected, inflow.partial = ~partial.is_selected, None
                next_part.chunk_count, next_part.lost_count = partial.missing_count, 0
            else:
                inflow.chunk_count += next_part.chunk_count
            self._accept_part(gathering, inflow, next_part)
            inflow.message_count += 1
            inflow.is_settled = next_part.header.provenance.is_last
        if inflow.is_settled:
            gathering.outstanding.discard(client)
        else:
            gathering.outstanding.add(client)
        if header.bucket != PRIVATE and inbox.open_critical_count:
            inbox.arrival_times[client] = now
        self.changed[gathering] = None
        if self.blocked and not gathering.outstanding:
            self.changed, self.blocked = self.changed | self.blocked, {}
        return gathering

    def _accept_part(self, gathering: Gathering, inflow: Inflow, part: Part) -> None:
        description, provenance = part.header.description, part.header.provenance
        inflow.contributors = int.from_bytes(provenance.contributors, "little")
        inflow.lost_fraction = provenance.lost_fraction
        gathering.parts.append(part)
        if description not in gathering.descriptions:
            gathering.descriptions[description] = part.client
            gathering.inbox.is_flush |= description.is_flush
            gathering.inbox.is_urgent |= description.is_urgent
            self.needs_complete_steps |= description.needs_complete_steps

    def read_partial_message(self, client: Client, partial: PartialPayload) -> Part | None:
        """Return the rows that have arrived of a first message, if its header has."""
        if not payloads.has_header(partial):
            return None
        header, values = payloads.read_payload(partial.payload)
        if not isinstance(header, GradientHeader):
            raise ValueError(f"{client.peer.name} sent {type(header).__name__} as a gradient")
        chunk_count = self._context.count_chunks(partial.payload)
        missing_fraction = 1 - float(partial.is_received.mean())
        part = self._create_part(client, header, values, chunk_count, missing_fraction)
        if (sizes := part.row_sizes) is None:
            sizes = 4 * part.plan.widths[part.plan.groups[part.positions]]
        offset = len(partial.payload) - values.nbytes
        part.is_selected = payloads.find_received_rows(partial, offset, sizes)
        missing_count = chunk_count * int(sizes[~part.is_selected].sum())
        part.missing_count = -(-missing_count // max(values.nbytes, 1))
        return part

    def accept_partial_message(self, gathering: Gathering, part: Part) -> None:
        """The transport still writes to the message, so its values are copied."""
        part.values = part.values.copy()
        inflow = gathering.inflows.setdefault(part.client, Inflow())
        inflow.partial, inflow.chunk_count = part, part.chunk_count
        self._accept_part(gathering, inflow, part)

    def close_gathering(self, gathering: Gathering) -> None:
        gathering.is_closed = True
        gathering.inbox.open_count -= 1
        gathering.inbox.open_critical_count -= gathering.bucket != PRIVATE

    def finish_gathering(self, gathering: Gathering) -> None:
        """Call this after summing the parts of a closed gathering."""
        if not (gathering.outstanding or gathering.parts or gathering.is_finished):
            gathering.is_finished = True
            gathering.inbox.unfinished_count -= 1

    def find_delivered_steps(self, client: Client, first_step: int) -> tuple[int, int | None]:
        """Return the stop of the steps to keep of a lost client, and the first that it lacks.

        A step is kept if a part of it has been summed, or if all of it has arrived. Those from
        `first_step` on that have no inbox were not begun.
        """
        stop_step, incomplete_steps = first_step, list[int]()
        for step, inbox in sorted(self.steps.items()):
            inflows = [item.inflows.get(client) for item in inbox.gatherings.values()]
            is_whole = all(inflow and inflow.is_settled for inflow in inflows)
            if client in inbox.summed_clients or (is_whole and not incomplete_steps):
                stop_step = max(stop_step, step + 1)
            if not is_whole and client in self._roster.get_due_clients(step):
                incomplete_steps.append(step)
        return stop_step, min((step for step in incomplete_steps if step < stop_step), default=None)

    def drop_messages(self, client: Client, first_step: int) -> None:
        """Forget what `client` has sent for the steps from `first_step` on."""
        for gathering in self.iterate_gatherings():
            if gathering.step >= first_step and client in gathering.inflows:
                del gathering.inflows[client]
                gathering.parts = [part for part in gathering.parts if part.client is not client]
                gathering.descriptions = {
                    key: item for key, item in gathering.descriptions.items() if item is not client
                } | {part.header.description: part.client for part in gathering.parts}
