import common
import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader
from torchmetrics.classification import BinaryAUROC, MulticlassAccuracy

IS_MANUAL = "manual" in common.OPTIONS
if IS_MANUAL:
    import pytorch_lightning as pl
else:
    import lightning.pytorch as pl


class Module(pl.LightningModule):
    def __init__(self):
        super().__init__()
        self.model = common.Classifier(is_sparse=False)
        self.auroc, self.accuracy = BinaryAUROC(), MulticlassAccuracy(2)
        self.history, self.losses = [], []

    def training_step(self, batch, batch_index):
        loss = cross_entropy(logits := self.model(batch[0]), batch[1])
        self.log("loss", loss, on_step=False, on_epoch=True, sync_dist=True)
        self.accuracy(logits, batch[1])
        self.log("accuracy", self.accuracy, on_step=True, on_epoch=True)
        self.losses.append(loss.item())
        return loss

    def on_train_batch_end(self, *_):
        common.inject_fault(self.global_step // len(self.trainer.optimizers))

    def validation_step(self, batch, batch_index):
        logits = self.model(batch[0])
        self.auroc.update(logits.softmax(1)[:, 1], batch[1])
        self.log("val_loss", cross_entropy(logits, batch[1]), sync_dist=True)
        self.log("auc", self.auroc)

    test_step = validation_step

    def on_train_epoch_end(self):
        metrics = {name: float(value) for name, value in self.trainer.callback_metrics.items()}
        means = self.all_gather(sum(self.losses) / len(self.losses)).tolist()
        rates = [item.param_groups[0]["lr"] for item in self.trainer.optimizers]
        self.history.append([self.current_epoch, self.global_step, metrics, means, rates])
        self.losses.clear()

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=0.05)
        schedulers = torch.optim.lr_scheduler
        plateau = schedulers.ReduceLROnPlateau(optimizer, patience=0, threshold=0.5, factor=0.7)
        return [optimizer], [
            {"scheduler": schedulers.ExponentialLR(optimizer, 0.97), "interval": "step"},
            schedulers.StepLR(optimizer, 2, 0.5),
            {"scheduler": plateau, "monitor": "val_loss"},
        ]


class ManualModule(Module):
    def __init__(self):
        super().__init__()
        self.model = common.Classifier(is_sparse=not common.IS_REFERENCE)
        self.automatic_optimization = False

    def training_step(self, batch, batch_index):
        self.manual_backward(super().training_step(batch, batch_index))
        if batch_index % 2 or self.trainer.is_last_batch:
            for optimizer in self.optimizers():
                optimizer.step()
                optimizer.zero_grad()
            self.lr_schedulers().step()

    def configure_optimizers(self):
        tables = torch.optim.Adagrad(self.model.items.parameters(), lr=0.1)
        tower = torch.optim.Adam(self.model.head.parameters(), lr=0.05)
        return [tables, tower], [torch.optim.lr_scheduler.ExponentialLR(tower, 0.9)]


class HookModule(Module):
    """Builds a dict of loaders for each epoch, from a file that `prepare_data` writes."""

    def __init__(self):
        super().__init__()
        self.model.head[
            0
        ].p = 0  # Lightning starts a reloaded loader twice, and so draws two seeds.

    def prepare_data(self):
        if not (path := common.DIRECTORY / "samples.pt").exists():
            torch.save(common.generate_samples(70, seed=1).tensors, path)

    def train_dataloader(self):
        samples = torch.utils.data.TensorDataset(*torch.load(common.DIRECTORY / "samples.pt"))
        short = common.generate_samples(12, seed=5 + self.current_epoch)
        return {"long": DataLoader(samples, 4, num_workers=1), "short": DataLoader(short, 2)}

    def training_step(self, batch, batch_index):
        batch = [torch.cat(parts) for parts in zip(*batch.values(), strict=True)]
        loss = super().training_step(batch, batch_index)
        self.log("maximum", loss, sync_dist=True, reduce_fx="max")
        return loss

    def configure_optimizers(self):
        optimizer = torch.optim.Adafactor(self.parameters())  # The workers run it.
        step_count = self.trainer.estimated_stepping_batches
        scheduler = torch.optim.lr_scheduler.OneCycleLR(
            optimizer, 0.05, step_count, cycle_momentum=False
        )
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


if common.IS_REFERENCE:
    options = {"strategy": "ddp", "devices": 2}
else:
    from ltps.torch.integrations.lightning import LtpsStrategy

    options = {"strategy": LtpsStrategy()}
pl.seed_everything(3)
samples = common.generate_samples(70, seed=1)
if IS_MANUAL:
    module = ManualModule()
    loader = DataLoader(common.Stream(list(samples)[common.RANK :: 2]), batch_size=4)
    options |= {"max_steps": 36, "enable_checkpointing": False}
elif "hooks" in common.OPTIONS:
    module, loader = HookModule(), None
    options |= {"max_epochs": 3, "limit_train_batches": 7, "val_check_interval": 3}
    options |= {"reload_dataloaders_every_n_epochs": 1, "max_time": {"hours": 1}}
else:
    module = Module()
    loader = DataLoader(samples, batch_size=4, shuffle=True)
    options |= {"max_epochs": 9, "accumulate_grad_batches": 2, "gradient_clip_val": 0.1}
    options["callbacks"] = [
        pl.callbacks.EarlyStopping("val_loss", min_delta=10, patience=3),
        pl.callbacks.ModelCheckpoint(monitor="val_loss"),
    ]
held_out = DataLoader(common.generate_samples(30, seed=2), batch_size=8)
options["logger"] = pl.loggers.CSVLogger(common.DIRECTORY, version=common.RANK)
trainer = pl.Trainer(accelerator="cpu", default_root_dir=common.DIRECTORY, **options)
trainer.fit(module, loader, held_out)
common.save_reference_model(module)
test_metrics = trainer.test(module, held_out, ckpt_path=None if IS_MANUAL else "best")
common.save_results([module.history, test_metrics])
