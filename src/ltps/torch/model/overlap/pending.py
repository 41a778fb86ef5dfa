"""Waits for each dense parameter's new values at its first use (journal/worker-tiles.md).

A pending parameter has a class of its own, so any PyTorch function on it waits, in any thread. So
does its access through a module, which may hand it to code that ignores that class.
"""

import functools
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch._dynamo import callback_handler, convert_frame
from torch.autograd.graph import get_gradient_edge
from torch.utils._pytree import tree_leaves

from ltps.torch.model.dense_parameters import has_alias
from ltps.torch.model.remote_table import METADATA_FUNCTIONS, lookup_lock

MIN_MEAN_VALUE_COUNT = 1 << 13
"""Of a model's parameters. A smaller one arrives in less time than its guard takes."""
_GRADIENT = vars(torch._C.TensorBase)["grad"]
_VALUE_FREE_FUNCTIONS = METADATA_FUNCTIONS | {_GRADIENT.__get__, _GRADIENT.__set__}
_GET_ATTRIBUTE, _NAMED_MEMBERS = nn.Module.__getattr__, nn.Module._named_members

_owners: dict[int, "PendingParameters"] = {}
"""By the id of each pending parameter."""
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
        self._eager_names: set[str] | None = None
        """Those that no guard saw in the probe: a first step, with guards but current values."""
        self._is_deferring = False
        value_count = sum(map(Tensor.numel, parameters.values()))
        self._is_large = value_count >= MIN_MEAN_VALUE_COUNT * len(parameters)

    @property
    def is_probing(self) -> bool:
        return self._eager_names is None

    @property
    def is_enabled(self) -> bool:
        """Compiled code reads parameters without a function call or an attribute access."""
        return self._is_large and not (_has_compiled or convert_frame.FRAME_COUNTER)

    def defer_values(self) -> None:
        """Guard each parameter that the script can read in no other way, and wait for the rest."""
        _install_guards()
        with lookup_lock, torch.inference_mode(False):
            self._is_deferring = True
            self._names = {
                id(parameter): name
                for name, parameter in self._parameters.items()
                if name not in (self._eager_names or ()) and _is_guardable(parameter)
            }
            deferred = set() if self.is_probing else set(self._names.values())
            self._receive_values([name for name in self._parameters if name not in deferred])
            for key, name in self._names.items():
                self._parameters[name].__class__, _owners[key] = _PendingParameter, self
        if len(deferred) < len(self._parameters):
            self._check_values()

    def wait_for_parameter(self, parameter: Tensor) -> None:
        with lookup_lock:
            if name := self._names.get(id(parameter)):
                if not self._release_parameters([name]):
                    self.end_deferral()
                self._check_values()

    def wait_for_all(self) -> None:
        if self.end_deferral():
            self._check_values()

    def end_deferral(self, has_trained: bool = False) -> bool:
        """Receive all values without `check_values`, and return whether any were guarded.

        `has_trained` means that the script has computed a gradient since `defer_values`.
        """
        with lookup_lock:
            if names := list(self._names.values()):
                self._release_parameters(names)
            if self._is_deferring and has_trained and self.is_probing:
                self._eager_names = set(names)
            self._is_deferring = False
        return bool(names)

    def _release_parameters(self, names: list[str]) -> bool:
        has_pending_values = self.is_probing or self._receive_values(names)
        for parameter in (self._parameters[name] for name in names):
            parameter.__class__ = nn.Parameter
            del self._names[id(parameter)], _owners[id(parameter)]
        return has_pending_values


def _is_guardable(parameter: Tensor) -> bool:
    """A TorchScript module or a live autograd graph is a further user of the tensor."""
    if type(parameter) is not nn.Parameter or has_alias(parameter):
        return False
    # While the gradient's accumulator exists, it is one user, whichever graphs refer to it.
    accumulators = [get_gradient_edge(parameter).node] if parameter.requires_grad else []
    return parameter._use_count() <= 1 + len(accumulators)  # type: ignore[attr-defined]


def _wait_for_value(parameter: Tensor) -> Tensor:
    if owner := _owners.get(id(parameter)):
        owner.wait_for_parameter(parameter)
    else:  # Another thread has waited, or the script has called `type(parameter)(...)`.
        parameter.__class__ = nn.Parameter
    return parameter


def _wait_for_all_values() -> None:
    for owner in set(_owners.values()):
        owner.wait_for_all()


def _get_attribute(module: nn.Module, name: str) -> Any:
    value = _GET_ATTRIBUTE(module, name)
    return _wait_for_value(value) if type(value) is _PendingParameter else value


def _generate_members(module: nn.Module, *args: Any, **kwargs: Any) -> Iterator[tuple[str, Any]]:
    for name, value in _NAMED_MEMBERS(module, *args, **kwargs):
        if _owners and (owner := _owners.get(id(value))) and not owner.is_probing:
            owner.wait_for_parameter(value)
        yield name, value


def _install_guards() -> None:
    if nn.Module.__getattr__ is not _get_attribute:
        _set_module_methods(_get_attribute, _generate_members)
    if _remove_guards not in callback_handler.start_callbacks:  # A reset of Dynamo clears them.
        callback_handler.register_start_callback(_remove_guards)
    _register_fork_handler()


def _remove_guards(*_: object) -> None:
    """Precedes each compilation."""
    global _has_compiled
    _has_compiled = True
    _wait_for_all_values()
    _set_module_methods(_GET_ATTRIBUTE, _NAMED_MEMBERS)


def _set_module_methods(get_attribute: Any, named_members: Any) -> None:
    nn.Module.__getattr__ = get_attribute  # type: ignore[method-assign]
    nn.Module._named_members = named_members  # type: ignore[method-assign]


@functools.cache
def _register_fork_handler() -> None:
    """A child process, such as a loader's, has no connection on which values could arrive."""
    os.register_at_fork(before=_wait_for_all_values)
