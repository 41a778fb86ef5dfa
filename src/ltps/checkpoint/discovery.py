"""Finds the stores of a run below a directory. Importing it loads no kernel."""

import itertools
import os
from collections.abc import Iterable
from pathlib import Path

from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import CheckpointError
from ltps.checkpoint.lineage import Lineage
from ltps.checkpoint.records import GenerationRecord
from ltps.checkpoint.score import BEST_DIRECTORY_NAME, SCORE_FILE_NAME
from ltps.checkpoint.store import CHECKPOINTS_DIRECTORY, GRANT_FILE, StoreReader

BEST_DIRECTORY_PREFIX = "best-step-"
"""Of temporary copies of the best checkpoint, and of those of releases up to 0.2."""
COLLECTED_STORE_NAME = "collected-checkpoint"
OUTDATED_STORE_NAME = "outdated-checkpoint"
"""Of a collected checkpoint after its run has saved a newer one."""
DOWNLOAD_PREFIX = "download-"
"""Of the temporary store of an export from a running job, which a signal may leave behind."""
_OMITTED_PREFIXES = (
    BEST_DIRECTORY_PREFIX,
    OUTDATED_STORE_NAME,
    DOWNLOAD_PREFIX,
    f"{COLLECTED_STORE_NAME}.partial",
)


def find_stores(directories: Iterable[Path]) -> list[StoreReader]:
    """Return the stores in and below `directories`.

    Only the links that put a part of `hosts` on another disk are followed. Others may lead to the
    stores of another run.
    """
    paths_by_target: dict[Path, Path] = {}
    for directory in directories:
        for parent, children, _ in os.walk(directory.resolve(), followlinks=True):
            if CHECKPOINTS_DIRECTORY in children and (
                Path(parent, GRANT_FILE).exists()
                or any(Path(parent, CHECKPOINTS_DIRECTORY).glob("generation-*-step-*"))
            ):
                paths_by_target.setdefault(Path(parent).resolve(), Path(parent))
                children.remove(CHECKPOINTS_DIRECTORY)
            children[:] = [name for name in children if _may_contain_store(Path(parent, name))]
    return [StoreReader(LocalFileSystem(), path) for path in sorted(paths_by_target.values())]


def _may_contain_store(path: Path) -> bool:
    if path.is_symlink():
        return any(map(path.match, ("hosts", "hosts/*", "server-*")))
    return not (path.name.startswith(_OMITTED_PREFIXES) or _is_best_directory(path))


def read_history_ids(directories: Iterable[Path]) -> set[str]:
    """Return the ids of the runs that have a checkpoint in or below `directories`."""
    stores = find_stores(directories)
    return {manifest.history_id for store in stores for manifest in store.list_manifests()}


def get_owner_path(host_directory: Path) -> Path:
    return host_directory.parents[1] / "owners" / host_directory.name


def read_owner(host_directory: Path) -> bytes:
    """Return the output directory of a host directory in a separate data directory, if known."""
    path = get_owner_path(host_directory)
    owner = path.read_bytes() if path.exists() else b""
    return owner if owner.startswith(b"/") else b""  # Earlier releases did not sync the file.


def get_output_directory(store: StoreReader) -> Path | None:
    """Return the directory in which a launcher has put `store`; None for any other copy."""
    if store.directory.match("hosts/*/server-*"):
        owner = read_owner(store.directory.parent)
        return Path(os.fsdecode(owner)) if owner else store.directory.parents[2]
    return store.directory.parent if store.directory.name == COLLECTED_STORE_NAME else None


def _is_best_directory(path: Path) -> bool:
    return path.name == BEST_DIRECTORY_NAME and (path / SCORE_FILE_NAME).exists()


def find_stores_beside_best(directory: Path) -> list[StoreReader]:
    """`DIR/best` has one replica of each part, and the stores in DIR may have the other."""
    if not _is_best_directory(directory := directory.resolve()):
        return []
    return find_stores(directory.with_name(name) for name in ("hosts", COLLECTED_STORE_NAME))


def is_best_reference(directory: Path) -> bool:
    """Return whether `directory` only names the best checkpoint in the stores of its parent."""
    return _is_best_directory(directory.resolve()) and not any(
        store.list_manifests() for store in find_stores([directory])
    )


def select_run(stores: list[StoreReader]) -> tuple[list[StoreReader], GenerationRecord | None]:
    """Omit the stores of discarded runs. Return the others, and their run's newest record."""
    records = [record for store in stores if (record := store.read_record())]
    discarded_ids = {key for record in records for key in record.run.discarded_history_ids}
    history_directories: dict[str, Path] = {}
    selected = []
    for store in stores:
        history_ids = {manifest.history_id for manifest in store.list_manifests()}
        if discarded_ids.isdisjoint(history_ids):
            selected.append(store)
            history_directories |= dict.fromkeys(history_ids, store.directory)
    if len(history_directories) > 1:
        first, second, *_ = history_directories.values()
        raise CheckpointError(f"{first} and {second} hold checkpoints of different training runs")
    records = [record for record in records if record.history_id not in discarded_ids]
    records = [record for record in records if record.history_id in history_directories] or records
    newest = max(records, key=GenerationRecord.get_order, default=None)
    pairs = itertools.combinations(filter(None, map(_read_lineage, selected)), 2)
    has_conflict = any(first.conflicts_with(second) for first, second in pairs)
    if newest and (has_conflict or any(map(newest.has_diverged, records))):
        raise CheckpointError(
            f"run {newest.history_id} has diverged: two launches continued it on different stores; "
            "pass only the directories of one of them"
        )
    return selected, newest


def _read_lineage(store: StoreReader) -> Lineage | None:
    """Return None for a collected copy, which no later launch updates."""
    record, manifests = store.read_record(), store.list_manifests()
    if not (record and record.voter_sets and manifests):
        return None
    return Lineage(record, manifests[-1].checkpoint_id, store.read_store_id())
