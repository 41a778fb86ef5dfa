"""The bundled workload, and the benchmark peers that must train the same model."""

import math
import os
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.torch
import torch

from benchmarks.peers.ranker import load_state
from ltps.config.loading import find_job_file, load_config
from ltps.launcher.addresses import LOOPBACK_HOST
from ltps.workloads import train
from ltps.workloads.data import CANDIDATE_COUNT, RouteDataset
from ltps.workloads.evaluate import evaluate_state
from ltps.workloads.model import TABLE_NAME, RouteRanker, compute_ndcg
from ltps.workloads.options import PRESETS, parse_options
from tests.support.ports import find_free_tcp_port

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


@pytest.mark.parametrize(
    ("job", "table_size", "tower_size"), [("reference", 64e6, 0.5e6), ("full", 1.2e9, 1e6)]
)
def test_bundled_job_has_documented_sizes(job, table_size, tower_size):
    config = load_config(job)
    options = parse_options(config.job.arguments)
    model = RouteRanker(options)
    batch = RouteDataset(config, options).load_batch(0, 0)

    assert model.segments.weight.is_meta
    assert model.segments.weight.numel() == table_size
    assert sum(map(torch.numel, model.tower.parameters())) == pytest.approx(tower_size, rel=0.02)
    assert len(batch.segment_ids.unique()) == pytest.approx(8000, rel=0.1)


def test_batch_depends_only_on_seed_partition_and_step():
    def load_ids(seed, partition_index, step):
        dataset = RouteDataset(load_config("demo", [f"job.seed={seed}"]), PRESETS["demo"])
        return dataset.load_batch(partition_index, step).segment_ids

    assert torch.equal(load_ids(0, 0, 0), load_ids(0, 0, 0))
    for arguments in ((1, 0, 0), (0, 1, 0), (0, 0, 1)):
        assert not torch.equal(load_ids(0, 0, 0), load_ids(*arguments))


def test_most_popular_segment_differs_by_site():
    dataset = RouteDataset(load_config("demo"), PRESETS["demo"])
    modes = [int(dataset.load_batch(index, 0).segment_ids.ravel().mode()[0]) for index in range(6)]

    assert modes[0::2] == modes[1::2]
    assert len(set(modes)) == 3


def test_shuffled_sites_draw_ids_from_one_distribution():
    dataset = RouteDataset(
        load_config("reference"), parse_options(["reference", "--shuffle-sites"])
    )
    batches = [dataset.load_batch(index, 0).segment_ids for index in (0, 4, 8)]
    top_ids = [ids.ravel().bincount().topk(3).indices.tolist() for ids in batches]

    assert top_ids[0] == top_ids[1] == top_ids[2]
    assert not torch.equal(batches[0], batches[1])


def test_ndcg_discounts_by_rank():
    relevance = torch.tensor([[0.0, 1.0, 0.0]])

    assert compute_ndcg(relevance, relevance) == 1
    assert compute_ndcg(torch.tensor([[3.0, 1.0, 2.0]]), relevance) == 0.5


def test_demo_learns_from_table_and_tower(jobs):
    job = jobs.run_job(find_job_file("demo"))
    config, options = load_config("demo"), PRESETS["demo"]
    metrics = job.read_events("metrics", source="evaluation")[-1]["values"]
    state = safetensors.torch.load_file(job.output_directory / "model.safetensors")
    state[TABLE_NAME] = torch.zeros_like(state[TABLE_NAME])
    tower_only_loss = evaluate_state(state, config, options)["loss"]

    assert tower_only_loss < math.log(CANDIDATE_COUNT) - 0.05
    assert metrics["loss"] < tower_only_loss - 0.1
    assert {"loss/rare", "ndcg/site:c", "loss/shard:2"} <= metrics.keys()


def test_synchronous_peers_reach_the_loss_of_exact_ltps(jobs, tmp_path):
    settings = {
        "job.arguments": ["demo"],
        "job.step_count": 30,
        "cluster.worker_count": 3,
        "cluster.shard_count": 3,
        "cluster.sites": ["a", "b", "c"],
        "sync.staleness_bound": 0,
        "sync.loss_limit": 0,
        "transport.encoding": "fp32",
    }
    overrides = [f"{key}={value}" for key, value in settings.items()]
    config, options = load_config("demo", overrides), PRESETS["demo"]
    job = jobs.run_job(jobs.write_job(Path(train.__file__), settings))
    state = safetensors.torch.load_file(job.output_directory / "model.safetensors")
    expected_loss = evaluate_state(state, config, options)["loss"]
    hosts_path = tmp_path / "hosts.txt"
    hosts_path.write_text(f"{LOOPBACK_HOST} a 3 2\n")

    assert expected_loss < math.log(CANDIDATE_COUNT) - 0.1
    # The TCP peer rounds to bf16.
    for peer, tolerance in (("gloo", 3e-4), ("tcp", 3e-3)):
        command = [
            *(sys.executable, "-m", "benchmarks.peers", peer, "demo", "--save-model"),
            *("--host-index=0", "--dense-age=0", "--row-age=0"),
            *(f"--set={override}" for override in overrides),
            f"--hosts-file={hosts_path}",
            f"--port={find_free_tcp_port()}",
            f"--output-directory={tmp_path / peer}",
        ]
        environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
        subprocess.run(command, cwd=REPOSITORY_DIRECTORY, env=environment, check=True)
        loss = evaluate_state(load_state(tmp_path / peer, config), config, options)["loss"]
        assert loss == pytest.approx(expected_loss, abs=tolerance)
