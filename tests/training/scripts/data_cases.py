"""Loaders and loops that run both under a Trainer and in plain PyTorch.

As a script, the argument is a Case in JSON. Row `(worker, step)` of the table accumulates a hash of
the batches and random numbers of that step.
"""

import dataclasses
import io
import itertools
import json
import operator
import random
import sys
import time
import zlib
from collections import deque
from pathlib import Path

import numpy as np
import rich.progress
import torch
import tqdm
from torch.utils.data import (
    DataLoader,
    Dataset,
    DistributedSampler,
    IterableDataset,
    WeightedRandomSampler,
    get_worker_info,
)
from torchdata.stateful_dataloader import StatefulDataLoader

import ltps

PATH = Path(__file__)
ITEMS = range(23)
BATCH_SIZE = 3
BATCH_LIMIT = 6
DRAWS = {
    "torch": lambda: int(torch.randint(10**6, ())),
    "numpy": lambda: int(np.random.randint(10**6)),
    "random": lambda: random.randrange(10**6),
}


class Augmented(Dataset):
    def __init__(self, generator_name):
        self.rng = np.random.default_rng(DRAWS["numpy"]())
        self.generator_name = generator_name

    def __len__(self):
        return len(ITEMS)

    def draw_number(self):
        return DRAWS.get(self.generator_name, lambda: int(self.rng.integers(10**6)))()

    def __getitem__(self, index):
        return index + 100 * self.draw_number()


def select_process_items(items):
    info = get_worker_info()
    return list(items)[info.id :: info.num_workers] if info else list(items)


class ChunkShuffler(IterableDataset):
    """Draws random numbers only at the start of each chunk. Also serves as a sampler."""

    def __init__(self, generator_name, chunk_size):
        self.dataset, self.chunk_size = Augmented(generator_name), chunk_size

    def __iter__(self):
        items = select_process_items(ITEMS)
        for start in range(0, len(items), self.chunk_size):
            chunk = items[start : start + self.chunk_size]
            yield from sorted(chunk, key=lambda _: self.dataset.draw_number())


class CountingShuffler(ChunkShuffler):
    def __len__(self):
        return sum(1 for _ in self)


class InPlaceShuffler(IterableDataset):
    def __init__(self):
        self.files, self.epoch = [Path(str(item)) for item in ITEMS], 0

    def __iter__(self):
        self.epoch += 1
        random.Random(self.epoch).shuffle(self.files)
        return (int(path.name) for path in select_process_items(self.files))


class Wrapper:
    """Hides its loader from attribute inspection."""

    def __init__(self, loader):
        self.iterate, self.length = lambda: iter(loader), operator.length_hint(loader)

    def __len__(self):
        return self.length

    def __iter__(self):
        return self.iterate()


class RotatingFiles(IterableDataset):
    """Holds the state that decides its order in containers that no checkpoint covers."""

    def __init__(self, generator_name):
        self.state = {"files": deque(ITEMS), "dataset": Augmented(generator_name)}

    def __len__(self):
        return len(ITEMS)

    def __iter__(self):
        files = self.state["files"]
        files.rotate(3)
        yield from files
        files.rotate(self.state["dataset"].draw_number() % 2)


class StatefulReader:
    def __init__(self):
        self.index = 0

    def __iter__(self):
        while self.index < 8:
            self.index += 1
            yield torch.tensor([self.index])
        self.index = 0

    def state_dict(self):
        return {"index": self.index}

    def load_state_dict(self, state):
        self.index = state["index"]


def build_buffer_collate():
    buffer = torch.empty(BATCH_SIZE, dtype=torch.int64)
    return lambda items: buffer[: len(items)].copy_(torch.tensor(items))


LOADER_OPTIONS = {
    "shuffled": lambda _: {"dataset": ITEMS, "shuffle": True},
    "own_generator": lambda _: {
        "dataset": ITEMS,
        "shuffle": True,
        "generator": torch.Generator().manual_seed(DRAWS["torch"]()),
    },
    "distributed": lambda _: {"dataset": range(46), "sampler": DistributedSampler(range(46), 2, 0)},
    "weighted": lambda _: {
        "dataset": ITEMS,
        "sampler": WeightedRandomSampler(torch.ones(len(ITEMS)), 20, replacement=False),
    },
    "chunk_sampler": lambda name: {
        "dataset": Augmented(name),
        "sampler": CountingShuffler(name, 7),
    },
    "augmented": lambda name: {"dataset": Augmented(name), "shuffle": True},
    "chunk_dataset": lambda name: {"dataset": ChunkShuffler(name, 10)},
    "in_place": lambda _: {"dataset": InPlaceShuffler()},
    "hidden_dataset": lambda _: {"dataset": RotatingFiles("torch")},
    "hidden_sampler": lambda _: {"dataset": ITEMS, "sampler": RotatingFiles("numpy")},
    "reused_buffer": lambda _: {"dataset": ITEMS, "collate_fn": build_buffer_collate()},
}
OTHER_LOADERS = {
    "list": lambda: torch.tensor(ITEMS).split(BATCH_SIZE),
    "stateful": StatefulReader,
    "torchdata": lambda: StatefulDataLoader(ITEMS, BATCH_SIZE, shuffle=True),
    "wrapped": lambda: Wrapper(
        DataLoader(ITEMS, BATCH_SIZE, shuffle=True, generator=torch.Generator().manual_seed(1))
    ),
    "rebuilt": lambda: torch.randperm(len(ITEMS)).split(BATCH_SIZE),
}
LOOPS = ["single", "epochs", "break_after", "break_before", "islice", "zip"]
BATCH_WRAPPERS = {
    "none": iter,
    "map": lambda batches: map(torch.as_tensor, batches),
    "tqdm": lambda batches: tqdm.tqdm(batches, file=io.StringIO()),
    "rich": lambda batches: rich.progress.track(batches, disable=True),
}


