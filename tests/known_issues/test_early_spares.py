"""Spares that start with the job must leave the indexes to the workers of slower sites."""

from ltps.simulation import Fault, Scenario, Simulation, create_config
from tests.known_issues.support import mark_known_issue


@mark_known_issue("with data.scope = 'global', indexes go to the processes that arrive first")
def test_each_site_gets_its_workers_although_one_starts_later():
    settings = {"cluster.worker_count": 6, "data.scope": "global", "job.step_count": 4}
    late_site = Fault("kill", "worker:4,worker:5,worker:10,worker:11", 0.5)
    scenario = Scenario(
        config=create_config(settings),
        faults=[late_site],
        has_start_up_faults=True,
        spare_host_count=3,
        has_fixed_indices=False,
    )
    simulation = Simulation(scenario)
    simulation.oracle.counts["trained_batches"] += 1  # Otherwise the spares wait for a batch.
    pushes = simulation.run().get_records("worker_step", step=0)
    assert sorted(item["site"] for item in pushes) == list("aabbcc")
