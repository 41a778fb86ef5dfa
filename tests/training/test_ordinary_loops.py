"""Ordinary loops train the same steps and end with the same result after a stop or a kill."""

import runpy
from unittest import mock

import numpy as np
import pytest

from tests.training.ordinary_loops import HEADER, LOOPS
from tests.training.test_script_effects import RecordingClient

pytestmark = pytest.mark.usefixtures("frozen_heap")


class ChangingClient(RecordingClient):
    """Each version has other weights, so a skipped or repeated batch gives other results."""

    def get_dense(self):
        self.dense = super().get_dense()
        self.begin_step()
        return self.dense

    def begin_step(self, allows_pending_dense=False):
        start = super().begin_step()
        if hasattr(self, "dense"):
            self.dense[:] = np.random.default_rng(self._step).standard_normal(self.dense.shape)
            self.dense += self._step / 3  # The mean of the weights is a metric that improves.
        return start

    def average_metrics(self, values, weight, progress, record_result, arrays=None, *_):
        record_result(values)
        return values


def train_loop(path, faults):
    client, results = ChangingClient(faults), []
    client.fail = mock.Mock()
    steps = client.run_script(lambda: results.append(runpy.run_path(str(path), None, "__main__")))
    gradients = [(item.gradient.dense_values.tolist(), item.groups) for item in steps.values()]
    return client.list_warnings(), repr(results[-1]["result"]), gradients


@pytest.mark.parametrize("name", LOOPS)
def test_loop_is_restored_exactly(tmp_path, name):
    (path := tmp_path / "train.py").write_text(HEADER + LOOPS[name])
    expected = train_loop(path, {})
    assert expected[0] == []
    assert train_loop(path, {7: "checkpoint", 9: "kill", 12: "preemption"}) == expected


@pytest.mark.parametrize(
    ("name", "old", "new", "message"),
    [
        (
            "engine_class",
            "return np.mean(losses)",
            "return np.mean([self.train_step(*batch) for batch in batches])",
            "comprehension over",
        ),
        (
            "engine_class",
            "return np.mean(losses)",
            "return sum(self.train_step(*batch) for batch in batches)",
            "comprehension over",
        ),
        (
            "main_function",
            "best = min(best, value)",
            "best = min(best, train_epoch(epoch))",
            "best was read before",
        ),
    ],
    ids=["list", "generator", "operand"],
)
def test_value_on_the_interpreters_stack_is_named(tmp_path, name, old, new, message):
    script = LOOPS[name].replace("in batches:", "in ():").replace("= train_epoch(epoch)", "= 0")
    (path := tmp_path / "train.py").write_text(HEADER + script.replace(old, new))
    [warning] = train_loop(path, {12: "preemption"})[0]
    assert message in warning
