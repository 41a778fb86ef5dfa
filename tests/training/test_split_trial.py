import random

import pytest

from ltps.torch.overlap.trial import PAIR_COUNT, TRIAL_PERIOD, SplitTrial


def run_steps(trial, get_duration, steps):
    """Return the steps that were split outside the trials."""
    now, split_steps = 0.0, []
    for step in steps:
        trial.begin_step(step, now)
        now += get_duration(step, is_split := trial.should_split(step))
        if is_split and step % TRIAL_PERIOD >= 2 * PAIR_COUNT:
            split_steps.append(step)
    return split_steps


@pytest.mark.parametrize("gain_s", [-0.05, 0.05])
def test_split_continues_only_while_it_shortens_steps(gain_s):
    trial, generator = SplitTrial(), random.Random(0)

    def get_duration(step, is_split):
        sign = 1 if step < TRIAL_PERIOD else -1
        return generator.uniform(0.4, 0.45) + (step == 3) * 60 - is_split * sign * gain_s

    first_step = 0 if gain_s > 0 else TRIAL_PERIOD
    expected = list(range(first_step + 2 * PAIR_COUNT, first_step + TRIAL_PERIOD))
    assert run_steps(trial, get_duration, range(2 * TRIAL_PERIOD)) == expected
    assert trial.gain_s == pytest.approx(-gain_s, abs=0.02)


@pytest.mark.parametrize("period", [2, 3, 4])
def test_periodic_work_is_no_gain(period):
    assert not run_steps(SplitTrial(), lambda step, _: 1 + (step % period == 1), range(100))


def test_steps_that_were_not_split_are_no_evidence():
    trial = SplitTrial()

    def get_duration(_, is_split):
        if is_split:
            trial.omit_step()
        return 2 - is_split

    assert not run_steps(trial, get_duration, range(100))
    assert trial.gain_s is None
