"""Each test plants a bug in production code, which the oracle must find without the verifier."""

import contextlib
import random
from pathlib import Path

import msgspec
import pytest

from ltps.coordinator.catalog import Catalog
from ltps.exchange import gradient_sender as sender
from ltps.exchange.row_forwarder import RowForwarder
from ltps.exchange.worker_exchange import WorkerExchange
from ltps.link.transport.faults_file import FaultRule
from ltps.server import restore
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from ltps.simulation.disk import OpenFile, ProcessKilled, SimulatedDisk
from ltps.simulation.metadata import SimulatedMetadataStore

SCENARIO = Scenario(
    config=create_config(
        {
            "job.step_count": 50,
            "sync.staleness_bound": 1,
            "sync.loss_limit": 0.4,
            "transport.error_correction": False,
            "transport.encoding": "fp32",
            "transport.mtu": 576,
        }
    ),
    rules=[FaultRule(drop=0.2)],
    faults=[Fault("power_loss", "*", trigger_event="checkpoint_saved")],
)


def assert_violation(text):
    violations = run_scenario(SCENARIO).oracle_violations
    assert any(text in violation for violation in violations), violations


def test_scenario_exercises_every_check_and_passes_without_a_bug():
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


def test_unlogged_discard_is_found(monkeypatch):
    monkeypatch.setattr(sender, "log_discarded_chunks", lambda *arguments, **options: None)
    assert_violation("nor logged as discarded")


def test_stale_cached_rows_are_found(monkeypatch):
    add_request = RowForwarder.add_request

    def add_request_for_any_version(self, request, *arguments):
        add_request(self, request._replace(min_version=0), *arguments)

    monkeypatch.setattr(RowForwarder, "add_request", add_request_for_any_version)
    assert_violation("of segment 2, whose values match no version")


def test_stale_dense_parameters_are_found(monkeypatch):
    read_dense = WorkerExchange.read_dense

    def read_every_fourth_step(self, dense):
        read_dense(self, dense.copy() if self.step % 4 else dense)

    monkeypatch.setattr(WorkerExchange, "read_dense", read_every_fourth_step)
    assert_violation("of segment 0, whose values match no version")


def test_lost_optimizer_state_is_found(monkeypatch):
    load_shard_part = restore.load_shard_part

    def load_without_momentum(states, *arguments):
        load_shard_part(states, *arguments)
        states[0].slots[0][0][:] = 0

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
