import pytest
import torch
import torchrec
from torch.testing import assert_close

from ltps.checkpoint.export import find_newest_checkpoint
from ltps.torch import uniform_initializer
from ltps.torch.model.dense_embeddings import describe_large_embeddings
from ltps.torch.model.model_spec import describe_model
from ltps.torch.model.replica import ModelReplica
from ltps.torch.model.schedule import Schedule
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
