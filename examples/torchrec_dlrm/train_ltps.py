"""After the port. Needs TorchRec. Run: ltps run job.toml"""

from dlrm import build_model, build_tower_optimizer, load_batch

import ltps

model = build_model("cpu")
with ltps.torch.Trainer(model, build_tower_optimizer(model)) as trainer:
    for batch in trainer.iterate_batches(load_batch):
        loss, _ = model(batch)
        trainer.minimize_loss(loss)
if trainer.worker_index == 0:
    print(f"last loss: {loss.item():.6f}")
