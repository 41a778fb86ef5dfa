"""A restore must give the same model, or a warning, whatever reads a changed value."""

from tests.known_issues.support import mark_known_issue
from tests.training.test_epoch_decisions import train_script
from tests.training.test_observed_state import SAMPLER_WEIGHTS


@mark_known_issue("the sampler is built before its weights are restored")
def test_resume_at_the_start_of_an_epoch_samples_with_the_changed_weights(tmp_path):
    script = SAMPLER_WEIGHTS.format(sampler="weights.multinomial(16, True).tolist()")
    assert train_script(tmp_path, script, {4: "checkpoint", 5: "rollback"}) == train_script(
        tmp_path, script, {}
    )
