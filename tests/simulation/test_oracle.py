"""Each test plants a bug in production code, which the oracle must find without the verifier."""

import contextlib
import random
from pathlib import Path

import msgspec
import pytest
from ltps.exchange.pull.shard_rows import ShardRows
from ltps.exchange.pull.step_rows import Lookup
from ltps.exchange.push import discards
from ltps.exchange.push import gradient_sender as sender
from ltps.exchange.push.close_rule import CloseRule
from ltps.exchange.shard import Shard

from ltps.coordinator.catalog import Catalog
from ltps.exchange.hop.lateness import LatenessBudget
from ltps.exchange.worker.worker import WorkerExchange
from ltps.link.transport.faults_file import FaultRule
from ltps.server import restore
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from ltps.simulation.counter_oracle import CounterOracle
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
def expiring_gradients(monkeypatch):
    """Makes the late gradients of worker 1 expire, since hops do not wait for them."""
    monkeypatch.setattr(CloseRule, "_awaits_expiring_gradients", lambda *arguments: False)
    monkeypatch.setattr(LatenessBudget, "list_indebted_senders", lambda *arguments: [])


def assert_violation(text):
    violations = run_scenario(SCENARIO).oracle_violations
    assert any(text in violation for violation in violations), violations


def test_scenario_exercises_every_check_and_passes_without_a_bug(expiring_gradients):
    result = run_scenario(SCENARIO)
    assert not result.violations
    for name in "counted_cells", "discarded_cells", "pulled_rows", "restored_shards":
        assert result.counts[name], name
    # Missing discard events are checked in the last generation only.
    discards = result.get_records("gradient_discarded")
    assert sum(item["generation"] == 2 and "row_counters" in item["rows"] for item in discards) > 1


def test_carrying_accepted_chunks_counts_them_twice(monkeypatch):
    handle_receipt = sender.GradientSender.handle_receipt

    def handle_empty_receipt(self, receipt):
        handle_receipt(
            self, msgspec.structs.replace(receipt, missing_indices=list(range(receipt.chunk_count)))
        )

    monkeypatch.setattr(sender.GradientSender, "handle_receipt", handle_empty_receipt)
    assert_violation("no worker has an unapplied increment")


def test_unlogged_discard_is_found(monkeypatch, expiring_gradients):
    monkeypatch.setattr(sender, "log_discarded_chunks", lambda *arguments, **options: None)
    assert_violation("nor logged as discarded")


def test_missing_correction_of_an_early_row_is_found(monkeypatch):
    monkeypatch.setattr(ShardRows, "_remove_changed_rows", lambda *arguments: None)
    assert_violation("of segment 2, whose values match no version")


def test_read_that_does_not_wait_for_the_private_stage_is_found(monkeypatch):
    send_final_replies = ShardRows._send_final_replies

    def send_after_the_first_stage(self, item):
        version, self._version = self._version, self._published_version
        has_sent, self._version = send_final_replies(self, item), version
        return has_sent

    monkeypatch.setattr(ShardRows, "_send_final_replies", send_after_the_first_stage)
    assert_violation("or the next step had read")


def test_second_update_of_a_row_in_one_step_is_found(monkeypatch):
    monkeypatch.setattr(ShardRows, "find_private_rows", lambda *arguments: {})
    monkeypatch.setattr(Lookup, "find_private_rows", lambda self, ids: (ids + len(ids)) % 2 == 0)
    assert_violation("which an earlier one had changed")


def test_stale_dense_parameters_are_found(monkeypatch):
    read_dense = WorkerExchange.read_dense

    def read_every_fourth_step(self, dense):
        read_dense(self, dense.copy() if self.step % 4 else dense)

    monkeypatch.setattr(WorkerExchange, "read_dense", read_every_fourth_step)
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


def test_discarded_rows_that_an_event_only_counts_explain_no_further_row(
    monkeypatch, expiring_gradients
):
    monkeypatch.setattr(discards, "MAX_LOGGED_ROW_COUNT", 1)
    result = run_scenario(SCENARIO)
    assert any(item["omitted_row_counts"] for item in result.get_records("gradient_discarded"))
    assert not result.oracle_violations
    record_discard = CounterOracle.record_discard

    def record_smaller_counts(self, discard):
        counts = {name: count - 1 for name, count in discard.omitted_row_counts.items()}
        record_discard(self, msgspec.structs.replace(discard, omitted_row_counts=counts))

    monkeypatch.setattr(CounterOracle, "record_discard", record_smaller_counts)
    assert_violation("nor logged as discarded")


def test_checkpoint_between_the_stages_of_a_step_is_found_in_the_logs(monkeypatch):
    def serve_request_early(self, *arguments):
        if self.published_version > self.version:
            serve_request(self)
        return poll(self, *arguments)

    def serve_request_between_stages(self):
        if self.version == scenario.config.job.step_count:
            serve_request(self)

    poll, serve_request = Shard.poll, Shard._serve_snapshot_request
    monkeypatch.setattr(Shard, "poll", serve_request_early)
    monkeypatch.setattr(Shard, "_serve_snapshot_request", serve_request_between_stages)
    scenario = Scenario(workload=WorkloadOptions(embedding_row_count=1000))
    violations = run_scenario(scenario).verification.violations
    assert any("promise 4" in item and "holds updates of step" in item for item in violations)
