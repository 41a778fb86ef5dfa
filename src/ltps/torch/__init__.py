"""The PyTorch interface of a training script; see docs/training.md."""

from ltps.torch.dynamic_embedding import DynamicEmbedding, DynamicEmbeddingBag
from ltps.torch.initializers import constant_initializer, normal_initializer, uniform_initializer
from ltps.torch.restore.object_kinds import mark_transient
from ltps.torch.rowwise_adagrad import RowwiseAdagrad
from ltps.torch.serving import convert_for_serving
from ltps.torch.trainer import Trainer, get_job_config, get_worker_count, get_worker_index

__all__ = [
    "DynamicEmbedding",
    "DynamicEmbeddingBag",
    "RowwiseAdagrad",
    "Trainer",
    "constant_initializer",
    "convert_for_serving",
    "get_job_config",
    "get_worker_count",
    "get_worker_index",
    "mark_transient",
    "normal_initializer",
    "uniform_initializer",
]
