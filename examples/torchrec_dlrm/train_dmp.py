"""Before the port. Run: torchrun --nproc-per-node 2 train_dmp.py"""

import torch
from dlrm import STEP_COUNT, build_model, build_tower_optimizer, load_batch
from torchrec.distributed import DistributedModelParallel

torch.distributed.init_process_group("gloo")
rank = torch.distributed.get_rank()
model = DistributedModelParallel(build_model("meta"), device=torch.device("cpu"))
optimizer = build_tower_optimizer(model)
for step in range(STEP_COUNT):
    loss, _ = model(load_batch(rank, step))
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
if rank == 0:
    print(f"last loss: {loss.item():.6f}")
