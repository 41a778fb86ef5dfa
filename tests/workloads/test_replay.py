"""The benchmark that replays the exchange's messages over TCP."""

import itertools
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.peers.message_sizes import measure_sizes
from benchmarks.peers.replay import Kind, create_server_rules, format_sizes
from benchmarks.step_times import WARMUP_STEP_COUNT, read_peer_waits_ms
from ltps.config.loading import load_config
from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port

OVERRIDES = ["cluster.worker_count=3", "sync.min_hot_row_count=0"]
STEP_COUNT = 10


@pytest.fixture(scope="module")
def sizes():
    return measure_sizes(load_config("demo", OVERRIDES))


def test_parameters_depend_on_every_gradient_and_cold_rows_on_the_cold_gradients(sizes):
    rules = [rule for index in range(3) for rule in create_server_rules(sizes, f"server:{index}")]
    inputs = {output: rule.inputs for rule in rules for output in rule.outputs}

    def find_origins(flow):
        return set().union(*map(find_origins, inputs[flow])) if flow in inputs else {flow}

    assert set(inputs) == {flow for flow in sizes if flow.source.startswith("server")}
    for flow in (flow for flow in sizes if flow.destination.startswith("worker")):
        origins = {(item.source, item.kind) for item in find_origins(flow)}
        kinds = [Kind.COLD_GRADIENT, *[Kind.CRITICAL_GRADIENT] * flow.is_critical]
        expected = set(itertools.product([f"worker:{index}" for index in range(3)], kinds))
        assert {origin for origin in origins if origin[1] != Kind.ROW_REQUEST} == expected
        assert (flow.destination, Kind.ROW_REQUEST) in origins
    # Each of the 3 shards has 2 aggregators, which exchange every kind of message with it.
    assert sum("worker" not in flow.source + flow.destination for flow in sizes) == 6 * len(Kind)


def test_replay_completes_every_step_on_real_processes(sizes, tmp_path):
    (tmp_path / "sizes.json").write_text(format_sizes(sizes))
    (tmp_path / "hosts.txt").write_text(f"{LOOPBACK_HOST} a 3 3\n")
    command = [
        *(sys.executable, "-m", "benchmarks.peers", "replay", "demo", "--host-index=0"),
        *("--stripe-count=2", "--trailer-count=2", f"--port={find_free_port(LOOPBACK_HOST)}"),
        *(f"--set={override}" for override in [*OVERRIDES, f"job.step_count={STEP_COUNT}"]),
        f"--hosts-file={tmp_path / 'hosts.txt'}",
        f"--sizes-file={tmp_path / 'sizes.json'}",
        f"--output-directory={tmp_path}",
    ]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True, timeout=300)
    waits_ms = read_peer_waits_ms(tmp_path)
    assert len(waits_ms) == 3 * (STEP_COUNT - WARMUP_STEP_COUNT)
    assert min(waits_ms) > 0
