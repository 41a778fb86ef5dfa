"""A client's next hops in the current routing and, during a placement change, in the next one."""

import msgspec

from ltps.exchange.client.account import Account
from ltps.exchange.client.tile import Tile
from ltps.exchange.client.upstream import Upstream
from ltps.exchange.compact.gradient_rounder import GradientRounder
from ltps.exchange.context import Context
from ltps.exchange.plans.plan import Plan, Rows
from ltps.exchange.plans.step_plans import StepPlan, StepPlans
from ltps.exchange.routing import Routing
from ltps.exchange.wire.messages import HopState, JoinOffer, Member
from ltps.exchange.wire.payloads import Description, Provenance, Reply, StepSummary, TileValues
from ltps.link.interfaces import Peer, PeerId
from ltps.tensors.layout import Ids, Values


class Upstreams:
    """Sends each request and gradient to the routing of its step."""

    def __init__(self, context: Context, plans: StepPlans, tile_plans: dict[int, Plan]) -> None:
        self._context = context
        self._plans = plans
        self._tile_plans = tile_plans
        self.account = Account(context)
        self._rounder = (
            GradientRounder(context) if context.is_compact and not context.relay else None
        )
        self._upstreams: list[Upstream] = []
        """Oldest first."""
        self._announcement: tuple[list[Member], int] | None = None
        if context.relay or context.identity.role == "server":
            self._add_upstream(context)
        else:
            self.follow_routings(context.assignment.routings)
        self.tiles: dict[int, Tile] = dict(self._upstreams[0].tiles)
        """The newest of each bucket."""
        self.dense_version = -1
        """Of the oldest tile."""
        self.averaged_norm: tuple[int, float] | None = None
        self.summary: StepSummary | None = None
        self.last_shard: int | None = None
        """See `Upstream`."""

    def _add_upstream(self, context: Context) -> None:
        upstream = Upstream(context, self._plans, self._tile_plans, self.account, self._rounder)
        self._upstreams.append(upstream)
        if self._announcement:
            self.announce_members(*self._announcement)

    def follow_routings(self, routings: list[Routing]) -> None:
        """Connect to those that are new. A relay may get an outdated list."""
        for routing in routings:
            if not self._upstreams or routing.number > self._upstreams[-1].context.routing_number:
                for upstream in self._upstreams[-1:]:
                    upstream.context.stop_step = routing.first_step
                self._add_upstream(self._context.derive_context(routing))
                self._repeat_requests()
        while self._upstreams[0].context.routing_number < routings[0].number:
            self._remove_oldest_upstream()

    def _remove_oldest_upstream(self) -> None:
        del self._upstreams[0]
        self._repeat_requests()

    def _repeat_requests(self) -> None:
        """Move the requests that their routing will never answer."""
        for plan in self._plans.values():
            upstream = self._select_reader(plan.step)
            if plan.fetches and plan.routing_number != upstream.context.routing_number:
                self.request_rows(plan, plan.cancel_fetches(), plan.step > self.dense_version)

    def _select_upstream(self, step: int) -> Upstream:
        for upstream in reversed(self._upstreams):
            if upstream.context.first_step <= step:
                return upstream
        return self._upstreams[0]

    def _select_reader(self, step: int) -> Upstream:
        """The routing that has applied a step also serves its result."""
        return self._select_upstream(step - 1)

    def take_redirected_steps(self) -> set[int]:
        """Return those with rows that an aggregator must request again."""
        upstream = self._upstreams[0]
        steps, upstream.redirected_steps = upstream.redirected_steps, set()
        return steps

    def list_peers(self) -> list[Peer]:
        return list(dict.fromkeys(peer for item in self._upstreams for peer in item.list_peers()))

    def announce_members(self, members: list[Member], empty_stop_step: int) -> None:
        self._announcement = members, empty_stop_step
        for upstream in self._upstreams:
            upstream.announce_members(members, empty_stop_step)

    def handle_state(self, source: PeerId, state: HopState) -> None:
        for upstream in self._upstreams:
            if upstream.context.routing_number == state.routing_number:
                upstream.handle_state(source, state)
        has_ended = (
            state.has_ended and self._upstreams[0].context.routing_number == state.routing_number
        )
        if has_ended and len(self._upstreams) > 1:
            self._remove_oldest_upstream()

    def get_offer(self, worker_id: PeerId) -> JoinOffer | None:
        """A routing that has not started must also offer, so that it waits for the worker."""
        newest = self._upstreams[-1]
        offer = newest.get_offer(worker_id)
        # An aggregator's clients know both routings.
        if offer is None or not offer.is_provisional or self._context.identity.role == "server":
            return offer
        earlier = self._upstreams[0].get_offer(worker_id)
        if earlier is None or earlier.is_provisional:
            return None
        if earlier.first_step < newest.context.first_step:
            return earlier
        # A hop of the earlier routing may hold its last step until a relay's worker has accepted.
        return msgspec.structs.replace(earlier.merge_hops(offer), is_provisional=False)

    def get_settled_step(self) -> int:
        """Return a step below which owners have applied all gradients."""
        return max(upstream.get_settled_step() for upstream in self._upstreams)

    def request_rows(self, plan: StepPlan, positions: Ids, is_prefetch: bool) -> None:
        upstream = self._select_reader(plan.step)
        plan.routing_number = upstream.context.routing_number
        upstream.request_rows(plan, positions, is_prefetch)

    def handle_reply(self, source: PeerId, reply: Reply, values: Values) -> StepPlan | None:
        """The number of a request is unique among the routings."""
        return self._select_reader(reply.step).handle_reply(source, reply, values)

    def handle_tile(self, source: PeerId, tag: int, header: TileValues, values: Values) -> bool:
        """Return whether the tile has a newer version."""
        upstreams = self._upstreams
        upstream = next((item for item in upstreams if item.context.has_routing_of(tag)), None)
        if upstream is None:
            return False
        if header.averaged_norm and header.averaged_norm > (self.averaged_norm or (-1, 0.0)):
            self.averaged_norm = header.averaged_norm
        if header.summary and (self.summary is None or header.summary.step > self.summary.step):
            self.summary = header.summary
        tile, version = upstream.tiles[header.bucket], self.tiles[header.bucket].version
        if not upstream.handle_tile(source, header, values):
            return False
        if tile.version > version:
            self.tiles[header.bucket] = tile
        if upstream.dense_version > self.dense_version:
            self.dense_version, self.last_shard = upstream.dense_version, upstream.last_shard
        while upstreams[0] is not upstream and upstream.dense_version > upstream.context.first_step:
            self._remove_oldest_upstream()
        return tile.version > version

    def send_gradient(
        self, step: int, bucket: int, rows: Rows, description: Description, provenance: Provenance
    ) -> None:
        """Send the rows that are set, and unset them."""
        upstream = self._select_upstream(step)
        if step < (first_step := upstream.context.first_step):
            raise RuntimeError(f"a gradient of step {step} follows the flush before {first_step=}")
        if self._rounder:
            self._rounder.begin_bucket(
                step, bucket, rows.plan, description, self.averaged_norm, provenance.number > 0
            )
        upstream.send_gradient(step, bucket, rows, description, provenance)
