"""A recovery must neither repeat the failure nor cause another one."""

from ltps.simulation import Fault, WorkloadOptions
from tests.known_issues.support import mark_known_issue
from tests.simulation.test_reader_waits import create_simulation, run_to_end
from tests.support.scripts import continue_script, wait_for_exit, wait_for_script, write_job
from tests.training.settings import ROLLBACKS

RESTARTED_SCRIPT = """
model = UseCounts(100)
with Trainer(model, SGD(model.parameters(), lr=3.0)) as trainer:
    for index, indices in enumerate(trainer.iterate_batches(torch.arange(100))):
        trainer.minimize_loss(model(indices))
        time.sleep(0.03)
        if index == 10:
            wait_for_fault()
            time.sleep(3 * (trainer.worker_index == 2))
"""


@mark_known_issue("the rollback assigns the batch again")
def test_rollback_skips_the_batch_whose_worker_was_killed():
    workload = WorkloadOptions(compute_s=0.03, weight_gradient_fraction=0.5)
    simulation = create_simulation([], {"transport.host_relay": True}, workload=workload)
    simulation.run_until_version(4)
    end_time = simulation.scheduler.now + 0.026  # Between the two pushes of step 4.
    simulation.scheduler.run_until(lambda: simulation.scheduler.now >= end_time, 1)
    simulation.faults.inject_fault(Fault("kill", "worker:2", 0.5))
    records = run_to_end(simulation).get_records("worker_step")
    assert (2, 4) not in [(record["partition"], record["step"]) for record in records]


@mark_known_issue("the restarted scripts are lost with their relay", strict=False)
def test_restart_of_all_scripts_of_a_relay_costs_one_rollback(jobs):
    settings = {"cluster.worker_count": 3, "cluster.shard_count": 2, "transport.host_relay": True}
    job = jobs.start_job(write_job(jobs, RESTARTED_SCRIPT, settings | ROLLBACKS))
    wait_for_script(jobs, job)
    job.signal_node("server:0")
    continue_script(jobs)
    wait_for_exit(job, 180)
    assert "its relay has exited" not in job.read_output()
