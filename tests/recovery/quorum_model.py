"""An exhaustive search over the states of the stores' quorum protocol.

The transitions call the production code: `Catalog` for a leader, and `apply_store_update` and
`read_store_report` for a store. Only the disk, the metadata store and the network are modelled:

- In each step, the leader is connected to any subset of the servers.
- Its latest update reaches any of the stores at any time, also after another leader took over.
- Any write to the metadata store may fail, and a leader may be replaced in any state.
- A disk may be erased, and a new launch may import a collected checkpoint into an empty store.

For larger bounds: python -m tests.recovery.quorum_model leader_count=3 generation_count=2
"""

import copy
import dataclasses
import functools
import itertools
import sys
from collections import deque
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any, NamedTuple

import msgspec

from ltps.checkpoint.format import CheckpointId, Manifest, PartInfo, get_part_names
from ltps.checkpoint.lineage import Lineage
from ltps.checkpoint.store import StaleGenerationError
from ltps.control.messages import Slot, UpdateStores
from ltps.coordinator.catalog import Catalog
from ltps.coordinator.errors import JobError, MetadataPendingError, RecoveryBlockedError
from ltps.coordinator.leadership import JobMetadata
from ltps.server.store_service import apply_store_update, read_store_report
from ltps.tensors.model import ModelSpec

PARTS = dict.fromkeys(get_part_names(1), PartInfo(0, ""))
NO_CHECKPOINT = CheckpointId(0, 0)


class InvariantError(AssertionError):
    pass


class Bounds(NamedTuple):
    """What may happen after generation 1 has saved a checkpoint on `voter_count` servers."""

    server_count: int = 3
    voter_count: int = 3
    leader_count: int = 1
    generation_count: int = 1
    checkpoint_count: int = 1
    voter_change_count: int = 0
    erasure_count: int = 0
    import_count: int = 0
    run_change_count: int = 0
    host_count: int = 0
    """If set, servers share this many hosts."""


@dataclasses.dataclass(unsafe_hash=True)
class MemoryStore:
    """The part of CheckpointStore that the protocol uses."""

    store_id: str
    granted_generation: int = 0
    grant_data: bytes = b""
    manifest_ids: tuple[CheckpointId, ...] = ()
    unsynced_ids = frozenset()

    def grant_generation(self, generation: int, data: bytes) -> None:
        self.granted_generation, self.grant_data = generation, data

    def write_manifest(self, manifest: Manifest, generation: int) -> None:
        self.manifest_ids = tuple(sorted({*self.manifest_ids, manifest.checkpoint_id}))

    def read_manifests(self) -> dict[CheckpointId, Manifest]:
        return {key: create_manifest(key) for key in self.manifest_ids}

    def list_parts(self) -> dict[CheckpointId, list[str]]:
        return {key: list(PARTS) for key in self.manifest_ids}

    def prune_checkpoints(self, keep: list[CheckpointId], older_than: CheckpointId) -> None:
        kept = [*keep, *self.manifest_ids[-1:]]
        self.manifest_ids = tuple(
            key for key in self.manifest_ids if key >= older_than or key in kept
        )


class Server:
    def __init__(self, index: int, store: MemoryStore, host_count: int = 0) -> None:
        local_index, host_index = divmod(index, host_count) if host_count else (0, index)
        self.slot = Slot(f"host-{host_index}", "server", local_index)
        self.peer = SimpleNamespace(name=f"server:{index}", peer_id=index)
        self.stores = [read_store_report(store)]
        self.corrupt_replicas = set()
        self.registration = SimpleNamespace(server_status=None)


