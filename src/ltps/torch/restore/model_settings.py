"""The settings that a script may change in its loop, and that no `state_dict` holds."""

from collections.abc import Mapping
from typing import Any

from torch import nn

from ltps.tensors.model import get_plain_name

_SETTING_NAMES = ("training", "p", "dropout", "momentum", "eps", "negative_slope")


class ModelSettings:
    """`requires_grad`, `training`, and the options of PyTorch's modules, such as a dropout rate."""

    def __init__(self, model: nn.Module) -> None:
        owners: list[tuple[str, Any, str]] = [
            (path, parameter, "requires_grad") for path, parameter in model.named_parameters()
        ]
        for path, module in model.named_modules():
            owners += [
                (path, module, key)
                for key in _SETTING_NAMES
                if isinstance(vars(module).get(key), int | float)
                and (key == "training" or type(module).__module__.startswith("torch.nn."))
            ]
        self._initial_values = {
            get_plain_name(f"{path}.{key}".lstrip(".")): (owner, key, getattr(owner, key))
            for path, owner, key in owners
        }

    def get_changes(self) -> dict[str, Any]:
        return {
            name: value if isinstance(value, bool | None) else float(value)
            for name, (owner, key, initial) in self._initial_values.items()
            if (value := getattr(owner, key)) is not initial
        }

    def load_changes(self, changes: Mapping[str, Any], is_script_edited: bool) -> None:
        """What an edited script has itself changed since the start takes precedence."""
        for name, (owner, key, initial) in self._initial_values.items():
            value, saved = getattr(owner, key), changes.get(name, initial)
            if value != saved and not (is_script_edited and value != initial):
                setattr(owner, key, saved)
