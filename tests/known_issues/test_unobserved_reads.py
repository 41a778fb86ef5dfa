"""A restore must give the same model, or a warning, whatever reads a changed value."""

from tests.known_issues.support import mark_known_issue
from tests.support.scripts import STOP_SIGNAL, assert_resume_equals_pytorch
from tests.training.test_epoch_decisions import train_script

SAMPLER_WEIGHTS = """
torch.manual_seed(0)
model, weights = UseCounts(32), torch.ones(32)
with Trainer(model, SGD(model.parameters(), 1)) as trainer:
    for epoch in range(3):
        sampler = data.WeightedRandomSampler(weights, 16)
        for ids in trainer.iterate_batches(data.DataLoader(range(32), 4, sampler=sampler)):
            if trainer.step_index == 4:
                wait_for_stop_signal()
            trainer.minimize_loss(model(ids))
            weights[ids] *= 0.001
"""
PROGRESS_COUNT = """
import tqdm

with ltps.torch.Trainer(model, optimizer) as trainer, tqdm.tqdm(total=12) as bar:
    for batch in trainer.iterate_batches(range(12)):
        train_batch(batch, bar.n)
        bar.update()
"""


@mark_known_issue("the sampler is built before its weights are restored")
def test_resume_at_the_start_of_an_epoch_samples_with_the_changed_weights(jobs):
    assert_resume_equals_pytorch(jobs, SAMPLER_WEIGHTS, [STOP_SIGNAL])


@mark_known_issue("progress bars are not observed")
def test_resume_keeps_a_progress_count_that_the_training_reads(tmp_path):
    expected = train_script(tmp_path, PROGRESS_COUNT, {})
    assert train_script(tmp_path, PROGRESS_COUNT, {8: "preemption"}) == expected
