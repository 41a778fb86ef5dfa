import common
import torch
from accelerate.utils import gather_object
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

if common.IS_REFERENCE:
    from accelerate import Accelerator
else:
    from ltps.torch.integrations.accelerate import Accelerator

accelerator = Accelerator(cpu=True, gradient_accumulation_steps=2)
torch.manual_seed(3 + common.RANK)  # The workers must still shard one order.
model = common.Classifier(is_sparse=not common.IS_REFERENCE)
optimizer = torch.optim.Adagrad(model.parameters(), lr=0.1)
scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.98)
loader = DataLoader(common.generate_samples(70, seed=1), batch_size=4, shuffle=True)
held_out = DataLoader(common.generate_samples(13, seed=2), batch_size=4)
model, optimizer, scheduler, loader, held_out = accelerator.prepare(
    model, optimizer, scheduler, loader, held_out
)
history, step = [], 0
for epoch in range(4):
    model.train()
    batches = loader if common.IS_REFERENCE else accelerator.iterate_batches(loader)
    for index, (ids, labels) in enumerate(batches):
        with accelerator.accumulate(model):
            accelerator.backward(cross_entropy(model(ids), labels) * (1 + index % 3))
            if accelerator.sync_gradients:
                accelerator.clip_grad_norm_(model.parameters(), 0.1)
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
        step += accelerator.sync_gradients
        common.inject_fault(step)
    model.eval()
    with torch.no_grad():
        logits = torch.cat([accelerator.gather_for_metrics(model(ids)) for ids, _ in held_out])
    total = accelerator.reduce(torch.tensor(common.RANK + 1.0), "sum")
    total += sum(gather_object([common.RANK + 1]))
    history.append([epoch, step, scheduler.get_last_lr(), logits.tolist(), total.item()])
accelerator.wait_for_everyone()
if not common.IS_REFERENCE:
    accelerator.end_training()
common.save_reference_model(accelerator.unwrap_model(model))
common.save_results(history)
