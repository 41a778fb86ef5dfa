"""What a script does to its parameters and optimizers is reproduced, or refused by name."""

import copy
import re
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.distributed.optim import _apply_optimizer_in_backward
from torch.nn.utils import prune
from torch.optim import lr_scheduler
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.data import DataLoader

from ltps.exchange.assignment import WorkerState
from ltps.logs.table_events import ModelNotice
from ltps.torch import Trainer, constant_initializer
from ltps.torch.restore.serialization import decode_value, encode_value
from tests.training.scripted_client import ScriptedClient

EPOCH_COUNT, EPOCH_LENGTH = 4, 3
rate = 1
"""A script's global variable, which has the name of an attribute too."""


class RecordingClient(ScriptedClient):
    """Its `steps` hold each step's gradient and hyperparameters."""

    def declare_model(self, model, initial_values, *arguments):
        self.model, self.initial_values = model, copy.deepcopy(initial_values)
        return super().declare_model(model, initial_values, *arguments)

    def get_dense(self):
        dense = super().get_dense()
        dense[:] = np.random.default_rng(0).standard_normal(dense.shape)
        return dense

    def pull_rows(self, table, ids):
        return np.ones((len(ids), 2), np.float32)

    def is_step_interrupted(self):
        return False

    def push_gradient(self, gradient, hyperparameters, **options):
        self.next_record = SimpleNamespace(gradient=copy.deepcopy(gradient), groups=hyperparameters)
        return super().push_gradient(gradient, hyperparameters, **options)

    def submit_state(self, state):
        super().submit_state(state)
        self.checkpoint = self.saved_state

    def list_rates(self):
        return [self.steps[step].groups[0]["lr"] for step in sorted(self.steps)]

    def list_warnings(self):
        events = [call.args[0] for call in self.events.emit.call_args_list]
        return [
            item.message for item in events if isinstance(item, ModelNotice) and item.is_warning
        ]


def build_model(device=None):
    table = nn.Embedding(5, 2, sparse=True, device=device)
    return nn.Sequential(table, nn.Linear(2, 70, device=device), nn.Linear(70, 1, device=device))


def train_model(model, optimizers, after_step=None, action_step=1, **arguments):
    """Run 4 steps, with a call of `after_step(trainer)` after one of them."""
    client = RecordingClient({})

    def run_script():
        with Trainer(model, optimizers, **arguments) as trainer:
            for ids in trainer.iterate_batches(DataLoader(torch.arange(4))):
                model(ids).sum().backward()
                trainer.step()
                if after_step and trainer.step_index == action_step:
                    after_step(trainer)

    client.run_script(run_script)
    return client


def flip_weight(model):
    model[1].weight.data.copy_(model[1].weight.data.flip(0))


def change_lowest_bit(model):
    model[1].weight.detach().numpy().view(np.int32)[-1, -1] ^= 1


@pytest.mark.parametrize("action_step", [1, 3])
@pytest.mark.parametrize(
    ("change_model", "message"),
    [
        (lambda model: model[1].weight.data.clamp_(min=0), "'1.weight' was modified"),
        (lambda model: model[1].bias.data.neg_(), "'1.bias' was modified"),
        (flip_weight, "'1.weight' was modified"),
        (change_lowest_bit, "'1.weight' was modified"),
        (lambda model: setattr(model[2].bias, "data", torch.ones(1)), "'2.bias' was modified"),
        (lambda model: setattr(model, "2", nn.Linear(70, 1)), "'2.weight' was replaced"),
        (lambda model: model.append(nn.PReLU()), "'3.weight' was added"),
        (lambda model: prune.identity(model[1], "weight"), "'1.weight' was removed"),
    ],
)
def test_changed_parameter_is_refused(change_model, message, action_step):
    model = build_model()
    with pytest.raises(RuntimeError, match=re.escape(message)):
        train_model(
            model, optim.SGD(model.parameters()), lambda _: change_model(model), action_step
        )


def test_change_after_the_last_step_is_refused_because_the_export_lacks_it():
    model = nn.Linear(1, 1)

    def run_script():
        with Trainer(model, optim.SGD(model.parameters())) as trainer:
            for _ in trainer.iterate_batches([0], epoch_count=1):
                trainer.step()
            model.load_state_dict(nn.Linear(1, 1).state_dict())

    with pytest.raises(RuntimeError, match="'weight' was modified"):
        RecordingClient({}).run_script(run_script)


def test_temporary_change_and_compilation_are_accepted():
    def evaluate_other_weights(_):
        saved = model[1].weight.data.clone()
        model[1].weight.data.zero_()
        model[1].weight.data.copy_(saved)
        model[2] = torch.compile(model[2], backend="eager")

    model = build_model()
    client = train_model(model, optim.SGD(model.parameters()), evaluate_other_weights)
    assert (len(client.steps), client.list_warnings()) == (4, [])


