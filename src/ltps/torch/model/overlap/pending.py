"""Waits for each dense parameter's new values at its first use (journal/worker-tiles.md).

A parameter is pending only while the script has no reference to it, and it waits when a module or
an optimizer hands one out. It also has a class of its own, for code that copies a module's state.
"""

import contextlib
import functools
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch._dynamo import callback_handler, convert_frame
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves

from ltps.torch.model.overlap.references import ReferenceCounter
from ltps.torch.model.remote_table import METADATA_FUNCTIONS, lookup_lock

MIN_MEAN_VALUE_COUNT = 1 << 13
"""Of a model's parameters. A smaller one arrives in less time than its guard takes."""
_GRADIENT = vars(torch._C.TensorBase)["grad"]
_VALUE_FREE_FUNCTIONS = METADATA_FUNCTIONS | {_GRADIENT.__get__, _GRADIENT.__set__}
_GET_ATTRIBUTE = nn.Module.__getattr__

_owners: dict[int, "PendingParameters"] = {}
"""By the id of each pending parameter."""
_exempt_thread_ids: set[int] = set()
"""Of the threads in a function, such as `zero_grad`, that neither reads nor keeps a parameter."""
_replaced_attributes: dict[tuple[type, str], Any] = {}
_has_compiled = False


