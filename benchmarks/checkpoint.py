"""Times the storage operations of one shard, and the export of a whole model.

python -m benchmarks.checkpoint --row-count 18750000 --shard-count 64

With `--site-count` above 1, every row of the table has a random home.
"""

import functools
import itertools
import os
import statistics
import tempfile
import time
import tracemalloc
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import typer

from ltps.checkpoint.export import export_checkpoint, find_newest_checkpoint
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import (
    WORKERS_PART,
    CheckpointId,
    Manifest,
    PartInfo,
    SlotSelection,
    get_shard_part_name,
)
from ltps.checkpoint.part_placement import find_saved_homes, list_placements, select_source_slots
from ltps.checkpoint.part_slices import open_slice
from ltps.checkpoint.parts import (
    encode_shard_part,
    encode_workers_part,
    load_shard_part,
)
from ltps.checkpoint.replication import RANGE_SIZE, PartRangeRequest
from ltps.checkpoint.store import CheckpointStore
from ltps.checkpoint.warm_start.plan import get_patch_name
from ltps.checkpoint.warm_start.provider import WarmStartProvider
from ltps.config.schema import JobConfig
from ltps.tensors.initializers import create_initial_state
from ltps.tensors.keyed_store import IDS, LAST_STEPS
from ltps.tensors.layout import Layout
from ltps.tensors.model import GroupSpec, Initializer, ModelSpec, OptimizerKind, ParameterSpec
from ltps.tensors.row_balance import compute_row_balances
from ltps.tensors.shard_snapshot import ShardSnapshot
from ltps.tensors.shard_state import ShardState

CHECKPOINT_ID = CheckpointId(1, 1)


def list_sites(layout: Layout) -> list[str]:
    return [f"site-{home}" for home in range(layout.home_count)]


def create_state(layout: Layout, shard: int) -> ShardState:
    if not layout.movable_segments:
        return create_initial_state(layout, shard, seed=0)
    ids = np.arange(layout.segments[1].row_count)
    homes = np.random.default_rng(0).integers(layout.home_count, size=len(ids), dtype=np.uint8)
    ids = ids[layout.slot_shards[homes, layout.compute_slots(1, ids)] == shard]
    state = ShardState(layout, shard, has_default_rows=False)
    rows = state.get_keyed_store(1).insert_ids(np.random.default_rng(0).permutation(ids), 0)
    for name in state.stores["1"].columns.keys() - {IDS, LAST_STEPS}:
        state.stores["1"].columns[name][rows] = 1
    return state


def measure_duration(function: Callable[[], object]) -> float:
    start = time.perf_counter()
    function()
    return time.perf_counter() - start


def print_durations(label: str, durations: list[float]) -> None:
    median, maximum = statistics.median(durations), max(durations)
    print(f"{label:34} median {median * 1e3:9.2f} ms   max {maximum * 1e3:9.2f} ms", flush=True)


def run_case(label: str, function: Callable[[], object], repeat_count: int = 3) -> None:
    print_durations(label, [measure_duration(function) for _ in range(repeat_count)])


def write_snapshot(store: CheckpointStore, snapshot: ShardSnapshot) -> tuple[str, PartInfo]:
    part = get_shard_part_name(snapshot.shard)
    return part, store.write_part(CHECKPOINT_ID, part, encode_shard_part(snapshot))


