import common
import transformers

if common.IS_REFERENCE:
    from transformers import Trainer
else:
    from ltps.torch.integrations.transformers import Trainer


class Faults(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        common.inject_fault(state.global_step)


def generate_samples(count, seed):
    """The numbers of labels differ, so the loss needs the token count of all workers."""
    return [
        {"input_ids": ids, "labels": ids.masked_fill(ids > 30, -100)}
        for ids, _ in common.generate_samples(count, seed)
    ]


def compute_metrics(prediction):
    return {"count": len(prediction.label_ids), "logit": prediction.predictions[:, 0, 5].mean()}


transformers.set_seed(3)
config = transformers.LlamaConfig(
    vocab_size=40,
    hidden_size=16,
    intermediate_size=16,
    num_hidden_layers=1,
    num_attention_heads=2,
    attention_dropout=0.1,
    tie_word_embeddings=False,
)
model = transformers.LlamaForCausalLM(config)
samples = generate_samples(70, seed=1)
options = {"num_train_epochs": 4, "eval_strategy": "epoch", "save_strategy": "epoch"}
if "stream" in common.OPTIONS:
    samples = common.Stream(samples[:56])
    options = {"max_steps": 18, "eval_strategy": "steps", "eval_steps": 5, "eval_on_start": True}
    options["accelerator_config"] = {"dispatch_batches": False}
arguments = transformers.TrainingArguments(
    str(common.DIRECTORY / "transformers"),
    use_cpu=common.IS_REFERENCE,
    per_device_train_batch_size=4,
    per_device_eval_batch_size=4,
    gradient_accumulation_steps=2,
    learning_rate=0.01,
    warmup_steps=3,
    weight_decay=0.01,
    max_grad_norm=0.2,
    logging_steps=3,
    **options,
)
trainer = Trainer(
    model,
    arguments,
    train_dataset=samples,
    eval_dataset=generate_samples(13, seed=2),
    compute_metrics=compute_metrics,
    callbacks=[Faults()],
)
trainer.train()
common.save_reference_model(model)
trainer.save_model(str(common.DIRECTORY / "final"))
trainer.evaluate()
names = (
    "step",
    "epoch",
    "loss",
    "learning_rate",
    "train_loss",
    "eval_loss",
    "eval_count",
    "eval_logit",
)
history = [{name: entry.get(name) for name in names} for entry in trainer.state.log_history]
common.save_results(history)
