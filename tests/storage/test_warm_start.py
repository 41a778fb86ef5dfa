import json

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch
from msgspec.structs import replace

from ltps.checkpoint.export import find_newest_checkpoint
from ltps.tensors.initializers import InitialStateError
from ltps.tensors.model import ParameterSpec
from tests.storage.builders import (
    ID_POOL,
    MODEL,
    NORMAL,
    create_dynamic_model,
    create_states,
    gather_parameters,
    save_checkpoint,
    train_states,
)
from tests.storage.test_export import FORMAT_1_DIRECTORY
from tests.storage.warm_starts import start_warm

UNINITIALIZED = {"initializer": None, "is_meta": True}


def change_model(changes, added=(), model=MODEL):
    """`changes` maps a parameter's name to its new fields, or to None to remove it."""
    parameters = [
        replace(parameter, **fields)
        for parameter in model.parameters
        if (fields := changes.get(parameter.name, {})) is not None
    ]
    return replace(model, parameters=(*added, *parameters))


@pytest.fixture
def state_dict():
    return {parameter.name: torch.randn(parameter.shape) for parameter in MODEL.parameters}


@pytest.fixture
def load_state(tmp_path):
    def save_and_load(tensors, *arguments, **options):
        safetensors.torch.save_file(tensors, tmp_path / "model")
        return start_warm(*arguments, **options, initial_state=tmp_path / "model")

    return save_and_load


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float32, torch.float64])
def test_state_file_is_loaded_by_name_or_alias(load_state, state_dict, dtype):
    saved = {name: tensor.to(dtype) for name, tensor in state_dict.items()}
    expected = {name: tensor.float().numpy() for name, tensor in saved.items()}
    saved["decoder._orig_mod.weight"] = saved.pop("encoder.weight")
    saved["mask"] = torch.ones(3, dtype=torch.bool)
    states, buffers, _ = load_state(saved, buffers={"mask": np.zeros(3, np.bool_)})
    np.testing.assert_equal(gather_parameters(states), expected)
    assert buffers["mask"].all()


def test_last_key_of_a_shared_parameter_wins_as_in_load_state_dict(load_state, state_dict):
    state_dict["decoder.weight"] = torch.randn(13, 21)
    layer = torch.nn.Linear(21, 13, bias=False)
    torch.nn.ModuleDict({"encoder": layer, "decoder": layer}).load_state_dict(state_dict, False)
    actual = gather_parameters(load_state(state_dict)[0])["encoder.weight"]
    np.testing.assert_equal(actual, layer.weight.detach().numpy())


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"bias": None, "module.bias": torch.ones(130)}, r"missing \(found 'module.bias'\)"),
        ({"bias": torch.ones(131)}, r"'bias' has shape \(131,\), expected \(130,\)"),
        ({"bias": torch.ones(129)}, "new rows need an entry in `initializers`"),
        ({"bias": torch.ones(130, dtype=torch.int32)}, "'bias' has dtype I32"),
        ({"bias": torch.full((130,), torch.nan)}, "'bias' has non-finite"),
        ({"items.weight": torch.ones(41, 2)}, "only its first dimension may grow"),
        ({"items.weight": None, "item.weight": torch.ones(41, 3)}, "no entry 'item.weight'"),
        ({"items.ids": torch.arange(41)}, "no entry 'items.ids'"),
        ({"mean": None}, "buffer 'mean' is missing"),
        ({"mean": torch.ones(3)}, r"buffer 'mean' has shape \(3,\), expected \(2,\)"),
        ({"roads.weight": torch.ones(2, 5)}, "needs the int64 vector 'roads.ids'"),
        ({"roads.weight": torch.ones(2, 5), "roads.ids": torch.tensor([4, 4])}, "duplicate ids"),
    ],
)
def test_mismatching_state_file_is_refused_by_name(load_state, state_dict, changes, message):
    tensors = state_dict | {"mean": torch.ones(2)} | changes
    tensors = {name: tensor for name, tensor in tensors.items() if tensor is not None}
    model = change_model({"bias": UNINITIALIZED}, model=create_dynamic_model())
    with pytest.raises(InitialStateError, match=message):
        load_state(tensors, model, buffers={"mean": np.zeros(2)})


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("absent", "no host has this path"),
        ("pickled", "not a safetensors file"),
        ("truncated", "size is"),
        ("empty", "a directory must contain"),
        ("config.json", "not the JSON index"),
        ("index.json", ".*deleted: No such file"),
    ],
)
def test_unreadable_state_file_is_refused_with_the_cause(tmp_path, state_dict, name, message):
    torch.save(state_dict, tmp_path / "pickled")
    (tmp_path / "truncated").write_bytes(safetensors.torch.save(state_dict)[:-1])
    (tmp_path / "empty").mkdir()
    (tmp_path / "config.json").write_text("{}")
    (tmp_path / "index.json").write_text('{"weight_map": {"bias": "deleted"}}')
    with pytest.raises(InitialStateError, match=f"job.initial_state .*{name}: {message}"):
        start_warm(initial_state=tmp_path / name)