def restore_shard(store: CheckpointStore, manifest: Manifest, layout: Layout) -> None:
    shard_count, sites, placements = (
        layout.shard_count,
        list_sites(layout),
        manifest.placements or [],
    )
    state = ShardState(layout, shard_count // 2, has_default_rows=False)
    sources = select_source_slots(layout, sites, placements, state.shard)
    for source, bounds in sources.items():
        info = manifest.parts[part := get_shard_part_name(source)]
        pieces = store.read_part(CHECKPOINT_ID, part, info)
        if shard_count != manifest.shard_count:
            selection = SlotSelection(info, bounds)
            pieces = open_slice(store, CHECKPOINT_ID, part, selection).iterate_pieces()
        homes = find_saved_homes(layout, sites, placements[source])
        load_shard_part([state], source, manifest.shard_count, pieces, homes)
    compute_row_balances(state)


def measure_shard(layout: Layout, store: CheckpointStore, rows_per_step: int) -> None:
    run_case("initialize", lambda: create_initial_state(layout, 0, seed=0))
    state = create_state(layout, 0)
    dense_ids, table_ids = state.list_ids(0), state.list_ids(1)
    generator = np.random.default_rng(0)
    shape = min(rows_per_step, len(table_ids)), layout.segments[1].row_width
    dense_gradient = generator.standard_normal(state.parameters[0].shape, np.float32)
    table_gradient = generator.standard_normal(shape, np.float32)
    # Uniform ids are the worst case for CPU caches and for copy-on-write.
    batches = itertools.cycle(
        [np.sort(generator.choice(table_ids, shape[0], replace=False)) for _ in range(64)]
    )

    def apply_step() -> None:
        state.apply_rows(0, dense_ids, dense_gradient, [{}, {}], 0)
        state.apply_rows(1, next(batches), table_gradient, [{}, {}], 0)

    def write_arrays() -> None:
        with tempfile.TemporaryFile(dir=store.directory, buffering=0) as file:
            file.writelines(arrays)
            os.fsync(file.fileno())

    arrays = [
        array[: item.row_count] for item in state.stores.values() for array in item.columns.values()
    ]
    print(f"shard state: {sum(array.nbytes for array in arrays) / 1e6:.1f} MB")
    run_case("optimizer step", apply_step, 100)
    run_case("snapshot", state.take_snapshot)
    run_case("  baseline: copy", lambda: [array.copy() for array in arrays])
    run_case("write part", lambda: write_snapshot(store, state.take_snapshot()))
    run_case("  baseline: write and fsync", write_arrays)
    durations = []
    with ThreadPoolExecutor(1) as pool:
        for _ in range(3):
            future = pool.submit(write_snapshot, store, state.take_snapshot())
            durations.append(measure_duration(apply_step))
            while not future.done():
                durations.append(measure_duration(apply_step))
    print_durations("optimizer step during a write", durations)


def measure_checkpoint(layout: Layout, store: CheckpointStore) -> None:
    def write_shard(shard: int) -> tuple[str, PartInfo]:
        return write_snapshot(store, create_state(layout, shard).take_snapshot())

    def export_model() -> None:
        export_checkpoint(find_newest_checkpoint([store.directory]), model_path)

    model_path = store.directory / "model.safetensors"
    shard_count = layout.shard_count
    with ThreadPoolExecutor(4) as pool:
        parts = dict(pool.map(write_shard, range(shard_count)))
    parts[WORKERS_PART] = store.write_part(CHECKPOINT_ID, WORKERS_PART, [encode_workers_part({})])
    manifest = Manifest(
        CHECKPOINT_ID,
        layout.model,
        shard_count,
        1,
        parts,
        {},
        placements=list_placements(layout, list_sites(layout)),
    )
    store.write_manifest(manifest, CHECKPOINT_ID.generation)
    run_case("restore", lambda: restore_shard(store, manifest, layout))
    larger = Layout(layout.model, shard_count + 1, layout.home_count)
    run_case("restore with one more shard", lambda: restore_shard(store, manifest, larger))
    tracemalloc.start()
    run_case("export (whole model)", export_model)
    _, peak_size = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    print(f"exported {model_path.stat().st_size / 1e6:.1f} MB, allocating {peak_size / 1e6:.1f} MB")
    for key, path in (("initial_state", model_path), ("initial_checkpoint", store.directory)):
        run_case(f"serve job.{key}", functools.partial(serve_warm_start, layout, key, path))


def serve_warm_start(layout: Layout, key: str, path: Path) -> None:
    """Verify the source and generate the patches of all shards, as one launcher does."""
    cluster = {"worker_count": 1, "shard_count": layout.shard_count, "sites": list_sites(layout)}
    provider = WarmStartProvider(JobConfig(job={"script": __file__, key: path}, cluster=cluster))
    provider.inspect_source(layout.model)
    for shard in range(layout.shard_count):
        name = get_patch_name(get_shard_part_name(shard))
        size, _ = provider.read_range(PartRangeRequest(0, CHECKPOINT_ID, name, None, 0))
        for offset in range(RANGE_SIZE, size, RANGE_SIZE):
            provider.read_range(PartRangeRequest(0, CHECKPOINT_ID, name, None, offset))


def main(
    row_count: int = 1_000_000,
    row_width: int = 64,
    dense_count: int = 1_000_000,
    shard_count: int = 6,
    site_count: int = 1,
    rows_per_step: int = 20_000,
    table_optimizer: OptimizerKind = "adagrad",
    directory: Path | None = None,
) -> None:
    initializer = Initializer("normal", (0.0, 0.1))
    parameters = (
        ParameterSpec("tower", (dense_count,), 0, False, initializer),
        ParameterSpec("table", (row_count, row_width), 1, True, initializer),
    )
    model = ModelSpec(parameters, (GroupSpec("adamw", {}), GroupSpec(table_optimizer, {})))
    layout = Layout(model, shard_count, site_count)
    with tempfile.TemporaryDirectory(dir=directory) as store_directory:
        store = CheckpointStore(LocalFileSystem(), Path(store_directory))
        measure_shard(layout, store, rows_per_step)
        measure_checkpoint(layout, store)


if __name__ == "__main__":
    typer.run(main)
