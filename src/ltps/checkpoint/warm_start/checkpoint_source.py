"""`job.initial_checkpoint`: another job's parameters, optimizer state and buffers."""

import contextlib
import functools
import math
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from ltps.checkpoint.discovery import (
    COLLECTED_STORE_NAME,
    OUTDATED_STORE_NAME,
    get_output_directory,
)
from ltps.checkpoint.export import SavedCheckpoint, find_newest_local_checkpoint
from ltps.checkpoint.format import CheckpointError, ParentRun
from ltps.checkpoint.mapped_checkpoint import ColumnReaders, KeyedRows, MappedCheckpoint
from ltps.checkpoint.part_placement import find_saved_home
from ltps.checkpoint.parts import get_optimizer_snapshot, select_model_buffers
from ltps.checkpoint.score import BEST_DIRECTORY_NAME, SCORE_FILE_NAME
from ltps.checkpoint.warm_start.plan import (
    DEFAULT_HOME,
    Homes,
    WarmStartPlan,
    check_shape,
    format_keys,
)
from ltps.exchange.assignment import ExitCode
from ltps.logs.event_log import list_logs
from ltps.tensors.keyed_store import LAST_STEPS, MIN_STEP
from ltps.tensors.layout import Ids, Layout
from ltps.tensors.model import ParameterSpec
from ltps.tensors.shard_state import (
    CANDIDATES_SUFFIX,
    PARAMETERS,
    SLOT_NAMES,
    UPDATE_COUNTS,
    get_parameter_rows,
)
from ltps.tensors.state_file import InitialStateError, take_rows

_ADAM_KINDS = {"adam", "adamw"}
"""Their state is interchangeable."""


class CheckpointSource:
    def __init__(self, directory: Path, sites: Sequence[str] = ()) -> None:
        self._sites = sites
        newest = find_newest_local_checkpoint([directory])
        self._checkpoint = newest.select_result(directory)
        self._manifest = manifest = self._checkpoint.manifest
        self.fingerprint = manifest.history_id
        self.version = newest.manifest.checkpoint_id
        self.parent = ParentRun(manifest.history_id, manifest.checkpoint_id.step)
        self._failure = self._checkpoint.describe_failure()
        self.has_failed = self._failure is not None
        outcome = newest.find_outcome()
        is_stopped = outcome is None or outcome.exit_code == ExitCode.TERMINATED
        is_final = manifest.is_final or (directory / SCORE_FILE_NAME).exists()
        self._is_complete = not is_stopped or (is_final and not _is_unfinished(newest))
        self._is_outcome_unknown = _lacks_legacy_logs(newest, directory)
        self.defect = self._find_defect(newest, _find_run_checkpoint(directory, newest))
        """Why this host cannot serve the checkpoint, although another one may."""

    def compute_content_id(self) -> str:
        return str(self.parent.step)

    def _find_defect(self, newest: SavedCheckpoint, last: SavedCheckpoint) -> str | None:
        if self._failure:
            return f"{self._failure}; correct and rerun that job, or start from an earlier one"
        key = self._manifest.checkpoint_id
        stores = *self._checkpoint.stores, *self._checkpoint.part_stores
        stored_parts = (store.list_parts().get(key, ()) for store in stores)
        if missing := set(self._manifest.parts).difference(*stored_parts):
            return (
                f"the checkpoint at {key} lacks the parts {format_keys(missing)}; use the "
                "output directory of a host that ran a coordinator"
            )
        if _is_unfinished(last) and not last.has_quorum():
            return (
                f"this copy of an unfinished job ends at {last.manifest.checkpoint_id}, and other "
                "hosts may have continued the job; use the output directory of the host that "
                "finished it, or copy at least half of its stores into one directory"
            )
        return newest.describe_missing_stores()

    def create_plan(self, layout: Layout, description: str) -> WarmStartPlan:
        """Verify all parts and match their parameters to those of `layout`, by name."""
        manifest = self._manifest
        suffix = "" if self._is_complete else " of an unfinished job"
        plan = WarmStartPlan(layout, f"{description} (step {self.parent.step}{suffix})", False)
        if self._is_outcome_unknown:
            plan.summary.warning = (
                "these stores of ltps 0.1 or 0.2 lack their job's logs, which alone show whether "
                "it failed; check the model, or pass that job's whole output directory"
            )
        states = self._checkpoint.read_worker_states()
        snapshot = get_optimizer_snapshot(states)
        mapped = MappedCheckpoint(manifest, self._checkpoint.find_shard_parts(), snapshot)
        unused = {saved.name: saved for saved in manifest.model.parameters}
        by_key = {key: saved for saved in unused.values() for key in (saved.name, *saved.aliases)}
        for parameter in layout.model.parameters:
            matches = [by_key[key] for key in (parameter.name, *parameter.aliases) if key in by_key]
            if matches:
                self._add_parameter(plan, mapped, parameter, matches[-1])
                unused.pop(matches[-1].name, None)
            elif _has_initial_values(parameter):
                plan.summary.differences.append(f"{parameter.name!r} is new")
            else:
                raise InitialStateError(
                    f"parameter {parameter.name!r} is new and on the meta device, so it needs an "
                    "entry in `initializers`"
                )
        if len(unused) == len(manifest.model.parameters):
            raise InitialStateError(
                f"has none of the model's parameters, but [{format_keys(unused)}]"
            )
        plan.summary.differences += [f"{name!r} was removed" for name in unused]
        plan.summary.buffers = select_model_buffers(states)
        plan.summary.optimizer_state = snapshot.state if snapshot and layout.worker_rows else b""
        return plan

    def _add_parameter(
        self,
        plan: WarmStartPlan,
        mapped: MappedCheckpoint,
        parameter: ParameterSpec,
        saved: ParameterSpec,
    ) -> None:
        storages = saved.describe_storage(), parameter.describe_storage()
        if bool(saved.dynamic) != bool(parameter.dynamic):
            raise InitialStateError(
                f"{parameter.name!r} changed from {storages[0]} to {storages[1]}, which gives its "
                "ids another meaning; rename it to start it anew"
            )
        check_shape(parameter, saved.shape, _has_initial_values(parameter))
        optimizers = (
            self._manifest.model.describe_optimizer(saved),
            plan.layout.model.describe_optimizer(parameter),
        )
        changes = [
            f"from {old} to {new}"
            for old, new in (storages, optimizers)
            if old != new and {old, new} != _ADAM_KINDS
        ]
        if changes:
            plan.summary.differences.append(
                f"{parameter.name!r} changed {' and '.join(changes)}: it keeps its values, and its "
                "optimizer state starts anew"
            )
        elif parameter.is_table:
            plan.add_update_count(parameter.name, mapped.read_update_count(saved.name))
        omitted = {*SLOT_NAMES, UPDATE_COUNTS} if changes else set()
        segment, _ = get_parameter_rows(plan.layout, parameter)
        saved_segment, saved_rows = get_parameter_rows(mapped.layout, saved)
        part_homes = self._find_part_homes(plan.layout, segment, saved_segment)
        if parameter.dynamic:
            plan.summary.differences += _describe_option_changes(saved, parameter)
            for suffix in ("", CANDIDATES_SUFFIX):
                ids, columns = mapped.open_keyed_rows(name := f"{saved_segment}{suffix}")
                columns = self._rebase_steps(_omit_columns(columns, omitted))
                homes = None if part_homes is None else part_homes[mapped.locate_keyed_parts(name)]
                plan.add_keyed_rows(f"{segment}{suffix}", KeyedRows(ids, columns), homes)
            return
        columns = _omit_columns(mapped.open_parameter(saved), omitted)
        if saved.is_table != parameter.is_table:  # Their row widths differ.
            values = columns[PARAMETERS](np.arange(len(saved_rows))).ravel()[
                : math.prod(saved.shape)
            ]
            width = plan.layout.segments[segment].row_width
            columns[PARAMETERS] = functools.partial(take_rows, values, width=width)
        homes = None if part_homes is None else part_homes[mapped.locate_parts(saved_segment)]
        plan.add_parameter(parameter, saved.shape, columns, homes)

    def _find_part_homes(self, layout: Layout, segment: int, saved_segment: int) -> Homes | None:
        """Return the home of each part's rows, or None unless both jobs can move the table."""
        placements = self._manifest.placements or []
        was_movable = any(saved_segment in item.movable_segments for item in placements)
        if not (was_movable and segment in layout.movable_segments):
            return None
        homes = (find_saved_home(layout, self._sites, item) for item in placements)
        return np.array([DEFAULT_HOME if home is None else home for home in homes], np.int16)

    def _rebase_steps(self, columns: ColumnReaders) -> ColumnReaders:
        """The checkpoint's step becomes step 0, so that expiry continues across jobs."""

        def read_last_steps(rows: Ids) -> np.ndarray:
            steps = columns[LAST_STEPS](rows).astype(np.int64) - self.parent.step
            return steps.clip(MIN_STEP).astype(np.int32)

        return columns | {LAST_STEPS: read_last_steps}


