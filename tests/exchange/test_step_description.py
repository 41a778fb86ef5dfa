"""Jobs with a slow worker, a moved shard or an extreme gradient equal single-process PyTorch."""

import textwrap

import msgspec
import numpy as np
import pytest
import torch

from ltps.exchange.wire.payloads import FIRST_TILE, PRIVATE, SHARED
from ltps.tensors.model import GroupSpec
from tests.exchange.scripted_server import DEADLINE_S, ROW_COUNT, ScriptedServer
from tests.exchange.support import TABLE_SEGMENT
from tests.training.settings import EXACT_MODE

DEFAULT_DEFINITIONS = """
import time, torch
from torch import nn

STEP_COUNT = 16

def build_model():
    return nn.Embedding(8, 64)

def build_optimizer(model):
    return torch.optim.SGD(model.parameters(), lr=0.5)

def compute_loss(model, partition, step):
    return model(torch.tensor([partition])).square().sum()

def set_options(group, step):
    pass

def get_max_norm(step):
    return None

def get_delay(partition, step):
    return 0.5 * (step % 4 == 2 and partition == step // 4)
"""
LOOP = """
import pathlib, ltps.torch

torch.manual_seed(0)
model = build_model()
optimizer = build_optimizer(model)
with ltps.torch.Trainer(model, optimizer) as trainer:
    for partition, step in trainer.iterate_batches(lambda *indices: indices):
        set_options(optimizer.param_groups[0], step)
        time.sleep(get_delay(partition, step))
        while pathlib.Path(__file__).with_name(f"hold-{partition}-{step}").exists():
            time.sleep(0.02)
        trainer.minimize_loss(compute_loss(model, partition, step), get_max_norm(step))
        if step == STEP_COUNT - 1:
            break
"""
SETTINGS = {
    "cluster.worker_count": 4,
    "cluster.failure_timeout_s": 30,
    "sync.loss_limit": 0.25,
    "sync.step_deadline_ms": 300,
    "transport.encoding": None,
}


def start_job(jobs, definitions, settings=(), faults=()):
    script = DEFAULT_DEFINITIONS + textwrap.dedent(definitions) + LOOP
    return jobs.start_job(jobs.write_job(script, SETTINGS | dict(settings)), faults=faults)


def assert_equals_pytorch(job, definitions, worker_count=4):
    job.wait_for_exit()
    exec(DEFAULT_DEFINITIONS + textwrap.dedent(definitions), script := {})
    torch.manual_seed(0)
    model = script["build_model"]()
    optimizer = script["build_optimizer"](model)
    for step in range(script["STEP_COUNT"]):
        script["set_options"](optimizer.param_groups[0], step)
        optimizer.zero_grad()
        for partition in range(worker_count):
            (script["compute_loss"](model, partition, step) / worker_count).backward()
        if max_norm := script["get_max_norm"](step):
            torch.nn.utils.clip_grad_norm_(model.parameters(), max_norm)
        optimizer.step()
    actual = job.load_model()
    for name, expected in model.state_dict().items():
        np.testing.assert_allclose(actual[name], expected, atol=1e-5, err_msg=name)


COMPLETE_STEP_DEFINITIONS = {
    "dense_adam": """
        def build_optimizer(model):
            return torch.optim.Adam(model.parameters(), lr=0.1)
    """,
    "momentum_from_step_5": """
        def get_delay(partition, step):
            return 0.5 * (step in (5, 10) and partition == step // 5)

        def set_options(group, step):
            group["momentum"] = 0.9 * (step >= 5)
    """,
    "sparse_adam": """
        def build_model():
            return nn.Embedding(8, 64, sparse=True)

        def build_optimizer(model):
            return torch.optim.SparseAdam(model.parameters(), lr=0.1)
    """,
    "clipping_in_even_steps": """
        def get_max_norm(step):
            return None if step % 2 else 1.0
    """,
    "clipping_before_a_break": """
        STEP_COUNT = 15

        def get_max_norm(step):
            return 1.0
    """,
}


