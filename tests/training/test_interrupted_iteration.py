"""A checkpoint between `trainer.step()` and the end of its iteration, as during a validation."""

import copy
import itertools
import time
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
from torch.utils.data import DataLoader

import ltps
from ltps.torch.restore import loop_state, script_variables
from tests.support.scripts import SINGLE_WORKER, STOP_SIGNAL, run_until_interruption, write_job
from tests.training.scripted_client import ScriptedClient

pytestmark = pytest.mark.usefixtures("frozen_heap")


def load_batch(partition, step):
    if step >= 12:
        raise StopIteration
    return torch.tensor([step])


def build_loader(**options):
    return DataLoader(range(12), 2, shuffle=True, **options)


LOOPS = {
    "function": lambda iterate: [iterate(load_batch)],
    "epoch_count": lambda iterate: [iterate(build_loader(), 2)],
    "epochs": lambda iterate: (iterate(build_loader()) for _ in range(2)),
    "processes": lambda iterate: (iterate(build_loader(num_workers=1)) for _ in range(2)),
    "list": lambda iterate: (iterate(torch.arange(12).split(2)) for _ in range(2)),
    "islice": lambda iterate: (itertools.islice(iterate(build_loader()), 4) for _ in range(3)),
}


def run_job(faults, create_loops, break_step=None):
    """Return each step's batch, learning rate, random number, and the batches in `state`."""
    client = ScriptedClient(faults)
    client.get_partition = lambda step: 0

    def run_script():
        torch.manual_seed(0)
        model = torch.nn.Embedding(1, 1, sparse=True)
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)
        state = {"scheduler": scheduler, "batches": [], "start_count": 0}
        with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
            for loop in create_loops(trainer.iterate_batches):
                for batch in loop:
                    state["start_count"] += 1
                    values = optimizer.param_groups[0]["lr"], torch.rand(()).item()
                    client.next_record = (*values, state["start_count"], *state["batches"])
                    trainer.step()
                    state["batches"].append([*batch.tolist(), torch.rand(()).item()])
                    if trainer.step_index % 2 == 0:
                        scheduler.step()
                    if trainer.step_index == break_step:
                        break

    return client.run_script(run_script)


@pytest.mark.parametrize("steps", [[1], [3, 4], [6], [7, 8, 11]])
@pytest.mark.parametrize("name", LOOPS)
def test_code_after_the_step_takes_effect_once(name, steps):
    expected = run_job({}, LOOPS[name])
    assert len(expected) == 12
    assert run_job(dict.fromkeys(steps, "preemption"), LOOPS[name]) == expected


def test_break_after_the_step_ends_the_epoch():
    expected = run_job({}, LOOPS["epochs"], break_step=2)
    assert len(expected) == 9
    assert run_job({3: "preemption"}, LOOPS["epochs"], break_step=2) == expected


@pytest.mark.parametrize("steps", [[1], [2, 3]])
def test_code_after_an_accumulated_step_takes_effect_once(steps):
    def run_script():
        model, state = torch.nn.Linear(1, 1), {"steps": []}
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters()), state=state) as trainer:
            for _ in range(2):
                batches = []
                for batch in trainer.iterate_batches(DataLoader(range(9))):
                    batches.append(batch.item())
                    if len(batches) == 3:
                        client.next_record, batches = (batches, state["steps"].copy()), []
                        trainer.step()
                        state["steps"].append(trainer.step_index)

    client = ScriptedClient(dict.fromkeys(steps, "preemption"))
    assert list(client.run_script(run_script).values()) == [
        ([3 * (step % 3) + index for index in range(3)], list(range(step))) for step in range(6)
    ]


@pytest.mark.parametrize("counter", ["state", "index", "variable"])
@pytest.mark.parametrize("is_counted", [False, True])
@pytest.mark.parametrize("size", [1, 3])
def test_repeated_iteration_has_its_earlier_counters_batch_and_loss(size, is_counted, counter):
    def train_loops(faults):
        client = ScriptedClient(faults)

        def run_script():
            torch.manual_seed(0)
            model, state = torch.nn.Linear(1, 1), {"count": 0, "log": []}
            optimizer, loader = torch.optim.SGD(model.parameters()), [{"label": 1}] * 9
            with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
                for _ in range(2):
                    batches, pending_count = trainer.iterate_batches(DataLoader(loader)), 0
                    for item in enumerate(batches, 1) if is_counted else batches:
                        index, batch = item if is_counted else (state["count"] + 1, item)
                        state["count"] += int(batch.pop("label"))
                        pending_count += 1
                        flags = [state["count"], torch.rand(()).item() if size == 1 else 0]
                        counts = {"state": flags[0], "index": index, "variable": pending_count}
                        if counts[counter] % size == 0:
                            # In a repetition, the weights and so the loss are newer.
                            loss = torch.tensor(float(flags[0] + trainer.is_skipping))
                            client.next_record, pending_count = state["log"].copy(), 0
                            trainer.step(loss)
                            state["log"].append([*flags, index, loss.item()])

        return client.run_script(run_script)

    assert train_loops(dict.fromkeys([2, 3, 4], "preemption")) == train_loops({})


