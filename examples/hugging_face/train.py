"""A transformers.Trainer script. Only the line that ends with "# ltps" is particular to ltps.

Needs the extra `transformers`. Run: ltps run job.toml
"""

from sessions import build_model, generate_sessions
from transformers import TrainingArguments, set_seed

from ltps.torch.integrations.transformers import Trainer  # ltps

set_seed(0)
arguments = TrainingArguments(
    "runs/transformers",
    num_train_epochs=3,
    per_device_train_batch_size=16,
    learning_rate=0.01,
    warmup_steps=5,
    eval_strategy="epoch",
    dataloader_pin_memory=False,
)
trainer = Trainer(
    build_model(),
    arguments,
    train_dataset=generate_sessions(640, seed=1),
    eval_dataset=generate_sessions(64, seed=2),
)
trainer.train()
trainer.save_model()