class Leader:
    """A Catalog, and the Membership, Leadership and clock that it uses."""

    error = None
    is_flushed = True
    now = 0.0

    def __init__(self, name: str, metadata: JobMetadata, has_job_started: bool) -> None:
        self.metadata = self.stored_metadata = metadata
        self.has_job_started = has_job_started
        self.grant = self.update = None
        self.running_generation = 0
        self.members, self.indexes = {}, self
        self.catalog = Catalog(self, self, self, 1, name)

    def send_message(self, member: Server, update: UpdateStores) -> None:
        self.update = UpdateStores(
            0, update.record, update.manifest, update.is_grant, update.retention
        )

    def get_members(self, role: str) -> list:
        return []

    def find_index(self, slot: Slot) -> None:
        return None

    def has_elapsed(self, start: float) -> bool:
        return False

    def __copy__(self) -> "Leader":
        leader, catalog = object.__new__(Leader), copy.copy(self.catalog)
        vars(leader).update(vars(self), catalog=catalog, indexes=leader)
        for name, value in vars(catalog).items():
            if value is self or isinstance(value, dict):
                setattr(catalog, name, leader if value is self else dict(value))
        return leader


def list_fields(value: object) -> list:
    """Return what identifies the state of a Leader or its Catalog."""
    return [
        field for field in vars(value).values() if not isinstance(field, Leader | itertools.count)
    ]


class State(NamedTuple):
    """Stores, the leader, the update and the metadata are indexes into `Model.objects`."""

    stores: tuple[int, ...]
    leader: int
    metadata: int
    update: int | None
    granted: frozenset[int]
    """The servers that accepted the leader's grant, and so answered without an error."""
    saved: CheckpointId
    started_generation: int
    collected: CheckpointId | None
    remaining: Bounds
    committed_run: int = 0
    """The newest committed change of the run's record. `step_count` numbers the changes."""


@functools.cache
def create_manifest(checkpoint_id: CheckpointId) -> Manifest:
    return Manifest(checkpoint_id, ModelSpec([], []), 1, 1, PARTS, {}, history_id="leader")


def list_subsets(items) -> list[tuple]:
    sizes = range(1, len(items) + 1)
    return [subset for size in sizes for subset in itertools.combinations(items, size)]


def consume_budget(state: State, name: str) -> State:
    remaining = state.remaining._replace(**{name: getattr(state.remaining, name) - 1})
    return state._replace(remaining=remaining)


