"""Saves the worker states of `CASES` into the file that the argument names.

Run it with the `src` and `tests` of a release on PYTHONPATH.
"""

import lzma
import sys
from pathlib import Path

import msgspec
import torch

import ltps
from tests.training.scripted_client import ProcessKilled, ScriptedClient
from tests.training.scripts.data_cases import Case

SAVED_STEP = 11
CASES = {
    "augmented": Case("augmented", "epochs", "torch", ("torch",)),
    "own_generator": Case("augmented", "single", "own"),
    "shared_generator": Case("chunk_sampler", "single", "random", ("random",)),
    "processes": Case("augmented", "single", "numpy", process_count=2),
    "persistent": Case("augmented", "epochs", "own", process_count=2, is_persistent=True),
    "abandoned": Case("augmented", "islice", "random", process_count=2, is_persistent=True),
    "stream": Case("chunk_dataset", "single", "torch", ("torch",)),
    "list": Case("list", "epochs"),
    "torchdata": Case("torchdata", "single"),
    "function": None,
}


def run_function(client, offset=0):
    client.get_partition = lambda step: 0

    def load_batch(partition, step):
        if step == 24:
            raise StopIteration
        return torch.arange(3) + 3 * step + offset

    def run_script():
        model = torch.nn.Embedding(1, 1, sparse=True)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters())) as trainer:
            for ids in trainer.iterate_batches(load_batch):
                client.next_record = ids.tolist()
                trainer.step()

    return client.run_script(run_script)


def run_case(client, case):
    def record_step(trainer, model, records):
        client.next_record = records

    if case is None:
        return run_function(client)
    return client.run_script(lambda: case.run_trainer(record_step))


if __name__ == "__main__":
    states = {}
    for name, case in CASES.items():
        client = ScriptedClient({SAVED_STEP: "preemption"})
        begin_step = client.begin_step

        def save_state(*_, name=name, client=client, begin_step=begin_step):
            try:
                return begin_step()
            except ProcessKilled:
                states[name] = client.saved_state
                raise

        client.begin_step = save_state
        run_case(client, case)
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode(states)))
