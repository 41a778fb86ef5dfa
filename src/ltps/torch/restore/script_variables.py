"""Saves what a script has changed since its first loop began, and restores or names all of it.

A resumed script passes its completed loops with its own values. They are replaced where it reaches
the saved position.
"""

import contextlib
import dataclasses
import inspect
import random
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FrameType
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from ltps.logs.table_events import ModelNotice
from ltps.torch.data.loader_components import list_components
from ltps.torch.data.loader_epochs import wrap_data_loader
from ltps.torch.restore.graph_encoding import GraphEncoder
from ltps.torch.restore.graph_loading import GraphLoader
from ltps.torch.restore.local_state import LocalState
from ltps.torch.restore.object_graph import Node, ObjectGraph, Snapshot
from ltps.torch.restore.object_kinds import Kind
from ltps.torch.restore.persistent_loaders import PersistentLoaders
from ltps.torch.restore.random_state import States, set_generator_state
from ltps.torch.restore.script_frames import (
    find_pending_operand,
    generate_frames,
    is_in_comprehension,
    is_script_module,
    list_loop_body,
)
from ltps.torch.restore.step_recorder import RecordError
from ltps.torch.restore.variable_migration import load_named_variables, load_results
from ltps.worker.child_processes import StopSignalMonitor
from ltps.worker.client import WorkerClient

_MAX_SITE_COUNT = 256
_OBSERVED_READ_COUNT = 3
"""The first reads of the data source show which objects are its caches."""
_REMEDY = (
    "Give it state_dict() and load_state_dict() and put it in `state`, read an iterator within the "
    "source of iterate_batches, or pass it to ltps.torch.mark_transient if no step depends on it"
)
_LATE_LOOP_END = (
    "variables were not set before the code after a `break`, since a variable kept the loop's "
    "iterator open. Call close() on the result of iterate_batches there"
)
_PENDING_OPERAND = (
    "{0} was read before it was restored, by the statement that calls the loop. Assign the call's "
    "result to a variable first, and then update {0}"
)
_COMPREHENSION = (
    "comprehension over iterate_batches lacks the results of the batches before the checkpoint. "
    "Collect them in a `for` statement"
)
VariableEncoder = Callable[[int, int, bool], "VariableRecord"]
"""Takes the bytes for all arrays, those for the latest step's, and whether it is a checkpoint's."""


@dataclasses.dataclass(frozen=True)
class VariableRecord:
    """Part of the checkpoint format."""

    loop_count: int = 0
    input_crc: int = 0
    loop_sites: tuple[tuple[int, str], ...] = ()
    """The count and the source line of each loop that is at another line than the previous one."""
    differences: dict[str, str] = dataclasses.field(default_factory=dict)
    """A description of each value that an earlier restore has missed."""
    random_states: States = dataclasses.field(default_factory=dict)
    """Those of PersistentLoaders."""
    previous_random_states: States = dataclasses.field(default_factory=dict)
    """At the end of the previous loop, after which the script may have drawn this loop's order."""
    objects: dict[str, Any] | None = None
    earlier_objects: dict[str, Any] | None = None
    """At the start of an interrupted step, or at the end of the loop that `is_after_loop`."""
    is_after_loop: bool = False
    arrays: dict[int, bytes] = dataclasses.field(default_factory=dict)
    rates: tuple[int, list[float]] | None = None
    missed_paths: tuple[str, ...] = ()
    """Of the objects whose change no poll has seen."""
    has_carried_change: bool = False
    is_step_record: bool = False
    """If so, it may lack temporaries that a checkpoint would have."""
    values: dict[str, str] = dataclasses.field(default_factory=dict)
    settings: dict[str, Any] | None = None
    saved_values: dict[str, Any] | None = None
    """These three are of release 0.4; see variable_migration.py."""


