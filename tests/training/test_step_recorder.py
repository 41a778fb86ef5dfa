"""Which steps get a record, and that a successor continues from it as from a checkpoint."""

import runpy
import types

import pytest

from ltps.exchange.assignment import WorkerState
from ltps.torch.restore import step_recorder
from ltps.torch.restore.step_recorder import StepRecorder
from tests.training.scripted_client import ProcessKilled, ScriptedClient
from tests.training.test_epoch_decisions import HEADER

pytestmark = pytest.mark.usefixtures("frozen_heap")


def submit_records(monkeypatch, step_s, cost_s, steps, byte_count=0, required_step=None):
    records, clock = [], types.SimpleNamespace(time=0.0, cpu_time=0.0)
    clock.perf_counter, clock.thread_time = lambda: clock.time, lambda: clock.cpu_time
    monkeypatch.setattr(step_recorder, "time", clock)
    recorder = StepRecorder(records.append)

    def encode_state():
        clock.cpu_time += cost_s
        return WorkerState(step, bytes(byte_count), b"")

    for step in steps:
        recorder.record_step(step, encode_state, step == required_step)
        clock.time += step_s
    return [getattr(record, "step", record) for record in records]


@pytest.mark.parametrize(
    ("step_s", "cost_s", "byte_count", "interval"),
    [(0.5, 0.0015, 0, 1), (10, 0.003, 0, 2), (0.01, 0.002, 0, 32), (0.5, 0.001, 1 << 20, 8)],
)
def test_records_cost_at_most_2_ms_and_1_percent(monkeypatch, step_s, cost_s, byte_count, interval):
    steps = submit_records(monkeypatch, step_s, cost_s, range(5, 100), byte_count, 77)
    assert steps == sorted({5, 6, 7, 77, *(item for item in range(8, 100) if not item % interval)})


def test_large_or_costly_state_is_named(monkeypatch):
    [reason] = submit_records(monkeypatch, 1, 0, [0], 5 << 20)
    assert f"take {5 << 20} bytes" in reason
    *steps, reason = submit_records(monkeypatch, 0.01, 0.02, range(300))
    assert steps == [0, 1, 2, 256] and "20 ms, so the script makes one only every 256" in reason


class RewindingClient(ScriptedClient):
    """Replaces the process at step 6 by one that has the record of step 5."""

    has_killed_process = False

    def begin_step(self, allows_pending_dense=False):
        if self._step == 6 and not self.has_killed_process:
            self.has_killed_process, self.saved_state = True, self.records.get(5)
            self._restore_checkpoint()
            self.saved_state = None
            raise ProcessKilled
        return super().begin_step()


LOOP = """
{setup}
with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(DataLoader(range(9), shuffle=True)):
        logits = torch.rand(100_000)
        train_batch(batch, logits[0], {value})
        {update}
"""


def train_loop(tmp_path, monkeypatch, client_type, setup, value, update):
    monkeypatch.setattr(StepRecorder, "get_interval", lambda _: 1)
    client, path = client_type({}), tmp_path / "train.py"
    path.write_text(HEADER + LOOP.format(setup=setup, value=value, update=update))
    client.run_script(lambda: runpy.run_path(str(path), {"client": client}))
    return client


@pytest.mark.parametrize(
    "parts",
    [
        ("hidden = torch.zeros(9000)", "hidden.sum()", "hidden = hidden + torch.rand(9000)"),
        ("model.cache = {}", "model.cache.get(0, logits).sum()", "model.cache[0] = logits + 1"),
        (
            "ids = None",
            "ids.sum() if trainer.step_index else 0",
            "ids = np.full(9000, batch.item())",
        ),
        ("seen = np.zeros(50_000)", "seen.sum()", "seen[1] += trainer.step_index == 4"),
    ],
    ids=["carried_tensor", "attribute", "new_array", "change_outside_the_sample"],
)
def test_successor_continues_exactly_without_the_temporaries(tmp_path, monkeypatch, parts):
    expected = train_loop(tmp_path, monkeypatch, ScriptedClient, *parts)
    client = train_loop(tmp_path, monkeypatch, RewindingClient, *parts)
    assert client.steps == expected.steps and (client._generation, client._first_step) == (2, 5)
    assert len(client.records[5].trainer_state) < 500_000


def test_changed_iterator_is_named_instead_of_a_record(tmp_path, monkeypatch):
    parts = "items = iter(range(99))", "next(items)", "pass"
    client = train_loop(tmp_path, monkeypatch, ScriptedClient, *parts)
    assert 5 not in client.records and "cannot hold the script's items" in client.records[None]
