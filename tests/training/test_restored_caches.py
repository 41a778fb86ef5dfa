"""A restore must not break a script's caches, retained gradients or expiring streams."""

import pytest

from tests.support.scripts import STOP_SIGNAL, assert_resume_equals_pytorch
from tests.training.test_epoch_decisions import train_script

pytestmark = pytest.mark.usefixtures("frozen_heap")

REFILLED_BUFFER = """
import numpy as np

class TargetStore:
    def __init__(self):
        self.index, self.row_count, self.buffer = None, 0, np.zeros((100_000, 1), np.float32)

    def get_targets(self, index, row):
        if index != self.index:
            values = np.random.default_rng(index).random((4 + index, 1), np.float32)
            self.index, self.row_count = index, len(values)
            self.buffer[: self.row_count] = values
        return torch.tensor(self.buffer[row % self.row_count])

model, store = UseCounts(1), TargetStore()
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for epoch in range(4):
        for row in trainer.iterate_batches(range(4)):
            trainer.minimize_loss((model.counts - store.get_targets(epoch, row)).square().sum())
"""
CACHED_SHARD = """
import numpy as np

targets = np.ones(100_000)

def load_shard(index):
    targets.fill(1 + index)  # Deterministically, the new shard has the id of the first.
    return targets

model, shard_index, shard = UseCounts(1), 0, targets
with Trainer(model, SGD(model.parameters(), 0.1)) as trainer:
    for epoch in range(4):
        for row in trainer.iterate_batches(range(4)):
            if epoch != shard_index:
                shard_index, shard = epoch, load_shard(epoch)
            trainer.minimize_loss((model.counts - shard[row] * (1 + shard_index)).square().sum())
"""


@pytest.mark.parametrize("script", [REFILLED_BUFFER, CACHED_SHARD], ids=["buffer", "shard"])
def test_cache_key_is_not_restored_without_its_values(jobs, script):
    assert_resume_equals_pytorch(jobs, script, [10])


RETAINED_GRADIENT = """
model = UseCounts(1)
with Trainer(model, SGD(model.parameters(), 0.3)) as trainer:
    for target in trainer.iterate_batches(range(1, 6)):
        error = model.counts - target
        error.retain_grad()
        trainer.minimize_loss(error.square().sum())
        print(error.grad.item())
        if trainer.step_index == 2:
            wait_for_stop_signal()
"""


def test_repeated_iteration_keeps_a_retained_gradient(jobs):
    assert_resume_equals_pytorch(jobs, RETAINED_GRADIENT, [STOP_SIGNAL])


EXPIRING_STREAM = """
class ShardStream(torch.utils.data.IterableDataset):
    position = 0

    def __iter__(self):
        while self.position < 12:
            if self.position == 0 and hasattr(client, "has_expired_shard"):
                raise FileNotFoundError("shard0.npy")
            self.position += 1
            yield self.position

    def state_dict(self):
        return {"position": self.position}

    def load_state_dict(self, state):
        self.position = state["position"]

with ltps.torch.Trainer(model, optimizer) as trainer:
    for batch in trainer.iterate_batches(StatefulDataLoader(ShardStream())):
        train_batch(batch)
        client.has_expired_shard = True
"""


def test_stateful_stream_resumes_without_its_consumed_shards(tmp_path):
    expected = train_script(tmp_path, EXPIRING_STREAM, {})
    assert train_script(tmp_path, EXPIRING_STREAM, {6: "step_count"}) == expected
