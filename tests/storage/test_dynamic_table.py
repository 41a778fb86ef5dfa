import copy
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy

from ltps.checkpoint.export import export_checkpoint, find_newest_checkpoint
from ltps.checkpoint.format import CorruptDataError, encode_record
from ltps.checkpoint.parts import encode_shard_part, load_shard_part
from ltps.logs.table_events import DynamicTableChanged, ModelNotice
from ltps.tensors import keyed_store
from ltps.tensors.dynamic_table import CANDIDATES_PER_ROW
from ltps.tensors.keyed_store import KeyedRowStore
from ltps.tensors.model import Initializer
from ltps.tensors.row_kernels import generate_dynamic_rows
from ltps.tensors.shard_state import ShardState
from tests.storage.builders import (
    ID_POOL,
    NORMAL,
    apply_global_gradient,
    create_dynamic_model,
    create_states,
    encode_state,
    gather_parameters,
    restore_states,
    save_checkpoint,
    train_states,
)

SEGMENT = 3
SGD_GROUP = 3
POLICY = {"admission_use_count": 2, "expiry_step_count": 9}


def subtract_one(states, ids, step):
    gradient = np.ones((len(ids), 5), np.float32)
    apply_global_gradient(states, SEGMENT, ids, gradient, [{"lr": 1.0}] * 4, step)
    for state in states:
        state.end_step(step)


def list_stored_ids(states):
    parts = [safetensors.numpy.load(encode_state(state)) for state in states]
    return sorted(np.concatenate([part[f"{SEGMENT}.ids"] for part in parts]).tolist())


def test_store_matches_a_dict_while_it_grows_and_shrinks():
    generator, store, expected = np.random.default_rng(0), KeyedRowStore(), {}
    for iteration in range(1500):
        ids = generator.choice(ID_POOL, generator.integers(12), replace=False)
        if generator.random() < 0.3:
            store.remove_ids(ids)
            for row_id in ids.tolist():
                expected.pop(row_id, None)
        else:
            ids = ids[store.find_rows(ids) < 0]
            expected.update(zip(ids.tolist(), store.insert_ids(ids, 0).tolist(), strict=True))
        if iteration % 10 == 0:
            store = copy.deepcopy(store)
            rows = [expected.get(row_id, -1) for row_id in ID_POOL.tolist()]
            assert store.find_rows(ID_POOL).tolist() == rows
    assert store.id_count == len(set(expected.values())) == len(expected) > 2700


def test_growth_indexes_a_bounded_number_of_rows_per_insertion(monkeypatch):
    index_rows, counts, store = keyed_store._index_rows, [], KeyedRowStore()

    def count_rows(slots, ids, rows):
        counts.append(len(rows))
        index_rows(slots, ids, rows)

    monkeypatch.setattr(keyed_store, "_index_rows", count_rows)
    for ids in np.arange(200_000).reshape(-1, 100):
        store.insert_ids(ids, 0)
    assert max(counts) <= 800
    np.testing.assert_equal(store.find_rows(np.arange(200_000)), np.arange(200_000))


@pytest.mark.parametrize("shard_count", [1, 3])
@pytest.mark.parametrize(("admission_use_count", "expiry_step_count"), [(1, None), (1, 1), (3, 20)])
def test_admission_and_expiry_follow_their_definition(
    shard_count, admission_use_count, expiry_step_count
):
    model = create_dynamic_model(
        SGD_GROUP, admission_use_count=admission_use_count, expiry_step_count=expiry_step_count
    )
    states, generator = create_states(shard_count, model), np.random.default_rng(1)
    initial_values = generate_dynamic_rows(NORMAL, 0, ID_POOL, 5)
    use_counts, idle_counts = np.zeros((2, len(ID_POOL)), np.int64)
    for step in range(60):
        indices = generator.permutation(len(ID_POOL))[:400]
        subtract_one(states, ID_POOL[indices], step)
        use_counts[indices] += 1
        idle_counts += 1
        idle_counts[indices] = 0
        use_counts[idle_counts >= (expiry_step_count or np.inf)] = 0
        update_counts = np.maximum(use_counts - admission_use_count + 1, 0)
        actual = gather_parameters(states)["roads.weight"]
        np.testing.assert_allclose(actual, initial_values - update_counts[:, None], atol=1e-4)
        assert list_stored_ids(states) == ID_POOL[update_counts > 0].tolist()


