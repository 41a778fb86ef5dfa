"""Warm starts and dynamic tables on real processes."""

import shutil

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn
from torch.testing import assert_close

from tests.support.jobs import run_ltps
from tests.tables.scripts import chained_nights
from tests.training.settings import EXACT_MODE

COMPILED_SCRIPT = """
    import torch, ltps
    from torch import nn

    model = nn.Sequential(
        nn.Embedding(1000, 4, sparse=True, device="meta"),
        torch.compile(nn.BatchNorm1d(4).eval(), backend="eager"),
    )
    model = torch.compile(model, backend="eager")
    optimizer = torch.optim.SGD(model.parameters(), lr=0)
    get_ids = lambda ids: {"_orig_mod.0.weight": ids}
    with ltps.torch.Trainer(model, optimizer, get_ids=get_ids) as trainer:
        for ids in trainer.iterate_batches(lambda partition, step: torch.arange(5)):
            model(ids).sum().backward()
            trainer.step()
"""
COUNTING_SCRIPT = """
    import os, time, torch, ltps

    table = ltps.torch.DynamicEmbedding(
        1, initializer=ltps.torch.constant_initializer(0), max_row_count=int(os.environ["LIMIT"])
    )
    table.load_state_dict({"ids": torch.tensor([-1]), "weight": torch.ones(1, 1)})
    with ltps.torch.Trainer(table, torch.optim.SGD(table.parameters(), lr=1)) as trainer:
        for ids in trainer.iterate_batches(lambda partition, step: torch.arange(4) + 4 * step):
            (-table(ids).sum()).backward()
            if os.path.exists(os.environ.get("SLOW_DOWN_PATH", "")):
                time.sleep(0.2)
            trainer.step()
"""


def build_plain_model(device="cpu"):
    return nn.Sequential(nn.Embedding(1000, 4, device=device), nn.BatchNorm1d(4))


def save_random_state(path):
    state = build_plain_model().state_dict()
    state = {name: torch.randint_like(tensor, 1, 99) for name, tensor in state.items()}
    safetensors.torch.save_file(state, path)
    return state


def load_export(job):
    return safetensors.torch.load_file(job.output_directory / "model.safetensors")


def run_hosts(jobs, job_file, name, key, paths, expected_exit_code=0):
    """Run a coordinator's, a workers' and a servers' host, each with its own path for `key`."""
    roles = [{"run_coordinator": True}, {"worker_count": 2}, {"server_count": 2}]
    hosts = [
        jobs.start_node(job_file, f"{name}-{index}", overrides={key: path}, **role)
        for index, (role, path) in enumerate(zip(roles, paths, strict=True))
    ]
    for host in hosts:
        host.wait_for_exit(expected_exit_code)
    return hosts


def test_two_chained_nights_equal_one_pytorch_run(jobs):
    settings = {**EXACT_MODE, "job.step_count": 12, "job.seed": chained_nights.SEED}
    job_file = jobs.write_job(chained_nights.PATH, settings)
    first = jobs.run_job(job_file, overrides={"job.arguments": ["0"]}, output_name="first")
    overrides = {
        "job.arguments": ["12"],
        "job.initial_checkpoint": first.output_directory,
        "cluster.worker_count": 3,
        "cluster.shard_count": 3,
    }
    second = jobs.run_job(job_file, overrides=overrides, faults=[{"drop": 0.03}])
    expected = chained_nights.Model(
        initializer=chained_nights.INITIALIZER, seed=chained_nights.SEED
    )
    optimizers = chained_nights.build_optimizers(expected)
    for step in range(24):
        expected.zero_grad()
        expected(chained_nights.load_global_batch(step)).backward()
        expected.drivers.weight.grad *= 0.5
        for optimizer in optimizers:
            optimizer.step()
    assert_close(load_export(second), dict(expected.state_dict()), atol=2e-5, rtol=1e-4)
    (served := chained_nights.Model()).load_state_dict(load_export(second), assign=True)
    later_ids = chained_nights.load_global_batch(50)
    assert_close(served(later_ids), expected(later_ids), atol=1e-4, rtol=0)
    assert "(step 12):\n  the model is unchanged" in second.read_output()
    second.verify_logs()


def test_compiled_model_starts_from_the_only_host_with_its_source(jobs, tmp_path):
    expected = save_random_state(path := tmp_path / "plain.safetensors")
    job_file = jobs.write_job(COMPILED_SCRIPT, {**EXACT_MODE, "job.step_count": 2})
    hosts = run_hosts(jobs, job_file, "first", "job.initial_state", ["absent", "absent", path])
    assert_close(load_export(hosts[0]), expected)
    shutil.rmtree(hosts[2].output_directory)
    directories = [host.output_directory for host in hosts]
    hosts = run_hosts(jobs, job_file, "second", "job.initial_checkpoint", directories)
    (served := build_plain_model("meta")).load_state_dict(load_export(hosts[0]), assign=True)
    assert_close(dict(served.state_dict()), expected)


