"""Workers that share a relay, on real processes."""

import signal

import numpy as np
import pytest

# Every batch adds 1 to 20 rows of its own, to 4 shared rows, and to its own dense value.
COUNTING_SCRIPT = """
import sys, time, torch, ltps.torch

config = ltps.torch.get_job_config()
worker_count = config.cluster.worker_count
batch_count = config.job.step_count * worker_count
model = torch.nn.Embedding(20 * batch_count + 4, 70, sparse=True)
torch.nn.init.zeros_(model.weight)
model.counters = torch.nn.Parameter(torch.zeros(batch_count))

def load_batch(partition, step):
    index = step * worker_count + partition
    return index, torch.cat([torch.arange(4), 4 + 20 * index + torch.arange(20)])

optimizer = torch.optim.SGD(model.parameters(), lr=worker_count)
with ltps.torch.Trainer(model, optimizer, get_ids=lambda batch: {"weight": batch[1]}) as trainer:
    for index, ids in trainer.iterate_batches(load_batch):
        (-model(ids).sum() - model.counters[index]).backward()
        time.sleep(0.01)
        trainer.step()
"""
SETTINGS = {
    "job.step_count": 300,
    "cluster.worker_count": 6,
    "cluster.shard_count": 3,
    "cluster.sites": ["a", "b"],
    "transport.host_relay": True,
}
FAULTS = [{"drop": 0.1, "duplicate": 0.05, "reorder": 0.05}]


def create_signaling_script(worker_index, step, signal_number):
    """That worker signals itself once, while it computes, so no batch of it is partly sent."""
    statements = f"""
        marker = pathlib.Path(__file__).with_name("signaled")
        position = trainer.worker_index, trainer.step_index
        if position == ({worker_index}, {step}) and not marker.exists():
            marker.touch()
            os.kill(os.getpid(), {signal_number:d})
        trainer.step()"""
    return "import os, pathlib" + COUNTING_SCRIPT.replace("\n        trainer.step()", statements)


def get_batch_counts(job):
    """Return how often each row and the dense value of each step and partition were applied."""
    model = job.load_model()
    counts = np.column_stack([model["weight"][4:].reshape(-1, 20 * 70), model["counters"]])
    assert abs(counts - counts.round()).max() < 0.01
    assert set(counts.round().ravel().tolist()) <= {0, 1}
    return counts.round().reshape(-1, SETTINGS["cluster.worker_count"], counts.shape[1])


@pytest.mark.parametrize(
    "settings",
    [{}, {"sync.staleness_bound": 0, "sync.loss_limit": 0, "transport.encoding": "fp32"}],
    ids=["defaults", "exact"],
)
def test_each_batch_is_applied_once_through_relays(jobs, settings):
    settings = SETTINGS | settings | {"job.step_count": 80}
    job = jobs.run_job(jobs.write_job(COUNTING_SCRIPT, settings), faults=FAULTS)
    assert get_batch_counts(job).mean() >= (1 if "sync.loss_limit" in settings else 0.998)
    events = [event for event in job.read_events("step_closed") if event["hop"] != "relay"]
    roles = {group["sender_role"] for event in events for group in event["messages"]}
    assert roles == {"relay", "server"}
    job.verify_logs()


@pytest.mark.parametrize("node", ["worker:1", "relay:3"])
def test_killed_process_causes_no_double_count_and_only_a_relay_a_rollback(jobs, node):
    script = (
        COUNTING_SCRIPT if node == "relay:3" else create_signaling_script(1, 25, signal.SIGKILL)
    )
    job = jobs.start_job(jobs.write_job(script, SETTINGS), faults=FAULTS)
    if node == "relay:3":
        job.wait_for_step(20)
        job.signal_node(node)
    job.wait_for_exit()
    counts = get_batch_counts(job)
    if node == "relay:3":  # Its workers may rejoin after the restored step.
        skipped_count = sum(item["skipped_count"] for item in job.get_report()["partition_batches"])
        assert (counts.min(axis=2) == 0).sum() == (counts.max(axis=2) == 0).sum() == skipped_count
    else:
        assert counts[:15].mean() > 0.99
    assert counts.mean() > 0.49
    assert len(job.read_events("generation_started")) == (2 if node == "relay:3" else 1)
    assert len(job.read_events("node_lost")) >= (3 if node == "relay:3" else 1)
    job.verify_logs()


def test_paused_worker_holds_up_its_host_only_at_the_staleness_bound(jobs):
    settings = SETTINGS | {
        "cluster.sites": ["a"],
        "cluster.failure_timeout_s": 100,
        "sync.loss_limit": 0.3,
        "sync.step_deadline_ms": 500,
    }
    job = jobs.start_job(jobs.write_job(create_signaling_script(2, 10, signal.SIGSTOP), settings))
    delay = job.wait_for_event(
        "step_delayed", lambda event: event["step"] >= 10, cause="computing_workers", hop="relay"
    )
    closed = job.wait_for_event("step_closed", hop="aggregator", shard=0, step=delay["step"] - 1)
    assert closed["sites"][0]["absent_senders"] == delay["absent_senders"] == ["worker:2"]
    job.signal_node("worker:2", signal.SIGCONT)
    job.wait_for_exit()
    assert get_batch_counts(job).all()
    assert not job.read_events("node_lost")


def test_relay_adds_a_late_worker_to_a_step_that_the_loss_limit_delays(jobs):
    script = COUNTING_SCRIPT.replace("time.sleep(0.01)", "time.sleep(0.4 * (index % 50 == 49))")
    settings = SETTINGS | {"job.step_count": 40, "sync.step_deadline_ms": 100, "sync.loss_limit": 0}
    job = jobs.run_job(jobs.write_job(script, settings))
    assert get_batch_counts(job).all()
    for hop, is_expected in ("relay", True), ("aggregator", False), ("shard", False):
        sites = [
            site for event in job.read_events("step_closed", hop=hop) for site in event["sites"]
        ]
        assert any(site["absent"] for site in sites) == is_expected


def test_gradient_larger_than_the_shared_ring(jobs):
    script = """
        import torch, ltps.torch

        model = torch.nn.ParameterList([torch.zeros(5_000_000)])
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1)) as trainer:
            for weight in trainer.iterate_batches(lambda partition, step: 1 + 2 * partition):
                (-weight * model[0].sum()).backward()
                trainer.step()
    """
    job = jobs.run_job(jobs.write_job(script, {"job.step_count": 4, "transport.host_relay": True}))
    assert abs(job.load_model()["0"] - 8).max() < 1e-3
