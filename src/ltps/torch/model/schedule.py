"""Optimizer hyperparameters: the schedulers' function of the step, and the script's own changes.

Every worker must send the same hyperparameters for a step, whatever steps it skipped and whenever
it started. Schedulers are therefore never loaded from a checkpoint: they are stepped from step 0,
or from an in-memory snapshot, to the step in question. A checkpoint holds only the *edits*: the
options that the script itself has changed since the start of its first loop.
"""

import contextlib
import copy
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, NoReturn

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LambdaLR, LRScheduler, OneCycleLR, ReduceLROnPlateau

from ltps.logs.table_events import ModelNotice
from ltps.tensors.model import GroupSpec, Hyperparameters, ModelSpec, OptimizerKind
from ltps.tensors.optimizers import find_restriction, select_options
from ltps.torch.model.optimizer_monitor import add_monitor, monitors
from ltps.torch.model.optimizers.state_encoding import list_members
from ltps.torch.model.optimizers.torchrec_wrappers import UnwrappedOptimizers
from ltps.torch.model.script_optimizers import (
    RemoteOptimizer,
    check_optimizer,
    find_other_instances,
    get_optimizer_kind,
)
from ltps.torch.restore.serialization import decode_value, encode_value

SavedEdits = tuple[int, dict[tuple[str, str], tuple[Any, Any]]]
"""Part of the checkpoint format: a step, and (initial value, value) by (group name, option)."""
_Edits = Mapping[tuple[int, str], tuple[Any, Any]]
"""The values of `SavedEdits`, by group index instead of name."""

_UNSAVED_KEYS = ("params", "param_names", "initial_lr")
_SNAPSHOT_COUNT = 4
_EARLY_DECAY_FACTOR = 10
"""A warning says if the rate has fallen by this factor, in this fraction of the steps so far."""
_SCHEDULER_ADVICE = (
    "The Trainer steps `schedulers` once per step. To call step() yourself, per epoch or with a "
    "metric, make the scheduler an entry of `state` instead"
)


class _Snapshot(NamedTuple):
    """It never contains an edit."""

    step: int
    groups: list[dict[str, Any]]
    schedulers: list[dict[str, Any]]