def test_initial_rows_are_distinct_and_follow_their_distribution():
    ids = np.concatenate([np.arange(1, 20_000), np.arange(1, 20_000) << 48])
    values = generate_dynamic_rows(Initializer("normal", (2.0, 0.5)), 1, ids, 7)
    uniform = generate_dynamic_rows(Initializer("uniform", (-3.0, 1.0)), 2, ids, 3)
    assert len(np.unique(values, axis=0)) == len(ids)
    np.testing.assert_allclose([values.mean(), values.std()], [2, 0.5], atol=0.005)
    np.testing.assert_allclose(np.quantile(uniform, [0, 0.25, 1]), [-3, -2, 1], atol=0.02)
    np.testing.assert_allclose(np.corrcoef(np.hstack([values, uniform]).T), np.eye(10), atol=0.02)


@pytest.mark.parametrize("group_index", [1, 2, SGD_GROUP])
@pytest.mark.parametrize(("old_count", "new_count"), [(2, 2), (3, 1), (2, 5)])
def test_resuming_on_any_shard_count_is_exact(group_index, old_count, new_count):
    model = create_dynamic_model(group_index, **POLICY)
    saved = train_states(create_states(old_count, model), range(15))
    restored = restore_states(saved, new_count)
    if old_count == new_count:
        assert list(map(encode_state, restored)) == list(map(encode_state, saved))
    resumed = train_states(restored, range(15, 30))
    expected = train_states(create_states(1, model), range(30))
    np.testing.assert_equal(gather_parameters(resumed), gather_parameters(expected))
    assert list_stored_ids(resumed) == list_stored_ids(expected)


@pytest.mark.parametrize("group_index", [1, SGD_GROUP])
def test_snapshot_and_deltas_copy_a_live_shard(group_index):
    model = create_dynamic_model(group_index, **POLICY)
    [source] = train_states(create_states(1, model), range(12))
    target = ShardState(source.layout, 0)
    changes, snapshots = source.track_changes(), [source.take_snapshot()]
    for steps in (range(12, 25), range(25, 26), range(0)):
        train_states([source], steps)
        assert (changes.get_size() > 0) == bool(steps)
        snapshots.append(changes.take_snapshot())
    rounds = [b"".join(encode_shard_part(snapshot)) for snapshot in snapshots]
    for data in rounds:
        load_shard_part([target], 0, 1, [data])
    if group_index != SGD_GROUP:  # Momentum changes all recently used rows in each step.
        assert len(rounds[2]) < len(encode_state(source)) / 2
    for step in range(26, 40):
        np.testing.assert_equal(gather_parameters([target]), gather_parameters([source]))
        train_states([source], [step])
        train_states([target], [step])


@pytest.mark.parametrize("group_index", [1, SGD_GROUP])
def test_checksum_of_changes_tells_whether_a_copy_made_the_same_steps(group_index):
    [source] = train_states(
        create_states(1, create_dynamic_model(group_index, **POLICY)), range(30)
    )
    target = ShardState(source.layout, 0)
    load_shard_part([target], 0, 1, [encode_state(source)])

    def compute_checksum(state, steps):
        changes = state.track_changes()
        train_states([state], steps)
        return changes.take_snapshot().compute_checksum()

    for steps in (range(30, 31), range(31, 55), range(0)):
        assert compute_checksum(source, steps) == compute_checksum(target, steps)
    target.stores[str(SEGMENT)].columns["slot0"].view(np.int32)[:] ^= 4
    assert compute_checksum(source, [55]) != compute_checksum(target, [55])


def test_snapshot_is_consistent_while_another_thread_grows_the_table():
    states = create_states(1, create_dynamic_model(SGD_GROUP, expiry_step_count=30))
    with ThreadPoolExecutor(1) as pool:
        for step in range(0, 100, 5):
            expected = encode_state(states[0])
            future = pool.submit(b"".join, encode_shard_part(states[0].take_snapshot()))
            for offset in range(5):
                subtract_one(states, np.arange(6000) + 3000 * (step + offset), step + offset)
            assert future.result() == expected


def test_corrupt_replica_leaves_no_ids_behind():
    [source] = train_states(create_states(1, create_dynamic_model()), range(2))
    part, target = encode_state(source), ShardState(source.layout, 0)

    def read_corrupt_replica():
        yield part.replace(np.int64(list_stored_ids([source])[3]).tobytes(), b"12345678")
        raise CorruptDataError("checksum mismatch")

    with pytest.raises(CorruptDataError):
        load_shard_part([target], 0, 1, read_corrupt_replica())
    load_shard_part([target], 0, 1, [part])
    assert encode_state(target) == part


