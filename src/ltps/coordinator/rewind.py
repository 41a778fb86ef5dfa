"""Chooses the version from which a generation continues without a checkpoint (journal/rewind.md).

In such a *rewind*, owners undo their latest steps, a standby replaces a lost one, surviving workers
resend their gradients, and only the successors of lost workers compute again. Nobody needs to know
what a lost process had accepted, since all that any owner applied from that version on is undone.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass

from ltps.control.rewind_messages import GradientsOffered, RewindQueried, ShardsOffered
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import format_names
from ltps.coordinator.member import Member
from ltps.exchange.assignment import Rewind
from ltps.link.interfaces import Peer

_STATELESS_WAIT_TIMEOUT_COUNT = 1
_SEQUENTIAL_WAIT_TIMEOUT_COUNT = 5
"""In failure timeouts: how long a rewind waits for the successors of lost workers."""


class _NoRewindError(Exception):
    pass


@dataclass(frozen=True)
class RewindRequest:
    obstacle: str | None
    """Why the failure needs a checkpoint, whatever the processes hold."""
    worker_indexes: Collection[int] = ()
    """Those that had a process in the failed generation."""
    min_step: int = 0
    max_whole_version: float = math.inf
    """Applies if a server and a worker are both lost; see `RunningGeneration`."""
    servers: Collection[Peer] = ()


@dataclass(frozen=True)
class RewindPlan:
    rewind: Rewind
    step: int
    shard_servers: list[Member]
    workers: list[Member]
    successors: list[int]


class RewindPlanner:
    def __init__(self, cluster: Cluster, generation: int, request: RewindRequest | None) -> None:
        """Without a `request`, the generation follows no failure."""
        self.plan: RewindPlan | None = None
        self.obstacle = request.obstacle if request else None
        self._cluster = cluster
        self._query = RewindQueried(generation)
        self._request = None if self.obstacle else request
        self._start_time = cluster.clock.now
        self._query_times: dict[Member, float] = {}
        self._shard_offers: dict[Member, ShardsOffered] = {}
        self._gradient_offers: dict[Member, GradientsOffered] = {}
        self._send_queries()

    def handle_offer(self, member: Member, offer: ShardsOffered | GradientsOffered) -> None:
        if offer.generation != self._query.generation:
            return
        if isinstance(offer, ShardsOffered):
            self._shard_offers[member] = offer
        else:
            self._gradient_offers[member] = offer

    def _send_queries(self) -> None:
        membership = self._cluster.membership
        members = self._cluster.servers + membership.get_members("worker") if self._request else []
        for member in members:
            if member not in self._query_times:
                self._query_times[member] = self._cluster.clock.now
                membership.send_message(member, self._query)

    def advance_plan(self, servers: list[Member]) -> bool:
        """Return True once `plan` is final. It then uses only `servers`."""
        if (request := self._request) is None:
            return True
        self._send_queries()
        clock, workers = self._cluster.clock, self._cluster.get_ready_workers(servers)
        silent = [
            member
            for member in servers + workers
            if member not in self._shard_offers and member not in self._gradient_offers
        ]
        if not all(clock.has_elapsed(self._query_times.get(item, 0), 2) for item in silent):
            return False
        try:
            if silent:
                raise _NoRewindError(f"{_format_members(silent)} did not answer")
            self.plan = self._create_plan(request, servers, workers)
            if self.plan is None:
                return False
        except _NoRewindError as error:
            self.obstacle = str(error)
        self._request = None
        return True

    def _create_plan(
        self, request: RewindRequest, servers: list[Member], workers: list[Member]
    ) -> RewindPlan | None:
        """Return None while a successor may still start."""
        source = max(self._shard_offers[member].source_generation for member in servers)
        offers = {
            member: self._shard_offers[member]
            for member in servers
            if self._shard_offers[member].source_generation == source
        }
        standbys = _index_steps({member: item.standby_steps for member, item in offers.items()})
        owners = _index_steps({member: item.owned_steps for member, item in offers.items()})
        shards = range(self._cluster.config.cluster.shard_count)
        holders = [standbys[shard] | owners[shard] for shard in shards]
        if missing := [f"shard {shard}" for shard, item in enumerate(holders) if not item]:
            raise _NoRewindError(f"no server has a recent version of {format_names(missing)}")
        steps = _StepCandidates(set.intersection(*map(set, holders)))
        saved = self._cluster.catalog.manifest
        if saved and saved.checkpoint_id.generation > source:
            raise _NoRewindError(f"the checkpoint at {saved.checkpoint_id} is more recent")
        saved_step = saved.checkpoint_id.step if saved else 0
        steps.restrict(saved_step.__le__, "the shards have no common version since the checkpoint")
        steps.restrict(request.min_step.__le__, "several rewinds have led to no further step")
        survivors = {
            member: offer
            for member in workers
            if (offer := self._gradient_offers[member]).source_generation
        }
        self._restrict_to_survivors(steps, survivors, source)
        successors = [member.peer.index for member in workers if member not in survivors]
        absent = set(range(self._cluster.config.cluster.worker_count))
        absent -= {member.peer.index for member in workers}
        max_step = self._cluster.partial_batches.find_first_incomplete_step(source)
        if (successors or absent) and {*request.servers} - {item.peer for item in offers}:
            max_step = min(max_step, request.max_whole_version)
        steps.restrict(lambda step: step <= max_step, "the shards may hold a part of a batch")
        is_sequential = self._cluster.sequential_steps.is_required
        computing = {*successors, *(absent if is_sequential else ())}
        records = _index_steps({member: item.record_steps for member, item in offers.items()})
        keepers = {index: records[index] for index in sorted(computing) if is_sequential}
        problem = next(filter(None, (item.record_problem for item in survivors.values())), None)
        for index in keepers:
            obstacle = f"no server has a recent record of worker:{index}"
            steps.restrict(keepers[index].__contains__, obstacle + f": {problem}" * bool(problem))
        if computing and self._cluster.model and self._cluster.model.has_worker_optimizers:
            version = max((item.optimizer_version for item in survivors.values()), default=math.inf)
            obstacle = "no worker has the optimizers' state of a recorded step"
            steps.restrict(float(version).__le__, obstacle)
        call_stop_step = max((item.first_repeatable_step for item in survivors.values()), default=0)
        if computing:
            first_step = float(min(call_stop_step, self._cluster.retained_calls.first_step))
            steps.restrict(first_step.__le__, "a successor would repeat a call of all workers")
        if absent and not self._may_omit_workers(absent, request):
            return None
        step = max(steps.steps)
        record_servers = {index: item[step].peer for index, item in keepers.items()}
        rewind = Rewind(source, record_servers, call_stop_step)
        return RewindPlan(rewind, step, [item[step] for item in holders], workers, successors)

    def _restrict_to_survivors(
        self, steps: "_StepCandidates", survivors: dict[Member, GradientsOffered], source: int
    ) -> None:
        for member, offer in survivors.items():
            name = member.peer.name
            if offer.source_generation != source:
                raise _NoRewindError(f"{name} is in generation {offer.source_generation}")
            steps.restrict(offer.covers_step, f"{name} {offer.gap_reason}")

    def _may_omit_workers(self, absent: set[int], request: RewindRequest) -> bool:
        """Resent steps cannot read other partitions, so the loss limit must cover `absent`."""
        cluster = self._cluster
        is_sequential = cluster.sequential_steps.is_required
        count = _SEQUENTIAL_WAIT_TIMEOUT_COUNT if is_sequential else _STATELESS_WAIT_TIMEOUT_COUNT
        is_expected = not absent.isdisjoint(request.worker_indexes)
        if is_expected and not cluster.clock.has_elapsed(self._start_time, count):
            return False
        sites = cluster.membership.indexes.get_partition_sites()
        read_sites = {site for index, site in enumerate(sites) if index not in absent}
        limit = 0 if is_sequential else cluster.config.sync.loss_limit * len(sites)
        if len(absent) > limit or read_sites != set(sites):
            names = format_names(f"worker:{index}" for index in sorted(absent))
            raise _NoRewindError(f"no process has succeeded {names}")
        return True


class _StepCandidates:
    def __init__(self, steps: set[int]) -> None:
        self.steps = steps

    def restrict(self, is_possible: Callable[[int], bool], obstacle: str) -> None:
        self.steps = set(filter(is_possible, self.steps))
        if not self.steps:
            raise _NoRewindError(obstacle)


def _index_steps(offers: dict[Member, dict[int, list[int]]]) -> dict[int, dict[int, Member]]:
    """Return a server that holds each step, by shard or worker index."""
    holders: dict[int, dict[int, Member]] = defaultdict(dict)
    for member, steps_by_key in offers.items():
        for key, steps in steps_by_key.items():
            holders[key] |= dict.fromkeys(steps, member)
    return holders


def _format_members(members: list[Member]) -> str:
    return format_names(member.peer.name for member in members)