def _find_run_checkpoint(directory: Path, checkpoint: SavedCheckpoint) -> SavedCheckpoint:
    """Return the run's newest local checkpoint, which for `DIR/best` is in DIR."""
    directory = directory.resolve()
    if directory.name == BEST_DIRECTORY_NAME:
        with contextlib.suppress(CheckpointError):
            names = ("hosts", COLLECTED_STORE_NAME, OUTDATED_STORE_NAME)
            newest = find_newest_local_checkpoint([directory.parent / name for name in names])
            if newest.manifest.history_id == checkpoint.manifest.history_id:
                return newest
    return checkpoint


def _lacks_legacy_logs(checkpoint: SavedCheckpoint, directory: Path) -> bool:
    """A job's outcome does not apply to its best checkpoint."""
    if (checkpoint.record and checkpoint.record.run.inputs) or (
        directory / SCORE_FILE_NAME
    ).exists():
        return False
    directories = filter(None, map(get_output_directory, checkpoint.stores))
    return not any(map(list_logs, directories))


def _is_unfinished(checkpoint: SavedCheckpoint) -> bool:
    outcome, record = checkpoint.find_outcome(), checkpoint.record
    is_stopped = outcome is None or outcome.exit_code == ExitCode.TERMINATED
    return bool(is_stopped and checkpoint.is_newest and record and record.run.inputs)


def _describe_option_changes(saved: ParameterSpec, table: ParameterSpec) -> list[str]:
    old, new = (
        msgspec.to_builtins(item.dynamic) | {"initializer": item.initializer}
        for item in (saved, table)
    )
    return [
        f"{table.name!r} changed {option} from {old[option]!r} to {new[option]!r}"
        for option in new
        if old[option] != new[option]
    ]


def _has_initial_values(parameter: ParameterSpec) -> bool:
    return bool(parameter.initializer) or not parameter.is_meta


def _omit_columns(columns: ColumnReaders, omitted: set[str]) -> ColumnReaders:
    return {name: read_rows for name, read_rows in columns.items() if name not in omitted}