class Schedule:
    """`saved_objects` are `state` and its entries. The script steps the schedulers among them."""

    def __init__(
        self,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        saved_objects: Sequence[object] = (),
        parameter_names: Mapping[Tensor, str] | None = None,
        emit_notice: Callable[[ModelNotice], None] = lambda notice: None,
        tables: Container[Tensor] = frozenset(),
    ) -> None:
        unwrapped = UnwrappedOptimizers(optimizers)
        self.optimizers = optimizers = unwrapped.optimizers
        self.schedulers = schedulers = [*unwrapped.schedulers, *schedulers]
        self.clipping = unwrapped.clipping
        self.all_optimizers = [
            *unwrapped.wrappers,
            *(member for item in optimizers for member in list_members(item)),
        ]
        """With those that wrap `optimizers` and those that they wrap. Any may have a scheduler."""
        self._kinds = {item: get_optimizer_kind(item, tables) for item in optimizers}
        self.optimizer_keys: set[tuple[int, str]] = set()
        """The id of a group and a key that its optimizer's step has changed, which is state."""
        self._script_schedulers = [
            item
            for item in saved_objects
            if isinstance(item, LRScheduler) and item not in schedulers
        ]
        self.saved_objects = saved_objects
        self._parameter_names = parameter_names or {}
        self._emit_notice = emit_notice
        for optimizer in optimizers:
            check_optimizer(optimizer, self._kinds[optimizer], self._describe_optimizer(optimizer))
        self._check_schedulers()
        self._groups = [(item, group) for item in optimizers for group in item.param_groups]
        self._group_names = [
            self._get_first_name(group["params"]) or str(index)
            for index, (_, group) in enumerate(self._groups)
        ]
        self._group_indexes = {
            self._parameter_names[parameter]: index
            for index, (_, group) in enumerate(self._groups)
            for parameter in group["params"]
            if parameter in self._parameter_names
        } | {name: index for index, name in enumerate(self._group_names)}
        """By any name under which a run with another order of parameters has saved a group."""
        self._base_rates = [
            (member, name, list(vars(member)[name]))
            for scheduler in self._script_schedulers
            for member in _list_members(scheduler)
            for name in ("base_lrs", "max_lrs")
            if name in vars(member)
        ]
        self._is_advancing = self._has_warned = False
        self._table_names: dict[int, str] = {}
        """By group index: one of the group's tables."""
        self._remote_optimizers: list[RemoteOptimizer] = []
        self.worker_optimizers: list[RemoteOptimizer] = []
        self._step = 0
        self._has_begun_loop = False
        self._edited_keys: set[tuple[int, str]] = set()
        """The group index and the option of each edit."""
        self._is_replaying_edits = False
        """After loading a checkpoint of release 0.2 or earlier: skipped epochs repeat the edits."""
        self._has_provisional_rates = False
        """Whether a restore has computed them, possibly while the script skips another `epoch`."""
        self._snapshots: deque[_Snapshot] = deque(maxlen=_SNAPSHOT_COUNT)
        self._record_initial_options()

    def disable_local_updates(self) -> None:
        self._remote_optimizers = [
            RemoteOptimizer(item, self._describe_optimizer(item), kind == "worker")
            for item, kind in self._kinds.items()
        ]
        self.worker_optimizers = [item for item in self._remote_optimizers if item.is_local]
        for optimizer in self.all_optimizers:
            vars(optimizer)["_opt_called"] = True  # Or schedulers warn about the order.
        add_monitor(self)

    def close(self) -> None:
        monitors.discard(self)

    def record_tables(self, spec: ModelSpec) -> None:
        self._table_names = {
            item.group_index: item.name
            for item in spec.parameters
            if item.is_table and item.group_index is not None
        }

    def check_new_group(self, optimizer: Optimizer, parameters: list[Tensor]) -> None:
        trained = {id(item) for _, group in self._groups for item in group["params"]}
        if optimizer not in self.all_optimizers and not trained.isdisjoint(map(id, parameters)):
            raise RuntimeError(
                f"the script builds a second optimizer, {self._describe_optimizer(optimizer)}, but "
                "the shards keep the first optimizer of the Trainer; change the options in its "
                "param_groups, or start another job from this one's model"
            )

    def begin_scheduler_step(self, scheduler: LRScheduler) -> bool:
        """OneCycleLR holds its last value, since a job or a skipped epoch can outlast it."""
        if scheduler.optimizer not in self.all_optimizers:
            return True
        if not (self._is_advancing or _holds_scheduler(self.saved_objects, scheduler)):
            if _holds_scheduler(self.schedulers, scheduler):
                return True  # `_check_scheduler_attributes` refuses it.
            self._refuse_unknown_scheduler(type(scheduler).__name__, scheduler.optimizer)
        if isinstance(scheduler, OneCycleLR):
            return scheduler.last_epoch < scheduler.total_steps - self._is_advancing
        return True

    def begin_loop(self) -> None:
        """The options that the script has set so far are the same in a start and in a resume."""
        if self._has_begun_loop:
            return
        self._has_begun_loop = True
        self._check_unmodified()
        self._record_initial_options()
        self._check_schedulers()
        # Unlike other schedulers, it leaves no mark on its optimizer.
        for scheduler in find_other_instances(ReduceLROnPlateau, self._script_schedulers):
            if scheduler.optimizer in self.all_optimizers:
                self._refuse_unknown_scheduler(type(scheduler).__name__, scheduler.optimizer)

    def warn_of_unused_schedulers(self) -> None:
        for scheduler in self._script_schedulers:
            if self._step and getattr(scheduler, "last_epoch", None) == 0:
                message = (
                    f"the script never stepped the {type(scheduler).__name__} in `state`; the "
                    "Trainer steps only `schedulers`"
                )
                self._emit_notice(ModelNotice(message, is_warning=True))

    def get_group_parameters(self) -> list[list[Tensor]]:
        return [group["params"] for _, group in self._groups]

    def get_group_specs(self) -> tuple[GroupSpec, ...]:
        return tuple(
            GroupSpec(kind, {}, type(item).__name__)
            if kind == "worker"
            else GroupSpec(kind, options)
            for (item, _), options in zip(self._groups, self.get_hyperparameters(), strict=True)
            for kind in [self._kinds[item]]
        )

    def get_hyperparameters(self) -> Hyperparameters:
        self._check_unmodified()
        self._record_edits()
        groups = [
            GroupSpec(kind, options if kind == "worker" else select_options(kind, group))
            for (optimizer, group), options in zip(self._groups, self._options, strict=True)
            for kind in [self._kinds[optimizer]]
        ]
        for index, name in self._table_names.items():
            if reason := find_restriction(groups[index], is_table=True):
                raise ValueError(f"cannot apply {groups[index].optimizer} to {name!r}: {reason}")
        return [group.options for group in groups]

    @contextlib.contextmanager
    def substitute_options(self, hyperparameters: Hyperparameters) -> Iterator[None]:
        """Give the workers' optimizers a step's options, which an idle worker does not have."""
        own_values, earlier = [], self._read_options()
        for (item, group), options, own in zip(self._groups, hyperparameters, earlier, strict=True):
            for name in options.keys() & own.keys() if self._kinds[item] == "worker" else ():
                if options[name] != own[name]:
                    own_values.append((group, name, group[name]))
                    group[name] = _decode_option(options[name])
        earlier = self._read_options() if own_values else earlier
        yield
        self.add_optimizer_keys(
            (id(group), name)
            for (_, group), old, new in zip(
                self._groups, earlier, self._read_options(), strict=True
            )
            for name in old.keys() | new.keys()
            if old.get(name) != new.get(name)
        )
        for group, name, value in own_values:
            if (id(group), name) not in self.optimizer_keys:
                group[name] = value

    def add_optimizer_keys(self, keys: Iterable[tuple[int, str]]) -> None:
        if not (keys := set(keys) - self.optimizer_keys):
            return
        self.optimizer_keys = self.optimizer_keys | keys  # Another thread may read it.
        scheduled_ids = _list_group_ids((*self.schedulers, *self._script_schedulers))
        for optimizer, group in self._groups:
            if (id(group), "lr") in keys and id(group) in scheduled_ids:
                raise RuntimeError(
                    f'{self._describe_optimizer(optimizer)} changes its own "lr", so it cannot '
                    "have a scheduler"
                )

    def save_snapshot(self) -> None:
        """Make a later `seek_step` back to the current step fast."""
        self._record_edits()
        if not self._edited_keys:
            self._snapshots.append(self._take_snapshot())

    def seek_step(self, step: int) -> None:
        self._is_replaying_edits = False
        self._record_edits()
        self._check_scheduler_attributes()
        if step < self._step and self.schedulers:
            self._load_snapshot(step)
        elif step == self._step and self._has_provisional_rates:
            self._recompute_rates()
        self._has_provisional_rates = False
        self._advance_schedulers(step)

    def _recompute_rates(self) -> None:
        step, groups = self._step, [group for _, group in self._groups]
        edits = {
            (index, option): groups[index][option]
            for index, option in self._edited_keys
            if option in groups[index]
        }
        self._load_snapshot(step)
        has_warned, self._has_warned = self._has_warned, True  # The earlier rates were others.
        self._advance_schedulers(step)
        self._has_warned = has_warned
        for (index, option), value in edits.items():
            groups[index][option] = value
        self._edited_keys = set(edits)

    def has_edits(self) -> bool:
        self._record_edits()
        return bool(self._edited_keys)

    def save_edits(self) -> SavedEdits | None:
        if self._is_replaying_edits:
            return None
        self._record_edits()
        scheduled_ids = _list_group_ids(self._script_schedulers)
        base_rates = {
            (name, "initial_lr"): (float(group["initial_lr"]), None)
            for name, (_, group) in zip(self._group_names, self._groups, strict=True)
            if id(group) in scheduled_ids and "initial_lr" in group
        }
        return self._step, base_rates | {
            (self._group_names[index], option): (
                self._initial_options[index].get(option),
                self._options[index][option],
            )
            for index, option in sorted(self._edited_keys)
            if option in self._options[index]
        }

    def load_edits(self, saved: SavedEdits | None) -> None:
        """Return to the result of `save_edits`, which another run of the script may have made."""
        if saved is None:
            self._is_replaying_edits = True
            return
        edits = {
            (self._group_indexes[name], option): edit
            for (name, option), edit in saved[1].items()
            if name in self._group_indexes
        }
        self._restore_edited_base_rates(edits)
        step, values = saved[0], self._convert_edits(edits)
        self._record_edits()
        if not (values or self._edited_keys):
            return
        if step != self._step or not self._edited_keys <= values.keys():
            self._load_snapshot(step)
            self._advance_schedulers(step)
            members = (member for item in self.schedulers for member in _list_members(item))
            self._has_provisional_rates = any(isinstance(item, LambdaLR) for item in members)
        for (index, option), value in values.items():
            self._groups[index][1][option] = _decode_option(value)
        self._edited_keys, self._options = set(values), self._read_options()

    def _restore_edited_base_rates(self, edits: _Edits) -> None:
        """A scheduler in `state` has loaded those of the earlier run."""
        for index, (_, group) in enumerate(self._groups):
            saved = edits.get((index, "initial_lr"))
            if saved and "initial_lr" in group and saved[0] != float(group["initial_lr"]):
                for scheduler, name, rates in self._base_rates:
                    if id(group) in (group_ids := _list_group_ids([scheduler])):
                        offset = group_ids.index(id(group))
                        vars(scheduler)[name][offset] = rates[offset]

    def _convert_edits(self, edits: _Edits) -> dict[tuple[int, str], Any]:
        """A changed initial value in the script scales a saved "lr", and replaces other options."""
        values = {}
        for (index, option), (saved_initial, value) in edits.items():
            if option in _UNSAVED_KEYS:
                continue
            if saved_initial == (initial := self._initial_options[index].get(option)):
                values[index, option] = value
            elif option == "lr" and saved_initial:
                values[index, option] = value * initial / saved_initial
        return values

    def _record_initial_options(self) -> None:
        self._options = self._initial_options = self._read_options()
        self._edited_keys = set()
        self._scheduler_attributes = self._read_scheduler_attributes()
        self._initial_snapshot = self._take_snapshot()
        self._peak_rates = self.get_rates()[1]
        self._early_decay: tuple[int, int] | None = None
        """The first step at which a scheduler had lowered a rate, and the index of its group."""
        self._has_warned = False

    def _read_options(self) -> Hyperparameters:
        """Include the script's own keys, from which it may compute the optimizer's options."""
        return [
            _encode_options(self._kinds[item], self._select_hyperparameters(group))
            for item, group in self._groups
        ]

    def _select_hyperparameters(self, group: Mapping[str, Any]) -> dict[str, Any]:
        return {
            name: value
            for name, value in group.items()
            if name != "params" and (id(group), name) not in self.optimizer_keys
        }

    def _record_edits(self) -> None:
        if (options := self._read_options()) == self._options:
            return
        for index, (old, new) in enumerate(zip(self._options, options, strict=True)):
            changed = (name for name in new if name not in old or new[name] != old[name])
            self._edited_keys.update((index, name) for name in changed)
        self._options = options

    def _advance_schedulers(self, step: int) -> None:
        for current_step in range(self._step, step) if self.schedulers else ():
            for scheduler in self.schedulers:
                self._is_advancing = True
                scheduler.step()
                self._is_advancing = False
            if not (self._has_warned or self._edited_keys):
                self._detect_early_decay(current_step + 1)
        self._step, self._options = step, self._read_options()
        self._scheduler_attributes = self._read_scheduler_attributes()

    def _detect_early_decay(self, step: int) -> None:
        """A schedule that was written in epochs runs its course within a job's first steps."""
        if self._early_decay is None:
            for index, (_, group) in enumerate(self._groups):
                rate = _get_rate(group)
                peak = self._peak_rates[index] = max(self._peak_rates[index], rate)
                if peak and rate * _EARLY_DECAY_FACTOR <= peak * 1.001:
                    self._early_decay = step, index
        elif step >= _EARLY_DECAY_FACTOR * self._early_decay[0]:
            self._has_warned, (decay_step, index) = True, self._early_decay
            message = (
                f"the learning rate of {self._group_names[index]!r} fell to 1/{_EARLY_DECAY_FACTOR}"
                f" of its peak by step {decay_step}, and the job has reached step {step}. Does its "
                f"scheduler count epochs? {_SCHEDULER_ADVICE}"
            )
            self._emit_notice(
                ModelNotice(message, is_warning=True, may_harm_model=True, is_recomputed=True)
            )

    def _read_scheduler_attributes(self) -> list[dict[str, Any]]:
        return [
            {
                name: copy.copy(value)
                for name, value in vars(member).items()
                if isinstance(value, int | float) or name == "base_lrs"
            }
            for scheduler in self.schedulers
            for member in _list_members(scheduler)
        ]

    def _check_scheduler_attributes(self) -> None:
        if self._read_scheduler_attributes() != self._scheduler_attributes:
            raise RuntimeError(
                f"remove scheduler.step() and changes to its attributes. {_SCHEDULER_ADVICE}"
            )

    def list_objects(self) -> list[object]:
        """Return the optimizers, groups and schedulers, which no snapshot of variables holds."""
        schedulers = (*self.schedulers, *self._script_schedulers)
        members = [member for item in schedulers for member in _list_members(item)]
        return [*self.all_optimizers, *(group for _, group in self._groups), *members]

    def get_rates(self) -> tuple[int, list[float]]:
        return self._step, [_get_rate(group) for _, group in self._groups]

    def restore_rates(self, saved: tuple[int, list[float]] | None) -> None:
        """A scheduler's function may read variables, which were others while it was recomputed."""
        members = [member for item in self.schedulers for member in _list_members(item)]
        if not any(hasattr(member, "lr_lambdas") for member in members):
            return
        self._record_edits()
        if saved is None:
            self._recompute_rates()
        for (_, group), rate in zip(self._groups, saved[1] if saved else (), strict=False):
            if self._select_hyperparameters(group).get("lr") is not None:
                group["lr"] = rate
        self._options = self._read_options()

    def _check_unmodified(self) -> None:
        for optimizer in self._remote_optimizers:
            optimizer.check_unmodified()
        self._check_scheduler_attributes()

    def _check_schedulers(self) -> None:
        for scheduler in self.schedulers:
            if isinstance(scheduler, ReduceLROnPlateau):
                raise ValueError(f"ReduceLROnPlateau needs a metric. {_SCHEDULER_ADVICE}")
            if scheduler.optimizer not in self.all_optimizers:
                name = type(scheduler).__name__
                raise ValueError(f"the optimizer of {name} is not in `optimizers`")
        scheduled = [item.optimizer for item in (*self.schedulers, *self._script_schedulers)]
        for optimizer in self.all_optimizers:
            # "initial_lr" is no proof: it may be the script's own key, or another library's.
            if optimizer not in scheduled and hasattr(optimizer.step, "_wrapped_by_lr_sched"):
                self._refuse_unknown_scheduler("learning rate", optimizer)

    def _refuse_unknown_scheduler(self, kind: str, optimizer: Optimizer) -> NoReturn:
        raise ValueError(
            f"{self._describe_optimizer(optimizer)} has a {kind} scheduler that is not in "
            f"`schedulers`. {_SCHEDULER_ADVICE}"
        )

    def _get_first_name(self, parameters: Sequence[Tensor]) -> str | None:
        return self._parameter_names.get(parameters[0]) if parameters else None

    def _describe_optimizer(self, optimizer: Optimizer) -> str:
        name = self._get_first_name(
            [p for group in getattr(optimizer, "param_groups", ()) for p in group["params"]]
        )
        return type(optimizer).__name__ + (f" of {name!r}" if name else "")

    def _take_snapshot(self) -> _Snapshot:
        groups = [self._select_hyperparameters(group) for _, group in self._groups]
        states = [scheduler.state_dict() for scheduler in self.schedulers]
        return self._copy_snapshot(_Snapshot(self._step, groups, states))

    def _copy_snapshot(self, snapshot: _Snapshot) -> _Snapshot:
        """A wrapper's `state_dict` has its inner scheduler, which must keep the real optimizer."""
        return copy.deepcopy(snapshot, {id(item): item for item in self.all_optimizers})

    def _load_snapshot(self, max_step: int) -> None:
        earlier = [snapshot for snapshot in self._snapshots if snapshot.step <= max_step]
        snapshot = self._copy_snapshot(earlier[-1] if earlier else self._initial_snapshot)
        for scheduler, state in zip(self.schedulers, snapshot.schedulers, strict=True):
            scheduler.load_state_dict(state)
        for (_, group), options in zip(self._groups, snapshot.groups, strict=True):
            for name in self._select_hyperparameters(group).keys() - options.keys():
                del group[name]
            for name in options:
                if (id(group), name) not in self.optimizer_keys:
                    group[name] = options[name]
        self._step, self._edited_keys = snapshot.step, set()