class Model:
    def __init__(self, bounds: Bounds) -> None:
        self.objects: list[Any] = []
        self.action_names: set[str] = set()
        """Those that changed a state."""
        self._indexes: dict[bytes, int] = {}
        self._bounds = bounds
        self._subsets = list_subsets(range(bounds.server_count))
        self._run_leader = functools.cache(self._run_leader)
        self._apply_update = functools.cache(self._apply_update)
        self._check_lineages = functools.cache(self._check_lineages)
        host_count = bounds.host_count
        self._get_server = functools.cache(lambda i, key: Server(i, self.objects[key], host_count))

    def explore_states(self) -> int:
        """Return the number of reachable states, or raise with the shortest violating trace."""
        queue = deque([self._create_initial_state()])
        origins: dict[State, tuple | None] = {queue[0]: None}
        while queue:
            state = queue.popleft()
            try:
                self._check_lineages(state.stores)
                for action, successor in self._list_successors(state):
                    if successor and successor not in origins:
                        origins[successor] = (state, action)
                        self.action_names.add(action[0])
                        queue.append(successor)
            except InvariantError as error:
                trace = []
                while origin := origins[state]:
                    state, action = origin
                    trace.insert(0, action)
                raise InvariantError(f"{error}, after {trace}") from None
        return len(origins)

    def _check_lineages(self, stores: tuple[int, ...]) -> None:
        reports = [read_store_report(self.objects[index]) for index in stores]
        lineages = [
            Lineage(report.record, max(report.manifest_ids), report.store_id)
            for report in reports
            if report.record and report.manifest_ids
        ]
        if any(itertools.starmap(Lineage.conflicts_with, itertools.combinations(lineages, 2))):
            raise InvariantError("two stores count as diverged, although no disk was reverted")

    def _intern_object(self, value: object) -> int:
        index = self._indexes.setdefault(
            msgspec.msgpack.encode(value, enc_hook=list_fields), len(self.objects)
        )
        if index == len(self.objects):
            self.objects.append(value)
        return index

    def _create_initial_state(self) -> State:
        bounds, voters = self._bounds, tuple(range(self._bounds.voter_count))
        stores = tuple(self._intern_object(MemoryStore(str(i))) for i in range(bounds.server_count))
        leader = self._intern_object(Leader("leader", JobMetadata(), True))
        metadata = self._intern_object(JobMetadata())
        state = State(stores, leader, metadata, None, frozenset(), NO_CHECKPOINT, 0, None, bounds)
        for action in ("grant", "restore", "replicate", "checkpoint", "replicate"):
            state = self._step_leader(state, action, voters, can_write=True)
            state = functools.reduce(self._deliver_update, voters, state)
        assert state.saved == CheckpointId(1, 1)
        if bounds.import_count:  # A checkpoint is collected when its launch ends.
            return self._elect_leader(state._replace(collected=state.saved), "second", False)
        return state

    def _list_successors(self, state: State) -> Iterator[tuple[tuple, State | None]]:
        remaining, leader = state.remaining, self.objects[state.leader]
        for index, store in enumerate(state.stores):
            yield ("deliver", index), self._deliver_update(state, index)
            if remaining.erasure_count:
                erased = self._replace_store(state, index, MemoryStore(f"erased-{index}"))
                yield ("erase", index), consume_budget(erased, "erasure_count")
            if remaining.import_count and not self.objects[store].granted_generation:
                copy = MemoryStore(f"imported-{index}", manifest_ids=(state.collected,))
                imported = self._elect_leader(self._replace_store(state, index, copy), "new", False)
                yield ("import", index), consume_budget(imported, "import_count")
        # The names sort before and after that of the first leader.
        for name in (
            ("a", "z")[: 1 + bool(remaining.voter_change_count or remaining.run_change_count)]
            if remaining.leader_count
            else ()
        ):
            elected = self._elect_leader(state, f"{name}{remaining.leader_count}", True)
            yield ("elect", name), consume_budget(elected, "leader_count")
        actions = {"restore" if leader.grant else "replicate": state}
        for action, budget in (
            ("grant", "generation_count"),
            ("checkpoint", "checkpoint_count"),
            ("change_voters", "voter_change_count"),
            (
                f"change_run {self._bounds.run_change_count - remaining.run_change_count + 1}",
                "run_change_count",
            ),
        ):
            if getattr(remaining, budget) and (action == "grant" or not leader.grant):
                actions[action] = consume_budget(state, budget)
        for (action, start), servers in itertools.product(actions.items(), self._subsets):
            if action != "restore" or state.granted.issuperset(servers):
                for can_write in (True, False) if action in ("grant", "replicate") else (False,):
                    yield (
                        (action, servers, can_write),
                        self._step_leader(start, action, servers, can_write),
                    )

    def _replace_store(self, state: State, index: int, store: MemoryStore) -> State:
        stores = (*state.stores[:index], self._intern_object(store), *state.stores[index + 1 :])
        return state._replace(stores=stores, granted=state.granted - {index})

    def _elect_leader(self, state: State, name: str, has_job_started: bool) -> State:
        leader = Leader(name, self.objects[state.metadata], has_job_started)
        return state._replace(leader=self._intern_object(leader), granted=frozenset())

    def _apply_update(self, store_index: int, update_index: int) -> int | None:
        store = dataclasses.replace(self.objects[store_index])
        try:
            apply_store_update(store, self.objects[update_index])
        except StaleGenerationError:
            return None
        return self._intern_object(store)

    def _deliver_update(self, state: State, index: int) -> State:
        if (store := self._apply_update(state.stores[index], state.update)) is None:
            return state
        granted = state.granted | {index} if self.objects[state.leader].grant else state.granted
        return state._replace(
            stores=(*state.stores[:index], store, *state.stores[index + 1 :]), granted=granted
        )

    def _step_leader(
        self, state: State, action: str, servers: tuple[int, ...], can_write: bool
    ) -> State | None:
        stores = tuple(state.stores[index] for index in servers)
        if (result := self._run_leader(state.leader, action, servers, stores, can_write)) is None:
            return None
        leader_index, metadata, update, has_started = result
        catalog = self.objects[leader_index].catalog
        if has_started:
            if (catalog.record.base or NO_CHECKPOINT) < state.saved:
                raise InvariantError(
                    f"{catalog.record.base} is restored, but {state.saved} is saved"
                )
            if catalog.generation == state.started_generation:
                raise InvariantError(f"generation {catalog.generation} is started twice")
            if (catalog.run.step_count or 0) < state.committed_run:
                raise InvariantError(f"change {state.committed_run} of the run's record is lost")
            state = state._replace(started_generation=catalog.generation)
        if catalog.is_run_committed:
            state = state._replace(
                committed_run=max(state.committed_run, catalog.run.step_count or 0)
            )
        if catalog.is_committed and (saved := catalog.saved) and saved.checkpoint_id > state.saved:
            if not has_started and saved.checkpoint_id.generation < state.started_generation:
                raise InvariantError(f"{saved.checkpoint_id} is saved after a rollback skipped it")
            state = state._replace(saved=saved.checkpoint_id)
        return state._replace(
            leader=leader_index, metadata=metadata, update=update, granted=frozenset()
        )

    def _run_leader(
        self, leader_index: int, action: str, indexes: tuple, stores: tuple, can_write: bool
    ) -> tuple | None:
        leader = copy.copy(self.objects[leader_index])
        servers = list(map(self._get_server, indexes, stores))
        try:
            has_started = run_action(leader, action, servers, can_write)
        except (RecoveryBlockedError, JobError):
            return None
        update, leader.update = leader.update, None
        if update is None:
            return None
        leader.catalog.update_stores([])  # Drops the requests, which refer to `servers`.
        return *map(self._intern_object, (leader, leader.stored_metadata, update)), has_started