def test_script_that_omits_the_repeated_iteration_continues_with_a_warning():
    client = ScriptedClient({3: "preemption"})

    def run_script():
        model, state = torch.nn.Linear(1, 1), {"count": 0}
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters()), state=state) as trainer:
            for client.next_record in trainer.iterate_batches(range(6)):
                if not trainer.is_skipping:
                    trainer.step()
                    state["count"] += 1

    assert list(client.run_script(run_script).values()) == list(range(6))
    assert "the code after that call was omitted" in str(client.events.emit.call_args_list)


def train_with_results(faults, read_logits):
    """Return the steps of a script whose results differ in a repetition, as newer weights make."""
    client = ScriptedClient(faults)

    def train_batch(trainer, batch):
        logits = torch.arange(40_000.0) * batch + trainer.is_skipping
        output = SimpleNamespace(losses={"main": (logits[1].clone(), logits[2].item())})
        trainer.step()
        return output, logits

    def run_script():
        model, state = torch.nn.Linear(1, 1), {"log": []}
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters()), state=state) as trainer:
            for batch in trainer.iterate_batches(range(5)):
                client.next_record, start_time = state["log"].copy(), time.time()
                predictions = (torch.arange(40) + trainer.is_skipping).tolist()
                correct_count, client.start_time = batch + trainer.is_skipping, start_time
                output, logits = train_batch(trainer, batch)
                assert start_time == client.start_time
                loss, value = output.losses["main"]
                results = loss.item(), value, correct_count, sum(predictions), read_logits(logits)
                state["log"].append(results)

    return client.run_script(run_script)


def test_repeated_iteration_has_its_earlier_results():
    def read_logits(logits):
        return logits[7].item()

    faults = dict.fromkeys([2, 3], "preemption")
    assert train_with_results(faults, read_logits) == train_with_results({}, read_logits)


@pytest.mark.parametrize(
    "read_logits", [lambda logits: logits[7].item(), copy.deepcopy, lambda logits: logits]
)
def test_use_of_a_result_that_did_not_fit_is_reported(monkeypatch, read_logits):
    monkeypatch.setattr(loop_state, "_MAX_TEMPORARY_BYTES", 10_000)
    monkeypatch.setattr(script_variables, "ModelNotice", notice := mock.Mock())
    assert train_with_results({2: "preemption"}, len) == train_with_results({}, len)
    notice.assert_not_called()
    assert len(train_with_results({2: "preemption"}, read_logits)) == 5
    notice.assert_called_with(mock.ANY, is_warning=True, may_harm_model=True)
    assert "train_batch().logits was too large to save" in str(notice.call_args_list)


OMITTED_ITERATION = """
model, state = UseCounts(1), {"step_count": 0}
with Trainer(model, SGD(model.parameters(), 1.0), state=state) as trainer:
    for _ in trainer.iterate_batches(range(9)):
        if not trainer.is_skipping:
            trainer.minimize_loss(model(0))
            wait_for_stop_signal()
            state["step_count"] += 1
"""


def test_verdict_forgets_the_omitted_iteration_of_a_launch_that_saved_nothing(jobs):
    job_file = write_job(jobs, OMITTED_ITERATION, SINGLE_WORKER | {"checkpoint.interval_s": 3600})
    run_until_interruption(jobs, job_file, STOP_SIGNAL)
    job = jobs.start_job(job_file, environment={"EXPECTS_STOP_SIGNAL": "1"})
    job.wait_for_event("model_notice", lambda event: "did not call" in event["message"])
    job.kill_host()
    script = OMITTED_ITERATION.replace("not trainer.is_skipping", "True")
    (job := jobs.start_job(write_job(jobs, script, SINGLE_WORKER), "--resume")).wait_for_exit()
    assert "did not call" not in str(job.get_report()["verdict"])


def test_verdict_keeps_the_omitted_iteration_of_an_earlier_launch(jobs):
    job_file = write_job(jobs, OMITTED_ITERATION, SINGLE_WORKER)
    run_until_interruption(jobs, job_file, STOP_SIGNAL)
    for step_count in 3, 5:
        verdict = run_until_interruption(jobs, job_file, step_count).get_report()["verdict"]
        assert verdict["level"] == "warning"
        assert "did not call trainer.step()" in verdict["problems"][0]
