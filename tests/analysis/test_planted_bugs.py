"""Bugs planted in the production code, in the simulator: the checker must find each in the logs."""

import dataclasses
from collections.abc import Callable
from typing import NamedTuple

import pytest

from ltps.coordinator import replicas
from ltps.coordinator.catalog import Catalog
from ltps.coordinator.recovery import RecoveryAttempt
from ltps.exchange.client.account import Account
from ltps.exchange.hop.close_rule import CloseRule
from ltps.exchange.hop.inbox import Gathering, Inbox
from ltps.exchange.hop.loss_limit import LossLimit
from ltps.exchange.worker.reads import DenseReads
from ltps.exchange.worker.worker import WorkerExchange
from ltps.link.transport.faults_file import FaultRule
from ltps.server import restore
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from ltps.simulation.workload import WorkloadOptions
from ltps.tensors.layout import DENSE_SEGMENT

LOSSY = Scenario(
    seed=1,
    config=create_config({"transport.error_correction": False}),
    workload=WorkloadOptions(weight_row_count=2000),
    rules=[FaultRule(drop=0.1, duplicate=0.2)],
)
BAD_LINK = Scenario(
    seed=1,
    config=LOSSY.config,
    workload=LOSSY.workload,
    rules=[FaultRule(source="site:c", drop=0.8, start_s=0.3, duration_s=2)],
)
SLOW_UPLINK = Scenario(
    seed=1,
    config=create_config({"cluster.sites": ["a"], "sync.loss_limit": 0.5, "job.step_count": 15}),
    workload=LOSSY.workload,
    # A message takes 0.4 s, so it has partly arrived when the step timer expires.
    rules=[FaultRule(source="worker:1", rate_mbit=10)],
)
KILLED_SERVER = Scenario(
    seed=1,
    config=create_config({"checkpoint.rewind": False}),
    faults=[Fault("kill", "server:1", delay_s=1.6)],
)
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
    accept_part = Inbox._accept_part

    def accept_twice(self, gathering, inflow, part):
        for _ in range(1 + (gathering.step == 5)):
            accept_part(self, gathering, inflow, part)

    monkeypatch.setattr(Inbox, "_accept_part", accept_twice)


def accept_stale_chunks(monkeypatch):
    monkeypatch.setattr(CloseRule, "_awaits_earlier_steps", lambda *_: False)


def carry_accepted_chunks_forward(monkeypatch):
    """The rest of a partly summed message includes the rows that were summed."""
    accept_partial_message = Inbox.accept_partial_message

    def forget_partial_message(self, gathering, part):
        accept_partial_message(self, gathering, part)
        gathering.inflows[part.client].partial = None

    monkeypatch.setattr(Inbox, "accept_partial_message", forget_partial_message)


def compute_without_waiting_for_parameters(monkeypatch):
    can_start_step = WorkerExchange.can_start_step
    monkeypatch.setattr(
        WorkerExchange, "can_start_step", lambda self, _: self.step or can_start_step(self)
    )
    begin_read = DenseReads.begin_read
    monkeypatch.setattr(DenseReads, "begin_read", lambda self, dense, _: begin_read(self, dense, 0))


def close_a_step_late(monkeypatch):
    """Each receiver closes nothing for 400 ms in step 20."""
    try_close, resume_times = CloseRule.try_close, {}

    def close_late(self, gathering, now):
        if gathering.step == 20 and now < resume_times.setdefault(self, now + 0.4):
            return resume_times[self]
        return try_close(self, gathering, now)

    monkeypatch.setattr(CloseRule, "try_close", close_late)


def drop_late_messages(monkeypatch):
    take_parts = Gathering.take_parts

    def take_first_parts(self):
        parts, is_late = take_parts(self), hasattr(self, "is_summed")
        self.is_summed = True
        return [] if is_late else parts

    monkeypatch.setattr(Gathering, "take_parts", take_first_parts)


def drop_pending_rows(monkeypatch):
    """A rollback ends an account without a word on its pending steps."""
    close = Account.close

    def close_without_discards(self, *arguments):
        self._pending.clear()
        close(self, *arguments)

    monkeypatch.setattr(Account, "close", close_without_discards)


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

    def load_all_but_dense_rows(states, *arguments):
        row_count = load_shard_part(states, *arguments)
        for state in states:
            state.parameters[DENSE_SEGMENT][:] = 0
        return row_count

    monkeypatch.setattr(restore, "load_shard_part", load_all_but_dense_rows)


def ignore_the_loss_limit(monkeypatch):
    monkeypatch.setattr(LossLimit, "is_exceeded", lambda *_: False)


class PlantedBug(NamedTuple):
    plant: Callable[[pytest.MonkeyPatch], None]
    scenario: Scenario
    promise_number: int
    expected_text: str


BUGS = [
    PlantedBug(accept_duplicate_chunks, LOSSY, 1, "distinct chunks"),
    PlantedBug(accept_stale_chunks, DELAYED_WORKER, 1, "older than staleness_bound"),
    PlantedBug(carry_accepted_chunks_forward, SLOW_UPLINK, 1, "receivers accepted"),
    PlantedBug(drop_late_messages, DELAYED_WORKER, 1, "receivers accepted"),
    PlantedBug(compute_without_waiting_for_parameters, SLOW_PULL, 2, "used a dense chunk"),
    PlantedBug(close_a_step_late, LOSSY, 3, "step 20 took"),
    PlantedBug(drop_pending_rows, KILLED_SERVER, 3, "neither applied nor logged"),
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
    has_slow_path = any(
        rule.delay_ms or rule.rate_mbit or rule.drop > 0.5 for rule in scenario.rules
    )
    assert result.verification.exit_code in ((0, 3) if has_slow_path else (0,)), result.violations

    bug.plant(monkeypatch)
    result = run_scenario(scenario)
    assert result.verification.exit_code == 1
    violations = result.verification.promises[bug.promise_number - 1].violations
    assert any(bug.expected_text in violation for violation in violations), result.violations