class VariableMonitor:
    def __init__(
        self,
        local_state: LocalState,
        input_crc: int,
        is_restored_generator: Callable[[object], bool],
        client: WorkerClient,
    ) -> None:
        self.outermost_code: CodeType | None = None
        """That of the Trainer's `with` block. Its callers' loops are not part of the job."""
        self._local_state, self._input_crc, self._client = local_state, input_crc, client
        self._emit_notice = client.events.emit
        self._is_restored_generator = is_restored_generator
        self._parameters = list(local_state.model.parameters())
        self._schedule = local_state.get_schedule()
        self._graph = ObjectGraph(set(map(id, self._parameters)), local_state.list_addresses)
        generators = torch.default_generator, vars(np.random.mtrand)["_rand"], vars(random)["_inst"]
        managed = *self._schedule.list_objects(), *generators
        self._managed_nodes = [*map(self._graph.exclude_object, managed)]
        self._source_nodes: list[Node] = []
        self._loaders = PersistentLoaders()
        wrap_data_loader()
        self._signals = StopSignalMonitor()
        self._record = VariableRecord(input_crc=input_crc)
        """The fields that are not read from a snapshot."""
        self._pending: VariableRecord | None = None
        self._loader: GraphLoader | None = None
        """Set once `earlier_objects` of the pending record are loaded."""
        self._is_foreign = self._is_current = self._is_collecting = False
        self._latest: Snapshot | None = None
        self._iteration_start: Snapshot | None = None
        self._entry_ids: dict[str, int] = {}
        self._batch_parts: list[Any] = []
        self._read_count = self._loop_frame_id = 0
        self._has_comprehension = False
        self._announced_paths: set[str] = set()
        self._replaced_integers: list[tuple[str, str, int, int]] = []

    @property
    def has_carried_change(self) -> bool:
        return self._graph.has_carried_change

    def enter_block(self, frame: FrameType) -> None:
        self.outermost_code = frame.f_code
        self._entry_ids = {name: id(value) for name, value in frame.f_locals.items()}

    def begin_loop(self, source: object) -> None:
        graph, record, frames = self._graph, self._record, self._list_frames()
        site = ", ".join(f"line {item.f_lineno}" for item in frames[::-1] if not _is_wrapper(item))
        sites, count = record.loop_sites, record.loop_count + 1
        if (not sites or site != sites[-1][1]) and len(sites) < _MAX_SITE_COUNT:
            sites += ((count, site),)
        version = self._latest.version if self._latest else 0
        generators = [node for node in list(graph.changed_nodes) if node.kind is Kind.GENERATOR]
        states = {node.path: node.get_content(version) for node in generators}
        self._record = dataclasses.replace(
            record, loop_count=count, loop_sites=sites, previous_random_states=states
        )
        components = list_components(source).values() if isinstance(source, Iterable) else ()
        self._source_nodes = [graph.exclude_object(item) for item in components if item is not None]
        self._is_current = self._is_collecting = False
        self._loop_frame_id = id(frames[-1]) if frames else 0
        self._has_comprehension = bool(frames) and is_in_comprehension(frames[-1])
        if count == 1:
            self._latest = graph.take_snapshot(frames)
            self._add_derived_values(self._latest)
        elif (pending := self._pending) and count > pending.loop_count:
            if not (self._loader or self._is_foreign):
                self._add_difference("loop", _LATE_LOOP_END)
            self._load_objects()
        elif pending:
            self._latest = graph.take_snapshot(frames)

    def _add_derived_values(self, snapshot: Snapshot) -> None:
        """Save what the script has computed from the initial weights, which a resume lacks."""
        graph, frame = self._graph, self._list_frames()[0]
        is_module = frame.f_locals is frame.f_globals
        scope = graph.nodes[id(frame.f_globals)] if is_module else snapshot.frames[0]
        for name, value in frame.f_locals.items() if self._entry_ids else ():
            is_scalar = type(value) is Tensor and value.numel() == 1 and id(value) in graph.nodes
            if self._entry_ids.get(name) != id(value) and type(value) is float:
                graph.mark_changed(scope, [name])
            elif self._entry_ids.get(name) != id(value) and is_scalar:
                graph.changed_nodes.add(graph.nodes[id(value)])
        weights = [
            item.detach().flatten() for item in self._parameters if type(item) is nn.Parameter
        ]
        sizes = {*map(len, weights), sum(map(len, weights))}
        addresses = self._local_state.list_addresses()
        for node in graph.initial_nodes.values():
            value = node.value
            if node.kind is Kind.ARRAY and isinstance(value, Tensor) and not node.is_managed:
                node.is_managed = value.untyped_storage().data_ptr() in addresses
                if value.numel() in sizes and not node.is_managed and _is_copy(value, weights):
                    graph.changed_nodes.add(node)
        self._latest = graph.take_snapshot(self._list_frames())
        graph.has_carried_change = False

    @contextlib.contextmanager
    def observe_read(self) -> Iterator[None]:
        """Wrap a read of the data source."""
        self._read_count += 1
        if self._latest is None or self._read_count > _OBSERVED_READ_COUNT:
            yield
        else:
            with self._graph.attribute_to_source(self._list_frames()):
                yield

    def describe_other_loop(self) -> str | None:
        """Return how the open loop differs from the one that an unchanged script had run."""
        saved, count, site = self._pending, self._record.loop_count, self._record.loop_sites[-1][1]
        if not saved or self._is_foreign or saved.input_crc != self._input_crc:
            return None
        expected = [item for first_count, item in saved.loop_sites if first_count <= count]
        if count > saved.loop_count or not 0 < len(expected) < _MAX_SITE_COUNT:
            return None
        difference = f"its loop {count} is at {site}, but was at {expected[-1]}"
        return None if expected[-1] == site else difference

    def load_record(self, record: VariableRecord, is_own: bool) -> None:
        self._pending, self._is_foreign = record if record.loop_count else None, not is_own
        self._client.has_step_record = record.is_step_record
        for path, description in record.differences.items() if is_own else ():
            self._add_difference(path, description)

    def load_earlier_objects(self) -> None:
        """Return to the start of the iteration or loop end that precedes the pending record."""
        if (saved := self._pending) and not self._loader:
            self._loader = self._create_loader(saved)
            if saved.earlier_objects:
                self._load_snapshot(self._loader, saved.earlier_objects)
            self._iteration_start = self._latest = self._graph.take_snapshot(self._list_frames())

    def load_initial_values(self) -> None:
        """At the end of a skipped loop, keep an early stop from seeing the earlier ones."""
        if (saved := self._pending) and self._record.loop_count < saved.loop_count:
            loader = self._create_loader(VariableRecord(input_crc=self._input_crc))
            user_values = self._local_state.copy_user_values()()
            loader.load_initial_values(self._list_frames())
            self._local_state.restore_user_values(*user_values)

    def load_due_record(self) -> None:
        """Call this at a batch boundary or a step, but not in a skipped batch."""
        saved, count, graph = self._pending, self._record.loop_count, self._graph
        if saved and count == saved.loop_count - 1 and not self._is_foreign:
            for path, state in saved.previous_random_states.items():
                node = graph.initial_nodes.get(path) or graph.initial_nodes.get(f"__main__.{path}")
                if (
                    node
                    and node.kind is Kind.GENERATOR
                    and not self._is_restored_generator(node.value)
                ):
                    set_generator_state(node.value, state)
        elif saved and count == saved.loop_count and saved.is_after_loop:
            self.load_earlier_objects()
        elif saved and count == saved.loop_count:
            self._load_objects()

    def observe_values(self, is_thorough: bool = False) -> None:
        """Take the snapshot for `capture_record`."""
        self.load_due_record()
        graph = self._graph
        is_due = not self._is_current and graph.step & (graph.step - 1) == 0
        self._latest = graph.take_snapshot(self._list_frames(), is_thorough or is_due)
        self._is_current = True
        self._check_loop_variables(self._latest)

    def observe_missed_changes(self) -> None:
        """Make the latest snapshot as exact as a thorough one."""
        if self._graph.find_missed_changes():
            self.observe_values(is_thorough=True)

    def record_skipped_batch(self, batch: Any) -> Any:
        self._batch_parts = [batch, *tree_leaves(batch), *getattr(batch, "__dict__", {}).values()]
        return batch

    def load_results(self, results: dict[str, Any]) -> None:
        load_results(results, self._list_frames())

    def begin_iteration(self, is_first_of_step: bool) -> None:
        if is_first_of_step:
            if not self._is_current:
                self.observe_values()
            self._iteration_start = self._latest
        self._is_current = False

    def record_push(self) -> None:
        self._graph.step += 1
        self._is_collecting = self._has_comprehension or any(
            id(frame) == self._loop_frame_id and frame.f_code.co_name == "<genexpr>"
            for frame in self._list_frames()
        )
        if self._graph.initial_nodes and not self._pending:
            self._graph.release_initial_contents()
            self._batch_parts = []

    def capture_record(self, is_mid_iteration: bool, is_after_loop: bool) -> VariableEncoder:
        """Return a function that encodes the latest snapshot on any thread."""
        if (pending := self._pending) or not self._latest:
            record = pending if pending and not self._is_foreign else VariableRecord()
            return lambda *_: record
        earlier = self._iteration_start if is_mid_iteration else None
        if is_after_loop:
            earlier = self._latest
            self.observe_values(is_thorough=True)
        latest = self._latest
        is_incomplete = self._is_collecting and not is_after_loop
        record = dataclasses.replace(
            self._record,
            differences=self._record.differences | ({"": _COMPREHENSION} if is_incomplete else {}),
            random_states=self._loaders.get_states(),
            is_after_loop=is_after_loop,
            rates=self._schedule.get_rates(),
            has_carried_change=self.has_carried_change,
        )

        def encode_record(
            byte_count: int, temporary_byte_count: int, is_checkpoint: bool
        ) -> VariableRecord:
            encoder = GraphEncoder(self._graph, byte_count, self._signals.is_data_suspect())
            objects = encoder.encode_snapshot(latest)
            earlier_objects = encoder.encode_snapshot(earlier) if earlier else None
            arrays = encoder.select_arrays(temporary_byte_count, not is_checkpoint)
            if encoder.unsaved_paths and not is_checkpoint:
                names = _format_paths(encoder.unsaved_paths)
                raise RecordError(f"a step's record cannot hold the script's {names}")
            nodes = self._graph.find_missed_changes() if is_checkpoint else []
            missed = tuple(node.path for node in nodes)
            self._announce_unsaved(encoder.unsaved_paths.union(missed))
            return dataclasses.replace(
                record,
                objects=objects,
                earlier_objects=earlier_objects,
                arrays=arrays,
                missed_paths=missed,
                is_step_record=not is_checkpoint,
            )

        return encode_record

    def _announce_unsaved(self, paths: set[str]) -> None:
        if new_paths := paths - self._announced_paths:
            self._announced_paths |= new_paths
            names = _format_paths(new_paths)
            self._emit_notice(ModelNotice(f"checkpoints lack the script's {names}. {_REMEDY}"))

    def _create_loader(self, saved: VariableRecord) -> GraphLoader:
        state_ids = self._local_state.list_entry_ids()
        loader = GraphLoader(self._graph, saved.arrays, state_ids, self._report_difference)
        loader.is_restored_generator = self._is_restored_generator
        loader.is_foreign = self._is_foreign
        loader.is_edited = self._is_foreign or saved.input_crc != self._input_crc
        return loader

    def _load_objects(self) -> None:
        saved, self._pending = self._pending, None
        assert saved
        loader, self._loader = self._loader or self._create_loader(saved), None
        loader.reference = self._latest if self._record.loop_count > saved.loop_count else None
        if saved.rates:
            self._schedule.seek_step(saved.rates[0])
        if saved.objects:
            self._load_snapshot(loader, saved.objects, not saved.earlier_objects)
        elif not self._is_foreign:
            frames, model = self._list_frames()[::-1], self._local_state.model
            for name in load_named_variables(saved, loader.is_edited, frames, model):
                self._report_difference(name, "was not saved by the earlier release")
        self._schedule.restore_rates(None if loader.is_edited else saved.rates)
        for path in () if self._is_foreign else saved.missed_paths:
            self._report_difference(path, "had changed in too few values to be seen")
        self._loaders.load_states({} if self._is_foreign else saved.random_states)
        self._graph.take_snapshot(self._list_frames())
        self._graph.has_carried_change = saved.has_carried_change or bool(saved.values)

    def _load_snapshot(
        self, loader: GraphLoader, objects: dict[str, Any], is_first_load: bool = True
    ) -> None:
        """The entries of `state` keep what their own `load_state_dict` has given them."""
        user_values, frames = self._local_state.copy_user_values()(), self._list_frames()
        loader.batch_ids = set(map(id, self._batch_parts))
        loader.load_snapshot(objects, frames)
        self._local_state.restore_user_values(*user_values)
        if is_first_load and not list_loop_body(frames[-1]):
            self._replaced_integers = list(loader.replaced_integers)
        for name in map(find_pending_operand, frames[:-1] if is_first_load else ()):
            if name and name in loader.replaced_names:
                self._add_difference(name, _PENDING_OPERAND.format(name))

    def _check_loop_variables(self, snapshot: Snapshot) -> None:
        """A `for` loop around `next(batches)` assigns its own next index, and not the restored."""
        candidates, self._replaced_integers = self._replaced_integers, []
        for path, name, earlier, restored in candidates if self._graph.step < 3 else ():
            scope = self._graph.frames.get(path) or self._graph.scopes[path]
            value = scope.get_content(snapshot.version).get(name)
            if value == restored:
                self._replaced_integers.append((path, name, earlier, restored))
            elif value == earlier + 1 < restored:
                self._add_difference(
                    name,
                    f"loop variable {name} counts from {earlier} again instead of from {restored}. "
                    "Count in a `while` loop, or loop over iterate_batches",
                )

    def _report_difference(self, path: str, problem: str) -> None:
        if self._client.has_step_record:
            message = (
                f"the job rolls back, since {_format_path(path)} {problem} in a step's record. It "
                "has a tensor of the loop only if its variable is assigned before the first loop"
            )
            self._emit_notice(ModelNotice(message))
            self._client.restart_script()
        self._add_difference(path, f"{_format_path(path)} {problem}. {_REMEDY}")

    def _add_difference(self, path: str, description: str) -> None:
        if path not in self._record.differences:
            differences = self._record.differences | {path: description}
            self._record = dataclasses.replace(self._record, differences=differences)
            message = f"after a restore, the script's {description}"
            self._emit_notice(ModelNotice(message, is_warning=True, may_harm_model=True))

    def _list_frames(self) -> list[FrameType]:
        return list(generate_frames(self.outermost_code))[::-1]


def _format_path(path: str) -> str:
    path = path.removeprefix("__main__.").removeprefix("<run_path>.").rpartition("<locals>.")[2]
    return path.replace("._modules['", "['")


def _format_paths(paths: set[str]) -> str:
    return ", ".join(sorted(map(_format_path, paths))[:8])


def _is_copy(tensor: Tensor, weights: list[Tensor]) -> bool:
    values = tensor.detach().flatten()
    is_vector = len(values) == sum(map(len, weights)) and len(weights) > 1
    candidates = [torch.cat(weights)] if is_vector else weights
    return any(item.dtype == values.dtype and item.equal(values) for item in candidates)


def _is_wrapper(frame: FrameType) -> bool:
    """Return whether it is an installed generator, whose options may select a line."""
    is_generator = bool(frame.f_code.co_flags & inspect.CO_GENERATOR)
    return is_generator and not is_script_module(frame.f_globals.get("__name__"))