@pytest.mark.parametrize("name", ["", "model.safetensors.index.json"])
def test_sharded_state_dict_is_loaded(tmp_path, state_dict, name):
    weight_map = {key: f"model-{index}.safetensors" for index, key in enumerate(state_dict)}
    for key, file_name in weight_map.items():
        safetensors.torch.save_file({key: state_dict[key]}, tmp_path / file_name)
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    actual = gather_parameters(start_warm(initial_state=tmp_path / name)[0])
    np.testing.assert_equal(actual, {key: value.numpy() for key, value in state_dict.items()})


def test_state_file_keeps_initial_values_of_new_rows_and_parameters(load_state, state_dict):
    model = change_model({"items.weight": {"shape": (90_000, 3)}}, model=create_dynamic_model())
    state_dict |= {"items.weight": torch.randn(80_000, 3), "encoder.weight": torch.randn(4, 21)}
    state_dict |= {"roads.ids": torch.tensor(ID_POOL[:9]), "roads.weight": torch.randn(9, 5)}
    del state_dict["scale"]
    states, _, message = load_state(state_dict, model)
    expected = gather_parameters(create_states(1, model))
    for name in expected.keys() - {"scale"}:
        expected[name][: len(state_dict[name])] = state_dict[name].numpy()
    np.testing.assert_equal(gather_parameters(states), expected)
    assert message.splitlines()[1:] == [
        "  'scale' is new",
        "  'encoder.weight' grew from 4 to 13 rows",
        "  'items.weight' grew from 80,000 to 90,000 rows",
    ]


@pytest.mark.parametrize(("old_count", "new_count"), [(2, 2), (3, 1), (2, 7)])
def test_checkpoint_continues_exactly_on_any_shard_count(tmp_path, old_count, new_count):
    model = create_dynamic_model(admission_use_count=2, expiry_step_count=9)
    save_checkpoint(tmp_path, train_states(create_states(old_count, model), range(15)), 15)
    states, _, message = start_warm(model, new_count, initial_checkpoint=tmp_path)
    actual = gather_parameters(train_states(states, range(15, 30), first_step=15))
    expected = gather_parameters(train_states(create_states(1, model), range(30)))
    np.testing.assert_equal(actual, expected)
    assert message.endswith("(step 15 of an unfinished job):\n  the model is unchanged")


def test_changed_table_options_are_listed(tmp_path):
    save_checkpoint(tmp_path, create_states(2, create_dynamic_model(expiry_step_count=9)), 3)
    model = create_dynamic_model(expiry_step_count=4, max_row_count=50)
    assert start_warm(model, initial_checkpoint=tmp_path)[2].splitlines()[1:] == [
        "  'roads.weight' changed expiry_step_count from 9 to 4",
        "  'roads.weight' changed max_row_count from None to 50",
    ]


