"""Training loops in common styles. Each ends with a `result`, which a restore must not change."""

from textwrap import dedent, indent

HEADER = """
import argparse, collections, copy, csv, dataclasses, datetime, enum, functools, heapq, json
import logging, math, os, pathlib, random, statistics, sys, time
import numpy as np, torch, torchmetrics, ltps
import torch.nn.functional as F
from torch import nn
from torch.utils.data import DataLoader, TensorDataset
from tqdm import tqdm, trange

torch.manual_seed(0), random.seed(0), np.random.seed(0)
features, labels = torch.randn(40, 4), torch.randint(3, (40,))
loader = DataLoader(TensorDataset(features, labels), 8, shuffle=True)
held_out = DataLoader(TensorDataset(torch.randn(16, 4), torch.randint(3, (16,))), 8)
model = nn.Sequential(nn.Linear(4, 6), nn.ReLU(), nn.Dropout(0.1), nn.Linear(6, 3))
optimizer, criterion = torch.optim.SGD(model.parameters(), 0.1), nn.CrossEntropyLoss()
directory, state, weight = pathlib.Path(__file__).parent, {}, 1.0

@torch.no_grad()
def validate(network=model):
    network.eval()
    value = statistics.mean(F.cross_entropy(network(x), y).item() for x, y in held_out)
    network.train()
    return value

class AverageMeter:
    def __init__(self):
        self.reset()
    def reset(self):
        self.sum = self.count = self.avg = 0
    def update(self, value, n=1):
        self.sum += value * n
        self.count += n
        self.avg = self.sum / self.count

class EarlyStopping:
    def __init__(self, patience):
        self.patience, self.counter, self.best, self.should_stop = patience, 0, None, False
    def __call__(self, value):
        if self.best is None or value < self.best:
            self.best, self.counter = value, 0
        else:
            self.counter += 1
            self.should_stop = self.counter >= self.patience
"""
STEP = "logits = model(x); loss = criterion(logits, y); trainer.minimize_loss(weight * loss)\n"


def create_loop(setup, result, start="", before="", after="", end="", validation="", step=STEP):
    """`end` also runs for a skipped epoch, and `validation` does not."""

    def format_block(text, depth):
        return indent(dedent(text).strip() or "pass", "    " * depth)

    return f"""
{dedent(setup)}
with ltps.torch.Trainer(model, optimizer, state=state) as trainer:
    for epoch in range(5):
{format_block(start, 2)}
        for x, y in trainer.iterate_batches(loader):
{format_block(before, 3)}
{format_block(step, 3)}
{format_block(after, 3)}
{format_block(end, 2)}
        if not trainer.is_skipping:
{format_block(validation, 3)}
result = {result}
"""