@pytest.mark.parametrize("name", COMPLETE_STEP_DEFINITIONS)
def test_step_waits_for_the_only_writer_of_a_row_despite_a_deadline(jobs, name):
    definitions = COMPLETE_STEP_DEFINITIONS[name]
    settings = {"transport.host_relay": False}
    if name == "momentum_from_step_5":  # Load must not make a worker late in the earlier steps.
        definitions = definitions.replace("0.5 *", "3 *")
        settings |= {"sync.step_deadline_ms": 3000, "sync.staleness_bound": 2}
    (marker := jobs.directory / "hold-2-10").touch()
    job = start_job(jobs, definitions, settings)
    job.wait_for_event("step_delayed", lambda event: "worker:2" in event["absent_senders"], step=10)
    marker.unlink()
    assert_equals_pytorch(job, definitions)


RELAY_DEFINITIONS = {
    "dense_stage": """
        def build_model():
            table = nn.Embedding(4000, 64, sparse=True)
            return nn.Sequential(table, nn.Linear(64, 512), nn.Tanh(), nn.Linear(512, 1))

        def build_optimizer(model):
            return torch.optim.SGD(model.parameters(), lr=0.01)

        def compute_loss(model, partition, step):
            is_split = get_delay(partition, step) > 0
            return (model(torch.arange(4000 if is_split else 8)) - (1 + is_split)).square().mean()
    """,
    "table": """
        def build_model():
            return nn.ModuleList([nn.Embedding(8, 4, sparse=True), nn.Linear(4, 1)])

        def build_optimizer(model):
            return torch.optim.Adagrad(model.parameters(), lr=0.1, lr_decay=0.5)

        def compute_loss(model, partition, step):
            loss = model[1](torch.ones(4)).square().sum()
            ids = torch.arange(1 if step == 6 else 8)
            return loss + model[0](ids).square().sum() if partition == 1 else loss
    """,
}


@pytest.mark.parametrize("name", RELAY_DEFINITIONS)
def test_relay_forwards_what_only_its_late_worker_has(jobs, name):
    job = start_job(jobs, RELAY_DEFINITIONS[name], {"sync.loss_limit": 0})
    assert_equals_pytorch(job, RELAY_DEFINITIONS[name])


CLIPPED_DEFINITIONS = """
    STEP_COUNT = 30

    def compute_loss(model, partition, step):
        return (model.weight - 10 * partition).square().sum()

    def get_max_norm(step):
        return 1.0

    def get_delay(partition, step):
        return 0
"""


def test_moved_shard_keeps_its_part_of_the_norm(jobs):
    faults = [
        {"source": "server:0", "destination": "server", "delay_ms": 20},
        {"source": "server:0", "destination": "server:1", "delay_ms": 300},
    ]
    settings = EXACT_MODE | {"cluster.worker_count": 2, "cluster.server_count": 3}
    settings |= {"cluster.failure_timeout_s": 5, "transport.reroute": False}
    (marker := jobs.directory / "hold-0-2").touch()
    job = start_job(jobs, CLIPPED_DEFINITIONS, settings, faults)
    job.wait_for_step(1)
    jobs.start_command(["drain", job.output_directory, "server:0"])
    job.wait_for_event("drain_started")
    marker.unlink()
    assert_equals_pytorch(job, CLIPPED_DEFINITIONS, worker_count=2)
    assert job.read_events("shard_activated")


def test_large_finite_gradient_is_clipped(jobs):
    definitions = f"""{CLIPPED_DEFINITIONS}
    STEP_COUNT = 3

    def compute_loss(model, partition, step):
        return model.weight[0, 0] * (2e18 if step == 1 else 2)
    """
    job = start_job(jobs, definitions, {"cluster.worker_count": 2})
    assert_equals_pytorch(job, definitions, worker_count=2)


