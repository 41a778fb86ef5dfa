"""Bugs planted in the production code, in the simulator: the checker must find each in the logs."""

import dataclasses
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np
import pytest
from ltps.exchange.push import close_rule, inbox
from ltps.exchange.push import gradient_receiver as receiver
from ltps.exchange.push import gradient_sender as sender
from ltps.exchange.wire.chunk_collector import ChunkCollector
from ltps.exchange.wire.chunks import ORIGIN_STEP

from ltps.coordinator import replicas
from ltps.coordinator.catalog import Catalog
from ltps.coordinator.recovery import RecoveryAttempt
from ltps.exchange.worker.worker import WorkerExchange
from ltps.link.transport.faults_file import FaultRule
from ltps.server import restore
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from ltps.simulation.workload import WorkloadOptions
from ltps.tensors.shard_state import ShardState

LOSSY = Scenario(
    seed=1,
    config=create_config({"transport.error_correction": False}),
    workload=WorkloadOptions(weight_row_count=2000),
    rules=[FaultRule(drop=0.1, duplicate=0.2)],
)
BAD_LINK = Scenario(
    seed=1,
    config=LOSSY.config,
    rules=[FaultRule(source="site:c", destination="server:0", drop=0.3)],
)
KILLED_SERVER = Scenario(seed=1, faults=[Fault("kill", "server:1", delay_s=1.6)])
DELAYED_WORKER = Scenario(
    seed=1,
    config=create_config(
        {
            "job.step_count": 60,
            "cluster.sites": ["a"],
            "sync.staleness_bound": 1,
            "sync.loss_limit": 0.5,
            "checkpoint.interval_s": 60,
        }
    ),
    rules=[FaultRule(source="worker:1", delay_ms=600, start_s=0.1, duration_s=0.6)],
)
SLOW_PULL = Scenario(
    seed=1,
    config=create_config({"sync.staleness_bound": 0}),
    rules=[FaultRule(source="server:0", delay_ms=400, start_s=0.1, duration_s=0.5)],
)
SLOW_REPLICATION = Scenario(
    seed=1,
    workload=WorkloadOptions(embedding_row_count=10_000),
    rules=[FaultRule(destination="site:a", rate_mbit=20, buffer_kb=256)],
)


def accept_duplicate_chunks(monkeypatch):
    class DuplicatingCollector(ChunkCollector):
        def add_chunks(self, chunks):
            batch_count = len(self.batches)
            super().add_chunks(chunks)
            self.batches[batch_count:] = [chunks[np.arange(len(chunks))]]
            return self.batches[-1]

    message_type = inbox.IncomingMessage
    monkeypatch.setattr(
        inbox, "IncomingMessage", lambda *args: message_type(*args, DuplicatingCollector())
    )


def accept_stale_chunks(monkeypatch):
    monkeypatch.setattr(close_rule.CloseRule, "_awaits_expiring_gradients", lambda *_: False)
    read_field = inbox.read_field
    monkeypatch.setattr(
        inbox, "read_field", lambda batch, key: read_field(batch, key) + 999 * (key == ORIGIN_STEP)
    )


def carry_accepted_chunks_forward(monkeypatch):
    handle_receipt = sender.GradientSender.handle_receipt

    def misread_receipt(self, receipt):
        if receipt.step == 5:
            indices = list(range(receipt.chunk_count))
            receipt = msgspec.structs.replace(receipt, missing_indices=indices)
        handle_receipt(self, receipt)

    monkeypatch.setattr(sender.GradientSender, "handle_receipt", misread_receipt)


def compute_without_waiting_for_parameters(monkeypatch):
    can_start_step = WorkerExchange.can_start_step
    monkeypatch.setattr(
        WorkerExchange, "can_start_step", lambda self, _: self.step or can_start_step(self)
    )


def close_a_step_late(monkeypatch):
    """Each receiver does nothing for 400 ms when step 20 opens."""
    poll, get_timer = receiver.GradientReceiver.poll, receiver.GradientReceiver.get_timer
    resume_times = {}

    def poll_late(self, now):
        if self.open_step == 20 and now < resume_times.setdefault(self, now + 0.4):
            return None
        return poll(self, now)

    monkeypatch.setattr(receiver.GradientReceiver, "poll", poll_late)
    monkeypatch.setattr(
        receiver.GradientReceiver,
        "get_timer",
        lambda self: max(get_timer(self), resume_times.get(self, 0)),
    )


def drop_the_residual(monkeypatch):
    monkeypatch.setattr(
        sender.GradientSender, "_take_residual", lambda self, step: self._residual.clear() or []
    )


def acknowledge_one_replica(monkeypatch):
    monkeypatch.setattr(replicas.ReplicaSet, "_is_redundant", lambda self, stores: bool(stores))


