"""Real processes on the bucket exchange."""

import numpy as np
import pytest

from tests.training import test_equivalence


@pytest.mark.parametrize(("max_norm", "sites"), [(None, ["a"]), (0.5, ["a", "b"])])
def test_every_feature_and_optimizer_matches_pytorch(jobs, max_norm, sites):
    test_equivalence.test_every_feature_and_optimizer_matches_pytorch(jobs, max_norm, sites)


def test_adamw_job_exports_identical_bits_at_any_loss_and_shard_count(jobs):
    script = """
        import ltps.workloads.train
        ltps.workloads.train.main()
    """
    settings = {
        "job.arguments": ["demo", "--hidden-sizes=512,512,64"],  # Two tiles.
        "job.step_count": 30,
        "cluster.worker_count": 6,
        "cluster.sites": ["a", "b", "c"],
        "transport.encoding": None,
        "transport.mtu": 1500,
        "checkpoint.interval_s": 0.5,
    }
    loss = {"drop": 0.1, "duplicate": 0.02, "reorder": 0.05}
    models = []
    for shard_count, faults in (3, []), (3, [loss]), (5, [loss]):
        job_file = jobs.write_job(script, settings | {"cluster.shard_count": shard_count})
        job = jobs.run_job(job_file, faults=faults, output_name=f"run-{len(models)}")
        job.verify_logs()
        lost_count = sum(
            site["lost"] for item in job.read_events("step_closed") for site in item["sites"]
        )
        assert lost_count > 1000 if faults else lost_count < 100
        models.append(job.load_model())

    assert np.abs(models[0]["segments.weight"]).max() > 0.1
    for model in models[1:]:
        assert {key: item.tobytes() for key, item in model.items()} == {
            key: item.tobytes() for key, item in models[0].items()
        }