def test_infinite_max_norm_admits_no_gradient_that_overflows_the_optimizer(jobs):
    definitions = """
    STEP_COUNT = 3

    def compute_loss(model, partition, step):
        return model.weight[0, 0] * (1e25 if step == 1 else 2)

    def get_max_norm(step):
        return float("inf")
    """
    job = start_job(jobs, definitions, {"cluster.worker_count": 2})
    job.wait_for_exit()
    assert abs(job.load_model()["weight"]).max() < 10
    assert job.read_events("gradient_discarded", origin_step=1, reason="non_finite")


def test_split_step_with_an_infinite_weight_gradient_applies_no_row(jobs):
    definitions = """
    def build_model():
        table = nn.Embedding.from_pretrained(torch.zeros(16 * 1024, 64), False, sparse=True)
        model = nn.ModuleList([table, nn.Linear(64, 512), nn.Linear(512, 512, bias=False)])
        nn.init.zeros_(model[2].weight)
        return model

    def build_optimizer(model):
        groups = [{"params": model[0].parameters(), "lr": 1}, {"params": model[1:].parameters()}]
        return torch.optim.SGD(groups, lr=0)

    def compute_loss(model, partition, step):
        rows = model[0](1024 * step + torch.arange(1024))
        return (model[1](rows) + model[2](torch.full((1024, 512), 3e38 ** (step == 8)))).sum()
    """
    job = start_job(jobs, definitions, {"cluster.worker_count": 1})
    job.wait_for_exit()
    assert sum(event["split_step_count"] for event in job.read_events("overlap_measured")) == 15
    is_trained = job.load_model()["0.weight"].reshape(16, -1).any(axis=1)
    assert is_trained.tolist() == [step != 8 for step in range(16)]


@pytest.mark.parametrize("value", [4, 2**20])
def test_lost_chunk_of_a_clipped_step_stays_clipped_in_an_unclipped_step(value):
    server, max_norm = ScriptedServer([1], loss_limit=0.5), 100.0
    options = {"value": value, "norm_limit": (max_norm, 2.0)}
    server.push_step(server.clients, 1, [SHARED, PRIVATE], **options | {"value": 0})
    server.push_step(server.clients, 1, [FIRST_TILE], lost_count=10, **options)
    server.advance_clock(2 * DEADLINE_S)
    is_late = server.read_values(FIRST_TILE) == 0
    clipped_value = max_norm / (64 * (ROW_COUNT - is_late.sum())) ** 0.5
    server.push_step(server.clients, 1, [FIRST_TILE], **options)
    server.push_step(server.clients, 2, value=10)
    assert 0 < is_late.sum() < ROW_COUNT / 2
    assert server.read_values(FIRST_TILE) == pytest.approx([10 + clipped_value] * ROW_COUNT)


def test_late_gradient_of_a_clipped_step_stays_within_the_norm():
    server, options = ScriptedServer([1, 1], loss_limit=0.5), {"norm_limit": (1.0, 2.0)}
    server.push_step(server.clients[:1], 1, value=0, **options)
    server.advance_clock(2 * DEADLINE_S)
    server.push_step(server.clients[1:], 1, [SHARED, PRIVATE], value=0, **options)
    server.push_step(server.clients[1:], 1, [FIRST_TILE], value=2**20, **options)
    server.push_step(server.clients, 2, value=0)
    norm = 8 * np.linalg.norm(server.read_values(FIRST_TILE))  # A row has 64 values.
    assert norm == pytest.approx(2, rel=1e-4)  # The learning rate.


def test_table_that_only_the_private_bucket_trains_counts_that_step():
    server = ScriptedServer([1], group=GroupSpec("adagrad", {"lr": 1.0, "lr_decay": 1.0}))
    (worker,) = server.clients
    header = server.create_header(worker, 1, SHARED, segments=(TABLE_SEGMENT,))
    server.deliver_payload(worker, msgspec.structs.replace(header, keys=None), b"")
    server.push_step(server.clients, 1, [FIRST_TILE, PRIVATE])
    assert server.read_values(PRIVATE) == pytest.approx([-1 / 2] * ROW_COUNT)  # Its second step.
