"""Single-process PyTorch training, with trained models cached by a hash of what determines them."""

import functools
import hashlib
import inspect
import os
from pathlib import Path

import torch
from safetensors.torch import load_file, save_file
from torch import nn

from benchmarks.quality_suite.task import Metrics, Task, concatenate_batches
from benchmarks.quality_suite.workload import Workload
from ltps.torch import RowwiseAdagrad

PERTURBATION_STD = 1e-6


@functools.cache
def _hash_sources(task_class: type[Task]) -> str:
    task_classes = (item for item in task_class.__mro__ if issubclass(item, Task))
    paths = [__file__, *map(inspect.getfile, (*task_classes, Workload, RowwiseAdagrad))]
    return hashlib.sha256(b"".join(Path(path).read_bytes() for path in paths)).hexdigest()


def _clip_gradients(model: nn.Module, max_norm: float) -> None:
    """`clip_grad_norm_` for a model that may have coalesced sparse gradients."""
    gradients = [parameter.grad for parameter in model.parameters()]
    norm = nn.utils.get_total_norm(
        [item.values() if item.is_sparse else item for item in gradients]
    )
    nn.utils.clip_grads_with_norm_(model.parameters(), max_norm, norm, foreach=False)


def train_reference(
    cache_directory: Path,
    workload: Workload,
    seed: int,
    worker_count: int,
    perturbation_seed: int | None = None,
) -> Path:
    """Return the file of the model trained on the concatenated batches of all workers.

    With `perturbation_seed`, the initial values get relative noise of PERTURBATION_STD.
    """
    inputs = (workload, seed, worker_count, perturbation_seed)
    key = repr((inputs, _hash_sources(workload.task_class), torch.__version__))
    path = cache_directory.resolve() / f"{hashlib.sha256(key.encode()).hexdigest()}.safetensors"
    if path.exists():
        return path
    model = workload.build_model(seed)
    if initial_state := train_initial_state(cache_directory, workload, seed):
        model.load_state_dict(load_file(initial_state))
    if perturbation_seed is not None:
        torch.manual_seed(perturbation_seed)
        for parameter in (item for item in model.parameters() if item.requires_grad):
            parameter.data *= 1 + PERTURBATION_STD * torch.randn_like(parameter)
    optimizers, schedulers = workload.build_optimizers(model)
    with torch.sparse.check_sparse_tensor_invariants(False):
        for step in range(workload.step_count):
            batches = [
                workload.load_batch(seed, worker_count, partition_index, step)
                for partition_index in range(worker_count)
            ]
            model.zero_grad()
            workload.task.compute_losses(model, concatenate_batches(batches)).mean().backward()
            for parameter in model.parameters():
                if parameter.grad is not None and parameter.grad.is_sparse:
                    # Otherwise SGD's sparse momentum buffer grows by one batch in every step.
                    parameter.grad = parameter.grad.coalesce()
            if max_norm := workload.task.max_gradient_norm:
                _clip_gradients(model, max_norm)
            for item in (*optimizers, *schedulers):
                item.step()
    cache_directory.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_suffix(f".{os.getpid()}")
    save_file(model.state_dict(), temporary_path)
    return temporary_path.replace(path)


def train_initial_state(cache_directory: Path, workload: Workload, seed: int) -> Path | None:
    """Return the file of the pretrained model if `workload` is a warm start."""
    if workload.pretraining is None:
        return None
    return train_reference(cache_directory, workload.pretraining, seed, worker_count=3)


def evaluate_model_file(workload: Workload, path: Path) -> Metrics:
    model = workload.task.build_model()
    model.load_state_dict(load_file(path))
    return workload.task.evaluate_model(model)
