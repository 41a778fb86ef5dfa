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

## Kernels and roofline

On an idle machine with 32 vCPUs, 12 processes at once take 12 ms to read 100 MB each, 17 ms to update it in place, and 26 ms to copy it.
The forward and backward passes take 83 ms without ltps, and 117 ms in the slowest process. A worker's passes (finiteness check, encoding with feedback, deltas, copy)
thus need 77 ms, and the servers' about 47 ms by count. **The memory roofline of this design is 207 to 240 ms**, before any datagram is copied.

| Change | Gain by itself, in CPU time on a loaded machine | Kept |
|---|---|---|
| Constant width 64, with both int4 halves in one loop | Encoding with feedback in cache: 60 to 31 ns per block | Yes |
| Rows aligned to 64 bytes | Adding an int4 block in cache: 11 to 4 ns | Yes |
| Load a chunk's target rows before decoding it | Adding from memory: 58 to 29 ns, and 52 to 40 ns | Yes |
| These three in the real kernels, from memory | Encoding 100 to 40 ns, adding 66 to 27 ns | |
| No sort of the rows of a single parameter group | A shard's update: 10.7 to 7.5 ms | Yes |
| Encode tiles of 16 blocks, pass by pass | 31 to 25 ns in cache, none from memory | No |
| Write arriving rows to the parameters too, instead of copying them later | Worse: 31-36 to 51-55 ms, since the writes are strided | No |

**The step time did not measurably improve**: 507 and 520 ms before, and 482, 535 and 521 ms after. On a machine with CPU steal it was 543-553 ms before and 471-561 ms after.
With 12 workers at once, encoding takes 75-80 ms, against 39 ms alone, so memory bounds it and faster instructions do not help. A trace from that machine, in ms after the last push:

| Event | ms |
|---|---|
| Aggregators have summed (a server sums for 95 ms per step); have encoded | 37; 53 |
| The median shard closes; publishes | 94; 115 |
| Aggregators have the whole version | 161-189 |
| The median worker starts its step, with a copy of 22 ms | 206 |

The two transfers between servers take about 100 ms for 2.4 MB per path, on loopback. Their bottleneck is not known. They, and closing a step slice by slice, are the next things to try.

## Memory, continued

The peak of the largest worker was 792-842 MiB and is 753-780 MiB, or 16.5 to 17.7 bytes per parameter. The target is still missed.

| Change | Effect | Kept |
|---|---|---|
| Stream the initial values in pieces of 1 MiB | Their worker was 55 MiB above the median one; with the next row, 6 to 19 MiB | Yes |
| `malloc_trim` also after the first two gradients | The median worker had 745 or 793 MiB, by the luck of the heap's layout; now 748-761 | Yes |
| One malloc arena for all threads | Worse: 742-801 MiB instead of 744-750 | No |
| Free each gradient once it is encoded | Worse: 753-766 MiB | No |

Applying deltas in the parameters would save 4 bytes and the copy. It needs a way back to exact values after a write through `.data`, and a second copy whenever deltas arrive during the computation.

## Through a relay

With relays as the default of `ltps run`, a step took 778 ms against 529 at b3ec22c. These changes together gave 650 ms (634-711)
against 489 (473-499), in three alternating runs on an idle machine. **The regression remains.**

| Change | By itself, in single traces on a loaded machine |
|---|---|
| Sums find dense blocks by id; larger chunks and slices for the relay | Not timed |
| Four threads encode a large sum in slices | From the relay's close to its send: 59 to 29 ms |
| Hops forward a version before they apply it; sums start at the model's size | Not timed |

Each hop still sends only after it has closed, so the relay's and the aggregator's transfers, about 45 ms each, follow one another.
Jumbo frames gain 32 ms, and omitting the aggregator, whose only client is the relay, another 36; both are within the runs' spread.
Not built: forwarding a slice once all senders have delivered it, and decoding the deltas once per host.
