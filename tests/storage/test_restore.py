"""A server's restore of moved rows, and the coordinator's check that no row is missing."""

from concurrent.futures import Future
from pathlib import Path
from types import SimpleNamespace

import pytest

from ltps.checkpoint.format import CheckpointId, Manifest, get_part_names
from ltps.checkpoint.part_placement import list_placements
from ltps.checkpoint.parts import encode_workers_part
from ltps.checkpoint.replication import PartLocation, Replica
from ltps.checkpoint.store import CheckpointStore
from ltps.control.messages import RestoreEnded, RestoreShards
from ltps.exchange.assignment import ExitCode
from ltps.server.restore import ShardRestore
from ltps.simulation import Scenario, Simulation, create_config
from ltps.simulation.workload import EMBEDDING_SEGMENT
from ltps.tensors import row_moves
from ltps.tensors.shard_state import ShardState
from tests.storage.builders import encode_state, restore_states, save_checkpoint
from tests.storage.test_moved_rows import MODEL, check_homes, create_moved_states


def run_task(function, on_done):
    (future := Future()).set_result(function())
    on_done(future, 0.0)


@pytest.mark.parametrize(("shard_count", "sites"), [(5, "abc"), (5, "cab"), (5, "xyz"), (7, "ba")])
def test_server_restores_rows_to_their_saved_homes(tmp_path, shard_count, sites):
    saved_states = create_moved_states()
    stores = {store.store_id: store for store in save_checkpoint(tmp_path, saved_states, 12)}
    [manifest] = stores["store-0"].list_manifests()
    locations = {
        part: PartLocation(manifest.checkpoint_id, part, info, [Replica(None, holders[0])])
        for (part, info), holders in zip(
            manifest.parts.items(), manifest.replicas.values(), strict=True
        )
    }
    request = RestoreShards(
        generation=2,
        step=12,
        model=MODEL,
        shards=list(range(shard_count)),
        source_shard_count=5,
        locations=locations,
        placements=manifest.placements,
    )
    events, messages = [], []
    context = SimpleNamespace(
        config=create_config({"cluster.shard_count": shard_count, "cluster.sites": list(sites)}),
        events=SimpleNamespace(emit=events.append),
        executor=SimpleNamespace(submit=run_task),
    )
    service = SimpleNamespace(find_store=stores.get)
    restore = ShardRestore(context, service, request, messages.append)
    restore.load_next_part()

    assert isinstance(messages[-1], RestoreEnded) and messages[-1].error is None
    states = [restore.states[shard] for shard in range(shard_count)]
    check_homes(states, sites)
    expected = restore_states(saved_states, shard_count, sites=list(sites))
    assert list(map(encode_state, states)) == list(map(encode_state, expected))
    if shard_count == 5:  # The verifier compares a checksum with that of the shard's saved part.
        saved = [manifest.parts[f"shard-{shard}"].checksum for shard in range(5)]
        assert [event.checksum for event in events] == (saved if sites == "abc" else [None] * 5)


def test_job_refuses_a_checkpoint_with_one_row_twice_and_another_missing():
    simulation = Simulation(Scenario())
    layout, key = simulation.oracle.workload.layout, CheckpointId(1, 5)
    states = [ShardState(layout, shard) for shard in range(3)]
    ids = states[0].list_ids(EMBEDDING_SEGMENT)
    row_moves.remove_rows(states[0], EMBEDDING_SEGMENT, ids[:1])
    rows = row_moves.copy_rows(states[0], EMBEDDING_SEGMENT, ids[1:2])
    row_moves.insert_rows(states[1], EMBEDDING_SEGMENT, rows)
    contents = [*map(encode_state, states), encode_workers_part({})]
    placements = list_placements(layout, simulation.scenario.config.cluster.sites)
    for slot in simulation.cluster.select_slots("server"):
        store = CheckpointStore(slot.disk, Path("/data/0"), f"store-{slot.index}")
        parts = {
            name: store.write_part(key, name, [content])
            for name, content in zip(get_part_names(3), contents, strict=True)
        }
        store.write_manifest(Manifest(key, layout.model, 3, 3, parts, {}, placements=placements), 1)
    simulation.run_until_version(6)
    assert simulation.outcome.exit_code == ExitCode.INVALID_INPUT
    assert "some rows of embeddings twice, and lacks others" in simulation.outcome.reason
