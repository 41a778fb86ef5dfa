"""The bucket exchange with several dense tiles, of which the later ones are awaited in the step."""

import pytest

from ltps.exchange.assignment import ExitCode
from ltps.link.transport.faults_file import FaultRule
from ltps.simulation import Fault, Scenario, Simulation, WorkloadOptions, create_config
from ltps.tensors import dense_tiles


@pytest.mark.parametrize("has_relay", [False, True])
@pytest.mark.parametrize("faults", [[], [Fault("kill", "server:1", delay_s=0.5)]])
def test_workers_read_only_current_tiles(has_relay, faults, monkeypatch):
    monkeypatch.setattr(dense_tiles, "TILE_ROW_COUNT", 7)
    settings = {"transport.host_relay": has_relay, "cluster.worker_count": 6, "job.step_count": 20}
    workload = WorkloadOptions(weight_gradient_fraction=0.3)
    scenario = Scenario(0, create_config(settings), workload, [FaultRule(drop=0.05)], faults)
    result = Simulation(scenario).run()

    assert not result.violations
    assert result.outcome.exit_code == ExitCode.FINISHED
    assert result.counts["dense_waits"] > 10