def test_values_written_before_the_with_block_are_the_initial_ones():
    model, client = nn.Linear(1, 1), RecordingClient({})

    def run_script():
        trainer = Trainer(model, optim.SGD(model.parameters()))
        model.bias.data = torch.full((1,), 7.0)
        list(trainer.iterate_batches([]))

    client.run_script(run_script)
    assert client.initial_values["bias"].tolist() == [7]


@pytest.mark.parametrize(
    ("misuse", "message"),
    [
        (lambda optimizer: optimizer.register_step_post_hook(print), "has the step hook"),
        (lambda optimizer: optimizer.register_step_pre_hook(print), "has the step hook"),
        (lambda optimizer: setattr(optimizer, "step", print), "has the step hook or wrapper"),
        (lambda optimizer: optimizer.param_groups[0]["params"].pop(), "was changed"),
        (lambda optimizer: optimizer.load_state_dict(optimizer.state_dict()), "was changed"),
        (lambda optimizer: setattr(optimizer, "state", {}), "was changed"),
        (lambda optimizer: optimizer.state.clear(), "is on the shards"),
        (lambda optimizer: list(optimizer.state.items()), "is on the shards"),
    ],
)
def test_use_of_an_optimizer_that_shards_never_see_is_refused(misuse, message):
    optimizer = optim.SGD((model := build_model()).parameters())
    with pytest.raises(RuntimeError, match=rf"SGD of '0\.weight' {message}"):
        train_model(model, optimizer, lambda _: misuse(optimizer))


def test_global_optimizer_hook_is_refused_at_the_start():
    optimizer = optim.SGD((model := build_model()).parameters())
    with register_optimizer_step_post_hook(print), pytest.raises(RuntimeError, match="step hook"):
        RecordingClient({}).run_script(lambda: Trainer(model, optimizer))


@pytest.mark.parametrize("index", [0, 1])
def test_gradient_without_an_optimizer_is_accounted_for(index):
    def build_optimizer(model):
        return optim.SGD([*model[1 - index].parameters(), *model[2].parameters()])

    [warning] = train_model(model := build_model(), build_optimizer(model)).list_warnings()
    assert f"'{index}.weight'" in warning
    forgotten = optim.Adagrad((model := build_model())[index].parameters())
    with pytest.raises(
        RuntimeError, match=rf"'{index}\.weight'.* {type(forgotten).__name__} is not"
    ):
        train_model(model, build_optimizer(model))


@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_optimizers_in_backward_and_gradient_hooks_reach_the_shards(device):
    model = build_model(device)
    _apply_optimizer_in_backward(optim.SGD, model.parameters(), {"lr": 0.5})
    model[0].weight.register_hook(lambda gradient: gradient * 0)
    model[2].bias.register_hook(lambda gradient: gradient * 7)
    initializers = dict.fromkeys(model.state_dict(), constant_initializer(1))
    client = train_model(model, [], initializers=initializers)
    assert [parameter.group_index for parameter in client.model.parameters] == list(range(5))
    assert [group["lr"] for group in client.steps[3].groups] == [0.5] * 5
    gradient = client.steps[3].gradient
    assert [part.tolist() for part in gradient.tables["0.weight"]] == [[3], [[0, 0]]]
    assert gradient.dense_values[-1, 0] == 7


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize("misuse", ["second backward pass", "clip_gradient_norm"])
def test_optimizer_in_backward_is_refused_where_the_shards_would_differ(index, misuse):
    def run_misuse(trainer):
        if misuse == "clip_gradient_norm":
            trainer.clip_gradient_norm(1)
        model(torch.tensor([0])).sum().backward()

    model = build_model()
    _apply_optimizer_in_backward(optim.SGD, [model[index].weight], {})
    with pytest.raises(RuntimeError, match=rf"{misuse} .*'{index}\.weight'"):
        train_model(model, [], run_misuse)


def lower_rate(optimizer, epoch, scheduler, is_skipping):
    optimizer.param_groups[0]["lr"] *= 0.5


def lower_rate_after_validation(optimizer, epoch, scheduler, is_skipping):
    if not is_skipping and epoch == 0:
        optimizer.param_groups[0]["lr"] *= 0.1


def step_scheduler(optimizer, epoch, scheduler, is_skipping):
    scheduler.step()


def step_scheduler_with_metric(optimizer, epoch, scheduler, is_skipping):
    if not is_skipping:
        scheduler.step(1.0)


