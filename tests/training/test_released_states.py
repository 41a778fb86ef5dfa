"""The worker states of commit db24485, which saved variables by their names, still resume."""

import runpy
from pathlib import Path

import msgspec
import pytest

from ltps.exchange.assignment import WorkerState
from tests.training.test_script_effects import RecordingClient

pytestmark = pytest.mark.usefixtures("frozen_heap")

DIRECTORY = Path(__file__).parent / "released_states"


def train_steps(saved_state, faults):
    client = RecordingClient(faults, saved_state=saved_state)
    steps = client.run_script(lambda: runpy.run_path(str(DIRECTORY / "train.py"), None, "__main__"))
    assert client.list_warnings() == []
    return [(steps[i].gradient.dense_values.tolist(), steps[i].groups) for i in range(7, 15)]


@pytest.mark.parametrize("faults", [{}, {9: "preemption"}])
@pytest.mark.parametrize("name", ["checkpoint", "preemption"])
def test_released_state_resumes_exactly(name, faults):
    state = msgspec.msgpack.decode((DIRECTORY / f"{name}.msgpack").read_bytes(), type=WorkerState)
    assert train_steps(state, faults) == train_steps(None, {})
