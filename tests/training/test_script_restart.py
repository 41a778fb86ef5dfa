"""A script that a rollback runs again is not affected by its earlier run."""

import numpy as np
import pytest

from tests.support.jobs import wait_until
from tests.support.scripts import BEST_SCORE, run_with_rollback
from tests.training.settings import EXACT_MODE, ROLLBACKS

SCRIPT = """
    import time, torch, ltps
    from inputs import targets

    def validate_model():
        directory = trainer.config.job.script.parent
        (directory / "waiting").touch()
        while not (directory / "continue").exists():
            time.sleep(0.02)
        trainer.average_metrics({{"loss": 0}})

    targets.values *= {scale}
    model = torch.nn.ParameterDict({{"weight": torch.zeros(1)}})
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), 0.05)) as trainer:
        for epoch in range(2):
            for target in trainer.iterate_batches(targets.values):
                trainer.minimize_loss((model.weight - target).square().sum())
            weight = model.weight.detach().clone()
            try:
                validate_model()
            {handler}
"""


@pytest.mark.parametrize(
    ("scale", "handler"),
    [
        pytest.param(2, "finally: pass", id="imported_module"),
        pytest.param(1, "finally: model.weight.data.copy_(weight)", id="swapped_weights"),
        pytest.param(1, "except: pass", id="bare_except"),
    ],
)
def test_rollback_in_a_validation_leaves_no_trace(jobs, scale, handler):
    (jobs.directory / "inputs").mkdir()
    (jobs.directory / "inputs/targets.py").write_text("import torch\nvalues = torch.ones(4)")
    script = SCRIPT.format(scale=scale, handler=handler)
    job = jobs.start_job(
        jobs.write_job(script, EXACT_MODE | ROLLBACKS | {"checkpoint.interval_s": 3600})
    )
    wait_until((jobs.directory / "waiting").exists)
    job.signal_node("server:1")
    job.wait_for_event("generation_started", generation=2)
    (jobs.directory / "continue").touch()
    job.wait_for_exit()
    np.testing.assert_allclose(job.load_model()["weight"], scale * (1 - 0.9**8), rtol=1e-5)


def test_restarted_script_leaves_no_temporary_directory(jobs):
    script = """
    import tempfile

    directory = tempfile.TemporaryDirectory(prefix="scratch-", dir=DIRECTORY)
    (DIRECTORY / f"run-{os.getpid()}").touch()
    model = UseCounts(3)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for epoch in range(2):
            for index in trainer.iterate_batches(range(3)):
                if (epoch, index) == (1, 1):
                    wait_for_fault()
                trainer.minimize_loss(model(index))
    """
    run_with_rollback(jobs, script)
    assert len(list(jobs.directory.glob("run-*"))) > 1
    assert not list(jobs.directory.glob("scratch-*"))


def test_rollback_applies_a_patch_of_a_library_once(jobs):
    (jobs.directory / "patch.py").write_text(
        "import torch\nones = torch.ones\ntorch.ones = lambda *sizes: 2 * ones(*sizes)"
    )
    script = """
    import patch

    model = UseCounts(3)
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for epoch in range(2):
            for index in trainer.iterate_batches(range(3)):
                if (epoch, index) == (1, 1):
                    wait_for_fault()
                trainer.minimize_loss(torch.ones(()) * model(index))
    """
    assert run_with_rollback(jobs, script).load_model()["counts"].tolist() == [4, 4, 4]


def test_restarts_around_a_long_replay_are_no_repeated_rollback(jobs):
    """A rollback restarts the counting loop, whose slow replay then finds the stream's state."""
    script = """
    class Samples:
        items = itertools.count()

        def __iter__(self):
            for index in itertools.islice(self.items, 20):
                time.sleep(read_time_s)
                yield index

    with (DIRECTORY / "runs").open("a") as file:
        read_time_s = 1.2 * (file.tell() == file.write(".") == 1)
    model, source = UseCounts(40), Samples()
    with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
        for epoch in range(2):
            for index, batch in enumerate(trainer.iterate_batches(source)):
                trainer.minimize_loss(model(batch))
                if (epoch, index) == (1, 15):
                    trainer.average_metrics({"score": 1})
                if (epoch, index) == (1, 17):
                    wait_for_fault()
    """
    timeouts = {"cluster.stall_timeout_s": 15, "cluster.failure_timeout_s": 3}
    job = run_with_rollback(jobs, script, BEST_SCORE | timeouts)
    assert len(job.read_events("generation_started")) == 4
    np.testing.assert_array_equal(job.load_model()["counts"], 1)
