"""A default process group whose collective operations travel through `Trainer.sum_tensors`.

Accelerate, and so transformers, would otherwise open a Gloo group, which no lost worker survives.
"""

import functools
import os
from typing import Any

import torch
from torch import Tensor, distributed

from ltps.torch.integrations.session import Session

session: Session | None = None
is_required = False
"""Whether the script uses an integration, so that its workers must not be independent processes."""


_Base: Any = distributed.ProcessGroup


class _ProcessGroup(_Base):
    def allreduce(self, tensors: list[Tensor], options: Any = None) -> Any:
        operation = options.reduceOp.op.name.lower() if options else "sum"
        for tensor in tensors if self.size() > 1 else ():
            tensor.data.copy_(_get_session("all_reduce").reduce_tensor(tensor, operation))
        return _create_work(tensors)

    def allgather(self, outputs: Any, tensors: list[Tensor], options: Any = None) -> Any:
        [tensor] = parts = tensors
        if self.size() > 1:
            parts = _get_session("all_gather").gather_tensors(tensor)
        for output, part in zip(outputs[0], parts, strict=True):
            output.data.copy_(part.view_as(output))
        return _create_work(outputs)

    def all_gather_single(self, output: Tensor, tensor: Tensor, options: Any = None) -> Any:
        return self.allgather([output.chunk(self.size())], [tensor])

    _allgather_base = all_gather_single

    def broadcast(self, tensors: list[Tensor], options: Any) -> Any:
        for tensor in tensors if self.size() > 1 else ():
            [part] = _get_session("broadcast").gather_tensors(tensor, options.rootRank)
            tensor.data.copy_(part)
        return _create_work(tensors)

    def barrier(self, opts: Any = None) -> Any:
        if self.size() > 1:
            _get_session("barrier").trainer.sum_tensors({})
        return _create_work([])

    def getBackendName(self) -> str:
        return "ltps"


def _create_work(result: Any) -> Any:
    future = torch.futures.Future[Any]()
    future.set_result(result)
    return vars(torch._C._distributed_c10d)["_create_work_from_future"](future)


def _get_session(operation: str) -> Session:
    if session is None:
        raise RuntimeError(
            f"torch.distributed.{operation} works only after the Trainer or Accelerator of "
            "ltps.torch.integrations has begun to train. Prepare files before the job instead of "
            "in main_process_first() or before wait_for_everyone(), and evaluate the initial model "
            "with eval_on_start=True"
        )
    return session


@functools.cache
def adapt_accelerate() -> None:
    """Let accelerate find this group, since workers get no MASTER_ADDR."""
    from accelerate.state import PartialState
    from accelerate.utils import patch_environment

    initialize = PartialState.__init__

    @functools.wraps(initialize)
    def initialize_state(state: Any, cpu: bool = False, **options: Any) -> None:
        needs_group = is_required or (cpu and "MASTER_ADDR" not in os.environ)
        if PartialState._shared_state or "LOCAL_RANK" not in os.environ or not needs_group:
            return initialize(state, cpu, **options)
        if not distributed.is_initialized():
            distributed.Backend.register_backend(
                "ltps", lambda store, rank, size, _: _ProcessGroup(rank, size), devices=["cpu"]
            )
            rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
            distributed.init_process_group(
                "ltps", store=distributed.HashStore(), rank=rank, world_size=size
            )
        with patch_environment(master_addr="unused"):
            return initialize(state, True, **options)

    PartialState.__init__ = initialize_state