@pytest.mark.parametrize(
    ("names", "message"),
    [(["absent", "new", "old"], "differs between host"), (["absent"] * 3, "no host has this path")],
)
def test_ambiguous_or_absent_initial_state_is_refused(jobs, tmp_path, names, message):
    save_random_state(tmp_path / "new")
    save_random_state(tmp_path / "old")
    job_file = jobs.write_job(COMPILED_SCRIPT, {**EXACT_MODE, "job.step_count": 2})
    paths = [tmp_path / name for name in names]
    hosts = run_hosts(jobs, job_file, "host", "job.initial_state", paths, expected_exit_code=2)
    assert message in hosts[0].read_output()


def test_full_table_stops_the_job_which_resumes_with_a_higher_limit(jobs):
    job_file = jobs.write_job(COUNTING_SCRIPT, {**EXACT_MODE, "job.step_count": 500})
    stopped = jobs.run_job(job_file, 1, environment={"LIMIT": "40"})
    assert "share of 20 rows of max_row_count=40" in stopped.read_output()
    assert stopped.read_events("checkpoint_saved")
    resumed = jobs.run_job(
        job_file, overrides={"cluster.shard_count": 3}, environment={"LIMIT": "3000"}
    )
    model = resumed.load_model()
    np.testing.assert_equal(model["ids"], np.arange(-1, 2000))
    np.testing.assert_equal(model["weight"], 1)


def test_rows_expire_without_a_gradient_and_under_the_limits_of_a_warm_start(jobs):
    script = """
        import sys, torch, ltps

        zero = ltps.torch.constant_initializer(0)
        table = ltps.torch.DynamicEmbedding(1, initializer=zero, expiry_step_count=int(sys.argv[1]))
        with ltps.torch.Trainer(table, torch.optim.SGD(table.parameters(), lr=1)) as trainer:
            for step in trainer.iterate_batches(lambda partition, step: step):
                if ids := {0: [1, 2], 3: [2], 8: [1, 2]}.get(step):
                    (-table(torch.tensor(ids)).sum()).backward()
                trainer.step()
    """
    job_file = jobs.write_job(script, {**EXACT_MODE, "job.step_count": 12, "job.arguments": ["6"]})
    first = jobs.run_job(job_file, output_name="first")
    assert first.load_model()["weight"].ravel().tolist() == [1, 3]
    overrides = {
        "job.step_count": 1,
        "job.arguments": ["2"],
        "job.initial_checkpoint": first.output_directory,
    }
    second = jobs.run_job(job_file, overrides=overrides)
    assert second.load_model()["weight"].ravel().tolist() == [1, 1]
    assert "'weight' changed expiry_step_count from 6 to 2" in second.read_output()


def test_dynamic_rows_survive_a_rollback_to_the_warm_start_and_a_handover(jobs, tmp_path):
    state = {"ids": torch.tensor([-3, -2]), "weight": torch.ones(2, 1)}
    safetensors.torch.save_file(state, path := tmp_path / "state.safetensors")
    (slow_down_path := tmp_path / "slow-down").touch()
    settings = {"job.step_count": 500, "job.initial_state": path, "cluster.server_count": 3}
    job_file = jobs.write_job(COUNTING_SCRIPT, {**EXACT_MODE, **settings})
    environment = {"LIMIT": "3000", "SLOW_DOWN_PATH": str(slow_down_path)}
    job = jobs.start_job(job_file, environment=environment, faults=[{"drop": 0.03}])
    job.wait_for_step(2)
    job.signal_node(f"server:{job.wait_for_event('generation_started')['shard_servers'][0]}")
    restart = job.wait_for_event("generation_started", lambda event: event["generation"] > 1)
    job.wait_for_step(2, generation=restart["generation"])
    run_ltps("drain", job.output_directory, f"server:{restart['shard_servers'][1]}")
    slow_down_path.unlink()
    job.wait_for_exit()
    np.testing.assert_equal(job.load_model()["ids"], np.arange(-3, 2000))
    np.testing.assert_equal(job.load_model()["weight"], 1)
    assert len(job.read_events("generation_started")) == 2


def test_default_settings_train_dynamic_tables(jobs):
    settings = {"job.step_count": 12, "job.arguments": ["1"]}
    model = jobs.run_job(jobs.write_job(chained_nights.PATH, settings)).load_model()
    batches = torch.cat([chained_nights.load_global_batch(step) for step in range(1, 13)])
    np.testing.assert_equal(model["drivers.ids"], batches[:, 0].unique().numpy())
