"""The table of phases shows known delays of simulated and real jobs, whatever the hosts' clocks."""

import functools
import json

import msgspec
import numpy as np
import pytest

from ltps.analysis.phases.table import PhaseTable, build_phase_table
from ltps.analysis.row_locality import RemoteRows, RemoteShare, RowLocality
from ltps.analysis.summary_file import load_summary
from ltps.logs.exchange_events import GradientAccount, GradientForwarded
from ltps.logs.link_events import TransportCounters
from ltps.logs.table_events import RowsMoved
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from ltps.simulation.training_script import TrainingScript
from ltps.simulation.workload import WorkloadOptions
from tests.analysis.synthetic_job import SyntheticJob, summarize_records, write_logs
from tests.support.jobs import run_ltps
from tests.support.scripts import SCRIPT_HEADER, SINGLE_WORKER

SETTINGS = {"cluster.worker_count": 6, "job.step_count": 70, "transport.host_relay": True}


def simulate_job(settings=None, **options) -> list[dict]:
    config = create_config(SETTINGS | (settings or {}))
    return run_scenario(Scenario(1, config, WorkloadOptions(compute_s=0.05), **options)).records


def build_table(directory, records) -> PhaseTable:
    write_logs(directory, records)
    return build_phase_table(directory, load_summary(directory))


def get_ends(table: PhaseTable) -> dict[str, float]:
    return {
        f"{phase.name}/{key}": getattr(phase, key)
        for phase in table.phases_ms
        for key in ("p50", "p90", "max")
    }


@pytest.fixture(scope="module")
def records() -> list[dict]:
    return simulate_job(inter_site_delay_s=0.0105)


def test_phases_follow_the_path_of_the_gradient(tmp_path, records):
    table = build_table(tmp_path, records)
    ends = get_ends(table)
    for bucket in ("shared rows", "first tile", "last tile", "private rows"):
        relay, aggregator, owner = (
            ends[f"{hop} has closed the {bucket}/max"] for hop in ("relay", "aggregator", "owner")
        )
        assert ends["worker has pushed its rows/p50"] <= relay <= aggregator + 1
        assert owner - aggregator == pytest.approx(11, abs=2)
    assert ends["worker has computed/p50"] == pytest.approx(50, abs=4)
    return_ms = (
        ends["worker has its next last tile/p50"] - ends["owner has closed the last tile/max"]
    )
    assert return_ms == pytest.approx(11, abs=2)
    assert ends["worker starts the next step/p50"] == pytest.approx(table.step_time_ms, abs=0.5)
    assert (table.first_step, table.last_step, table.step_count) == (0, 69, 70)


def test_offsets_of_the_hosts_clocks_are_removed(tmp_path, records):
    offsets_s = {"a": 0.0, "b": 0.08, "c": -0.03}
    shifted = [record | {"time": record["time"] + offsets_s[record["site"]]} for record in records]
    expected, table = build_table(tmp_path / "a", records), build_table(tmp_path / "b", shifted)
    assert get_ends(table) == pytest.approx(get_ends(expected), abs=0.5)
    assert table.max_clock_correction_ms == pytest.approx(80, abs=1)
    assert table.max_clock_error_ms == pytest.approx(11, abs=2)


def test_clocks_without_a_comparison_are_reported(tmp_path, records):
    write_logs(tmp_path, [record for record in records if record["event"] != "clock_compared"])
    output = run_ltps("report", tmp_path, "--phases").stdout
    assert "Some clocks were not compared" in output
    assert "owner has closed the private rows" in output


def test_slow_worker_is_last(tmp_path, monkeypatch):
    push_gradient = TrainingScript._push_gradient

    def push_after_delay(self, *arguments):
        delay_s = 0.08 * (self._identity.index == 5)
        self._call_later(delay_s, functools.partial(push_gradient, self, *arguments[:-1]))

    monkeypatch.setattr(TrainingScript, "_push_gradient", push_after_delay)
    records = simulate_job({"job.step_count": 20})
    phases = {phase.name: phase for phase in build_table(tmp_path, records).phases_ms}
    computation = phases["worker has computed"]
    assert computation.max - computation.p50 == pytest.approx(80, abs=8)
    assert computation.last_nodes == {"127.0.0.3": 20}
    assert phases["relay has closed the last tile"].last_nodes == {"relay:4 on 127.0.0.3": 20}


