"""In exact mode, a cluster of real processes matches single-process PyTorch."""

import pytest
import torch
from safetensors.torch import load_file

from ltps.tensors.initializers import generate_parameter
from ltps.tensors.model import ParameterSpec, get_plain_name
from tests.training.scripts import feature_cases
from tests.training.settings import EXACT_MODE

WORKER_COUNT = 3


def build_reference():
    """Build worker 0's model, with values in its meta-device tensors."""
    torch.manual_seed(0)
    model, optimizers, schedulers = feature_cases.build_training()
    for name, initializer in feature_cases.INITIALIZERS.items():
        parameter = model.get_parameter(name)
        spec = ParameterSpec(name, tuple(parameter.shape), 0, ".table." in name, initializer)
        values = torch.tensor(generate_parameter(spec, seed=0))
        torch.utils.swap_tensors(parameter, torch.nn.Parameter(values))
        for optimizer in optimizers:
            if parameter in optimizer.state:
                optimizer.state[parameter] = {"step": torch.zeros(()), "sum": values * 0}
    table = model["meta_table"].table
    table.weight.data[table.padding_idx] = 0
    return model, optimizers, schedulers


def compute_worker_gradients(model, partition, step):
    model.zero_grad()
    feature_cases.compute_gradients(model, feature_cases.load_batch(partition, step))
    return {item: item.grad for item in model.parameters() if item.grad is not None}


def clip_gradients(model, max_norm):
    """`clip_grad_norm_`, which does not support sparse gradients."""
    parameters = [item for item in model.parameters() if item.grad is not None]
    norm = torch.nn.utils.get_total_norm([item.grad.to_dense() for item in parameters])
    assert norm > max_norm
    for parameter in parameters:
        parameter.grad = parameter.grad * (max_norm / (norm + 1e-6))


def train_reference(max_norm):
    model, optimizers, schedulers = build_reference()
    for step in range(feature_cases.STEP_COUNT):
        workers = [compute_worker_gradients(model, 0, step)]
        first_worker_buffers = {name: buffer.clone() for name, buffer in model.named_buffers()}
        for partition in range(1, WORKER_COUNT):
            workers.append(compute_worker_gradients(model, partition, step))
        model.load_state_dict(first_worker_buffers, strict=False)
        for parameter in model.parameters():
            terms = [gradients[parameter] for gradients in workers if parameter in gradients]
            parameter.grad = sum(terms[1:], terms[0]) / WORKER_COUNT if terms else None
        if max_norm:
            clip_gradients(model, max_norm)
        for optimizer_or_scheduler in optimizers + schedulers:
            optimizer_or_scheduler.step()
    return model


@pytest.mark.parametrize(("max_norm", "sites"), [(None, ["a"]), (0.5, ["a", "b"])])
def test_every_feature_and_optimizer_matches_pytorch(jobs, max_norm, sites):
    settings = {
        **EXACT_MODE,
        "job.step_count": feature_cases.STEP_COUNT,
        "job.arguments": [str(max_norm)] if max_norm else [],
        "cluster.worker_count": WORKER_COUNT,
        "cluster.sites": sites,
    }
    job = jobs.start_job(jobs.write_job(feature_cases.PATH, settings))
    model = train_reference(max_norm)
    job.wait_for_exit()

    keys = {get_plain_name(key): key for key in model.state_dict()}
    tensors = load_file(job.output_directory / "model.safetensors")
    exported = {keys[name]: tensor for name, tensor in tensors.items()}
    errors = {
        name: (exported[name] - expected).abs().max().item()
        for name, expected in model.state_dict().items()
        if not torch.allclose(exported[name], expected, rtol=1e-5, atol=1e-5)
    }
    assert errors == {}
    model.load_state_dict(exported, strict=True)
