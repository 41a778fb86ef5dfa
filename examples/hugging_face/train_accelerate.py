"""An accelerate script. Only the lines that end with "# ltps" are particular to ltps.

Needs the extra `transformers`. Run: ltps run job.toml --set job.script=train_accelerate.py
"""

import torch
from sessions import build_model, generate_sessions
from torch.utils.data import DataLoader

from ltps.torch.integrations.accelerate import Accelerator  # ltps

accelerator = Accelerator(gradient_accumulation_steps=2)
torch.manual_seed(0)
model = build_model()
model, optimizer, training_loader, held_out_loader = accelerator.prepare(
    model,
    torch.optim.AdamW(model.parameters(), lr=0.01),
    DataLoader(generate_sessions(640, seed=1), batch_size=8, shuffle=True),
    DataLoader(generate_sessions(64, seed=2), batch_size=8),
)
for _ in range(3):
    model.train()
    for batch in accelerator.iterate_batches(training_loader):  # ltps
        with accelerator.accumulate(model):
            accelerator.backward(model(**batch).loss)
            if accelerator.sync_gradients:
                accelerator.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad()
    model.eval()
    with torch.no_grad():
        loss = torch.stack([model(**batch).loss for batch in held_out_loader]).mean()
    accelerator.trainer.average_metrics({"eval_loss": loss})  # ltps
accelerator.end_training()  # ltps
