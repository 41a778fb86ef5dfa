"""Returns a script's loop to a checkpoint beyond `state`, or names what has another value.

Random generators, the model's settings and plain values are restored. Any other variable is only
compared (journal/script-effects.md).
"""

import dataclasses
import functools
import inspect
import zlib
from collections import deque
from collections.abc import Callable, Collection, Iterator
from types import CodeType, FrameType
from typing import Any, NamedTuple, Self

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ltps.logs.table_events import ModelNotice
from ltps.torch.data.loader_epochs import wrap_data_loader
from ltps.torch.restore.iteration_results import parameter_storages
from ltps.torch.restore.local_state import LocalState
from ltps.torch.restore.model_settings import ModelSettings
from ltps.torch.restore.persistent_loaders import SEED_PREFIX, PersistentLoaders
from ltps.torch.restore.random_state import States, get_generator_state, set_generator_state
from ltps.torch.restore.script_frames import generate_frames, get_variable, set_variable
from ltps.torch.restore.script_objects import (
    ObjectState,
    get_member,
    get_record_attributes,
    is_script_module,
)
from ltps.torch.restore.script_sinks import Sinks, find_sinks
from ltps.torch.restore.script_slice import (
    ASSIGNED,
    AccessPath,
    CarriedVariable,
    Store,
    find_branch_results,
    find_carried_variables,
    find_loop_results,
    find_step_inputs,
    list_advanced_iterators,
    list_loop_targets,
)
from ltps.torch.restore.variable_values import SavedValues, Slot, VariableValues

_SAMPLE_SIZE = 4096
"""Of a larger array, this many values are compared, at equal intervals."""
_MODULE_SAMPLE_SIZE = 8
"""Likewise for a module's parameters, and for its buffers."""
_MAX_TEXT_LENGTH = 64
_MAX_SITE_COUNT = 256
_RESULT_GROUP = "return"


@dataclasses.dataclass(frozen=True)
class VariableRecord:
    """Part of the checkpoint format."""

    loop_count: int = 0
    values: dict[str, str] = dataclasses.field(default_factory=dict)
    differences: dict[str, str] = dataclasses.field(default_factory=dict)
    """A description of each variable with whose wrong value a step has been trained."""
    random_states: States = dataclasses.field(default_factory=dict)
    settings: dict[str, Any] | None = None
    input_crc: int = 0
    saved_values: dict[str, Any] | None = None
    """The fields of SavedValues; None if the script has run since they were read."""
    loop_sites: tuple[tuple[int, str], ...] = ()
    """The count and the source line of each loop that is at another line than the previous one."""
    previous_random_states: States = dataclasses.field(default_factory=dict)
    """At the end of the previous loop, after which the script may have drawn this loop's order."""

    def has_generators(self) -> bool:
        """Return whether the steps draw from a generator of the script's own."""
        return not all(name.startswith(SEED_PREFIX) for name in self.random_states)

    def select_shared_fields(self) -> Self:
        """Return what also holds for a worker other than the one that saved the record."""
        return dataclasses.replace(
            self,
            values={},
            differences={},
            random_states={},
            saved_values=None,
            loop_sites=(),
            previous_random_states={},
        )


class _FirstSight(NamedTuple):
    iterator: Iterator[Any]
    step_count: int


