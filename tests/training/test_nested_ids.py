import copy

import pytest
import torch
from torch import nn

from ltps.torch.model.model_spec import describe_model
from ltps.torch.model.replica import ModelReplica
from ltps.torch.model.schedule import Schedule

OFFSETS = torch.tensor([0, 1, 1, 5])
IDS = torch.nested.nested_tensor_from_jagged(torch.tensor([7, 2, 7, 0, 4]), OFFSETS)
SAMPLE_WEIGHTS = torch.nested.nested_tensor_from_jagged(torch.arange(1.0, 6.0), OFFSETS)


@pytest.mark.parametrize(
    ("module_class", "options", "arguments"),
    [
        (nn.Embedding, {"padding_idx": 2}, {}),
        (nn.EmbeddingBag, {"mode": "mean"}, {}),
        (nn.EmbeddingBag, {"mode": "sum"}, {"per_sample_weights": SAMPLE_WEIGHTS}),
    ],
)
def test_output_and_gradient_equal_pytorch(module_class, options, arguments):
    values = torch.arange(27.0).view(9, 3)
    reference = module_class.from_pretrained(values, freeze=False, **options)
    model = copy.deepcopy(reference)
    model.sparse = True
    spec = describe_model(model, Schedule([torch.optim.SGD(model.parameters())], []), {}, False)
    ModelReplica(model, spec, lambda _, ids: values.numpy()[ids])
    outputs = [module(input=IDS, **arguments) for module in (model, reference)]
    assert outputs[0].shape == outputs[1].shape
    actual, expected = (item.values() if item.is_nested else item for item in outputs)
    torch.testing.assert_close(actual, expected)
    (actual.square() + expected.square()).sum().backward()
    torch.testing.assert_close(model.weight.grad.to_dense(), reference.weight.grad)


def test_job_trains_the_rows_of_nested_ids(jobs):
    script = """
        import torch, ltps

        model = torch.nn.Embedding.from_pretrained(torch.zeros(4, 1), freeze=False, sparse=True)
        ids = torch.nested.nested_tensor([[1], [1, 3]], layout=torch.jagged)
        with ltps.torch.Trainer(model, torch.optim.SGD(model.parameters(), lr=1)) as trainer:
            for batch in trainer.iterate_batches(lambda *_: ids):
                (-model(batch).values().sum()).backward()
                trainer.step()
    """
    job = jobs.run_job(jobs.write_job(script, {"job.step_count": 3, "transport.encoding": "fp32"}))
    assert job.load_model()["weight"].ravel().tolist() == pytest.approx([0, 6, 0, 3])
