"""The original script. Run: torchrun --standalone --nproc-per-node 2 train_ddp.py"""

import torch
from recommender import EPOCH_COUNT, Recommender, build_loader
from safetensors.torch import save_file
from torch import distributed

torch.manual_seed(0)
model = Recommender()
table_optimizer = torch.optim.SparseAdam([model.users.weight, model.items.weight], lr=0.03)
head_optimizer = torch.optim.AdamW(model.head.parameters(), lr=0.03)
scheduler = torch.optim.lr_scheduler.StepLR(table_optimizer, step_size=100, gamma=0.5)

distributed.init_process_group("gloo")
parallel_model = torch.nn.parallel.DistributedDataParallel(model)
loader = build_loader(distributed.get_rank(), distributed.get_world_size())
for epoch in range(EPOCH_COUNT):
    loader.sampler.set_epoch(epoch)
    for users, items, ratings in loader:
        loss = torch.nn.functional.mse_loss(parallel_model(users, items), ratings)
        loss.backward()
        table_optimizer.step()
        head_optimizer.step()
        scheduler.step()
        model.zero_grad()
if distributed.get_rank() == 0:
    save_file(model.state_dict(), "model.safetensors")
distributed.destroy_process_group()