def test_checkpoint_of_a_changed_model_lists_each_difference(tmp_path):
    saved = train_states(create_states(2), range(3))
    saved_buffers = {"kept": np.ones(2), "old": np.ones(2), "resized": np.ones(2)}
    save_checkpoint(tmp_path, saved, 3, safetensors.numpy.save(saved_buffers))
    changes = {
        "scale": None,
        "encoder.weight": {"is_table": True, "group_index": 1},
        "users.weight": {"shape": (9, 67)},
        "bias": {"shape": (140,), "group_index": 0},
    }
    model = change_model(changes, [ParameterSpec("gate", (100,), 0, initializer=NORMAL)])
    buffers = {"kept": np.zeros(2), "new": np.zeros(2), "resized": np.zeros(3)}
    [state], actual_buffers, message = start_warm(model, 1, buffers, initial_checkpoint=tmp_path)
    expected, saved_values = gather_parameters(create_states(1, model)), gather_parameters(saved)
    for name in expected.keys() - {"gate"}:
        expected[name][: len(saved_values[name])] = saved_values[name]
    np.testing.assert_equal(gather_parameters([state]), expected)
    np.testing.assert_equal(actual_buffers, buffers | {"kept": np.ones(2)})
    assert (state.slots[3][0].ravel() > np.float32(0.1)).tolist() == [True] * 5 + [False] * 4
    assert not np.any(state.slots[0]) and not np.any(state.slots[1])
    differences = [line.partition(":")[0].strip() for line in message.splitlines()[1:]]
    assert differences == [
        "'gate' is new",
        "'encoder.weight' changed from dense to sparse table and from adamw to sparse_adam",
        "'users.weight' grew from 5 to 9 rows",
        "'bias' changed from sgd to adamw",
        "'bias' grew from 130 to 140 rows",
        "'scale' was removed",
        "buffer 'new' is new",
        "buffer 'old' was removed",
        "buffer 'resized' changed from shape (2,) to (3,) and starts anew",
    ]


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (change_model({"items.weight": {"shape": (40, 3)}}), "only its first dimension may grow"),
        (change_model({"items.weight": {"shape": (42, 3), **UNINITIALIZED}}), "new rows need"),
        (change_model({"bias": {"name": "offset", **UNINITIALIZED}}), "'offset' is new and on"),
        (replace(MODEL, parameters=(ParameterSpec("other", (1,), 0),)), "none of the model's"),
        (
            change_model(
                {"items.weight": None, "roads.weight": {"name": "items.weight"}},
                model=create_dynamic_model(),
            ),
            "changed from sparse table to dynamic table",
        ),
    ],
)
def test_checkpoint_of_an_incompatible_model_is_refused(tmp_path, model, message):
    save_checkpoint(tmp_path, create_states(2), 3)
    with pytest.raises(InitialStateError, match=message):
        start_warm(model, initial_checkpoint=tmp_path)


def test_corrupt_checkpoint_is_refused(tmp_path):
    save_checkpoint(tmp_path, create_states(2), 3)
    for path in tmp_path.rglob("shard-1.safetensors"):
        path.write_bytes(path.read_bytes()[:-1] + b"x")
    with pytest.raises(InitialStateError, match="no intact replica of part shard-1"):
        start_warm(initial_checkpoint=tmp_path)


def test_format_1_checkpoint_is_an_initial_checkpoint():
    model = find_newest_checkpoint([FORMAT_1_DIRECTORY]).manifest.model
    actual = gather_parameters(start_warm(model, initial_checkpoint=FORMAT_1_DIRECTORY)[0])
    expected = safetensors.numpy.load_file(FORMAT_1_DIRECTORY / "expected_model.safetensors")
    np.testing.assert_equal(actual, {name: expected[name] for name in actual})
