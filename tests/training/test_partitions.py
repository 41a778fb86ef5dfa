"""No sample is trained twice because of how a script divides its data among the workers."""

import pytest
import torch

from ltps.config.loading import ConfigError
from tests.support.scripts import write_job
from tests.training.scripted_client import ScriptedClient
from tests.training.test_loader_positions import open_trainer

pytestmark = pytest.mark.usefixtures("frozen_heap")

IDS = torch.arange(2400)
FUNCTIONS = {
    "independent": lambda count, index, step: IDS[600 * index :].split(3)[step],
    "step_strided": lambda count, index, step: IDS.split(12)[step][index::count],
    "step_chunks": lambda count, index, step: IDS.split(12)[step].chunk(count)[index],
    "strided": lambda count, index, step: IDS[index::count].split(12 // count)[step],
    "interleaved": lambda count, index, step: IDS.split(3)[step * count + index],
    "chunks": lambda count, index, step: IDS.chunk(count)[index].split(3)[step],
    "resized_chunks": lambda count, index, step: IDS.chunk(count)[index].split(12 // count)[step],
}


def train_with_counts(name, counts):
    """Train 20 steps with each worker count. Return the trained ids, and whether ltps warned."""
    ids, states, has_warned = [], {0: None}, False
    for launch_index, count in enumerate(counts, 1):
        clients = [
            ScriptedClient({}, index, count, states.get(index, states[0])) for index in range(count)
        ]
        for index, client in enumerate(clients):

            def run_script(count=count, client=client, step_count=20 * launch_index):
                def load_batch(partition, step):
                    if step == step_count:
                        raise StopIteration
                    return FUNCTIONS[name](count, partition, step)

                with open_trainer() as trainer:
                    for batch in trainer.iterate_batches(load_batch):
                        client.next_record = batch.tolist()
                        trainer.step()

            client.get_partition = lambda step, index=index: index
            if index not in states:  # It gets worker 0's state, as that worker's.
                client._start.restored_states.update({0: states[0]} if states[0] else {})
                client._start.restored_states.pop(index, None)
            ids += [item for batch in client.run_script(run_script).values() for item in batch]
            has_warned |= "may_harm_model=True" in str(client.events.emit.call_args_list)
        states = {index: client.saved_state for index, client in enumerate(clients)}
    return ids, has_warned


@pytest.mark.parametrize("counts", [(4, 2), (2, 3)])
@pytest.mark.parametrize("name", ["independent", "step_strided", "step_chunks", "strided"])
def test_function_whose_steps_keep_their_samples_continues_with_another_worker_count(name, counts):
    ids, has_warned = train_with_counts(name, counts)
    assert len(set(ids)) == len(ids) == (60 * sum(counts) if name == "independent" else 480)
    assert not has_warned


@pytest.mark.parametrize("counts", [(4, 2), (2, 3)])
@pytest.mark.parametrize("name", ["interleaved", "chunks", "resized_chunks"])
def test_function_that_moves_samples_to_other_steps_refuses_another_worker_count(name, counts):
    with pytest.raises(ConfigError, match=rf"Resume with cluster\.worker_count={counts[0]}"):
        train_with_counts(name, counts)


def test_single_worker_that_may_have_taken_over_other_partitions_warns():
    assert train_with_counts("chunks", (2, 1))[1]


SCRIPT = """
torch.manual_seed(0)
model = nn.Linear(4, 1)
shared = torch.rand(24, 4)
with Trainer(model, SGD(model.parameters())) as trainer:
    own = shared + trainer.worker_index
    for batch in trainer.iterate_batches({source}):
        trainer.minimize_loss(model({features}).square().mean())
"""


@pytest.mark.parametrize(
    ("source", "features", "is_identical"),
    [
        ("data.DataLoader(shared, 4, shuffle=True)", "batch", True),
        ("lambda partition, step: shared.split(4)[step]", "batch", True),
        ("torch.arange(24).split(4)", "shared[batch]", True),
        ("torch.arange(24).split(4)", "own[batch]", False),
    ],
)
def test_verdict_names_workers_with_identical_batches(jobs, source, features, is_identical):
    script = SCRIPT.format(source=source, features=features)
    job = jobs.run_job(write_job(jobs, script, {"job.step_count": 6}))
    assert job.get_report()["verdict"]["level"] == ("warning" if is_identical else "good")
    assert ("warning: workers 0, 1 read identical batches" in job.read_output()) == is_identical
