"""TorchRec's DLRM and optimizers, and synthetic clicks. Both training scripts use them."""

import torch
import torchrec
from torch.distributed.optim import _apply_optimizer_in_backward
from torchrec.datasets.utils import Batch
from torchrec.models.dlrm import DLRM, DLRMTrain
from torchrec.optim.clipping import GradientClipping, GradientClippingOptimizer
from torchrec.optim.keyed import KeyedOptimizerWrapper
from torchrec.optim.optimizers import in_backward_optimizer_filter
from torchrec.optim.rowwise_adagrad import RowWiseAdagrad
from torchrec.optim.warmup import WarmupOptimizer, WarmupPolicy, WarmupStage

FEATURES = ["user", "item", "category", "hour"]
ROW_COUNT, WIDTH, BATCH_SIZE, STEP_COUNT = 100, 16, 256, 60


def initialize_rows(weight):
    with torch.no_grad():
        return weight.uniform_(-0.1, 0.1, generator=torch.Generator().manual_seed(0))


def build_model(table_device):
    torch.manual_seed(0)
    tables = [
        torchrec.EmbeddingBagConfig(
            ROW_COUNT, WIDTH, name, feature_names=[name], init_fn=initialize_rows
        )
        for name in FEATURES
    ]
    bags = torchrec.EmbeddingBagCollection(tables, device=torch.device(table_device))
    _apply_optimizer_in_backward(RowWiseAdagrad, bags.parameters(), {"lr": 0.1, "eps": 1e-4})
    torch.manual_seed(0)
    return DLRMTrain(DLRM(bags, 4, [32, WIDTH], [32, 1]))


def build_tower_optimizer(model):
    parameters = dict(in_backward_optimizer_filter(model.named_parameters()))
    optimizer = KeyedOptimizerWrapper(parameters, lambda items: torch.optim.Adam(items, lr=0.01))
    optimizer = GradientClippingOptimizer(optimizer, GradientClipping.NORM, max_gradient=0.1)
    return WarmupOptimizer(optimizer, [WarmupStage(WarmupPolicy.LINEAR, 10, value=0.1)], lr=0.01)


def load_batch(partition_index, step):
    if step >= STEP_COUNT:
        raise StopIteration
    generator = torch.Generator().manual_seed(1000 * step + partition_index)
    ids = torch.randint(ROW_COUNT, (len(FEATURES), BATCH_SIZE), generator=generator)
    dense = torch.randn(BATCH_SIZE, 4, generator=generator)
    lengths = torch.ones(ids.numel(), dtype=torch.int32)
    sparse = torchrec.KeyedJaggedTensor(FEATURES, ids.flatten(), lengths=lengths)
    return Batch(dense, sparse, (ids[1] % 2 + 0.3 * dense[:, 0] > 0.5).long())
