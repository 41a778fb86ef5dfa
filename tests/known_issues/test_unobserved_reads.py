"""A restore must give the same model, or a warning, whatever reads a changed value."""

import pytest

from tests.known_issues.support import create_case
from tests.training.test_epoch_decisions import train_script

SAMPLER_WEIGHTS = """
weights = torch.ones(8)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(3):
        sampler = torch.utils.data.WeightedRandomSampler(weights, 4)
        loader = torch.utils.data.DataLoader(range(8), batch_size=None, sampler=sampler)
        for batch in trainer.iterate_batches(loader):
            train_batch(batch)
            weights[batch] *= 0.001
"""
PROGRESS_COUNT = """
import tqdm

with ltps.torch.Trainer(model, optimizer) as trainer, tqdm.tqdm(total=12) as bar:
    for batch in trainer.iterate_batches(range(12)):
        train_batch(batch, bar.n)
        bar.update()
"""


@pytest.mark.parametrize(
    "script",
    [
        create_case("sampler", "an epoch's indices precede the restore", SAMPLER_WEIGHTS),
        create_case("progress_bar", "progress bars are not observed", PROGRESS_COUNT),
    ],
)
def test_resume_at_the_start_of_an_epoch_trains_the_same_steps(tmp_path, script):
    expected = train_script(tmp_path, script, {})
    assert train_script(tmp_path, script, {4: "preemption"}) == expected
