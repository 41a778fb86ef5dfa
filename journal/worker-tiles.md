# The worker's side of the bucket exchange

With whole-model barriers, a dense gradient leaves when the backward pass has ended, and the forward pass begins when
the last value has returned. The links are idle for most of the computation, and the CPU for all of the exchange.
Three changes remove that.

## What each gains

Real jobs of 3 workers and 3 shards in 3 sites, fp32, 2% loss between sites, `sync.loss_limit = 0`. Each cell has the median steps
of three runs, in ms, and the variants alternated. The job had 2 cores of a machine with a load average of 50-70, so computation
was mostly the padding's sleep. The exported tensors of all 12 runs of each job were bit-identical.

| Variant | `full` with 200,000 rows, 200 Mbit/s | Of which waiting | 4 dense layers of 1,024, 1 Gbit/s | Of which waiting |
|---|---|---|---|---|
| Neither: the split of backward-split.md | 491, 495, 492 | 77-81 | 516, 524, 533 | 171-182 |
| Tiles | 448, 452, 445 | 29-32 | 508, 447, 471 | 65-113 |
| Pending parameters | 446, 445, 443 | 37-43 | 465, 423, 446 | 72-101 |
| Both | 416, 418, 423 | 0 | 417, 411, 422 | 2-18 |

Tiles raised the script's time by 1-3% in the first job. In the second they raised it from 324 to 365-380 ms. That job sleeps once
per tile, so late wake-ups on the loaded machine are the likely cause; it was not measured on an idle one.

## Tiles

The split already defers the linear layers' weight gradients, and bounds them from their operands. `TileSender` first pushes every other
gradient, and then computes the products in row order. It cuts each at the exchange's bounds, since a tile that ends elsewhere
would hold the exchange's back until the next one. A tile is pushed and dropped, so such a weight never has a `.grad`.
A weight with an accumulated gradient goes through autograd, whole. A model without tables is now split too.

CPU time of one weight's gradient on one thread, medians of 15. The tiles had the same bits in each case, which no BLAS promises.

| Batch | Weight | Tiles | Whole, ms | Tiled, ms |
|---|---|---|---|---|
| 320 | 768 x 896 | 5 | 5.8 | 6.6 |
| 3,040 | 768 x 896 | 5 | 49.4 | 53.5 |
| 1,024 | 512 x 640 | 3 | 8.2 | 9.0 |
| 256 | 4,096 x 4,096 | 26 | 145 | 142 |
| 32 | 4,096 x 4,096 | 26 | 68 | 44 |

The first version also pushed the gradient of a weight without an optimizer. The exchange's tile leaves once it has its trained
rows, and refuses later ones.

## Pending parameters

| Way to wait at the first use | Result |
|---|---|
| A `TorchFunctionMode` | Not built. It is local to a thread, taxes every operation, and shares a stack with the script's modes |
| A proxy for each module's `_parameters` | Not built. The observation of the script's state would see it as a change |
| Data that raises an error when it is read | The CPU build lacks `_set_storage_access_error_msg` |
| The Python dispatch key, with `__torch_dispatch__` | Python cannot set it on an existing tensor, and a C++ extension reads `data_ptr` without it |
| `mprotect` or `userfaultfd` | Not built. The reader may hold the GIL, which the thread that receives the values needs |
| A class for pending parameters, and a wait in `Module.__getattr__` and `parameters()` | Wrong. `torch.tensor(p)` and C++ extensions ignore the class, so a saved `p` read the previous version |
| The same, and a parameter with any other reference is awaited before the step (chosen) | It does not depend on what reads the memory |

The first version rejected counting references, since `for p in model.parameters()` leaves `p` bound to the last parameter, which ends
the overlap. That costs 7% of a step, whereas the alternative was a wrong value.

Before each step, `ReferenceCounter` compares each parameter with a new one: its Python, weak and C++ references, and those of its storage and
of its module's `_parameters`. It subtracts the references from the Trainer's own objects. It finds those as a garbage collector would: a
container is private once all its references come from private objects. An unknown holder only causes a wait. That count replaced a probing first step.
What remains are the two containers that PyTorch owns, and both wait when they hand out a parameter: `Module._parameters` through a descriptor,
and an optimizer's `"params"` as a subclass of `list`. `zero_grad` is exempt, so it no longer ends the overlap.

The review found a second stale read: a storage object saved before the Trainer did not count as an alias, and kept the initial values for the whole job.

A compilation or a fork waits for everything, and a process that has compiled defers no more. Nor does a model whose parameters average under 8,192 values.
No count sees an address that was saved as an integer. `vars(module)`, `gc` and an autograd node's `variable` reach a parameter with only its class as a guard.

The padding slept in a forward pre-hook, which would have hidden the wait for that layer's own weight. It now sleeps after the
layer, and once per tile in proportion to its size. The total is unchanged.

## Payloads between a worker and its relay

The old channel copies chunks into 8 MiB of slots, and a thread of the reader wakes its event loop. A payload now lies in the
sender's arena, a sparse memory file that its peers map read-only. The sender keeps a reference until the reader has dropped its
array, and writes the reader's eventfd itself. Round trips between two event loops on the loaded machine, three medians each, in ms:

| Bytes, already written | Slots | Arena |
|---|---|---|
| 64 | 0.10, 0.18, 0.13 | 0.14, 0.17, 0.14 |
| 700,000 | 0.21, 0.22, 0.23 | 0.18, 0.18, 0.15 |
| 100,000,000 | 7.8, 8.9, 8.2 | 0.20, 0.12, 0.11 |

The wrong guess was that removing the thread would shorten a small message: no gain was measurable. The gain is the copy, which a relay
also made once per worker. Blocks have four size classes per doubling, and their pages return to the kernel after 10-20 s without use.
