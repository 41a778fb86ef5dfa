"""What a script sees and does outside its training steps."""

import signal

import pytest

from ltps.exchange.assignment import ExitCode
from tests.training.settings import EXACT_MODE, ROLLBACKS

VALIDATION_SCRIPT = """
    import sys, time, torch, ltps

    model = torch.nn.Embedding.from_pretrained(torch.ones(100_000, 1), freeze=False, sparse=True)
    state = {"batches": 0, "epochs": 0}
    with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), 1), state=state) as trainer:
        for epoch in range(2):
            for row in trainer.iterate_batches(torch.arange(5)):
                is_bad = (trainer.generation, trainer.worker_index, row) == (1, 1, 3)
                if is_bad and sys.argv[1] == "raise":
                    raise OSError("bad record")
                (-model(row)).sum().backward()
                trainer.step()
                state["batches"] += 1
            trainer.log_metrics({"epoch": epoch})
            with torch.no_grad():
                for row in range(5, 100_000 if trainer.generation == 1 else 10):
                    assert model(torch.tensor(row)) == 1
                    time.sleep(0.01)
            state["epochs"] += 1
    assert state == {"batches": 10, "epochs": 2}
"""


@pytest.mark.parametrize("fault", ["rollback", "preemption", "raise"])
def test_fault_outside_a_step_loses_nothing(jobs, fault):
    job_file = jobs.write_job(
        VALIDATION_SCRIPT, {**EXACT_MODE, **ROLLBACKS, "job.arguments": [fault]}
    )
    job = jobs.start_job(job_file)
    if fault == "raise":
        job.wait_for_exit(ExitCode.FAILED)
    else:
        job.wait_for_event("metrics")
    if fault == "rollback":
        job.signal_node("server:0")
    else:
        if fault == "preemption":
            job.process.send_signal(signal.SIGTERM)
            job.wait_for_exit(ExitCode.TERMINATED)
        assert job.read_events("checkpoint_saved")[-1]["step"] == (3 if fault == "raise" else 5)
        job = jobs.start_job(job_file)
    job.wait_for_exit()
    assert job.load_model()["weight"][:6].ravel().tolist() == [3] * 5 + [1]


def test_moving_average_starts_from_the_job_and_includes_the_last_step(jobs):
    script = """
        import copy, torch, ltps

        model = torch.nn.Linear(1, 1, bias=False)
        torch.nn.init.constant_(model.weight, ltps.torch.get_worker_index())
        state, optimizer = {}, torch.optim.SGD(model.parameters(), lr=1)
        with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
            first_weight = copy.deepcopy(model).weight
            average = state["average"] = torch.optim.swa_utils.AveragedModel(model)
            for batch in trainer.iterate_batches(torch.ones(6, 1)):
                (-model(batch)).backward()
                trainer.step()
                average.update_parameters(model)
        trainer.log_metrics({"first": first_weight, "average": average.module.weight})
    """
    job_file = jobs.write_job(script, EXACT_MODE)
    jobs.run_job(job_file, overrides={"job.step_count": 3})
    values = [event["values"] for event in jobs.run_job(job_file).read_events("metrics")]
    assert values == [{"first": 0, "average": 2}] * 2 + [{"first": 0, "average": 3.5}] * 2


@pytest.mark.parametrize(("guard", "method"), [("True", None), ('__name__ == "__main__"', "spawn")])
def test_loader_process_knows_its_worker(jobs, tmp_path, guard, method):
    (tmp_path / "sitecustomize.py").write_text(  # The default of Python 3.14.
        "from multiprocessing import context, get_context\n"
        "context._default_context._default_context = get_context('forkserver')\n"
    )
    script = f"""
        import torch, ltps

        class Partition(torch.utils.data.IterableDataset):
            def __iter__(self):
                return iter(range(ltps.torch.get_worker_index(), 8, ltps.torch.get_worker_count()))

        loader = torch.utils.data.DataLoader(
            Partition(), num_workers=1, multiprocessing_context={method!r}
        )
        model = torch.nn.Embedding.from_pretrained(torch.zeros(8, 1), freeze=False, sparse=True)
        optimizer = torch.optim.SGD(model.parameters(), lr=ltps.torch.get_worker_count())
        if {guard}:
            with ltps.torch.Trainer(model, optimizer) as trainer:
                for ids in trainer.iterate_batches(loader):
                    (-model(ids).sum()).backward()
                    trainer.step()
    """
    job = jobs.run_job(
        jobs.write_job(script, EXACT_MODE), environment={"PYTHONPATH": str(tmp_path)}
    )
    assert job.load_model()["weight"].ravel().tolist() == [1] * 8
