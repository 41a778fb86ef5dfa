"""Answers drain requests once their nodes can stop without a recovery or a lost replica."""

from ltps.control.placement_messages import DepartureRequested, DrainEnded, DrainRequested
from ltps.coordinator.checkpoints import CheckpointScheduler
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import format_names
from ltps.coordinator.generation import RunningGeneration
from ltps.coordinator.member import Member
from ltps.coordinator.replicas import REPLICA_COUNT
from ltps.coordinator.store_roles import list_staying_hosts_servers
from ltps.coordinator.worker_moves import WorkerMover
from ltps.logs.control_events import DrainStarted, ServerDrained


class DrainTracker:
    def __init__(self, cluster: Cluster, moves: WorkerMover) -> None:
        self._cluster = cluster
        self._moves = moves
        self._workers: dict[Member, list[Member]] = {}
        """By client: those that its node had when the request arrived."""
        self._membership = cluster.membership
        self._requests: dict[Member, str] = {}
        """The node that each client asked to drain."""
        self._match_times: dict[Member, float] = {}
        """By client: when its node was last running."""
        self._drained: set[Member] = set()

    def handle_request(self, client: Member, request: DrainRequested) -> None:
        self._requests[client] = request.node
        self._workers.pop(client, None)

    def forward_departure(self, launcher: Member) -> None:
        for member in self._membership.get_members("worker"):
            if member.slot.host_id == launcher.slot.host_id:
                self._membership.send_message(member, DepartureRequested())

    def cancel_drains(self) -> None:
        """Use all servers for the last checkpoint: a preemption signals every host at once."""
        self._requests = {}
        for member in self._cluster.servers:
            if member.exclusion == "drain" and member not in self._drained:
                member.exclusion = None

    def advance_drains(
        self, generation: RunningGeneration, checkpoints: CheckpointScheduler
    ) -> None:
        if self._membership.is_incomplete():
            return
        keepers = [member for member in self._cluster.servers if member.keeps_replicas]
        for member in self._cluster.servers:
            if (
                member.exclusion == "drain"
                and member not in self._drained
                and member not in generation.servers
                and not checkpoints.needs_server(member)
                and self._cluster.catalog.has_majority(keepers)
                and self._is_store_released(member)
            ):
                self._drained.add(member)
                self._cluster.events.emit(ServerDrained(member.peer.name))
        for client, node in list(self._requests.items()):
            if result := self._advance_request(client, node, generation):
                self._workers.pop(client, None)
                del self._requests[client]
                self._match_times.pop(client, None)
                self._membership.send_message(client, result)

    def _is_store_released(self, member: Member) -> bool:
        """The store may stay in use on a host that stays, whose launcher restarts the server."""
        if member.keeps_replicas:
            return member in list_staying_hosts_servers(self._cluster.servers)
        return not self._cluster.catalog.is_voter(member)

    def _advance_request(
        self, client: Member, node: str, generation: RunningGeneration
    ) -> DrainEnded | None:
        """A host's workers move only if there are spares, since others can read their data."""
        if not self._workers.get(client):
            workers = self._membership.get_members("worker")
            self._workers[client] = [member for member in workers if _matches_node(member, node)]
            if node.startswith("worker:") or self._membership.list_spares():
                self._moves.request_moves(self._workers[client])
        workers, errors = self._workers[client], self._moves.drain_errors
        is_worker = bool(workers) and node == workers[0].peer.name
        if node.startswith("worker:") and not is_worker:
            return DrainEnded([], f"this job has no running {node}")
        result = (
            DrainEnded([], None) if is_worker else self._drain_servers(client, node, generation)
        )
        if result is None or result.error or any(map(self._moves.is_requested, workers)):
            return result if result and result.error else None
        if is_worker:
            return DrainEnded([node], errors.get(workers[0]))
        moved = [item for item in workers if not self._membership.is_index_holder(item)]
        return DrainEnded(result.servers + [m.peer.name for m in moved if m not in errors], None)

    def _drain_servers(
        self, client: Member, node: str, generation: RunningGeneration
    ) -> DrainEnded | None:
        matches = [item for item in self._membership.members.values() if _matches_node(item, node)]
        servers = [member for member in self._cluster.servers if member in matches]
        names = [member.peer.name for member in servers]
        now, timeout_s = self._cluster.clock.now, self._cluster.config.cluster.stall_timeout_s
        if matches:
            self._match_times[client] = now
        elif client in self._match_times and now - self._match_times[client] < timeout_s:
            return None  # Its launcher restarts it, and it would then take its work back.
        else:
            running = format_names(member.peer.name for member in self._cluster.servers)
            return DrainEnded([], f"{node!r} is no server or host of this job, which has {running}")
        if all(member in self._drained for member in servers):
            return DrainEnded(names, None)
        if all(item in servers or item.exclusion == "drain" for item in self._cluster.servers):
            return DrainEnded(names, f"no other server can take the work of {format_names(names)}")
        has_moved = all(m.exclusion == "drain" and m not in generation.servers for m in servers)
        if has_moved and len(list_staying_hosts_servers(self._cluster.servers)) < REPLICA_COUNT:
            reason = (
                f"the shards of {format_names(names)} have moved, but its replicas cannot: "
                f"checkpoints need {REPLICA_COUNT} servers, so start another before you stop it"
            )
            return DrainEnded(names, reason)
        for member in servers:
            if member.exclusion != "drain":
                self._membership.exclude_server(member, "drain")
                self._cluster.events.emit(DrainStarted(member.peer.name))
        return None


def _matches_node(member: Member, node: str) -> bool:
    peer = member.peer
    return node in (member.slot.host_id, peer.address[0]) or (
        peer.role != "launcher" and node == peer.name
    )