def test_table_covers_the_last_steps_across_a_rollback(tmp_path, monkeypatch):
    monkeypatch.setattr("ltps.analysis.phases.table.MAX_STEP_COUNT", 25)
    fault = Fault("kill", "server:1", duration_s=1, delay_s=0.6)
    records = simulate_job({"job.step_count": 20, "checkpoint.rewind": False}, faults=[fault])
    keys = sorted({(r["generation"], r["step"]) for r in records if r["event"] == "worker_step"})
    assert keys[-25][0] < keys[-1][0]
    table = build_table(tmp_path, records)
    assert (table.first_step, table.last_step, table.step_count) == (keys[-25][1], 19, 25)
    assert get_ends(table)["worker has computed/p50"] == pytest.approx(50, abs=4)


def test_usage_is_the_increase_of_the_counters_per_step(tmp_path, records):
    edited = []
    for record in records:
        edited += [] if record["event"] == "transport_counters" else [record]
        if record["event"] == "worker_step" and (step := record["step"]) % 10 == 5:
            factor = 2 if record["node"] == "worker:3" else 1
            counters = TransportCounters(
                0,
                0,
                {"a": 1_000_000 * step, "b": 500_000 * step},
                0,
                0,
                {},
                0.04 * factor * step,
                0,
            )
            edited.append(record | msgspec.to_builtins(counters))
    edited = [record | {"sequence": index} for index, record in enumerate(edited)]
    usage = {item.name: item for item in build_table(tmp_path, edited).usage_per_step}
    cpu, sent = usage["worker: CPU time, ms"], usage["worker: sent, MB"]
    assert (cpu.p50, cpu.max, sent.p50) == pytest.approx((40, 80, 1.5), rel=0.01)
    assert usage["worker: sent to other sites, MB"].p50 == pytest.approx(1, rel=0.01)


def test_logs_without_phases_give_a_message(tmp_path):
    write_logs(tmp_path, SyntheticJob(step_count=5).generate_records())
    assert json.loads(run_ltps("report", tmp_path, "--json").stdout)["phases"] is None
    result = run_ltps("report", tmp_path, "--phases", expected_exit_code=2)
    assert "fewer than 2 steps" in result.stderr


def test_remote_share_of_hashed_rows(records):
    shares = summarize_records(records).row_locality.summarize_rows().sites
    assert [share.site for share in shares] == ["a", "b", "c"]
    assert np.mean([share.first_fraction for share in shares]) == pytest.approx(2 / 3, abs=0.1)


def test_remote_share_has_the_first_step_and_the_last_steps():
    locality = RowLocality()
    for step in range(100):
        event = GradientForwarded(1, 0, step, GradientAccount(), 200, 140 - step)
        locality.add_forwarded_step("a", event)
    for row_count in (0, 1200):
        locality.add_move(RowsMoved(1, 0, 5, row_count, 400_000))
    rows = locality.summarize_rows()
    assert rows == RemoteRows([RemoteShare("a", 0.7, 43 / 200)], 1200, 800_000)
    assert rows.format_message() == "site a from 70% to 22%; 1,200 rows moved, in 0.8 MB"


SLOW_DATA_SCRIPT = """
def load_batch(partition, step):
    time.sleep(0.06)
    return torch.ones(2)

model = nn.Linear(2, 1)
with Trainer(model, SGD(model.parameters(), lr=0.01)) as trainer:
    for batch in trainer.iterate_batches(load_batch):
        time.sleep(0.2)
        trainer.minimize_loss(model(batch).sum())
"""


def test_wait_for_data_is_separate_from_computation(jobs):
    settings = SINGLE_WORKER | {"job.step_count": 8}
    job = jobs.run_job(jobs.write_job(SCRIPT_HEADER + SLOW_DATA_SCRIPT, settings))
    table = json.loads(run_ltps("report", job.output_directory, "--phases", "--json").stdout)
    times = {item["name"]: item["p50"] for item in table["phases"]["worker_times_ms"]}
    assert 60 <= times["script: waiting for data"] < 200 <= times["script: computing"]
    assert times["script: computing"] <= times["script"] - 60