LOOPS = {
    "meter": create_loop(
        "meter = AverageMeter()", "weight", "meter.reset()",
        after="meter.update(loss.item(), len(y))", validation="weight = 1 / meter.avg",
    ),
    "meters_by_name": create_loop(
        "history = []", "history", "meters = collections.defaultdict(AverageMeter)",
        after="meters['loss'].update(loss.item()); meters[int(y[0])].update(1)",
        validation="history.append({key: item.avg for key, item in meters.items()})",
    ),
    "smoothed_value": create_loop(
        "window = collections.deque(maxlen=7)", "list(window)",
        after="window.append(loss.item()); weight = float(np.median(window))",
    ),
    "accuracy": create_loop(
        "metric = torchmetrics.Accuracy('multiclass', num_classes=3)", "weight",
        after="metric(logits, y)", validation="weight += metric.compute().item(); metric.reset()",
    ),
    "auroc_per_epoch": create_loop(
        "", "weight", "metric = torchmetrics.AUROC('multiclass', num_classes=3)",
        after="metric.update(logits.detach(), y)", validation="weight += float(metric.compute())",
    ),
    "metric_collection": create_loop(
        "kinds, log = (torchmetrics.F1Score, torchmetrics.Recall), []\n"
        "metrics = torchmetrics.MetricCollection([k('multiclass', num_classes=3) for k in kinds])",
        "log", "metrics.reset()",
        after="metrics.update(logits.argmax(1), y)", validation="log.append(metrics.compute())",
    ),
    "metric_in_state": create_loop(
        "mean = state['mean'] = torchmetrics.MeanMetric()\n"
        "state['plateau'] = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, patience=0)",
        "mean.compute()", "mean.reset()", after="mean.update(loss.detach())",
        validation="state['plateau'].step(mean.compute())",
    ),
    "ema_module": create_loop(
        "ema = copy.deepcopy(model).requires_grad_(False)", "validate(ema)",
        after="for a, b in zip(ema.parameters(), model.parameters()): a.data.lerp_(b.data, 0.1)",
    ),
    "ema_shadow": create_loop(
        "shadow = {name: p.detach().clone() for name, p in model.named_parameters()}", "shadow",
        after="for k, p in model.named_parameters(): shadow[k] = 0.9 * shadow[k] + 0.1 * p.data",
    ),
    "late_swa": create_loop(
        "swa = None", "validate(swa)",
        validation="""
        if epoch >= 1:
            swa = swa or torch.optim.swa_utils.AveragedModel(model)
            swa.update_parameters(model)
        """,
    ),
    "self_distillation": create_loop(
        "teacher = None", "weight",
        before="if teacher is not None: weight = teacher(x).softmax(1).max().item()",
        validation="teacher = copy.deepcopy(model).eval()",
    ),
    "early_stopping": create_loop(
        "stopper = EarlyStopping(2)", "vars(stopper), epoch",
        validation="stopper(validate())\nif stopper.should_stop: break",
    ),
    "unguarded_early_stopping": create_loop(
        "stopper = EarlyStopping(1)", "vars(stopper), epoch",
        end="stopper(-model[0].weight.mean().item())\nif stopper.should_stop: break",
    ),
    "unguarded_patience": create_loop(
        "best, bad_count = math.inf, 0", "best, bad_count, epoch",
        end="""
        value = trainer.average_metrics({"loss": 1 / (1 + trainer.step_index)})["loss"]
        best, bad_count = (value, 0) if value < best else (best, bad_count + 1)
        if bad_count == 1:
            break
        """,
    ),
    "unguarded_improvement": create_loop(
        "best, bad_count = math.inf, 0", "best, bad_count, epoch",
        end="""
        value = 1 / (1 + trainer.step_index)
        best, bad_count = (value, 0) if value < best else (best, bad_count + 1)
        if bad_count == 1:
            break
        """,
    ),
    "best_weights": create_loop(
        "best, best_weights = math.inf, None", "best, best_weights",
        validation="""
        if (value := validate()) < best:
            best, best_weights = value, copy.deepcopy(model.state_dict())
        """,
    ),
    "top_checkpoints": create_loop(
        "heap = []", "[(value, path.name) for value, path in heap]",
        validation="heapq.heappush(heap, (validate(), directory / f'{epoch}.pt'))",
    ),
    "logging": create_loop(
        "logger, step_count, running = logging.getLogger('train'), 0, 0.0", "step_count, running",
        after="""
        step_count += 1
        running += loss.item()
        if step_count % 3 == 0:
            logger.info("step %d: %f", step_count, running / 3)
            running = 0.0
        """,
    ),
    "csv_logger": create_loop(
        """
        class CsvLogger:
            def __init__(self, path):
                self.file, self.writer, self.count = open(path, "a"), None, 0
            def log(self, **row):
                if self.writer is None:
                    self.writer = csv.DictWriter(self.file, list(row))
                self.writer.writerow(row)
                self.count += 1
        log = CsvLogger(directory / "log.csv")
        """, "log.count", after="log.log(loss=loss.item())",
    ),
    "tensorboard": create_loop(
        "from torch.utils.tensorboard import SummaryWriter\n"
        "writer, global_step = SummaryWriter(directory), 0", "global_step, writer.close()",
        after="writer.add_scalar('loss', loss, global_step); global_step += 1",
    ),
    "json_lines": create_loop(
        "rows = []", "len(rows)", "began = datetime.datetime.now()",
        validation="""
        rows.append({"epoch": epoch, "duration": datetime.datetime.now() - began})
        with open(directory / "log.jsonl", "a") as file:
            print(json.dumps(rows[-1], default=str), file=file)
        """,
    ),
    "throughput": create_loop(
        "sample_count, start = 0, time.perf_counter()", "sample_count", before="t0 = time.time()",
        after="sample_count += len(y); rate = sample_count / (time.perf_counter() - start)",
    ),
    "predictions": create_loop(
        "", "weight", "outputs, targets = [], []",
        after="outputs.append(logits.detach().numpy()); targets.extend(y.tolist())",
        validation="weight += (np.concatenate(outputs).argmax(1) == np.array(targets)).mean()",
    ),
    "confusion_matrix": create_loop(
        "matrix = np.zeros((3, 3), int)", "matrix",
        after="np.add.at(matrix, (y.numpy(), logits.argmax(1).numpy()), 1)",
    ),
    "sparse_counts": create_loop(
        "counts = np.zeros(100_000)", "counts.nonzero()",
        after="counts[random.randrange(len(counts))] += 1",
    ),
    "class_weights": create_loop(
        "seen = collections.Counter()", "seen", after="seen.update(y.tolist())",
        validation="criterion = nn.CrossEntropyLoss(1 / torch.tensor([*seen.values()]))",
    ),
    "unfreezing": create_loop(
        "model[0].requires_grad_(False); is_frozen = True", "is_frozen",
        validation="if is_frozen and epoch: is_frozen = False; model[0].requires_grad_(True)",
    ),
    "mixup": create_loop(
        "rng = np.random.default_rng(1)", "rng.random()",
        before="factor = rng.beta(1, 1); x = factor * x + (1 - factor) * x.flip(0)",
    ),
    "activation_hook": create_loop(
        "norms = []\nmodel[1].register_forward_hook(lambda m, i, o: norms.append(o.norm().item()))",
        "len(norms)", before="weight = 1 / (1 + len(norms))",
    ),
    "temporary_hook": create_loop(
        "handle = None", "len(model[0]._forward_hooks)",
        validation="""
        if epoch == 0:
            handle = model[0].register_forward_hook(lambda module, inputs, output: 2 * output)
        elif epoch == 3:
            handle.remove()
        """,
    ),
    "grad_scaler": create_loop(
        "scaler = torch.amp.GradScaler('cpu', enabled=False); scale = torch.tensor(1.0)", "scale",
        after="scale *= 0.9; weight = scaler.scale(scale).item()",
    ),
    "center_loss": create_loop(
        "centers = nn.Parameter(torch.zeros(3, 3)); inner = torch.optim.Adam([centers], 0.1)",
        "centers", before="inner.zero_grad()", after="inner.step()",
        step="trainer.minimize_loss((model(x).tanh() - centers[y]).square().mean())",
    ),
    "replay_buffer": create_loop(
        "memory = []", "len(memory)",
        before="memory.append((x, y)); x, y = random.choice(memory)",
    ),
    "dataclass_phase": create_loop(
        """
        Phase = enum.Enum("Phase", "WARMUP MAIN")
        @dataclasses.dataclass(slots=True)
        class Progress:
            phase: Phase = Phase.WARMUP
            losses: list = dataclasses.field(default_factory=list)
        progress, args = Progress(), argparse.Namespace(factor=0.5)
        """, "progress, args",
        before="weight = args.factor * progress.phase.value",
        after="progress.losses.append(loss.item())",
        validation="progress.phase = Phase.MAIN; args.factor *= 1.1",
    ),
    "loss_function": create_loop(
        "", "criterion.keywords",
        validation="criterion = functools.partial(F.cross_entropy, label_smoothing=epoch / 10)",
    ),
    "tqdm": """
total = 0.0
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in trange(5, file=sys.stdout):
        bar = tqdm(trainer.iterate_batches(loader), file=sys.stdout)
        for index, (x, y) in enumerate(bar):
            trainer.minimize_loss(loss := criterion(model(x), y) / (1 + total))
            total += loss.item()
            bar.set_postfix(loss=total / (index + 1))
result = total
""",
    "tqdm_max_steps": """
step, bar = 0, tqdm(total=18, file=sys.stdout)
with ltps.torch.Trainer(model, optimizer) as trainer:
    while step < 18:
        for x, y in trainer.iterate_batches(loader):
            optimizer.param_groups[0]["lr"] = 0.1 * math.cos(step / 18)
            trainer.minimize_loss(criterion(model(x), y))
            step += 1
            bar.update()
            if step >= 18:
                break
result = step
""",
    "accumulation": """
losses = []
with ltps.torch.Trainer(model, optimizer) as trainer:
    for epoch in range(8):
        running = 0.0
        for index, (x, y) in enumerate(trainer.iterate_batches(loader), 1):
            (loss := criterion(model(x), y) / 2).backward()
            running += loss.item()
            if index % 2 == 0 or index == len(loader):
                trainer.step()
                losses.append(running)
                running = 0.0
result = losses
""",
    "engine_class": """
class Engine:
    def __init__(self):
        self.history, self.callbacks = collections.defaultdict(list), [EarlyStopping(3)]
    def train_step(self, x, y):
        self.trainer.minimize_loss(loss := criterion(model(x), y))
        return loss.item()
    def train_epoch(self):
        losses, batches = [], self.trainer.iterate_batches(loader)
        for batch in batches:
            losses.append(self.train_step(*batch))
        return np.mean(losses)
    def fit(self):
        with ltps.torch.Trainer(model, optimizer) as self.trainer:
            for self.epoch in range(5):
                self.history["train"].append(self.train_epoch())
                if not self.trainer.is_skipping:
                    self.history["held_out"].append(validate())
                    for callback in self.callbacks:
                        callback(self.history["held_out"][-1])
        return self.history
result = Engine().fit()
""",
    "main_function": """
def main():
    best, hidden = math.inf, torch.zeros(3)
    def train_epoch(epoch):
        nonlocal hidden
        losses = []
        for x, y in trainer.iterate_batches(loader):
            logits = model(x) + hidden
            trainer.minimize_loss(loss := criterion(logits, y))
            hidden = logits.detach().mean(0)
            losses.append(loss.item())
        return sum(losses) / len(losses)
    with ltps.torch.Trainer(model, optimizer) as trainer:
        for epoch in range(5):
            value = train_epoch(epoch)
            best = min(best, value)
    return best, hidden
result = main()
""",
}  # fmt: skip
