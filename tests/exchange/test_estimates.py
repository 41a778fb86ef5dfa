"""The estimates for late workers, if two aggregators of a site serve the same shard."""

import pytest

from ltps.simulation import Scenario, WorkloadOptions, create_config, run_scenario


def test_worker_behind_two_aggregators_counts_once():
    settings = {"cluster.worker_count": 36, "cluster.sites": ["a", "b"], "cluster.shard_count": 3}
    config = create_config(settings | {"job.step_count": 8})
    workload = WorkloadOptions(counter_rows_per_step=1, lag_factors={3: 1.5})
    result = run_scenario(Scenario(config=config, workload=workload, hosts_per_site=6))
    assert not result.violations
    steps = [item for item in result.get_records("step_closed") if item["hop"] == "shard"]
    assert {item["worker_count"] for item in steps} == {36}
    ratios = {item["shard"]: item["estimate_ratio"] for item in steps if item["estimate_ratio"]}
    assert ratios == pytest.approx(dict.fromkeys(range(3), 1 / 35))