class VariableMonitor:
    def __init__(
        self,
        local_state: LocalState,
        input_crc: int,
        is_restored_generator: Callable[[object], bool],
        emit_notice: Callable[[ModelNotice], None],
    ) -> None:
        self.record = VariableRecord()
        self.outermost_code: CodeType | None = None
        """That of the Trainer's `with` block. Its callers' loops are not part of the job."""
        self._model = local_state.model
        self._model_parameter_ids = set(map(id, self._model.parameters()))
        self._schedule = local_state.get_schedule()
        self._restored_ids = set(map(id, local_state.list_restored_objects()))
        self._input_crc = input_crc
        self._is_restored_generator = is_restored_generator
        self._emit_notice = emit_notice
        self._loop_count = self._push_count = 0
        self._step_count = self._ended_loop_step_count = 0
        """The steps of this run of the script, undone ones included."""
        self._is_restoring = False
        self._variables: dict[str, CarriedVariable] = {}
        self._pending_differences: dict[str, tuple[str, str]] = {}
        """The saved and the actual value of each variable."""
        self._objects: dict[AccessPath, ObjectState] = {}
        self._schedulers: list[ObjectState] = []
        """The script's own objects that can change a hyperparameter."""
        self._sinks: dict[CodeType, Sinks] = {}
        self._loop_targets: dict[CodeType, list[AccessPath]] = {}
        """By frame, if the script reads the batches with `next`: what its `for` loops count."""
        self._iterators: dict[str, _FirstSight] = {}
        self._batch_iterator_ids: set[int] = set()
        """Of those that yield the Trainer's batches."""
        self._values = VariableValues(self._model)
        self._loaders = PersistentLoaders()
        wrap_data_loader()
        self._slots: dict[str, Slot] = {}
        self._saved_values = SavedValues()
        self._alias_names: set[str] = set()
        self._branch_names: set[str] = set()
        """Of the slots from `find_branch_results`."""
        self._counter_names: set[str] = set()
        """Those that reach a sink of the steps. All workers must count the same steps."""
        self._edit_count = 0
        self._repeated_edits: dict[str, str] = {}
        """Of the variables that regained their saved values in a step that changed an option."""
        self._is_at_loop_end = False
        self._loop_sites: tuple[tuple[int, str], ...] = ()
        self._buffer_ids: set[int] = set()
        """Of the model's persistent buffers, which may hold another worker's values."""

    def begin_loop(self) -> None:
        self._loop_count, self._ended_loop_step_count = self._loop_count + 1, self._step_count
        site = ", ".join(
            f"line {line}" for frame, line in self.generate_frames() if not _is_wrapper(frame)
        )
        is_new_site = not self._loop_sites or site != self._loop_sites[-1][1]
        if is_new_site and len(self._loop_sites) < _MAX_SITE_COUNT:
            self._loop_sites += ((self._loop_count, site),)
        self._batch_iterator_ids = {
            id(self._resolve_path(frame, path))
            for frame, line in self.generate_frames()
            for path in list_advanced_iterators(frame.f_code.co_filename, line)
        }
        self._buffer_ids = {
            id(buffer)
            for module in self._model.modules()
            for name, buffer in module._buffers.items()
            if buffer is not None and name not in module._non_persistent_buffers_set
        }
        self._find_sinks()
        targets = {
            frame.f_code: list_loop_targets(frame.f_code.co_filename, line)
            for frame, line in self.generate_frames()
        }
        is_manual = None not in targets.values()
        self._loop_targets = {code: paths for code, paths in targets.items() if paths and is_manual}
        if self._loop_count == 1:
            dense = (item for item in self._model.parameters() if type(item) is nn.Parameter)
            parameter_storages.update(item.untyped_storage() for item in dense)
            self._settings = ModelSettings(self._model)
            self.observe_values()
        self._find_slots()
        self._values.begin_loop(self._slots)
        self._slots = {}

    def describe_other_loop(self) -> str | None:
        """Return how the open loop differs from the one that an unchanged script had run."""
        saved, count = self.record, self._loop_count
        if not self._is_restoring or saved.input_crc != self._input_crc or count > saved.loop_count:
            return None
        expected = [site for first_count, site in saved.loop_sites if first_count <= count]
        if not 0 < len(expected) < _MAX_SITE_COUNT or expected[-1] == self._loop_sites[-1][1]:
            return None
        return f"its loop {count} is at {self._loop_sites[-1][1]}, but was at {expected[-1]}"

    def load_record(self, record: VariableRecord) -> None:
        self.record, self._is_restoring, self._pending_differences = record, True, {}
        self._push_count, self._repeated_edits = 0, {}
        self._report_differences(record.differences)

    def observe_values(self, is_loop_end: bool = False) -> None:
        """Record the values. In the loop of a loaded record, first restore or compare them."""
        saved = self.record
        if is_loop_end:
            self._ended_loop_step_count = self._step_count
        if self._is_restoring and self._loop_count < saved.loop_count:
            if self._loop_count == saved.loop_count - 1 and saved.previous_random_states:
                self._read_values()
                self._load_generators(saved.previous_random_states)
            return
        is_same_loop = self._loop_count == saved.loop_count
        previous_states = saved.previous_random_states if is_same_loop else saved.random_states
        is_comparable = self._is_restoring and self._loop_count == saved.loop_count
        if is_comparable and saved.settings is not None:
            self._settings.load_changes(saved.settings, saved.input_crc != self._input_crc)
        values = self._read_values()
        if is_comparable and saved.saved_values is not None and saved.input_crc == self._input_crc:
            saved_values = SavedValues(**saved.saved_values)
            counters = {
                name.partition(" % ")[0]
                for name, variable in self._variables.items()
                if variable.store is Store.CUMULATIVE
            }.union(*(item.attributes for item in self._list_objects()))
            self._values.restore_values(self._slots, self._loop_count, saved_values, counters)
            values = self._read_values()
        elif is_comparable and saved.saved_values is not None:
            saved_values = SavedValues(**saved.saved_values)
            self._values.restore_results(self._slots, self._loop_count, saved_values)
            values = self._read_values()
        if is_comparable:
            actual = self._describe_slots(saved.values.keys()) | values
            self._pending_differences = {
                name: (expected, actual[name])
                for name, expected in saved.values.items()
                if actual.get(name, expected) != expected
                and (self._variables[name].is_used_after_loop or not is_loop_end)
                and name not in saved.differences
            }
            self._load_generators(saved.random_states)
            self._loaders.load_states(saved.random_states)
            self._edit_count = self._schedule.edit_count
        states = {name: get_generator_state(item) for name, item in self._get_generators().items()}
        self.record = VariableRecord(
            self._loop_count,
            values,
            saved.differences,
            states | self._loaders.get_states(),
            self._settings.get_changes(),
            self._input_crc,
            vars(self._saved_values),
            self._loop_sites,
            previous_states,
        )
        self._is_restoring, self._is_at_loop_end, self._slots = False, is_loop_end, {}

    def _get_generators(self) -> dict[str, Any]:
        return {
            name: generator
            for item in self._list_objects()
            for name, generator in item.generators.items()
            if not self._is_restored_generator(generator)
        }

    def _load_generators(self, states: States) -> None:
        for name, generator in self._get_generators().items():
            if name in states:
                set_generator_state(generator, states[name])

    def get_record(self, is_final: bool) -> VariableRecord:
        """`is_final` is that of the snapshot, which the code after the last loop then precedes."""
        if is_final and self._is_at_loop_end:
            self.discard_saved_values()
        return self.record

    def discard_saved_values(self) -> None:
        """Call this before the script continues, so that no later snapshot restores them."""
        if not self._is_restoring:
            self.record = dataclasses.replace(self.record, saved_values=None)

    def record_push(self) -> None:
        """Report the differences, except of variables that the script assigns in every step."""
        self._push_count, self._step_count = self._push_count + 1, self._step_count + 1
        self._values.step_count = self._step_count
        has_edit = self._schedule.edit_count != self._edit_count
        self._edit_count = self._schedule.edit_count
        if not (self._pending_differences or self._repeated_edits):
            return
        # A one-time branch has run again. Unless each step edits the options, it has done so twice.
        differences, self._repeated_edits = {} if has_edit else self._repeated_edits, {}
        values = self._read_values()
        for name, (expected, actual) in list(self._pending_differences.items()):
            is_assigned = values.get(name, actual) != actual
            is_cumulative = self._variables[name].store is not Store.ASSIGNMENT
            if self._values.is_rebuilt_collection(name, self._slots):  # Its branch has run again.
                is_assigned, is_cumulative = True, False
            is_due = self._push_count > 1 or name in self._alias_names
            if is_cumulative or (is_due and not is_assigned):
                differences[name] = f"{name} was {actual} instead of {expected}"
            elif has_edit and values.get(name) == expected and name not in self._alias_names:
                self._repeated_edits[name] = f"{name} was {actual} instead of {expected}"
            if is_assigned or name in differences:
                del self._pending_differences[name]
        self._report_differences(differences)
        self.record = dataclasses.replace(
            self.record, differences=self.record.differences | differences
        )

    def _report_differences(self, differences: dict[str, str]) -> None:
        if differences:
            message = (
                f"after a restore, the script's {', and '.join(sorted(differences.values()))}, "
                "which changes the training. Keep such a variable in `state`, or compute it from "
                "trainer.step_index; read a second loader within the source of iterate_batches"
            )
            self._emit_notice(ModelNotice(message, is_warning=True, may_harm_model=True))

    def generate_frames(self) -> Iterator[tuple[FrameType, int]]:
        return generate_frames(self.outermost_code)

    def _read_values(self) -> dict[str, str]:
        values = self._find_slots()
        self._saved_values = self._values.save_values(self._slots, self._loop_count)
        for name in self._counter_names & self._saved_values.values.keys():
            if (slot := self._slots[name]).may_be_guard and type(slot.value) is int:
                self._add_value(values, name, slot.value, CarriedVariable((), Store.CUMULATIVE))
        return self._describe_slots(()) | values

    def _find_slots(self) -> dict[str, str]:
        """Set `_slots`, and return a description of each variable that the loops assign."""
        values: dict[str, str] = {}
        has_objects, self._slots = False, {}
        objects: dict[AccessPath, ObjectState] = {}
        argument_slots = []
        branch_results: list[tuple[FrameType, str]] = []
        rate_variables = self._schedule.list_variables()
        rates = frozenset((ASSIGNED, *key.split()[0].split(".")) for key in rate_variables)
        for frame, line in self.generate_frames():
            sinks = self._sinks.get(frame.f_code, Sinks())
            location = frame.f_code.co_filename, line
            carried = find_carried_variables(*location, rates)
            names = find_branch_results(*location, frozenset(item.path for item in carried))
            branch_results += [(frame, name) for name in sorted(names)]
            for variable in carried:
                name = ".".join(map(str, variable.path))
                value, modulus = self._resolve_path(frame, variable.path), variable.modulus
                if isinstance(modulus, tuple):
                    modulus = self._resolve_path(frame, modulus)
                if modulus and isinstance(value, int) and isinstance(modulus, int):
                    name, value = f"{name} % {modulus}", value % modulus
                self._add_value(values, name, value, variable)
                self._add_variable_slot(frame, variable.path)
            inputs = frozenset[AccessPath]()
            if not has_objects:
                inputs = find_step_inputs(*location, sinks.of_steps)
                paths = find_step_inputs(*location, rates)
                others = {path for path in inputs if str(path[0]) not in sinks.schedulers}
                objects |= self._find_objects(frame, paths | others)
                has_objects = bool(paths)
                for path in paths:
                    self._add_variable_slot(frame, path)
            for path in find_loop_results(*location):
                self._add_variable_slot(frame, path, _RESULT_GROUP)
            # A sink's argument may be only logged, so it must not prevent any other restore.
            arguments = find_carried_variables(*location, sinks.of_steps | sinks.of_results)
            step_arguments = find_carried_variables(*location, sinks.of_steps)
            step_paths = inputs | {variable.path for variable in step_arguments}
            totals = {item.path for item in arguments if item.store is Store.CUMULATIVE}
            for path in step_paths | {variable.path for variable in arguments}:
                # The totals and lists of an epoch describe the same batches, so they are one group.
                is_list = isinstance(self._resolve_path(frame, path), list | dict | deque)
                name = "of an epoch" if is_list or path not in step_paths else str(path[0])
                argument_slots.append((frame, path, f"argument {name}", path in totals))
            self._counter_names.update(
                ".".join(map(str, variable.path))
                for variable in step_arguments
                if variable.store is Store.CUMULATIVE
            )
            for path in self._loop_targets.get(frame.f_code, ()):
                if type(value := self._resolve_path(frame, path)) is int:
                    variable = CarriedVariable(path, Store.CUMULATIVE)
                    self._add_value(values, f"loop variable {path[-1]}", value, variable)
        # A caller's variable of the same name precedes an argument.
        for frame, path, group, is_total in argument_slots:
            self._add_variable_slot(frame, path, group, is_argument=True, is_cumulative=is_total)
        self._objects = objects or self._objects
        for item in self._list_objects():
            for name, (owner, keys) in item.attributes.items():
                value = functools.reduce(get_member, keys, owner)
                self._add_value(values, name, value, CarriedVariable(keys, Store.CUMULATIVE))
            for name, module in item.modules.items():
                self._add_value(values, name, module, CarriedVariable((), Store.CUMULATIVE))
            for name, owner, keys in item.inputs:
                self._add_slot(name, Slot(owner, lambda _: None, name), keys)
        for name, (value, assign) in rate_variables.items():
            self._slots[name] = Slot(value, assign)
            self._variables[name] = CarriedVariable((name,), Store.CUMULATIVE)
        # These are last and in groups of their own, so that they prevent no other restore.
        self._branch_names = set()
        for frame, name in branch_results:
            if name not in self._slots and not self._is_managed(value := get_variable(frame, name)):
                assign = functools.partial(set_variable, frame, name)
                self._slots[name] = Slot(value, assign, f"branch result {name}", is_result=True)
                self._branch_names.add(name)
        return values

    def _describe_slots(self, other_names: Collection[str]) -> dict[str, str]:
        slots = {key: slot for key, slot in self._slots.items() if key not in self._branch_names}
        descriptions = self._values.describe_aliases(slots, other_names)
        self._alias_names.update(descriptions)
        descriptions |= self._values.describe_values(slots, self._saved_values, other_names)
        for name in self._branch_names & self._slots.keys():
            if self._values.has_unsaved_change(name, self._saved_values):
                descriptions[name] = "a later value"
            elif name in other_names:
                descriptions[name] = "its initial value"
        for name in descriptions:
            self._variables.setdefault(name, CarriedVariable((name,), Store.ASSIGNMENT))
        return descriptions

    def _add_variable_slot(
        self,
        frame: FrameType,
        path: AccessPath,
        group: str = "",
        is_argument: bool = False,
        is_cumulative: bool = False,
    ) -> None:
        assign = functools.partial(set_variable, frame, path[0])
        value = get_variable(frame, path[0])
        slot = Slot(value, assign, group, bool(group), is_argument, is_cumulative)
        self._add_slot(str(path[0]), slot, path[1:])

    def _add_slot(self, name: str, slot: Slot, keys: AccessPath) -> None:
        """Add the last value along `keys` that can be assigned, unless a restore sets it anyway."""
        for key in keys:
            owner = slot.value
            if self._is_managed(owner):
                return
            member, default = get_member(owner, key), getattr(type(owner), str(key), ...)
            if member is ... and not (callable(default) or hasattr(default, "__get__")):
                has_attributes = hasattr(owner, "__dict__") and not isinstance(owner, Tensor)
                if not (isinstance(owner, dict) or has_attributes):
                    break
                member = default  # The script may assign it later.
            elif member is ... or isinstance(owner, tuple):
                break
            name = f"{name}.{key}"
            slot = slot._replace(value=member, assign=functools.partial(_set_member, owner, key))
        else:  # The script passes the whole object on.
            is_member = slot.group not in ("", _RESULT_GROUP) and not slot.group.startswith(
                "argument "
            )
            if not (is_member or callable(slot.value) or self._is_managed(slot.value)):
                for key in list(get_record_attributes(slot.value)):
                    self._add_slot(name, slot._replace(group=name), (key,))
        # An attribute such as `model.auxiliary_loss` comes from the step's own forward pass.
        is_output = "." in name and type(slot.value) is Tensor and slot.value.grad_fn is not None
        if not (is_output or self._is_managed(slot.value)):
            self._slots.setdefault(name, slot)

    def _is_managed(self, value: object) -> bool:
        is_own = type(value).__module__.startswith("ltps.torch")
        is_listed = id(value) in self._restored_ids or id(value) in self._buffer_ids
        return is_own or is_listed or isinstance(value, LRScheduler | Optimizer)

    def _find_sinks(self) -> None:
        frames = [frame for frame, _ in self.generate_frames()]
        known_ids = {id(frame.f_locals.get("self")) for frame in frames}
        optimizers, scope = self._schedule.optimizers, frames[0].f_globals if frames else {}
        self._sinks = {item.f_code: find_sinks(item, optimizers, known_ids) for item in frames}
        self._schedulers = []
        for sinks in reversed(self._sinks.values()):
            for name, item in sinks.schedulers.items():
                if not (id(item) in known_ids or self._is_managed(item)):
                    known_ids.add(id(item))
                    self._schedulers.append(
                        ObjectState(name, item, ("optimizer",), self._model, scope)
                    )

    def _list_objects(self) -> list[ObjectState]:
        return [*self._objects.values(), *self._schedulers]

    def _find_objects(
        self, frame: FrameType, paths: frozenset[AccessPath]
    ) -> dict[AccessPath, ObjectState]:
        objects = {}
        for path in paths:
            name, root = str(path[0]), get_variable(frame, path[0])
            if (item := self._objects.get(path)) is None or item.root is not root:
                item = ObjectState(name, root, path[1:], self._model, frame.f_globals)
            objects[path] = item
        return objects

    def _add_value(
        self, values: dict[str, str], name: str, value: object, variable: CarriedVariable
    ) -> None:
        description = None
        if isinstance(value, Iterator):
            description = self._describe_iterator(name, value, variable.store)
        elif isinstance(value, nn.Module):
            description = (
                f"a {type(value).__name__}" if variable.path else self._describe_module(value)
            )
        elif variable.store is Store.ELEMENT:
            description = _describe_value(value) if isinstance(value, Tensor | np.ndarray) else None
        elif variable.store is not Store.ZIP:
            description = _describe_value(value)
        if description:
            values.setdefault(name, description)
            self._variables[name] = variable

    def _describe_iterator(self, name: str, iterator: Iterator[Any], store: Store) -> str | None:
        """Its position is unknown, so this counts the steps that it has existed for."""
        if store < Store.ZIP or id(iterator) in self._batch_iterator_ids | self._restored_ids:
            return None
        if name not in self._iterators or self._iterators[name].iterator is not iterator:
            self._iterators[name] = _FirstSight(iterator, self._step_count)
        step_count = self._ended_loop_step_count if store is Store.ZIP else self._step_count
        return f"read for {max(step_count - self._iterators[name].step_count, 0)} steps"

    def _describe_module(self, module: nn.Module) -> str:
        samples = []
        for tensors in module.parameters(), module.buffers():
            own = [item for item in tensors if id(item) not in self._model_parameter_ids]
            samples += own[:: 1 + len(own) // _MODULE_SAMPLE_SIZE]
        descriptions = [
            _describe_value(item.data) for item in samples if type(item) in (Tensor, nn.Parameter)
        ]
        return f"a module with checksum {zlib.crc32(ascii(descriptions).encode()):08x}"

    def _resolve_path(self, frame: FrameType, path: AccessPath) -> Any:
        """Run no code of the script. Return Ellipsis for an unknown or a restored value."""
        value = get_variable(frame, path[0])
        for key in path[1:]:
            if id(value) in self._restored_ids:
                return ...
            value = get_member(value, key)
        return ... if id(value) in self._restored_ids else value


def _is_wrapper(frame: FrameType) -> bool:
    """Return whether it is an installed generator, such as tqdm's, whose options select a line."""
    is_generator = bool(frame.f_code.co_flags & inspect.CO_GENERATOR)
    return is_generator and not is_script_module(frame.f_globals.get("__name__"))


def _set_member(owner: Any, key: Any, value: object) -> None:
    if isinstance(owner, list | dict):
        owner[key] = value
    elif isinstance(owner, nn.Module):
        setattr(owner, key, value)
    else:
        vars(owner)[key] = value


def _describe_value(value: object) -> str | None:
    if type(value) is Tensor or type(value) is np.ndarray:
        try:
            items = value.reshape(-1)
            items = items[:: 1 + len(items) // _SAMPLE_SIZE]
            if isinstance(items, Tensor):
                items = (items.float() if items.dtype is torch.bfloat16 else items).numpy(
                    force=True
                )
        except (RuntimeError, TypeError):  # The tensor is sparse or nested, or has no values.
            return None
        if items.dtype.hasobject:
            return None
        if len(items) != 1:
            return f"an array with checksum {zlib.crc32(items.tobytes()):08x}"
        value = items.item()
    if type(value) is tuple:
        return f"({', '.join(_describe_value(item) or '...' for item in value[:_MAX_TEXT_LENGTH])})"
    if isinstance(value, float | np.floating):
        return f"{value:.6g}"
    if isinstance(value, int | np.integer | str | None):
        return repr(value)[:_MAX_TEXT_LENGTH]
    return f"of length {len(value)}" if isinstance(value, list | set | dict | deque) else None