def _get_rate(group: Mapping[str, Any]) -> float:
    """Some optimizers have none."""
    return float(group.get("lr") or 0)


def _list_group_ids(schedulers: Iterable[LRScheduler]) -> list[int]:
    return [id(group) for item in schedulers for group in item.optimizer.param_groups]


def _list_members(scheduler: LRScheduler) -> list[LRScheduler]:
    children = getattr(scheduler, "_schedulers", ())
    return [scheduler, *(member for child in children for member in _list_members(child))]


def _holds_scheduler(objects: Sequence[object], scheduler: LRScheduler) -> bool:
    """Return whether `scheduler` is among `objects`, or is a member of a wrapper among them."""
    items, visited_ids = list(objects), set()
    for item in items:
        if item is scheduler:
            return True
        if id(item) not in visited_ids and hasattr(item, "state_dict"):
            visited_ids.add(id(item))
            for value in getattr(item, "__dict__", {}).values():
                members = value.values() if isinstance(value, dict) else value
                items += members if isinstance(value, dict | list | tuple) else [value]
    return False


def _encode_options(kind: OptimizerKind, group: Mapping[str, Any]) -> dict[str, Any]:
    """Return comparable copies. Other keys than those of `select_options` become bytes."""
    options = select_options(kind, group)
    if kind == "worker":
        options = {name: item for name, item in group.items() if type(item) in (bool, int, float)}
        options.pop("initial_lr", None)
    for name in group.keys() - options.keys() - set(_UNSAVED_KEYS):
        with contextlib.suppress(TypeError):  # Such as a function.
            options[name] = encode_value(group[name], name)
    return options


def _decode_option(value: Any) -> Any:
    if isinstance(value, bytes):
        return decode_value(value)
    return tuple(value) if isinstance(value, list) else value