@dataclasses.dataclass(frozen=True)
class Case:
    loader: str = "shuffled"
    loop: str = "epochs"
    loader_generator: str = "torch"
    script_generators: tuple[str, ...] = ()
    process_count: int = 0
    is_persistent: bool = False
    batches_per_step: int = 1
    has_get_ids: bool = False
    epoch_count: int = 3
    seed: int | None = 0
    batch_wrapper: str = "none"

    def seed_generators(self, worker_index):
        seed = random.SystemRandom().randrange(2**31) if self.seed is None else self.seed
        for set_seed in (torch.manual_seed, np.random.seed, random.seed):
            set_seed(seed + worker_index)

    def build_loader(self):
        if self.loader in OTHER_LOADERS:
            return OTHER_LOADERS[self.loader]()
        return DataLoader(
            batch_size=BATCH_SIZE,
            num_workers=self.process_count,
            persistent_workers=self.is_persistent and self.process_count > 0,
            **LOADER_OPTIONS[self.loader](self.loader_generator),
        )

    def run_loops(self, iterate_batches, add_batch, step):
        loader = self.build_loader()
        for epoch_count in (
            [self.epoch_count] if self.loop == "single" else [None] * self.epoch_count
        ):
            if self.loader == "rebuilt":
                loader = self.build_loader()
            for index, batch in self._count_batches(iterate_batches(loader, epoch_count)):
                if self.loop == "break_before" and index == BATCH_LIMIT:
                    break
                items = batch.tolist()
                if add_batch((items, [DRAWS[name]() for name in self.script_generators])):
                    step()
                assert batch.tolist() == items
                if self.loop == "break_after" and index == BATCH_LIMIT - 1:
                    break

    def _count_batches(self, batches):
        if self.loop == "zip":
            return zip(range(BATCH_LIMIT), batches, strict=False)
        if self.loop == "islice":
            return enumerate(itertools.islice(batches, BATCH_LIMIT))
        if "break" in self.loop:
            return enumerate(BATCH_WRAPPERS[self.batch_wrapper](batches))
        return ((None, batch) for batch in batches)

    def run_plain_pytorch(self, worker_index=0):
        """Return the records of each step."""
        self.seed_generators(worker_index)
        steps, epochs = [[]], itertools.count()

        def iterate_batches(loader, epoch_count):
            for epoch in itertools.islice(epochs, epoch_count or 1):
                if self.loader == "distributed":
                    loader.sampler.set_epoch(epoch)
                yield from loader

        def add_batch(record):
            steps[-1].append(record)
            return len(steps[-1]) == self.batches_per_step

        self.run_loops(iterate_batches, add_batch, lambda: steps.append([]))
        return steps[:-1]

    def run_trainer(self, on_step):
        """`on_step(trainer, model, records)` precedes each step that is trained."""
        model = torch.nn.Embedding.from_pretrained(torch.zeros(200, 1), freeze=False, sparse=True)
        optimizer = torch.optim.SGD(model.parameters(), lr=ltps.torch.get_worker_count())
        get_ids = (lambda batch: {"weight": batch % 100}) if self.has_get_ids else None
        self.seed_generators(ltps.torch.get_worker_index())
        with ltps.torch.Trainer(model, optimizer, get_ids=get_ids) as trainer:
            records = []

            def add_batch(record):
                records.extend([] if trainer.is_skipping else [record])
                return len(records) == self.batches_per_step

            def step():
                on_step(trainer, model, records.copy())
                records.clear()
                trainer.step()

            self.run_loops(trainer.iterate_batches, add_batch, step)


def hash_records(records):
    return zlib.crc32(repr(records).encode()) % 2**20 + 1


def add_hash(trainer, model, records):
    row = torch.tensor(100 * trainer.worker_index + trainer.step_index)
    (-hash_records(records) * model(row)).sum().backward()
    time.sleep(0.05)


if __name__ == "__main__":
    Case(**json.loads(sys.argv[1])).run_trainer(add_hash)
