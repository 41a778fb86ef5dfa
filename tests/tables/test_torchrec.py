import pytest
import torch
import torchrec
from torch.testing import assert_close
from torchrec.modules import hash_mc_modules, mc_modules

from ltps.checkpoint.export import find_newest_checkpoint
from ltps.exchange.assignment import ExitCode
from ltps.torch import uniform_initializer
from ltps.torch.model.dense_embeddings import describe_large_embeddings
from ltps.torch.model.id_remappers import find_id_remappers
from ltps.torch.model.model_spec import describe_model
from ltps.torch.model.replica import ModelReplica
from ltps.torch.model.schedule import Schedule
from tests.support.scripts import write_job
from tests.tables.scripts import torchrec_model
from tests.tables.test_nights import load_export
from tests.training.settings import EXACT_MODE


def test_collections_become_tables_and_train_as_in_pytorch(jobs, tmp_path):
    settings = {**EXACT_MODE, "job.step_count": 6, "job.arguments": [str(tmp_path)]}
    job = jobs.run_job(jobs.write_job(torchrec_model.PATH, settings))
    optimizer = torchrec_model.build_optimizer(expected := torchrec_model.Model())
    for step in range(6):
        optimizer.zero_grad()
        losses = [expected(torchrec_model.load_batch(partition, step)) for partition in range(2)]
        (sum(losses) / 2).backward()
        optimizer.step()
        for worker_index in range(2) if step in (2, 5) else ():
            assert_close(torch.load(tmp_path / f"{step}-{worker_index}.pt"), expected.state_dict())
    assert_close(load_export(job), dict(expected.state_dict()))
    parameters = find_newest_checkpoint([job.output_directory]).manifest.model.parameters
    assert [parameter.is_table for parameter in parameters] == [True, True, True, False]
    replica_notice, notice = sorted(job.read_events("model_notice"), key=lambda item: item["node"])
    assert "replicas are on one host" in replica_notice["message"]
    assert "'cities.weight' (40,000 x 16) is exchanged whole: 0.6 MB" in notice["message"]
    assert notice["message"] in job.read_output()


@pytest.mark.parametrize("optimizer_class", [torch.optim.Adam, torch.optim.SparseAdam])
def test_collection_stays_dense_if_its_optimizer_updates_every_row(optimizer_class):
    config = torchrec.EmbeddingBagConfig(10**6, 8, "users")
    model = torchrec.EmbeddingBagCollection([config], device=torch.device("meta"))
    spec = describe_model(model, Schedule([optimizer_class(model.parameters())], []), {}, False)
    [parameter], warnings = spec.parameters, describe_large_embeddings(model, spec)
    assert parameter.initializer == uniform_initializer(-0.001, 0.001)
    assert parameter.is_table == (optimizer_class is torch.optim.SparseAdam)
    assert ["use SparseAdam" in text for text in warnings] == [True] * (not parameter.is_table)


def test_collection_with_a_gradient_hook_stays_dense():
    model = torchrec.EmbeddingBagCollection([torchrec.EmbeddingBagConfig(50, 8, "users")])
    model.embedding_bags["users"].weight.register_hook(lambda gradient: gradient.clamp(-1, 1))
    spec = describe_model(model, Schedule([torch.optim.SGD(model.parameters())], []), {}, False)
    assert not spec.parameters[0].is_table


@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_write_to_the_state_dict_of_a_table_is_refused(device):
    config = torchrec.EmbeddingBagConfig(50, 8, "users")
    model = torchrec.EmbeddingBagCollection([config], device=torch.device(device))
    spec = describe_model(model, Schedule([torch.optim.SGD(model.parameters())], []), {}, False)
    replica = ModelReplica(model, spec, lambda _, ids: torch.ones(len(ids), 8).numpy())
    [weight] = model.state_dict().values()
    replica.check_unmodified()
    weight[3] = 0
    with pytest.raises(RuntimeError, match=r"'embedding_bags\.users\.weight' was modified"):
        replica.check_unmodified()


MANAGED_COLLISIONS = """
import torchrec
from torchrec.modules import mc_embedding_modules, mc_modules

def create_features(*ids):
    lengths = torch.ones(len(ids), dtype=torch.int64)
    return torchrec.KeyedJaggedTensor(["route"], torch.tensor(ids), lengths=lengths)

configs = [torchrec.EmbeddingBagConfig(8, 1, "routes", feature_names=["route"])]
remapper = mc_modules.MCHManagedCollisionModule(
    8, torch.device("cpu"), mc_modules.LFU_EvictionPolicy(), eviction_interval=1
)
model = mc_embedding_modules.ManagedCollisionEmbeddingBagCollection(
    torchrec.EmbeddingBagCollection(configs),
    mc_modules.ManagedCollisionCollection({"routes": remapper}, configs),
)
nn.init.zeros_(next(model.parameters()))
model(create_features(1000, 1001))
remapper.eval()
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for step in trainer.iterate_batches(lambda partition_index, step: step):
        remapper.train(IS_TRAINING and step > 0)
        features = create_features(1000 + trainer.worker_index)
        trainer.minimize_loss(-model(features)[0].values().sum())
"""


@pytest.mark.parametrize(("worker_count", "is_training"), [(1, True), (2, False)])
def test_managed_collisions_train_if_all_workers_have_one_mapping(jobs, worker_count, is_training):
    script = MANAGED_COLLISIONS.replace("IS_TRAINING", str(is_training))
    settings = {"job.step_count": 4, "cluster.worker_count": worker_count}
    export = load_export(jobs.run_job(write_job(jobs, script, settings)))
    [weight] = (value for name, value in export.items() if name.endswith("routes.weight"))
    assert weight[weight != 0].tolist() == [4 / worker_count] * worker_count


def test_managed_collisions_of_several_workers_are_refused_in_training_mode(jobs):
    script = MANAGED_COLLISIONS.replace("IS_TRAINING", "True")
    settings = {"job.step_count": 4, "cluster.worker_count": 2}
    job = jobs.run_job(write_job(jobs, script, settings), ExitCode.FAILED)
    assert "MCHManagedCollisionModule assigns rows to the ids of this worker" in job.read_output()


def test_only_remappers_with_state_are_found():
    class ModuloRemapper(mc_modules.ManagedCollisionModule):
        pass

    device = torch.device("cpu")
    modules = {
        "modulo": ModuloRemapper(device, [0, 8]),
        "probing": hash_mc_modules.HashZchManagedCollisionModule(8, device, total_num_buckets=1),
    }
    assert list(find_id_remappers(torch.nn.ModuleDict(modules))) == ["probing"]
