"""A worker that restarts before its first push of a generation."""

import pytest
import torch

import ltps.torch
from ltps.logs.training_events import BatchesSkipped
from tests.training.scripted_client import ScriptedClient
from tests.training.test_loader_positions import train_samples


def load_batch(partition, step):
    if step >= 4:
        raise StopIteration
    return step


@pytest.mark.parametrize(
    ("source", "step", "expected_batches", "expected_events"),
    [
        (load_batch, 1, [1, 2, 3], [BatchesSkipped(0, 1, 1, 0)]),
        (range(4), 1, [0, 1, 2, 3], []),
        (range(4), 2, [0, 1, 2, 3], []),
    ],
)
def test_every_batch_is_trained_or_counted_as_skipped(
    source, step, expected_batches, expected_events
):
    client, batches = ScriptedClient({}), []
    client._step, client._jump_step, client.get_partition = step, step, lambda step: 0
    client._create_start(is_rejoining=True)

    def train_model():
        model = torch.nn.Linear(1, 1)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
            for batch in trainer.iterate_batches(source):
                batches.append(batch)
                model(torch.ones(1)).backward()
                trainer.step()

    client.run_script(train_model)
    events = [call.args[0] for call in client.events.emit.call_args_list]
    assert batches == expected_batches
    assert [event for event in events if isinstance(event, BatchesSkipped)] == expected_events


def test_outdated_state_of_an_earlier_release_resumes_with_a_warning():
    first = ScriptedClient({2: "checkpoint"})
    first.finish = lambda state, retain_shards: True  # Keeps the state of step 2.
    train_samples(first, lambda: torch.arange(8)[:, None])
    client = ScriptedClient({}, saved_state=first.saved_state)
    client._first_step = client._step = 5
    client._create_start(first.saved_state)
    assert train_samples(client, lambda: torch.arange(8)[:, None]) == [5, 6, 7]
    events = [call.args[0] for call in client.events.emit.call_args_list]
    (notice,) = (event for event in events if getattr(event, "may_harm_model", False))
    assert "worker:0 as of step 2" in notice.message
