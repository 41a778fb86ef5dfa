"""Each test plants a bug in production code, which the oracle must find without the verifier."""

import contextlib
import dataclasses
import random
from pathlib import Path

import pytest

from ltps.coordinator.catalog import Catalog
from ltps.exchange.hop.close_rule import CloseRule
from ltps.exchange.hop.inbox import Inbox
from ltps.exchange.hop.lateness import LatenessBudget
from ltps.exchange.owner.owned_rows import OwnedRows
from ltps.exchange.owner.owner import Owner
from ltps.exchange.worker import worker
from ltps.exchange.worker.reads import DenseReads
from ltps.link.transport.faults_file import FaultRule
from ltps.server import restore
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.disk import OpenFile, ProcessKilled, SimulatedDisk
from ltps.simulation.metadata import SimulatedMetadataStore

SCENARIO = Scenario(
    config=create_config(
        {
            "job.step_count": 50,
            "cluster.sites": ["a", "b"],
            "cluster.worker_count": 4,
            "sync.staleness_bound": 1,
            "sync.loss_limit": 0.6,
            "transport.error_correction": False,
            "transport.encoding": "fp32",
            "transport.mtu": 576,
        }
    ),
    workload=WorkloadOptions(embedding_row_count=100),
    rules=[
        FaultRule(drop=0.2),
        FaultRule(source="worker:1", delay_ms=600, duration_s=0.7, period_s=1.5),
    ],
    faults=[Fault("power_loss", "*", trigger_event="checkpoint_saved")],
)


@pytest.fixture
def use_each_encoding():
    """Replaces that of conftest.py, since SCENARIO has its own encoding."""


def assert_violation(text, scenario=SCENARIO):
    violations = run_scenario(scenario).oracle_violations
    assert any(text in violation for violation in violations), violations


def test_scenario_exercises_every_check_and_passes_without_a_bug():
    result = run_scenario(SCENARIO)
    assert not result.violations
    for name in "counted_cells", "pulled_rows", "restored_shards":
        assert result.counts[name], name
    # Unapplied increments are checked in the last generation only.
    closed_steps = result.get_records("step_closed", hop="shard", generation=2)
    assert sum(item["oldest_origin_step"] < item["step"] for item in closed_steps) > 1


def test_summing_the_accepted_rows_of_a_partial_message_again_is_found(monkeypatch):
    accept_partial_message = Inbox.accept_partial_message

    def forget_accepted_rows(self, gathering, part):
        accept_partial_message(self, gathering, part)
        gathering.inflows[part.client].partial = None

    scenario = dataclasses.replace(
        SCENARIO, rules=[FaultRule(source="worker:1", drop=0.4, delay_ms=80)]
    )
    assert not run_scenario(scenario).violations
    monkeypatch.setattr(Inbox, "accept_partial_message", forget_accepted_rows)
    assert_violation("no worker has an unapplied increment", scenario)


def test_dropped_late_gradient_is_found(monkeypatch):
    monkeypatch.setattr(Owner, "_add_late_parts", lambda *arguments: None)
    assert_violation("was never applied")


def test_gradient_beyond_the_staleness_bound_is_found(monkeypatch):
    monkeypatch.setattr(CloseRule, "_awaits_earlier_steps", lambda *arguments: False)
    monkeypatch.setattr(LatenessBudget, "list_indebted_senders", lambda *arguments: [])
    add_late_parts = Owner._add_late_parts
    monkeypatch.setattr(
        Owner, "_add_late_parts", lambda self, rows, parts, _: add_late_parts(self, rows, parts, 1)
    )
    assert_violation("no worker has an unapplied increment for it within staleness_bound")


def test_missing_correction_of_an_early_row_is_found(monkeypatch):
    monkeypatch.setattr(OwnedRows, "remove_changed_rows", lambda *arguments: None)
    assert_violation("of segment 2, whose values match no version")


def test_read_that_does_not_wait_for_the_private_stage_is_found(monkeypatch):
    send_final_replies = OwnedRows.send_final_replies

    def send_after_the_shared_rows(self):
        version, self.version = self.version, self.shared_version
        send_final_replies(self)
        self.version = version

    monkeypatch.setattr(OwnedRows, "send_final_replies", send_after_the_shared_rows)
    assert_violation("or the next step had read")


