"""One model with an independent submodule for every supported feature and optimizer option."""

import sys
from functools import partial
from pathlib import Path

import torch
from torch import nn, optim
from torch.nn import functional
from torch.optim import lr_scheduler
from torch.utils.checkpoint import checkpoint

import ltps
from ltps.torch import RowwiseAdagrad, constant_initializer, normal_initializer, uniform_initializer

PATH = Path(__file__)
ROW_COUNT = 37
STEP_COUNT = 12
Table = partial(nn.Embedding, ROW_COUNT, sparse=True)
Bag = partial(nn.EmbeddingBag, ROW_COUNT, 5, sparse=True)


class Batch:
    def __init__(self, partition, step, part):
        generator = torch.Generator().manual_seed(step * 1000 + partition * 10 + part)
        self.partition, self.step = partition, step
        self.ids = torch.randint(ROW_COUNT, (4, 3), generator=generator)
        self.ids[0, 1] = self.ids[2, :] = 3  # The padding index, also as a whole bag.
        self.flat_ids = self.ids.flatten()
        self.offsets = torch.tensor([0, 2, 2, 7])
        self.features = torch.randn(4, 5, generator=generator)


class Case(nn.Module):
    def __init__(self, compute_output, **members):
        super().__init__()
        self.compute_output = compute_output
        for name, member in members.items():
            setattr(self, name, member)

    def forward(self, batch):
        output = self.compute_output(self, batch).flatten()
        return functional.mse_loss(output, torch.arange(len(output)).add(batch.step).sin())


def build_linear():
    return Case(lambda case, batch: case.layer(batch.features), layer=nn.Linear(5, 30))


def build_lookup(table):
    return Case(lambda case, batch: case.table(batch.ids), table=table)


def build_tied(second, compute_output):
    case = Case(compute_output, first=Table(5), second=second)
    case.second.weight = case.first.weight
    return case


def compute_conditionally(case, batch):
    if batch.step % 3 == 0 and batch.partition == 1:
        return case.rare_layer(case.rare_table(batch.ids))
    return case.layer(batch.features)


def compute_dependent_ids(case, batch):
    first = case.table(batch.ids)
    return first + case.table(first.argmax(-1) * 7)


def add_hook(case, hook):
    case.table.weight.register_hook(hook)
    return case


