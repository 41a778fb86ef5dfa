"""The state that a worker adds to a checkpoint: buffers, hyperparameter edits and `state`."""

import contextlib
import zlib
from collections.abc import Callable, Iterator, MutableMapping
from typing import Any, Protocol, runtime_checkable

import safetensors.torch
import torch
from torch import Tensor, nn
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_leaves

from ltps.checkpoint.parts import list_changed_buffers
from ltps.exchange.assignment import WorkerState
from ltps.logs.table_events import ModelNotice
from ltps.tensors.model import ModelSpec, get_plain_name
from ltps.torch.model.non_persistent_buffers import NonPersistentBuffers
from ltps.torch.model.overlap.pending import get_state_entries
from ltps.torch.model.schedule import Schedule
from ltps.torch.restore.serialization import (
    decode_value,
    encode_tensors,
    encode_value,
    snapshot_value,
)

MAX_STATE_BYTES = 32 << 20
"""The server of shard 0 holds several states of every worker."""
MAX_SHARED_BYTES = 300 << 20
"""Worker 0's state travels in one reliable message, with the snapshot of the optimizers."""
_MIN_SHARED_BYTES = MAX_STATE_BYTES - (1 << 20)


@runtime_checkable
class Stateful(Protocol):
    def state_dict(self) -> Any: ...

    def load_state_dict(self, state_dict: Any, /) -> Any: ...


UserState = Stateful | MutableMapping[str, Any]


def _omit_keys(state_dict: dict[str, Any], prefixes: tuple[str, ...]) -> dict[str, Any]:
    return {key: value for key, value in state_dict.items() if not key.startswith(prefixes)}


def _are_equal(first: Tensor, second: Tensor) -> bool:
    """Unlike in `Tensor.equal`, NaN equals NaN."""
    first, second = first.cpu(), second.cpu()
    return first.shape == second.shape and bool(
        ((first == second) | (first.isnan() & second.isnan())).all()
    )


