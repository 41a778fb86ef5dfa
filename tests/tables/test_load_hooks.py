import pytest
import torch
from torch import nn

from ltps.config.schema import JobSection
from ltps.tensors.model import ModelSpec
from ltps.torch.model.initial_values import collect_initial_values


def scale_weight(module, state_dict, prefix, *_):
    state_dict[f"{prefix}weight"] = 2 * state_dict[f"{prefix}weight"]


def clear_first_row(module, _):
    module.weight.data[0] = 0


def drop_obsolete_key(module, state_dict, prefix, *_):
    state_dict.pop(f"{prefix}obsolete", None)


def check_warm_start(table):
    job = JobSection(script="train.py", initial_state="model.safetensors")
    return collect_initial_values(nn.Sequential(table, nn.BatchNorm1d(2)), ModelSpec((), ()), job)


@pytest.mark.parametrize("device", ["cpu", "meta"])
@pytest.mark.parametrize(("phase", "hook"), [("pre", scale_weight), ("post", clear_first_row)])
def test_hook_that_converts_values_is_refused(device, phase, hook):
    table = nn.Embedding(5, 2, device=device)
    getattr(table, f"register_load_state_dict_{phase}_hook")(hook)
    with pytest.raises(ValueError, match="load_state_dict hooks of '0'"):
        check_warm_start(table)


def test_hook_without_an_effect_is_accepted_and_changes_nothing():
    table = nn.Embedding.from_pretrained(torch.ones(5, 2))
    table.register_load_state_dict_pre_hook(drop_obsolete_key)
    assert check_warm_start(table) == {}
    assert table.weight.equal(torch.ones(5, 2))
