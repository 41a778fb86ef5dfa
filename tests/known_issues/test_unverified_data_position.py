"""An unchanged, seeded script must train the same samples with and without a resume."""

import pytest

from tests.known_issues.support import create_case
from tests.support.scripts import STOP_SIGNAL, assert_resume_equals_pytorch

TWO_EPOCHS = """
model = UseCounts(60)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(2):
        for batch in trainer.iterate_batches(loader):
            trainer.minimize_loss(model(batch))
"""
MAP_STYLE_STREAM = """
class Samples(data.Dataset):
    def __init__(self):
        self.stream = iter(range(1000))

    def __len__(self):
        return 20

    def __getitem__(self, _):
        return next(self.stream)

loader = data.DataLoader(Samples())
"""
FILES_SHUFFLED_AFTER_VALIDATION = """
torch.manual_seed(1)
files = torch.arange(80).view(10, 8)
model = UseCounts(80)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(2):
        for index, file in enumerate(files[torch.randperm(10)]):
            if (epoch, index) == (1, 5):
                wait_for_stop_signal()
            for batch in trainer.iterate_batches(data.DataLoader(file, 2)):
                trainer.minimize_loss(model(batch))
        if not trainer.is_skipping:
            torch.rand(3)  # Advances the global generator, as a validation's DataLoader does.
"""
SHARED_ITERATOR = """
model = UseCounts(100)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    batches = trainer.iterate_batches(data.DataLoader(range(100)), epoch_count=math.inf)
    for period in range(3):
        for batch in itertools.islice(batches, 10):
            trainer.minimize_loss(model(batch))
"""
STREAM_OVER_70_LOOPS = """
class Samples:
    def __init__(self):
        self.stream = (torch.tensor([index]) for index in range(140))

    def __len__(self):
        return 2

    def __iter__(self):
        return itertools.islice(self.stream, 2)

model, source = UseCounts(140), Samples()
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(70):
        for index in trainer.iterate_batches(source):
            trainer.minimize_loss(model(index))
        if epoch == 66:
            wait_for_stop_signal()
"""
AUGMENTATION_IN_LOADER_PROCESS = """
class Samples(data.Dataset):
    def __len__(self):
        return 2300

    def __getitem__(self, _):
        return random.randrange(60)

torch.manual_seed(1)
model = UseCounts(60)
loader = data.DataLoader(Samples(), batch_size=None, num_workers=1)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for batch_count, batch in enumerate(trainer.iterate_batches(loader), 1):
        model(batch).backward()
        if batch_count % 100 == 0:
            trainer.step()
"""


@pytest.mark.parametrize(
    ("script", "interruption"),
    [
        create_case(
            "map_style_stream",
            "skipping indices does not advance the stream",
            MAP_STYLE_STREAM + TWO_EPOCHS,
            28,
        ),
        create_case(
            "file_order",
            "a skipped validation draws nothing",
            FILES_SHUFFLED_AFTER_VALIDATION,
            STOP_SIGNAL,
        ),
        create_case("shared_iterator", "islice counts from 0 again", SHARED_ITERATOR, 24),
        create_case(
            "70_loops", "over 64 loops are not replayed", STREAM_OVER_70_LOOPS, STOP_SIGNAL
        ),
        create_case(
            "loader_process",
            "loader processes get new random streams beyond batch 2,000",
            AUGMENTATION_IN_LOADER_PROCESS,
            21,
        ),
    ],
)
def test_resume_trains_the_samples_of_an_uninterrupted_run(jobs, script, interruption):
    assert_resume_equals_pytorch(jobs, script, [interruption])