def build_module_cases():
    return {
        **{f"width_{width}": build_lookup(Table(width)) for width in (1, 64, 65, 200, 1001)},
        "embedding_padding": build_lookup(Table(5, padding_idx=3)),
        "max_norm": build_lookup(Table(70, max_norm=8)),
        "bag_max_norm": build_lookup(Bag(max_norm=3, norm_type=1, padding_idx=3)),
        "bag_sum": build_lookup(Bag(mode="sum")),
        "bag_mean_padding": build_lookup(Bag(mode="mean", padding_idx=3 - ROW_COUNT)),
        "dense_bag_max": build_lookup(Bag(mode="max", sparse=False)),
        "dense_scaled_by_frequency": build_lookup(Table(5, scale_grad_by_freq=True, sparse=False)),
        "bag_offsets": Case(
            lambda case, batch: case.table(batch.flat_ids.int(), batch.offsets.int()), table=Bag()
        ),
        "bag_last_offset": Case(
            lambda case, batch: case.table(batch.flat_ids[:7], batch.offsets),
            table=Bag(include_last_offset=True),
        ),
        "bag_learned_weights": Case(
            lambda case, batch: case.table(batch.ids, None, case.layer(batch.features)),
            table=Bag(mode="sum", padding_idx=3),
            layer=nn.Linear(5, 3),
        ),
        "in_place_output": Case(lambda case, batch: case.table(batch.ids).relu_(), table=Table(5)),
        "functional_lookup": Case(
            lambda case, batch: functional.embedding(batch.ids.T, case.table.weight, sparse=True),
            table=Table(5),
        ),
        "activation_checkpoint": Case(
            lambda case, batch: checkpoint(case.layers, batch.ids, use_reentrant=False),
            layers=nn.Sequential(Table(5), nn.Tanh()),
        ),
        "compiled": build_lookup(
            torch.compile(nn.Sequential(Table(5), nn.Linear(5, 5)), backend="aot_eager")
        ),
        "gradient_hook": add_hook(
            build_lookup(Bag(padding_idx=3)),
            lambda gradient: gradient * (torch.arange(ROW_COUNT) % 2)[:, None],
        ),
        "dependent_ids": Case(compute_dependent_ids, table=Table(5)),
        "shared_table": build_tied(
            Bag(), lambda case, batch: case.first(batch.ids[:, 0]) * case.second(batch.ids)
        ),
        "table_tied_to_linear": build_tied(
            nn.Linear(5, ROW_COUNT), lambda case, batch: case.second(case.first(batch.ids))
        ),
        "frozen": Case(
            lambda case, batch: case.layers(batch.ids) * case.scale,
            layers=nn.Sequential(
                Table(5).requires_grad_(False),
                nn.Linear(5, 5),
                nn.Linear(5, 5).requires_grad_(False),
            ),
            scale=nn.Parameter(torch.tensor(2), requires_grad=False),
        ),
        "conditional": Case(
            compute_conditionally,
            layer=nn.Linear(5, 5),
            rare_layer=nn.Linear(5, 5),
            rare_table=Table(5),
            unused_layer=nn.Linear(5, 5),
            unused_table=Table(5),
        ),
        "unusual_shapes": Case(
            lambda case, batch: case.layer(batch.features[None, None]) * case.scalar,
            layer=nn.Conv2d(1, 3, 2).to(memory_format=torch.channels_last),
            scalar=nn.Parameter(torch.tensor(0.5)),
            empty=nn.Parameter(torch.empty(0, 3)),
        ),
        "recurrent": Case(lambda case, batch: case.layer(batch.features)[0], layer=nn.LSTM(5, 4)),
        "parametrized": Case(
            lambda case, batch: case.layer(batch.features),
            layer=nn.utils.parametrizations.weight_norm(nn.Linear(5, 5)),
        ),
        "batch_norm": Case(
            lambda case, batch: case.layer(batch.features @ case.projection),
            layer=nn.BatchNorm1d(5),
            projection=nn.Buffer(torch.randn(5, 5)),
        ),
        "meta_table": build_lookup(Table(5, padding_idx=3, device="meta")),
        "meta_dense": Case(
            lambda case, batch: case.layer(batch.features), layer=nn.Linear(5, 5, device="meta")
        ),
    }


INITIALIZERS = {
    "meta_table.table.weight": normal_initializer(0.5, 0.1),
    "meta_dense.layer.weight": uniform_initializer(-1, 1),
    "meta_dense.layer.bias": constant_initializer(0.25),
}
EPSILON = 1e-5
"""The default eps turns the rounding error of a near-zero gradient into a visible update."""
ADAGRAD_OPTIONS = {"lr_decay": 0.1, "initial_accumulator_value": 0.01, "eps": 1e-3}
ADAM_OPTIONS = {"betas": (0.8, 0.9), "eps": 1e-3, "maximize": True}
DENSE_OPTIMIZERS = {
    "sgd": optim.SGD,
    "sgd_momentum": partial(optim.SGD, momentum=0.9, dampening=0.2, weight_decay=0.1),
    "sgd_nesterov": partial(optim.SGD, momentum=0.8, nesterov=True, maximize=True),
    "adagrad": partial(optim.Adagrad, eps=EPSILON),
    "adagrad_options": partial(optim.Adagrad, weight_decay=0.1, maximize=True, **ADAGRAD_OPTIONS),
    "adam": partial(optim.Adam, eps=EPSILON),
    "adam_options": partial(optim.Adam, amsgrad=True, weight_decay=0.1, **ADAM_OPTIONS),
    "adam_decoupled": partial(
        optim.Adam, weight_decay=0.1, decoupled_weight_decay=True, eps=EPSILON
    ),
    "adamw": partial(optim.AdamW, eps=EPSILON),
    "adamw_options": partial(optim.AdamW, amsgrad=True, weight_decay=0.2, **ADAM_OPTIONS),
    "rmsprop": partial(optim.RMSprop, eps=EPSILON),
    "rmsprop_options": partial(
        optim.RMSprop, alpha=0.9, eps=1e-3, momentum=0.5, centered=True, weight_decay=0.1
    ),
}
TABLE_OPTIMIZERS = {
    "table_sgd": optim.SGD,
    "table_sgd_momentum": partial(optim.SGD, momentum=0.9, dampening=0.2),
    "table_sgd_nesterov": partial(optim.SGD, momentum=0.8, nesterov=True),
    "table_adagrad": partial(optim.Adagrad, eps=EPSILON),
    "table_adagrad_options": partial(optim.Adagrad, **ADAGRAD_OPTIONS),
    "table_rowwise_adagrad": RowwiseAdagrad,
    "table_rowwise_adagrad_options": partial(RowwiseAdagrad, maximize=True, **ADAGRAD_OPTIONS),
    "table_sparse_adam": partial(optim.SparseAdam, eps=EPSILON),
    "table_sparse_adam_options": partial(optim.SparseAdam, **ADAM_OPTIONS),
}
SCHEDULERS = {
    "step_lr": partial(lr_scheduler.StepLR, step_size=5, gamma=0.7),
    "lambda_lr": partial(lr_scheduler.LambdaLR, lr_lambda=lambda step: 1 / (1 + step)),
    "one_cycle_lr": partial(lr_scheduler.OneCycleLR, max_lr=0.05, total_steps=STEP_COUNT),
    "sequential_lr": lambda optimizer: lr_scheduler.SequentialLR(
        optimizer,
        [lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingLR(optimizer, 9)],
        milestones=[3],
    ),
    "chained_lr": lambda optimizer: lr_scheduler.ChainedScheduler(
        [lr_scheduler.MultiStepLR(optimizer, [7]), lr_scheduler.ExponentialLR(optimizer, 0.9)]
    ),
}