def run_action(leader: Leader, action: str, servers: list[Server], can_write: bool) -> bool:
    """Make the calls of JobController and RecoveryAttempt. Return whether a generation starts."""
    catalog = leader.catalog
    catalog.merge_reports(servers)
    if action == "grant":
        catalog.check_quorum(servers)
        try:
            leader.grant = catalog.request_grant(servers)
        except MetadataPendingError:
            leader.stored_metadata = leader.metadata if can_write else leader.stored_metadata
            leader.grant = catalog.request_grant(servers)
    elif action == "restore":
        if catalog.generation == leader.grant.generation and catalog.is_replicated(servers, None):
            catalog.complete_grant(leader.grant, servers)
            # The negative number marks a generation that starts with the next commit.
            leader.grant, leader.running_generation = None, -catalog.generation
    elif leader.running_generation == -catalog.generation or is_running(leader):
        return continue_generation(leader, action, servers, can_write)
    return False


def is_running(leader: Leader) -> bool:
    """Return whether the leader runs the newest generation, or may adopt it."""
    catalog = leader.catalog
    if leader.running_generation:
        return leader.running_generation == catalog.generation
    return leader.has_job_started and catalog.record.base_generation == catalog.generation


def continue_generation(
    leader: Leader, action: str, servers: list[Server], can_write: bool
) -> bool:
    catalog = leader.catalog
    if action == "checkpoint" and catalog.is_committed:
        step = catalog.manifest.checkpoint_id.step + 1 if catalog.manifest else 1
        catalog.add_manifest(create_manifest(CheckpointId(catalog.generation, step)))
        catalog.update_stores(servers)
    elif action == "change_voters" and leader.running_generation >= 0:
        catalog.update_voters(servers, servers)
    elif action.startswith("change_run") and catalog.is_committed:
        catalog.update_run(step_count=int(action.split()[1]))
        catalog.replicate_state(servers)
    elif action == "replicate":
        catalog.update_voters(servers, [])
        leader.is_flushed = False
        catalog.replicate_state(servers)
        del leader.is_flushed
        leader.stored_metadata = leader.metadata if can_write else leader.stored_metadata
        catalog.replicate_state(servers)
        if catalog.is_committed and leader.running_generation < 0:
            leader.running_generation, leader.has_job_started = catalog.generation, True
            return True
    return False


if __name__ == "__main__":
    options = {name: int(value) for name, value in (item.split("=") for item in sys.argv[1:])}
    print(Bounds(**options), Model(Bounds(**options)).explore_states(), "states")
