import msgspec
import pytest
from msgspec.structs import replace

from ltps.tensors.model import ModelSpec, describe_model_difference
from tests.storage.builders import MODEL


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"initializer": None}, None),
        ({"shape": (2,)}, "parameter 'scale' has shape (2,), expected ()"),
        ({"name": "gain"}, "parameter 'gain' is unexpected; parameter 'scale' is missing"),
        ({"group_index": 3}, "parameter 'scale' has optimizer sgd, expected adamw"),
        ({"group_index": None}, "parameter 'scale' has optimizer none (frozen), expected adamw"),
        ({"is_table": True}, "parameter 'scale' has storage sparse table, expected dense"),
    ],
)
def test_difference_names_the_parameter(changes, expected):
    parameters = (replace(MODEL.parameters[0], **changes), *MODEL.parameters[1:])
    assert describe_model_difference(MODEL, replace(MODEL, parameters=parameters)) == expected


def test_reordered_parameters_differ():
    reordered = replace(MODEL, parameters=MODEL.parameters[::-1])
    assert "order differs" in describe_model_difference(MODEL, reordered)


def test_hyperparameters_may_change_after_a_checkpoint():
    saved = msgspec.json.decode(msgspec.json.encode(MODEL), type=ModelSpec)
    saved.groups[0].options["lr"] = 123.0
    assert describe_model_difference(saved, MODEL) is None