RATE_CASES = {
    "unguarded": (lower_rate, None),
    "validation": (lower_rate_after_validation, None),
    "validation_and_schedule": (
        lower_rate_after_validation,
        lambda optimizer: lr_scheduler.StepLR(optimizer, 2, 0.9),
    ),
    "epoch_scheduler": (
        step_scheduler,
        lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, EPOCH_COUNT),
    ),
    "plateau": (
        step_scheduler_with_metric,
        lambda optimizer: lr_scheduler.ReduceLROnPlateau(optimizer, patience=1),
    ),
}


def compute_pytorch_rates(case, initial_rate=1.0):
    end_epoch, build_scheduler = RATE_CASES[case]
    optimizer, rates = optim.SGD(nn.Linear(1, 1).parameters(), initial_rate), []
    scheduler = build_scheduler and build_scheduler(optimizer)
    for epoch in range(EPOCH_COUNT):
        for _ in range(EPOCH_LENGTH):
            rates.append(optimizer.param_groups[0]["lr"])
            optimizer.step()
            if case == "validation_and_schedule":
                scheduler.step()
        end_epoch(optimizer, epoch, scheduler, False)
    return rates


def run_rate_case(client, case, initial_rate=1.0):
    end_epoch, build_scheduler = RATE_CASES[case]

    def run_script():
        model = nn.Linear(1, 1)
        optimizer = optim.SGD(model.parameters(), initial_rate)
        scheduler = build_scheduler and build_scheduler(optimizer)
        schedulers = [scheduler] if case == "validation_and_schedule" else []
        state = {"model": model, "optimizer": optimizer, "scheduler": scheduler}
        with Trainer(model, optimizer, schedulers, state) as trainer:
            for epoch in range(EPOCH_COUNT):
                for _ in trainer.iterate_batches(DataLoader(torch.arange(EPOCH_LENGTH))):
                    trainer.step()
                end_epoch(optimizer, epoch, scheduler, trainer.is_skipping)

    client.run_script(run_script)
    return client.list_rates()