class LocalState:
    def __init__(
        self, model: nn.Module, spec: ModelSpec, user_state: UserState | None, schedule: Schedule
    ) -> None:
        self.has_user_state = user_state is not None
        user_state = {} if user_state is None else user_state
        if not isinstance(user_state, Stateful | MutableMapping):
            raise TypeError(
                "`state` must be a dict, or have state_dict() and load_state_dict(); "
                f"got {type(user_state).__name__}"
            )
        self.model = model
        self.input_crc: int | None = None
        """Set by the owner; see `compute_input_crc`."""
        self.emit_notice: Callable[[ModelNotice], None] = lambda notice: None
        self._dense_shapes = {item.shape for item in spec.parameters if not item.is_table} - {()}
        self._optional_buffers = {
            get_plain_name(f"{prefix}.{name}".lstrip(".")): (module, name)
            for prefix, module in model.named_modules(remove_duplicate=False)
            for name, buffer in module._buffers.items()
            if buffer is None and name not in module._non_persistent_buffers_set
        }
        """Those that are registered as None, so that a state may lack them."""
        self._non_persistent = NonPersistentBuffers(model)
        self._has_snapshot = False
        self._schedule = schedule
        self._restored_state: WorkerState | None = None
        self.unloaded_objects: dict[Any, Any] = {}
        """The saved state_dict of each entry of `state` that had no object at the last restore."""
        self._snapshot_buffers: dict[str, Tensor] = {}
        self._substitutions: list[tuple[Tensor, Tensor, Tensor]] | None = None
        """A buffer, its own values, and those of another worker that it holds instead."""
        self._managed_ids = set(
            map(id, (*model.modules(), *schedule.all_optimizers, *schedule.schedulers))
        )
        """Objects that the Trainer restores by other means, even if they are in `state`."""
        if id(user_state) in self._managed_ids:
            user_state = {}
        self._user_state = user_state
        self._declared_names = set() if isinstance(user_state, Stateful) else set(user_state)
        """Keys that survive a restore although a checkpoint of an older script lacks them."""
        self._declared_object_names = set(self._list_object_names())
        self._remote_names = {
            name for parameter in spec.parameters for name in (parameter.name, *parameter.aliases)
        }
        if renamed := self._remote_names - set(
            map(get_plain_name, model.state_dict(keep_vars=True))
        ):
            raise ValueError(f"parameters {sorted(renamed)} are missing from model.state_dict()")

    def exclude_source(self, source: object) -> None:
        """The data position restores a source; its entry in `state` would reopen an ended pass."""
        if source is self._user_state:
            self._user_state = {}
        elif isinstance(source, Stateful) and not isinstance(self._user_state, Stateful):
            self._managed_ids.update(
                id(item) for item in self._user_state.values() if item is source
            )

    def get_schedule(self) -> Schedule:
        return self._schedule

    def list_entry_ids(self) -> set[int]:
        entries = () if isinstance(self._user_state, Stateful) else self._user_state.values()
        return {id(self._user_state), *map(id, entries)}

    def list_addresses(self) -> set[int]:
        """Return those of the storages of parameters, buffers and each entry's `state_dict`."""
        values = self._get_user_values()
        if not isinstance(self._user_state, Stateful):
            values = [values.get(name) for name in self._list_object_names()]
        leaves = tree_leaves((list(get_state_entries(self.model).values()), values))
        tensors = (item for item in leaves if type(item) in (Tensor, nn.Parameter))
        return {item.untyped_storage().data_ptr() for item in tensors if not item.is_sparse} - {0}

    def has_values(self) -> bool:
        """Return whether the script has `state` or buffers, which any iteration may change."""
        return self.has_user_state or bool(self._optional_buffers or self._get_buffers())

    def take_snapshot(
        self,
        step: int,
        get_trainer_values: Callable[[int], dict[str, Any]],
        encode_earlier: Callable[[], Any] | None = None,
    ) -> Callable[[], WorkerState]:
        """Copy the state, and return a function that encodes the copy on any thread.

        `get_trainer_values` gets the bytes that are left. `encode_earlier` is an earlier result
        of `copy_user_values`, which `restore_state` returns as "earlier_state" if it has fit.
        """
        self.restore_own_buffers()
        buffers = {name: value.detach().clone() for name, value in self._get_buffers().items()}
        self._snapshot_buffers, restored = buffers, self._restored_state
        own_values, shared_values = self._split_user_values()
        encode_user_values = snapshot_value(own_values, "state")
        encode_shared = snapshot_value(shared_values, "state") if shared_values else bytes
        edits, object_names = self._schedule.save_edits(), self._list_object_names()
        non_persistent = self._non_persistent.get_adopted_values()
        is_initial, self._has_snapshot = not self._has_snapshot, True

        def encode_state() -> WorkerState:
            values: dict[str, Any] = {
                "non_persistent_buffers": non_persistent,
                "state": encode_user_values(),
                "hyperparameters": edits,
                "object_names": object_names,
            }
            if len(shared := encode_shared()) > MAX_SHARED_BYTES:
                raise ValueError(
                    f"the copies of parameters in `state` take {len(shared)} bytes; the limit is "
                    f"{MAX_SHARED_BYTES}"
                )
            values |= {"shared_crc": zlib.crc32(shared)} if shared else {}
            data = encode_tensors(buffers)
            earlier = encode_earlier and encode_earlier()
            earlier = earlier if earlier and earlier[0] != values["state"] else None
            byte_count = len(data) + len(values["state"]) + (len(earlier[0]) if earlier else 0)
            values["trainer"] = get_trainer_values(MAX_STATE_BYTES - byte_count)
            if is_initial:  # It is encoded at once.
                byte_count = len(data) + len(encode_value(values, "checkpoint"))
                self._non_persistent.add_entries(values, MAX_STATE_BYTES - (1 << 16) - byte_count)
            if earlier:
                byte_count = len(data) + len(encode_value(values, "checkpoint")) + len(earlier[0])
                if byte_count < MAX_STATE_BYTES - (1 << 16):
                    values["trainer"]["earlier_state"] = earlier
            names = list_changed_buffers(data, restored) if restored else ()
            trainer_state = encode_value(values, "checkpoint")
            state = WorkerState(step, data, trainer_state, 0, names, shared_state=shared)
            if (byte_count := len(state.buffers) + len(state.trainer_state)) > MAX_STATE_BYTES:
                raise ValueError(
                    f"buffers and `state` take {byte_count} bytes; the limit is {MAX_STATE_BYTES}. "
                    "Make large constants frozen parameters, or non-persistent buffers that all "
                    "workers build equally. Put a moving average of parameters into `state`."
                )
            return state

        return encode_state

    def restore_state(self, state: WorkerState) -> dict[str, Any]:
        """Load `state`, and return the fields that `get_trainer_values` gave for it."""
        self.restore_buffers(state)
        values = decode_value(state.trainer_state)
        crc, data = values.get("shared_crc"), state.shared_state
        shared = {} if crc is None else decode_value(data) if data else None
        if crc not in (None, zlib.crc32(data)):
            names = list(shared or ())[:3]
            message = (
                f"the entries {names} of `state` differed between the workers, but are too large "
                "to be saved for each; all workers continue with those of worker:0"
            )
            self.emit_notice(ModelNotice(message, is_warning=True, may_harm_model=True))
        self.restore_user_values(values["state"], values.get("object_names"), shared)
        self._schedule.load_edits(values.get("hyperparameters"))
        if "rng" in values:  # Written by release 0.1.
            return values["trainer"] | {"random_states": {"torch": values["rng"].numpy().tobytes()}}
        return values["trainer"]

    def copy_user_values(self) -> Callable[[], tuple[bytes, list[Any]]]:
        """Copy `state`. Return a function that encodes the arguments of `restore_user_values`."""
        encode = snapshot_value(self._split_user_values()[0], "state")
        names = self._list_object_names()
        return lambda: (encode(), names)

    @contextlib.contextmanager
    def substitute_user_values(self, state: WorkerState | None) -> Iterator[None]:
        """Load the script's `state` from `state` for a block, unless that would drop an object."""
        data, names = self.copy_user_values()()
        if state and (values := decode_value(state.trainer_state))["object_names"] == names:
            self.restore_user_values(values["state"], names)
        try:
            yield
        finally:
            self.restore_user_values(data, names)

    def restore_user_values(
        self, data: bytes, object_names: list[Any] | None, shared: dict[Any, Any] | None = None
    ) -> None:
        """Without `shared`, the shared entries keep their values."""
        own_values, shared_values = self._split_user_values()
        if self.unloaded_objects or shared or data != encode_value(own_values, "state"):
            names = self._list_object_names() if object_names is None else object_names
            values, shared = decode_value(data), shared_values if shared is None else shared
            self._load_user_values(shared | values if shared else values, names)

    def _count_parameter_bytes(self, value: Any) -> int:
        """Count the tensors that have the shape of a dense parameter."""
        if isinstance(value, Tensor):
            return value.nbytes if value.shape in self._dense_shapes else 0
        items = value.values() if isinstance(value, dict) else value
        is_container = isinstance(value, dict | list | tuple)
        if not is_container or (not isinstance(value, dict) and value and type(value[0]) is float):
            return 0  # A history of losses grows long.
        return sum(map(self._count_parameter_bytes, items))

    def _split_user_values(self) -> tuple[Any, dict[Any, Any]]:
        """Separate the entries with copies of parameters if they exceed a worker's own state."""
        values = self._get_user_values()
        sizes = {
            name: self._count_parameter_bytes(value)
            for name, value in (values.items() if isinstance(values, dict) else ())
        }
        if sum(sizes.values()) < _MIN_SHARED_BYTES:
            return values, {}
        shared = {name: values[name] for name, size in sizes.items() if size}
        return {name: value for name, value in values.items() if name not in shared}, shared

    @property
    def has_substitute_buffers(self) -> bool:
        return self._substitutions is not None

    def substitute_buffers(self, fetch_buffers: Callable[[], bytes | None]) -> None:
        """Use another worker's buffers, except those that have changed since the last snapshot."""
        self._substitutions, buffers = [], self._get_buffers()
        data = fetch_buffers() if buffers else None
        keys = {get_plain_name(key): key for key in buffers}
        for name, other in (safetensors.torch.load(data) if data else {}).items():
            if (key := keys.get(get_plain_name(name), "")) not in self._snapshot_buffers:
                continue  # This worker has not set an optional buffer.
            buffer, own = buffers[key], self._snapshot_buffers[key]
            if buffer.equal(own) and own.shape == other.shape:
                self._substitutions.append((buffer, own, other))
                buffer.data.copy_(other)

    def restore_own_buffers(self) -> None:
        """Undo `substitute_buffers` for those that the script has not changed since."""
        substitutions, self._substitutions = self._substitutions, None
        for buffer, own, other in substitutions or ():
            if buffer.equal(other):
                buffer.data.copy_(own)

    def has_changed_buffers(self) -> bool:
        """Return whether this worker's own buffers differ from those of the last snapshot."""
        self.restore_own_buffers()
        buffers, earlier = self._get_buffers(), self._snapshot_buffers
        return buffers.keys() != earlier.keys() or any(
            not value.equal(earlier[name]) for name, value in buffers.items()
        )

    def has_other_buffers(self, state: WorkerState | None) -> bool:
        """Compare with `state`, or else with the last snapshot. A substitution is no change."""
        earlier = safetensors.torch.load(state.buffers) if state else self._snapshot_buffers
        expected = {get_plain_name(name): value for name, value in earlier.items()}
        own_values = {
            id(buffer): own
            for buffer, own, other in self._substitutions or ()
            if _are_equal(buffer, other)
        }
        for name, buffer in self._get_buffers().items():
            value = expected.get(get_plain_name(name))
            candidates = buffer, own_values.get(id(buffer), buffer)
            if value is None or not any(_are_equal(item, value) for item in candidates):
                return True
        return False

    def restore_non_finite_buffers(self) -> None:
        """Undo a discarded batch's effect on each buffer to which it added non-finite values."""
        for name, buffer in self._get_buffers().items():
            earlier = self._snapshot_buffers.get(name, buffer)
            if earlier.shape == buffer.shape and (earlier.isfinite() > buffer.isfinite()).any():
                buffer.data.copy_(earlier)

    def restore_buffers(self, state: WorkerState) -> None:
        buffers, self._substitutions = safetensors.torch.load(state.buffers), None
        saved = {get_plain_name(name): value for name, value in buffers.items()}
        for name, (module, attribute) in self._optional_buffers.items():
            if name not in saved or module._buffers[attribute] is None:
                module._buffers[attribute] = saved[name].clone() if name in saved else None
        for name, buffer in self.model.named_buffers():
            shape = saved.get(get_plain_name(name), buffer).shape
            if shape != buffer.shape and self._has_same_inputs(state):  # The script resizes it.
                buffer.data = buffer.new_empty(shape)
        self._load_buffers(buffers, "the checkpoint")
        if not self._non_persistent.is_loaded:
            values = decode_value(state.trainer_state) if state.trainer_state else {}
            is_valid = not state.step or self._has_same_inputs(state)
            self._non_persistent.load_entries(values if is_valid else {})
        self._restored_state = state

    def _has_same_inputs(self, state: WorkerState) -> bool:
        values = decode_value(state.trainer_state)["trainer"] if state.trainer_state else {}
        return values.get("variable_record", {}).get("input_crc") == self.input_crc

    def encode_entries(self) -> dict[Any, bytes]:
        """Return the entries of `state`, except schedulers, which select no data."""
        state, values = self._user_state, self._split_user_values()[0]
        if isinstance(state, LRScheduler) or not isinstance(values, dict):
            return {}
        return {
            name: encode_value(value, "state")
            for name, value in values.items()
            if isinstance(state, Stateful) or not isinstance(state.get(name), LRScheduler)
        }

    def load_entries(self, entries: dict[Any, bytes]) -> None:
        """Load a part of `encode_entries`, and keep the other entries."""
        if entries:
            values = {name: decode_value(data) for name, data in entries.items()}
            self._load_user_values(self._get_user_values() | values, self._list_object_names())

    def _list_missing_objects(self) -> list[Any]:
        """Return the keys of `state` whose saved state_dict has no object to be loaded into."""
        state = self._user_state
        if isinstance(state, Stateful):
            return []
        return [name for name in self.unloaded_objects if not isinstance(state.get(name), Stateful)]

    def _list_object_names(self) -> list[Any]:
        entries = {} if isinstance(self._user_state, Stateful) else self._user_state
        names = [name for name, value in entries.items() if isinstance(value, Stateful)]
        return names + self._list_missing_objects()

    def _get_buffers(self) -> dict[str, Tensor]:
        entries = get_state_entries(self.model)
        buffers = {
            name: value
            for name, value in entries.items()
            if get_plain_name(name) not in self._remote_names
        }
        for name, value in buffers.items():
            if not isinstance(value, Tensor) or value.layout != torch.strided:
                raise TypeError(
                    f"state_dict entry {name!r} is not a dense tensor, so it cannot be exported"
                )
        return buffers

    def _load_buffers(self, buffers: dict[str, Tensor], origin: str) -> None:
        keys = {get_plain_name(key): key for key in self._get_buffers()}
        buffers, names = {get_plain_name(key): value for key, value in buffers.items()}, keys.keys()
        if names != buffers.keys():
            raise ValueError(
                f"{origin} is of a different model: it lacks {sorted(names - buffers.keys())} "
                f"and has the unexpected entries {sorted(buffers.keys() - names)}"
            )
        if buffers:
            # Its metadata has the modules' versions, without which they convert an old format.
            entries = self.model.state_dict(keep_vars=True)
            entries.clear()
            entries.update({keys[name]: buffers[name] for name in names})
            try:
                self.model.load_state_dict(entries, strict=False)
            except RuntimeError as error:
                reason = " ".join(str(error).split())
                raise ValueError(f"{origin} is of a different model: {reason}") from error

    def _list_model_prefixes(self, value: Stateful) -> tuple[str, ...]:
        """Return the key prefixes of the parts of the model within the module `value`."""
        modules = (
            value.named_modules(remove_duplicate=False) if isinstance(value, nn.Module) else ()
        )
        return tuple(f"{name}." for name, module in modules if id(module) in self._managed_ids)

    def _get_state_dict(self, value: Stateful) -> Any:
        if prefixes := self._list_model_prefixes(value):
            return _omit_keys(value.state_dict(), prefixes)
        return value.state_dict()

    def _load_state_dict(self, value: Stateful, state_dict: Any) -> None:
        if isinstance(value, nn.Module) and (prefixes := self._list_model_prefixes(value)):
            missing, unexpected = value.load_state_dict(_omit_keys(state_dict, prefixes), False)
            if keys := [key for key in missing + unexpected if not key.startswith(prefixes)]:
                raise ValueError(f"{type(value).__name__} in `state` differs in the keys {keys}")
        else:
            value.load_state_dict(state_dict)

    def _get_user_values(self) -> Any:
        if isinstance(self._user_state, Stateful):
            return self._get_state_dict(self._user_state)
        return {
            name: self._get_state_dict(value) if isinstance(value, Stateful) else value
            for name, value in self._user_state.items()
            if id(value) not in self._managed_ids
        } | {name: self.unloaded_objects[name] for name in self._list_missing_objects()}

    def _load_user_values(self, values: Any, object_names: list[Any]) -> None:
        state = self._user_state
        if isinstance(state, Stateful):
            self._load_state_dict(state, values)
            return
        self.unloaded_objects = {}
        for name, value in values.items():
            is_object = isinstance(state.get(name), Stateful)
            if name in object_names and not is_object:
                self.unloaded_objects[name] = value
            elif not (is_object and (name in object_names or name in self._declared_object_names)):
                state[name] = value
            elif id(state[name]) not in self._managed_ids:
                self._load_state_dict(state[name], value)
        for name in state.keys() - values.keys() - self._declared_names:
            if id(state[name]) not in self._managed_ids:
                del state[name]
