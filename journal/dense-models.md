# Large dense models

## Problem

With 25 million dense parameters and 12 workers, the first release took 627 ms per step and 38 bytes
per parameter on a worker. The targets are 250 ms and 16 bytes.
`python -m benchmarks.timings --models tiny dense-25m` prints the step time and `worker_peak_mib`.

All figures here come from a 32-core host with a load average of 40 to 260. Steps took 1.0 to 2.5 s
there, before and after the changes, so **no gain in step time is established**. Memory and in-cache
kernel times depend much less on the load.

## Memory

Peak RSS of the median worker above the tiny model's (352 to 363 MiB):

| State | MiB | Bytes per parameter |
|---|---|---|
| After the rewrite of the exchange | 1092 | 31 |
| With the first four changes below | 847 | 20.7 |
| With `malloc_trim` | 786 | 17.7 |
| The same with 3 workers | 740 | 16.3 |

The target is missed. Whole arrays take 14 bytes: parameters, published copy and `.grad` 4 each, and
the error feedback 2. Chunks without a receipt, row indices and heap fragments are the rest. The sizes
in this table are those of the arrays; the first four changes were measured together.

| Change | Bytes |
|---|---|
| A large `.grad` is encoded where it is; only small ones are packed | 4 |
| Initial values wait for the first checkpoint in an unlinked temporary file (memory again on a tmpfs) | 4 |
| Error feedback is bf16, rounded stochastically; rounding to nearest would lose small values | 2 |
| A worker applies chunks on arrival, with a version per row, instead of collecting an exact version | up to 4 |
| `malloc_trim` after the parameters move. glibc did not reuse their storage for aligned gradients of the same size: the heap was 206 MiB, and is 120 | 3.6 |

The worker that serves the initial values also spools the encoded parts: it peaks 50 MiB above the
others instead of 145.

Dropping the published copy would save 4 more, but deltas need an exact base, and a script can write
to a parameter through `.data` undetected.

## Time

The step is bound by memory traffic. By count, a worker moves about 16 bytes per parameter for the
computation and 31 for the exchange (finiteness check 4, encoding 9, deltas 9, copy into the parameters 8 or more),
or 14 GB per step for 12 workers: 140 ms at an assumed 100 GB/s, before the servers' share.

Encoding a block of 64 values with error feedback takes 65 ns in cache (25 ms for the model), and
94 to 300 ns from memory under load. Giving the kernels a constant width saved about 12 ns and was not kept.

A sampling profile with 12 workers had 1950 samples in the forward and backward passes, 1190 in
encoding, 2030 in applying deltas and 830 in the copy into the parameters. Servers had 550 in
hash lookups and as many in summing. Three changes follow from it; none was timed by itself:

- The published copy is ordered by shard. In id order, a chunk touched every sixth row.
- A lookup first tries the position after the previous key's.
- A gradient leaves in slices of 2 million values, in random order, so summing overlaps with encoding.
  The median aggregator closed 103 ms after the last push before, and within 35 ms after.
  Slices need `compensation = "residual"`, since rescaling needs a shuffle of the whole message.

## Encoding during the backward pass

A prototype used `register_post_accumulate_grad_hook` on one worker without a network. A script can
edit `.grad.data` without a trace, so the prototype took a checksum in the hook and again at the step.
Medians of 9 alternating runs, from the start of the backward pass to the last encoded chunk:

| Encoding | Wall ms | CPU ms |
|---|---|---|
| None | 74 | 73 |
| After the pass | 190 | 173 |
| In the hooks | 194 | 194 |
| On a second thread | 135 | 199 |

Only a spare core gains. Accumulation, scaling or a non-finite value in a later layer must also undo
the error feedback, which needs a second buffer (2 bytes per parameter) that the prototype lacked, and
nothing can be sent before `trainer.step()`. It was not kept. It is worth another look for workers with
spare cores and memory.