class _PendingParameter(nn.Parameter):
    @classmethod
    def __torch_function__(
        cls, function: Any, types: Any, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        if function not in _VALUE_FREE_FUNCTIONS:
            parameters = [item for item in tree_leaves((args, kwargs)) if type(item) is cls]
            for parameter in parameters:
                _wait_for_value(parameter)
            if not parameters:  # It is in a container that `tree_leaves` does not know.
                _wait_for_all_values()
            return function(*args, **kwargs or {})
        with torch._C.DisableTorchFunctionSubclass():
            return function(*args, **kwargs or {})

    def __deepcopy__(self, memo: dict[int, Any]) -> Any:
        return _wait_for_value(self).__deepcopy__(memo)


class _GuardedList(list[Tensor]):
    """The "params" of an optimizer's group."""

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (list(self),)

    def __radd__(self, other: list[Tensor]) -> list[Tensor]:
        return other + list(self)


def _guard_list_method(name: str) -> Callable[..., Any]:
    def call_method(self: _GuardedList, *arguments: Any) -> Any:
        _wait_for_values(list.__iter__(self))
        return getattr(list, name)(self, *arguments)

    return call_method


for _name in ("getitem", "iter", "reversed", "add", "mul", "rmul"):
    setattr(_GuardedList, f"__{_name}__", _guard_list_method(f"__{_name}__"))
for _name in ("copy", "pop"):
    setattr(_GuardedList, _name, _guard_list_method(_name))


class PendingParameters:
    def __init__(
        self,
        parameters: Mapping[str, Tensor],
        receive_values: Callable[[list[str]], bool],
        check_values: Callable[[], None],
    ) -> None:
        """Guard `parameters` from each `defer_values` to their first use.

        `receive_values(names)` blocks until those are current, and returns whether others are not.
        `check_values` precedes the script's use of values for which it has waited.
        """
        self._parameters = parameters
        self._receive_values = receive_values
        self._check_values = check_values
        self._names: dict[int, str] = {}
        """Of the pending parameters, by id."""
        self._references: ReferenceCounter | None = None

    def allow_deferral(
        self, trainer: object, model: nn.Module, optimizers: Iterable[Optimizer]
    ) -> None:
        value_count = sum(map(Tensor.numel, self._parameters.values()))
        if value_count >= MIN_MEAN_VALUE_COUNT * len(self._parameters) > 0:
            groups = [group for item in optimizers for group in item.param_groups]
            for group in groups:
                group["params"] = _GuardedList(group["params"])
            self._references = ReferenceCounter(trainer, model, [item["params"] for item in groups])

    @property
    def can_defer(self) -> bool:
        """Compiled code reads parameters without a function call or an attribute access."""
        return self._references is not None and not (_has_compiled or convert_frame.FRAME_COUNTER)

    def defer_values(self) -> None:
        """Guard each parameter that the script can read in no other way, and wait for the rest."""
        assert self._references
        _install_guards()
        with lookup_lock, torch.inference_mode(False):
            # The guards come first, or another thread could take a reference after the count.
            self._guard_parameters()
            with torch._C.DisableTorchFunction():
                exposed = self._references.find_exposed_names(self._parameters)
            exposed |= self._parameters.keys() - self._names.values()
            self._release_parameters([name for name in self._parameters if name in exposed])
        if exposed:
            self._check_values()

    def _guard_parameters(self) -> None:
        for name, parameter in self._parameters.items():
            if type(parameter) is nn.Parameter:
                self._names[id(parameter)], _owners[id(parameter)] = name, self
                parameter.__class__ = _PendingParameter

    def wait_for_parameter(self, parameter: Tensor) -> None:
        with lookup_lock:
            if name := self._names.get(id(parameter)):
                if not self._release_parameters([name]):
                    self.end_deferral()
                self._check_values()

    def wait_for_all(self) -> None:
        if self.end_deferral():
            self._check_values()

    def end_deferral(self) -> bool:
        """Receive all values without `check_values`, and return whether any were guarded."""
        with lookup_lock:
            if names := list(self._names.values()):
                self._release_parameters(names)
        return bool(names)

    def _release_parameters(self, names: list[str]) -> bool:
        has_pending_values = self._receive_values(names)
        for parameter in (self._parameters[name] for name in names):
            if id(parameter) in self._names:
                parameter.__class__ = nn.Parameter
                del self._names[id(parameter)], _owners[id(parameter)]
        return has_pending_values


def _wait_for_value(parameter: Tensor) -> Tensor:
    if owner := _owners.get(id(parameter)):
        owner.wait_for_parameter(parameter)
    else:  # Another thread has waited, or the script has called `type(parameter)(...)`.
        parameter.__class__ = nn.Parameter
    return parameter


def _wait_for_values(items: Iterable[Any]) -> None:
    if _owners and threading.get_ident() not in _exempt_thread_ids:
        for parameter in [item for item in items if type(item) is _PendingParameter]:
            _wait_for_value(parameter)


def _wait_for_all_values() -> None:
    for owner in set(_owners.values()):
        owner.wait_for_all()


def _get_attribute(module: nn.Module, name: str) -> Any:
    value = _GET_ATTRIBUTE(module, name)
    return _wait_for_value(value) if type(value) is _PendingParameter else value


class _GuardedRegistry:
    """The descriptor of `Module._parameters`, through which `parameters()` and others read."""

    def __get__(self, module: nn.Module | None, cls: type) -> Any:
        if (registry := vars(module).get("_parameters") if module is not None else None) is None:
            raise AttributeError("_parameters")
        if isinstance(registry, dict):
            _wait_for_values(registry.values())
        return registry

    def __set__(self, module: nn.Module, registry: Any) -> None:
        vars(module)["_parameters"] = registry

    def __delete__(self, module: nn.Module) -> None:
        del vars(module)["_parameters"]


@contextlib.contextmanager
def _skip_waits() -> Iterator[None]:
    _exempt_thread_ids.add(threading.get_ident())
    try:
        yield
    finally:
        _exempt_thread_ids.discard(threading.get_ident())


def get_state_entries(model: nn.Module) -> dict[str, Any]:
    """Return `model.state_dict(keep_vars=True)`, for a caller that reads no parameter."""
    is_exempt = _owners and not any(map(_has_custom_state_dict, model.modules()))
    with _skip_waits() if is_exempt else contextlib.nullcontext():
        return model.state_dict(keep_vars=True)


def _has_custom_state_dict(module: nn.Module) -> bool:
    methods = module.state_dict, module._save_to_state_dict, module.get_extra_state
    functions = *methods, *module._state_dict_pre_hooks.values(), *module._state_dict_hooks.values()
    packages = (str(getattr(item, "__module__", "")) for item in functions)
    return not all(package.startswith(("torch.nn.", "ltps.")) for package in packages)


def _install_guards() -> None:
    if not _replaced_attributes:
        guards: dict[tuple[type, str], Any] = {
            (nn.Module, "__getattr__"): _get_attribute,
            (nn.Module, "_parameters"): _GuardedRegistry(),
            (nn.Module, "zero_grad"): _skip_waits()(nn.Module.zero_grad),
            (Optimizer, "zero_grad"): _skip_waits()(Optimizer.zero_grad),
        }
        for (cls, name), guard in guards.items():
            _replaced_attributes[cls, name] = vars(cls).get(name)
            setattr(cls, name, guard)
    if _remove_guards not in callback_handler.start_callbacks:  # A reset of Dynamo clears them.
        callback_handler.register_start_callback(_remove_guards)
    _register_fork_handler()


def _remove_guards(*_: object) -> None:
    """Precedes each compilation."""
    global _has_compiled
    _has_compiled = True
    _wait_for_all_values()
    while _replaced_attributes:
        (cls, name), original = _replaced_attributes.popitem()
        if original is None:
            delattr(cls, name)
        else:
            setattr(cls, name, original)


@functools.cache
def _register_fork_handler() -> None:
    """A child process, such as a loader's, has no connection on which values could arrive."""
    os.register_at_fork(before=_wait_for_all_values)