def test_second_update_of_a_row_in_one_step_is_found(monkeypatch):
    split_table_rows = worker.split_table_rows

    def split_by_own_marks(layout, plan, tables):
        plan.is_private[: plan.count] = (plan.ids[: plan.count] + plan.count) % 2 == 0
        return split_table_rows(layout, plan, tables)

    monkeypatch.setattr(worker, "split_table_rows", split_by_own_marks)
    sum_bucket = Owner._sum_bucket

    def sum_without_marks(self, gathering):
        self._plans[self.version].is_private[:] = False
        sum_bucket(self, gathering)

    monkeypatch.setattr(Owner, "_sum_bucket", sum_without_marks)
    assert_violation("which an earlier one had changed")


def test_stale_dense_parameters_are_found(monkeypatch):
    begin_read = DenseReads.begin_read

    def read_every_fourth_step(self, dense, min_version):
        begin_read(self, dense.copy() if min_version % 4 else dense, min_version)

    monkeypatch.setattr(DenseReads, "begin_read", read_every_fourth_step)
    assert_violation("of segment 0, whose values match no version")


def test_lost_optimizer_state_is_found(monkeypatch):
    load_shard_part = restore.load_shard_part

    def load_without_momentum(states, *arguments):
        row_count = load_shard_part(states, *arguments)
        states[0].slots[0][0][:] = 0
        return row_count

    monkeypatch.setattr(restore, "load_shard_part", load_without_momentum)
    assert_violation("differs from its state at step")


@pytest.mark.parametrize(("owner", "name"), [(OpenFile, "sync"), (SimulatedDisk, "sync_directory")])
def test_missing_fsync_is_found(monkeypatch, owner, name):
    monkeypatch.setattr(owner, name, lambda *arguments: None)
    assert_violation("would not survive a power loss")


def test_restart_from_initial_values_loses_a_saved_step(monkeypatch):
    def add_manifest_unless_inherited(self, manifest):
        if manifest.checkpoint_id.generation == self.generation and self.is_committed:
            add_manifest(self, manifest)

    add_manifest = Catalog.add_manifest
    monkeypatch.setattr(Catalog, "add_manifest", add_manifest_unless_inherited)
    monkeypatch.setattr(SimulatedMetadataStore, "compare_and_swap", lambda *arguments: True)
    assert_violation("is lost: generation 2 starts at step 0")


def test_power_loss_during_an_atomic_replacement_leaves_either_version():
    contents = set()
    for write_count in range(6):
        for seed in range(20):
            disk = SimulatedDisk()
            for data in b"old", b"new":
                with contextlib.suppress(ProcessKilled):
                    file = disk.create_file(Path("/file.tmp"))
                    file.append(data)
                    file.sync()
                    disk.rename_file(Path("/file.tmp"), Path("/file"))
                    disk.sync_directory(Path("/"))
                disk.remaining_write_count = write_count
            disk.lose_unsynced_writes(random.Random(seed))
            contents.add((write_count, disk.read_range(Path("/file"), 0, 10)))
    assert contents == {*((count, b"old") for count in range(5)), (4, b"new"), (5, b"new")}


def test_checkpoint_between_the_stages_of_a_step_is_found_in_the_logs(monkeypatch):
    def serve_request_early(self, *arguments):
        if self.published_version > self.version:
            serve_request(self)
        return poll(self, *arguments)

    def serve_request_between_stages(self):
        if self.version == scenario.config.job.step_count:
            serve_request(self)

    poll, serve_request = Owner.poll, Owner._serve_snapshot_request
    monkeypatch.setattr(Owner, "poll", serve_request_early)
    monkeypatch.setattr(Owner, "_serve_snapshot_request", serve_request_between_stages)
    scenario = Scenario(workload=WorkloadOptions(embedding_row_count=1000))
    violations = run_scenario(scenario).verification.violations
    assert any("promise 4" in item and "holds updates of step" in item for item in violations)
