"""`job.initial_state`: loads what `load_state_dict(strict=True)` would, or refuses.

The one extension is that `initializers` may supply new rows and new parameters.
"""

import functools
from pathlib import Path

import numpy as np

from ltps.checkpoint.discovery import BEST_DIRECTORY_PREFIX
from ltps.checkpoint.export import NOT_TRAINED
from ltps.checkpoint.format import FAILURE_KEY, CheckpointId, ParentRun
from ltps.checkpoint.legacy_outcome import read_legacy_outcome
from ltps.checkpoint.mapped_checkpoint import ColumnReaders, KeyedRows
from ltps.checkpoint.records import describe_failed_job
from ltps.checkpoint.warm_start.plan import WarmStartPlan, check_shape, format_keys
from ltps.tensors.layout import Ids, Layout
from ltps.tensors.model import ParameterSpec, get_sibling_name
from ltps.tensors.shard_state import PARAMETERS, get_parameter_rows
from ltps.tensors.state_file import (
    FLOAT_DTYPES,
    InitialStateError,
    compute_fingerprint,
    map_state_dict,
    read_state_metadata,
)

_MAX_BUFFER_BYTES = 64 << 20
"""Twice a worker's limit, because the file's dtypes may be wider than the model's."""


class StateSource:
    version = CheckpointId(0, 0)

    def __init__(self, path: Path) -> None:
        self._tensors = map_state_dict(path)
        self.fingerprint = compute_fingerprint(self._tensors)
        metadata = read_state_metadata(path)
        run_id, step = metadata.get("run_id"), metadata.get("step", "")
        self.parent = ParentRun(run_id, int(step)) if run_id and step.isdecimal() else None
        failure = metadata.get(FAILURE_KEY)
        is_unchecked = False
        if step.isdecimal() and not (run_id or failure):
            directory = path if path.is_dir() else path.resolve().parent
            failure = describe_failed_job(outcome := read_legacy_outcome(directory, int(step)))
            failure = failure or (NOT_TRAINED if outcome and not int(step) else None)
            is_best = directory.resolve().name.startswith(BEST_DIRECTORY_PREFIX)
            is_unchecked = metadata == {"format": "pt", "step": step} and not (outcome or is_best)
        self.has_failed = failure is not None
        self.defect = failure and f"{failure}; start from the export of an earlier job"
        if is_unchecked:
            self.defect = (
                "has the metadata of an export of ltps 0.1 or 0.2, which does not show whether its "
                "job succeeded; run `ltps export` on that job's output directory, or save the file "
                "without the metadata key `step` to use it unchecked"
            )

    def compute_content_id(self) -> str:
        return compute_fingerprint(self._tensors, is_sampled=False)

    def create_plan(self, layout: Layout, description: str) -> WarmStartPlan:
        plan = WarmStartPlan(layout, description, is_strict=True)
        remaining = dict(self._tensors)
        for parameter in layout.model.parameters:
            keys = [key for key in (parameter.name, *parameter.aliases) if key in self._tensors]
            if keys:
                # load_state_dict copies each key of a shared parameter in turn.
                self._add_parameter(plan, parameter, keys[-1])
            else:
                self._check_new_parameter(parameter)
                plan.summary.differences.append(f"{parameter.name!r} is new")
            for key in keys:
                del remaining[key]
                for attribute in ("ids", "initializer") if parameter.dynamic else ():
                    remaining.pop(get_sibling_name(key, attribute), None)
        if len(remaining) == len(self._tensors):
            raise InitialStateError(
                f"has none of the model's parameters, but [{format_keys(remaining)}]"
            )
        if sum(tensor.entry.size for tensor in remaining.values()) > _MAX_BUFFER_BYTES:
            largest_key = max(remaining, key=lambda key: remaining[key].entry.size)
            raise InitialStateError(f"the model has no entry {largest_key!r}")
        for key, tensor in remaining.items():
            plan.summary.buffers[key] = (tensor.entry, tensor.data.tobytes())
        return plan

    def _check_new_parameter(self, parameter: ParameterSpec) -> None:
        if parameter.initializer is None:
            similar_keys = [key for key in self._tensors if key.endswith("." + parameter.name)]
            hint = f" (found {similar_keys[0]!r})" if similar_keys else ""
            raise InitialStateError(
                f"parameter {parameter.name!r} is missing{hint}; a new parameter needs an entry in "
                "`initializers`"
            )

    def _add_parameter(self, plan: WarmStartPlan, parameter: ParameterSpec, key: str) -> None:
        tensor, (segment, _) = self._tensors[key], get_parameter_rows(plan.layout, parameter)
        if tensor.entry.dtype not in FLOAT_DTYPES:
            raise InitialStateError(
                f"{key!r} has dtype {tensor.entry.dtype}, expected one of {', '.join(FLOAT_DTYPES)}"
            )
        width = plan.layout.segments[segment].row_width
        columns: ColumnReaders = {PARAMETERS: functools.partial(tensor.read_rows, width=width)}
        if parameter.dynamic:
            plan.add_keyed_rows(str(segment), KeyedRows(self._read_ids(key, width), columns))
        else:
            check_shape(parameter, tensor.entry.shape, may_grow=bool(parameter.initializer))
            plan.add_parameter(parameter, tensor.entry.shape, columns)

    def _read_ids(self, key: str, width: int) -> Ids:
        tensor = self._tensors.get(ids_key := get_sibling_name(key, "ids"))
        if tensor is None or tensor.entry.dtype != "I64" or len(tensor.entry.shape) != 1:
            raise InitialStateError(f"the dynamic table {key!r} needs the int64 vector {ids_key!r}")
        ids, shape = np.array(tensor.get_array()), self._tensors[key].entry.shape
        if shape != (len(ids), width):
            raise InitialStateError(f"{key!r} has shape {shape}, expected {(len(ids), width)}")
        if not np.diff(np.sort(ids)).all():
            raise InitialStateError(f"{ids_key!r} has duplicate ids")
        return ids