@pytest.mark.parametrize("case", RATE_CASES)
def test_hyperparameters_that_the_script_changes_survive_every_interruption(case):
    expected = compute_pytorch_rates(case)
    for step in (2, 3, 4, 9):
        for faults in (
            {step: "preemption"},
            {step: "step_count"},
            {step: "checkpoint", step + 1: "rollback"},
            {step // 2: "checkpoint", step: "rollback"},
        ):
            assert run_rate_case(RecordingClient(faults), case) == pytest.approx(expected), faults


def test_edited_initial_rate_scales_the_saved_one():
    run_rate_case(first := RecordingClient({7: "checkpoint"}), "validation")
    client = RecordingClient({}, saved_state=first.checkpoint)
    assert run_rate_case(client, "validation", 3.0) == pytest.approx([0.3] * 5)


def test_checkpoint_without_hyperparameters_repeats_the_changes_of_skipped_epochs():
    run_rate_case(first := RecordingClient({7: "checkpoint"}), "unguarded")
    values = decode_value(first.checkpoint.trainer_state)
    del values["hyperparameters"]
    state = WorkerState(7, first.checkpoint.buffers, encode_value(values, "checkpoint"))
    actual = run_rate_case(RecordingClient({}, saved_state=state), "unguarded")
    assert actual == compute_pytorch_rates("unguarded")[7:]


def test_restarted_worker_keeps_a_change_that_no_checkpoint_holds():
    def run_script():
        optimizer = optim.SGD((model := nn.Linear(1, 1)).parameters(), 1)
        with Trainer(model, optimizer) as trainer:
            for _ in trainer.iterate_batches(DataLoader(torch.arange(9))):
                trainer.step()
                if trainer.step_index == 1:
                    optimizer.param_groups[0].update(lr=0.5, momentum=0.9)

    (client := RecordingClient({4: "kill"})).run_script(run_script)
    assert client.steps[8].groups == client.steps[2].groups != client.steps[1].groups


def test_scheduler_that_no_checkpoint_would_hold_is_refused():
    optimizer = optim.SGD((model := build_model()).parameters())
    scheduler = lr_scheduler.ReduceLROnPlateau(optimizer)
    with pytest.raises(ValueError, match=f"{type(scheduler).__name__} scheduler that is not in"):
        train_model(model, optimizer)


def test_scheduler_in_state_that_the_script_never_steps_is_reported():
    optimizer = optim.SGD((model := build_model()).parameters())
    client = train_model(model, optimizer, state={"schedule": lr_scheduler.StepLR(optimizer, 1)})
    [warning] = client.list_warnings()
    assert "never stepped the StepLR" in warning


def test_scheduler_in_state_is_not_reported_by_a_stop_in_the_first_epoch():
    def run_script():
        optimizer = optim.SGD((model := build_model()).parameters())
        scheduler = lr_scheduler.StepLR(optimizer, 1)
        with Trainer(model, optimizer, state={"schedule": scheduler}) as trainer:
            for _ in trainer.iterate_batches(range(4)):
                trainer.step()
            scheduler.step()

    (client := RecordingClient({2: "preemption"})).run_script(run_script)
    assert len(client.steps) == 4 and not client.list_warnings()


class AdvancingClient(RecordingClient):
    """Every published value is the index of its step."""

    def get_dense(self):
        self.dense = super().get_dense()
        return self.dense

    def begin_step(self, allows_pending_dense=False):
        self.dense[:] = len(self.steps)
        return super().begin_step()


@pytest.mark.parametrize(
    "create_alias",
    [
        lambda model: model[1].weight.data,
        lambda model: model.state_dict()["1.weight"],
        lambda model: model[1].weight.detach().numpy()[3:],
    ],
)
def test_alias_from_before_the_trainer_follows_the_parameter(create_alias):
    model, client, values = build_model(), AdvancingClient({}), []
    alias = create_alias(model)

    def run_script():
        with Trainer(model, optim.SGD(model.parameters())) as trainer:
            assert np.shares_memory(model[2].weight.detach().numpy(), client.dense)
            for step in trainer.iterate_batches(range(4)):
                values.append(float(alias[0, 0]))
                if step == 2:
                    alias[0, 0] = -1
                    assert model[1].weight.min() == -1
                trainer.step()

    with pytest.raises(RuntimeError, match=r"'1\.weight' was modified"):
        client.run_script(run_script)
    assert values == [0, 1, 2]


@pytest.mark.parametrize("is_frozen", [False, True])
def test_alias_of_a_table_is_refused_if_the_table_is_trained(is_frozen):
    model, pretrained = build_model(), torch.ones(5, 2)
    model[0] = nn.Embedding.from_pretrained(pretrained, freeze=is_frozen, sparse=True)
    aliases = [pretrained, model[0].weight.data, model[0].weight.detach()[1:]]
    cloned = pretrained.clone()
    client = train_model(model, optim.SGD([p for p in model.parameters() if p.requires_grad]))
    assert (client.initial_values["0.weight"] == cloned.numpy()).all()
    for alias in aliases:
        assert alias.shape[1] == 2
        if is_frozen:
            assert alias[0].equal(cloned[0])
            continue
        with pytest.raises(RuntimeError, match=r"cannot use '0\.weight'"):
            torch.cat([cloned, alias])


def test_table_in_an_earlier_state_dict_is_refused(tmp_path):
    earlier = (model := build_model()).state_dict()
    copied = copy.deepcopy(earlier)
    train_model(model, optim.SGD(model.parameters()))
    torch.save(copied, tmp_path / "model.pt")
    with pytest.raises(RuntimeError, match=r"cannot use '0\.weight'"):
        torch.save(earlier, tmp_path / "model.pt")


@pytest.mark.parametrize(
    "source",
    ["state", "epoch", "closure", "attribute", "item", "unset", "global", "product", "call"],
)
def test_variable_of_a_lambda_scheduler_is_restored(source, monkeypatch):
    def run_script():
        epoch, factor, start_step = 0, 1, None
        monkeypatch.setitem(globals(), "rate", 1)
        state, options, factors = {"factor": 1}, SimpleNamespace(factor=1, rate=1, loss=0), [1]

        def compute_factor(depth):
            return compute_factor(depth - 1) if depth else factor

        function = {
            "call": lambda _: compute_factor(1),
            "state": lambda _: state["factor"],
            "product": lambda _: state["factor"],
            "global": lambda _: rate,
            "epoch": lambda _: options.rate * 0.5**epoch,
            "closure": lambda _: factor,
            "attribute": lambda _: options.factor,
            "item": lambda _: factors[0],
            "unset": lambda step: 1 if start_step is None else 0.5,
        }[source]
        optimizer = optim.SGD((model := nn.Linear(1, 1)).parameters(), 1)
        kind = lr_scheduler.MultiplicativeLR if source == "product" else lr_scheduler.LambdaLR
        with Trainer(model, optimizer, kind(optimizer, function), state) as trainer:
            for epoch in range(3):
                for _ in trainer.iterate_batches(range(2)):
                    trainer.step()
                    options.loss += 1
                if not trainer.is_skipping:
                    state["factor"] = options.factor = factors[0] = factor = 0.5 ** (epoch + 1)
                    start_step = trainer.step_index
                    monkeypatch.setitem(globals(), "rate", factor)

    client = RecordingClient({3: "preemption"})
    client.run_script(run_script)
    expected = {"unset": 2 * [1] + 4 * [0.5], "product": [1, 1, 0.5, 0.25, 0.0625, 0.015625]}
    assert client.list_rates() == expected.get(source, [1, 1, 0.5, 0.5, 0.25, 0.25])