def build_training():
    """Return the model, the optimizers and the schedulers."""
    model = nn.ModuleDict(build_module_cases())
    tables = {module.weight: None for module in model.modules() if getattr(module, "sparse", False)}
    del tables[model["table_tied_to_linear"].first.weight]
    dense = [parameter for parameter in model.parameters() if parameter not in tables]
    del tables[model["meta_table"].table.weight]
    # With these two, a zero gradient and an absent gradient give different results.
    optimizers = [
        optim.SparseAdam(list(tables), lr=0.02, eps=EPSILON),
        optim.AdamW(
            [{"params": dense[::2]}, {"params": dense[1::2], "lr": 0.01, "weight_decay": 0.3}],
            lr=0.02,
            eps=EPSILON,
        ),
        optim.Adagrad(model["meta_table"].parameters(), lr=0.02),
    ]
    for name, build_optimizer in (DENSE_OPTIMIZERS | TABLE_OPTIMIZERS).items():
        model[name] = build_linear() if name in DENSE_OPTIMIZERS else build_lookup(Table(70))
        optimizers.append(build_optimizer(model[name].parameters(), lr=0.02))
    model["max_norm_momentum"] = build_lookup(Table(5, max_norm=0.5))
    optimizers.append(optim.SGD(model["max_norm_momentum"].parameters(), lr=1, momentum=0.9))
    schedulers = []
    for name, build_scheduler in SCHEDULERS.items():
        model[name] = build_linear()
        optimizers.append(optim.Adam(model[name].parameters(), lr=0.02, eps=EPSILON))
        schedulers.append(build_scheduler(optimizers[-1]))
    model["not_in_optimizer"] = build_linear()
    return model, optimizers, schedulers


def load_batch(partition, step):
    """Return the two parts of a batch, whose gradients accumulate."""
    return [Batch(partition, step, part) for part in range(2)]


def compute_gradients(model, batch):
    for part in batch:
        sum(case(part) for case in model.values()).backward()


def get_ids(batch):
    """Announce exactly the used ids, too few, and too many."""
    return {
        "bag_sum.table.weight": [part.ids for part in batch],
        "width_200.table.weight": [part.ids for part in batch],
        "shared_table.second.weight": batch[0].ids,
        "table_sparse_adam.table.weight": torch.arange(-1, ROW_COUNT + 1),
    }


if __name__ == "__main__":
    # Each worker builds different values, and the job must use worker 0's.
    torch.manual_seed(ltps.torch.get_worker_index())
    model, optimizers, schedulers = build_training()
    with ltps.torch.Trainer(
        model, optimizers, schedulers, initializers=INITIALIZERS, get_ids=get_ids
    ) as trainer:
        for batch in trainer.iterate_batches(load_batch):
            model["bag_learned_weights"](batch[0]).backward()
            model.zero_grad()
            compute_gradients(model, batch)
            if sys.argv[1:]:
                trainer.clip_gradient_norm(float(sys.argv[1]))
            trainer.step()
