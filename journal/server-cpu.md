# A server's CPU time, and the return path of the rows

## Problem

On 9 + 9 machines, a step of `full` cost a server 270-310 ms of CPU time, for a target of 100, and clipping added 290 ms ([table](full-size-runs.md)).

Two jobs give three servers on loopback about that row load. Each ran on 4 cores of a busy machine:

    ltps run full --set cluster.worker_count=24 --set cluster.shard_count=3 ...   # --compute-ms=0, 2% loss: the profile
    ltps run full --set cluster.worker_count=6 --set cluster.shard_count=3 ...    # --route-length=160: the gains

Both had `--segment-count=4000000` and relays. A server of the first took 185 ms: about 25% in the transport, 16% in hash lookups, 15% in copies of rows, 14% in NumPy's indexing,
12% in the interpreter and 5% in the optimizer. In the simulator, 21 clients instead of one cost a server about 30 ms of Python.

## CPU time

The machine's load changed all times by up to 25%, so each gain is relative to the workers' script thread in the same run. Three alternating runs of adjacent commits; exports stayed bit-identical.

| Change | Server's event loop | Otherwise |
|---|---|---|
| Lookups probe a block of keys per pass, without data-dependent branches; `compress` replaces boolean indexing; the optimizer prefetches | -13% | A lookup in a plan takes 13 ns instead of 31, a selection 1.2 instead of 5.8, and row-wise Adagrad 120 instead of 180 |
| Sums and tiles are assembled in their payloads (`DeferredRows`) | -5% | Relay -11%. With 10 million dense parameters: server 95 ms instead of 124, relay 48 instead of 57 |
| A plan is matched with its neighbours once, during the early replies | None | The largest final reply takes 4-5 ms instead of 7-8 |
| Use counts need no directory lookup where all shards have one home | -4% | |
| A thread takes the page faults of the heap's growth | Steps 4-35: 28 ms in the kernel instead of 57 | That thread takes 34 ms. The heap grows from 340 to 825 MB in 55 steps, and then stays |

On 9 + 9 machines with the first two changes, a server took 183 ms without rewinds and 239-249 with them, and a relay 85-91.

## Overdue buckets, and two fewer passes

A profile of a server among 64 + 64 noisy machines had 20% of its event loop's samples in `get_partial_payload`.
An overdue bucket polls the transport for each outstanding sender, every 20 ms, and each poll took Python's lock and compared 256 slots in NumPy. No quiet job shows that.

These are the handlers' times in the simulator, measured as in `benchmarks.exchange_cost`, so without the transport. Old and new code ran at the same time, three or four times.
*Overdue* has 12 servers and 63 workers without relays, whose scripts take 300 to 900 ms for a deadline of 600. *Rows* has 3 servers and 6 workers with 16,000 lookups each behind 3 relays;
cores differed by 40%, so its figures are relative to the rest of the simulation. The events of 30 seeds with faults, which include checksums of the dense rows, stayed identical.

| Change | Job | Server before | After | Otherwise |
|---|---|---|---|---|
| A kernel looks for the partial payload | Overdue | 151, 155, 163 ms | 107, 114, 117 ms: -28% | |
| A step's plan refers to the replies and the rows that it has read (`ReferencedRows`) | Rows | 0.234, 0.226, 0.222, 0.238 | 0.224, 0.223, 0.210, 0.206: -6% | Relay -22% |
| An owner sums a bucket directly into its gradients (`DeferredRows`) | Rows | The previous line's | 0.213, 0.211, 0.195, 0.199: -5% | |

With real processes and the transport (the second job above with 1.8 million rows, and no overdue step), a server took 137, 136 and 133 ms before and 124, 142 and 126 after: 4% less, relative to the workers.

## Clipping

The second job's mean step in ms, in two alternating runs without rewinds:

| Code | Unclipped | Clipped |
|---|---|---|
| Before | 408, 434 | 559, 587 |
| The backward pass is split | | 546, 548 |
| With all changes | 400, 412 | 457, 494 |

An owner then still had three things between the last tile and the next step. Their gains were not measured separately:

- It computed the whole norm after the last bucket, in 9 ms. Each bucket now adds its part when it closes, with a kernel that takes a quarter of that time.
- It applied the private rows and planned moves before its aggregator could forward anything, which took 25-45 ms. They now wait for that, for at most 100 ms.
- A final reply waited for the rows that arrive from other owners, and so fell behind the tiles. The other rows now leave first, also in unclipped steps.

On 9 + 9 machines, with the split and the norm but before the replies were reordered, a clipped step took 567 ms against 432.

## What failed

- Prefetching in the copies of a plan's rows gained nothing: at 21-35 ns per row, they are bound by one core's memory bandwidth.
  On a machine with saturated memory it saved 15% of a cold copy (95 ns per row instead of 110), but nothing of a server's time: 0.210, 0.201, 0.198 against 0.211, 0.195, 0.199.
- Huge pages for a store's small columns did not speed up lookups (48-57 ns against 43-56), nor did the prefetching `take_rows` speed up an owner's reads (69-90 ns against 70-88).
- Huge pages for the whole heap gained nothing. Populating it with small pages cost about 7% of user time, since NumPy's large arrays then lost their huge ones.
- Skipping the directory for a read of the current step was wrong: a move that never happens needs its redirect.
- Holding the private rows only until the tiles had arrived still blocked the final replies, which come later.

## What stands in the way

- **100 ms per server.** About seven passes over 9-15 MB remain, at 1.5-3 ms each, and rewinds add more. No other part of the exchange exceeds a tenth.
  On machines, the socket's thread has 36-42% of a server's samples.
- **Overdue buckets** still take a third of the handlers' time in *overdue*, mostly to measure the same sites again. That is time in which the server waits anyway.
  Skipping unchanged buckets was not built, since the periodic check also covers any change that fails to mark its bucket.
- **DLRM** takes 1.7-2.0 times TorchRec's step on 4 cores. Its workers alone need TorchRec's CPU time, and the servers as much again. No function has over 5% of a server's.
- **200 tables** cost a worker 115 ms against 17 with one; plain PyTorch takes 13 against 1. A profile had 43% in the forward pass's lookups, mostly dispatch, and 17% in polling the script's objects.
  A server spends 0.2 ms per table, since each has its own store. Both would need one call for all tables of a width.
