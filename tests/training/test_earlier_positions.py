"""Worker states that earlier releases saved, by scripts/save_positions.py, continue exactly."""

import dataclasses
import lzma
from pathlib import Path

import msgspec
import pytest

from ltps.config.loading import ConfigError
from ltps.exchange.assignment import WorkerState
from tests.training.scripted_client import ScriptedClient
from tests.training.scripts.save_positions import CASES, SAVED_STEP, run_case, run_function

pytestmark = [
    pytest.mark.usefixtures("frozen_heap"),
    pytest.mark.parametrize("release", ["0.3", "0.4"]),
]


def read_state(release, name):
    data = (Path(__file__).parent / "positions" / f"{release}.msgpack.xz").read_bytes()
    return msgspec.msgpack.decode(lzma.decompress(data), type=dict[str, WorkerState])[name]


@pytest.mark.parametrize("name", CASES)
def test_saved_position_continues_also_over_a_second_restore(release, name):
    client = ScriptedClient({SAVED_STEP + 1: "preemption"}, saved_state=read_state(release, name))
    case = CASES[name]
    expected = case.run_plain_pytorch() if case else run_function(ScriptedClient({})).values()
    assert run_case(client, case) == dict(list(enumerate(expected))[SAVED_STEP:])


def test_saved_position_refuses_other_data(release):
    with pytest.raises(ConfigError, match="load_batch now returns another batch"):
        run_function(ScriptedClient({}, saved_state=read_state(release, "function")), offset=1)
    case = dataclasses.replace(CASES["own_generator"], loader="weighted")
    with pytest.raises(ConfigError, match="the loader now yields other batches"):
        run_case(ScriptedClient({}, saved_state=read_state(release, "own_generator")), case)
