"""Runs the script in `sys.argv[1]` with one DistributedDataParallel all-reduce at a time.

In PyTorch 2.13, overlapping Gloo all-reduces of sparse gradients occasionally corrupt the heap.
Its teardown can also deadlock: the destructor of DistributedDataParallel's reducer holds the GIL
and joins a Gloo thread, which needs the GIL to free the last all-reduce.
"""

import os
import runpy
import sys
from pathlib import Path

import torch
from torch import distributed


def reduce_bucket(state, bucket):
    gradient = bucket.buffer().div_(distributed.get_world_size())
    work = distributed.all_reduce(gradient, async_op=True)
    work.wait()
    return work.get_future().then(lambda future: future.value()[0])


class SerializedDataParallel(torch.nn.parallel.DistributedDataParallel):
    def __init__(self, module):
        super().__init__(module)
        self.register_comm_hook(None, reduce_bucket)


torch.nn.parallel.DistributedDataParallel = SerializedDataParallel
sys.path.insert(0, str(Path(sys.argv[1]).resolve().parent))
# The reducer stays referenced until the process exits, without finalization.
script_globals = runpy.run_path(sys.argv[1], run_name="__main__")
os._exit(0)