def acknowledge_requested_copies(monkeypatch):
    request_copies = replicas.ReplicaSet.request_copies

    def count_requests_as_replicas(self, servers):
        request_copies(self, servers)
        for part, copies in self._copies.items():
            for store_id, (member, *_) in copies.items():
                member.add_replica(self.checkpoint_id, part, store_id)
                self._verified[part][store_id] = member

    monkeypatch.setattr(replicas.ReplicaSet, "request_copies", count_requests_as_replicas)


def restore_the_previous_checkpoint(monkeypatch):
    start_restore, add_manifest = RecoveryAttempt._start_restore, Catalog.add_manifest
    manifests = {}

    def record_manifest(self, manifest):
        manifests[manifest.checkpoint_id] = manifest
        add_manifest(self, manifest)

    def start_previous_restore(self, servers):
        if saved := self._catalog.saved:
            key = max(key for key in manifests if key < saved.checkpoint_id)
            self._catalog._manifests, self._catalog.saved = {key: manifests[key]}, manifests[key]
        start_restore(self, servers)

    monkeypatch.setattr(Catalog, "add_manifest", record_manifest)
    monkeypatch.setattr(RecoveryAttempt, "_start_restore", start_previous_restore)


def restore_without_loading(monkeypatch):
    load_shard_part = restore.load_shard_part

    def load_into_other_states(states, *arguments):
        return load_shard_part([ShardState(item.layout, item.shard) for item in states], *arguments)

    monkeypatch.setattr(restore, "load_shard_part", load_into_other_states)


def ignore_the_loss_limit(monkeypatch):
    monkeypatch.setattr(close_rule, "enforce_loss_limit", lambda *arguments: None)


class PlantedBug(NamedTuple):
    plant: Callable[[pytest.MonkeyPatch], None]
    scenario: Scenario
    promise_number: int
    expected_text: str


BUGS = [
    PlantedBug(accept_duplicate_chunks, LOSSY, 1, "distinct chunks"),
    PlantedBug(accept_stale_chunks, DELAYED_WORKER, 1, "older than staleness_bound"),
    PlantedBug(carry_accepted_chunks_forward, LOSSY, 1, "receivers accepted"),
    PlantedBug(compute_without_waiting_for_parameters, SLOW_PULL, 2, "used a dense chunk"),
    PlantedBug(close_a_step_late, LOSSY, 3, "step 20 took"),
    PlantedBug(drop_the_residual, LOSSY, 3, "neither applied nor logged"),
    PlantedBug(acknowledge_one_replica, LOSSY, 4, "with 1 replicas"),
    PlantedBug(acknowledge_requested_copies, SLOW_REPLICATION, 4, "acknowledged before store"),
    PlantedBug(restore_the_previous_checkpoint, KILLED_SERVER, 4, "resumed from step"),
    PlantedBug(restore_without_loading, KILLED_SERVER, 4, "restored state differs"),
    PlantedBug(ignore_the_loss_limit, BAD_LINK, 5, "from site c missing"),
]


@pytest.mark.parametrize("aggregation", [True, False])
@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.plant.__name__)
def test_checker_fails_only_with_the_bug(monkeypatch, bug, aggregation):
    config = bug.scenario.config
    sync = config.sync.model_copy(update={"aggregation": aggregation})
    scenario = dataclasses.replace(bug.scenario, config=config.model_copy(update={"sync": sync}))
    result = run_scenario(scenario)
    has_slow_path = any(rule.delay_ms or rule.rate_mbit for rule in scenario.rules)
    assert result.verification.exit_code in ((0, 3) if has_slow_path else (0,)), result.violations

    bug.plant(monkeypatch)
    result = run_scenario(scenario)
    assert result.verification.exit_code == 1
    violations = result.verification.promises[bug.promise_number - 1].violations
    assert any(bug.expected_text in violation for violation in violations), result.violations


def test_checker_fails_if_shards_ignore_what_aggregators_discard(monkeypatch):
    queue_message = sender.GradientSender.queue_message

    def discard_sums(self, marker, batches):
        if marker.step % 2 and self._context.identity.role == "server":
            self._discard_chunks(self._add_to_account(batches), "expired")
            batches = []
        queue_message(self, marker, batches)

    monkeypatch.setattr(sender.GradientSender, "queue_message", discard_sums)
    config = create_config({"job.step_count": 70, "transport.error_correction": False})
    scenario = Scenario(seed=1, config=config, workload=LOSSY.workload, rules=[FaultRule(drop=0.1)])
    promise = run_scenario(scenario).verification.promises[4]
    assert promise.status == "passed", promise.violations

    add_marker = inbox.Inbox.add_marker

    def add_marker_without_discards(self, source, marker, *arguments):
        add_marker(
            self, source, msgspec.structs.replace(marker, discarded_fraction=0.0), *arguments
        )

    monkeypatch.setattr(inbox.Inbox, "add_marker", add_marker_without_discards)
    assert "no delay was logged" in run_scenario(scenario).verification.promises[4].violations[0]