def test_export_has_sorted_ids_and_format_3(tmp_path):
    states = train_states(create_states(3, create_dynamic_model(**POLICY)), range(15))
    save_checkpoint(tmp_path, states, 15)
    export_checkpoint(checkpoint := find_newest_checkpoint([tmp_path]), tmp_path / "model")
    exported = safetensors.numpy.load_file(tmp_path / "model")
    assert exported["roads.ids"].tolist() == list_stored_ids(states)
    expected = gather_parameters(states)["roads.weight"][np.isin(ID_POOL, exported["roads.ids"])]
    np.testing.assert_equal(exported["roads.weight"], expected)
    assert encode_record(checkpoint.manifest).startswith(b'{"format":3')


def test_expired_rows_are_reused_and_do_not_count_toward_the_limit():
    model = create_dynamic_model(SGD_GROUP, expiry_step_count=40, max_row_count=4100)
    [state] = create_states(1, model)
    for step, ids in enumerate(np.arange(40_000).reshape(-1, 100)):
        subtract_one([state], ids, step)
    assert (state.failure, state.stores[str(SEGMENT)].row_count) == (None, 4100)


@pytest.mark.parametrize(
    ("options", "first_id"),
    [({"expiry_step_count": 3}, 70), ({"max_row_count": 20, "overflow": "evict"}, 80)],
)
def test_lowered_limits_apply_to_loaded_rows_before_the_first_step(options, first_id):
    [saved] = create_states(1, create_dynamic_model(SGD_GROUP))
    for step, ids in enumerate(np.arange(100).reshape(-1, 10)):
        subtract_one([saved], ids, step)
    [state] = create_states(1, create_dynamic_model(SGD_GROUP, **options))
    load_shard_part([state], 0, 1, [encode_state(saved)])
    state.apply_table_limits(10)
    assert list_stored_ids([state]) == list(range(first_id, 100))


def test_row_limit_fails_without_dropping_a_gradient():
    [state] = create_states(1, create_dynamic_model(SGD_GROUP, max_row_count=10))
    subtract_one([state], np.arange(10), 0)
    assert state.failure is None
    subtract_one([state], np.arange(11), 1)
    assert "'roads.weight' exceeds max_row_count=10" in state.failure
    assert list_stored_ids([state]) == list(range(11))


def test_eviction_keeps_recently_used_rows_and_is_logged():
    model = create_dynamic_model(
        SGD_GROUP, admission_use_count=2, max_row_count=301, overflow="evict"
    )
    events, frequent_ids = [], np.arange(-50, 0)
    states = create_states(2, model, events=SimpleNamespace(emit=events.append))
    for step in range(250):
        single_use_ids = np.arange(100) + (step + 1 << 32)
        ids = np.concatenate([frequent_ids, np.arange(40) + 20 * step, single_use_ids])
        subtract_one(states, ids, step)
    stored_ids = list_stored_ids(states)
    assert len(stored_ids) == 301
    assert stored_ids[:50] == frequent_ids.tolist() and stored_ids[50] > 4700
    changes = [event for event in events if isinstance(event, DynamicTableChanged)]
    changes = [event for event in changes if event.shard == 0]
    assert sum(event.admitted_count - event.evicted_count for event in changes) == 151
    assert {event.expired_count for event in changes} == {0}
    assert changes[-1].candidate_count == 151 * CANDIDATES_PER_ROW
    assert sum(isinstance(event, ModelNotice) for event in events) == 2


def test_table_stops_growing_before_its_cgroup_is_full(tmp_path, monkeypatch):
    (tmp_path / "job" / "step").mkdir(parents=True)
    files = {
        "list": "0::/job/step\n",
        "job/step/memory.max": "max\n",
        "job/memory.max": f"{1000 << 20}\n",
        "job/memory.current": f"{990 << 20}\n",
        "job/memory.stat": f"anon 1\ninactive_file {30 << 20}\n",
    }
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    monkeypatch.setattr("ltps.cgroups.CGROUP_LIST", tmp_path / "list")
    monkeypatch.setattr("ltps.cgroups.CGROUP_ROOT", tmp_path)
    [state] = create_states(1, create_dynamic_model(SGD_GROUP))
    for step, ids in enumerate(np.arange(300_000).reshape(-1, 10_000)):
        subtract_one([state], ids, step)
    assert "only 40 of 1,000 MiB of memory are available" in state.failure
    assert len(list_stored_ids([state])) < 100_000
