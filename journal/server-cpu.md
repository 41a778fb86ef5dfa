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
- Huge pages for the whole heap gained nothing. Populating it with small pages cost about 7% of user time, since NumPy's large arrays then lost their huge ones.
- Skipping the directory for a read of the current step was wrong: a move that never happens needs its redirect.
- Holding the private rows only until the tiles had arrived still blocked the final replies, which come later.

## What stands in the way

- **100 ms per server.** About ten passes over 9-15 MB remain, at 1.5-3 ms each, and rewinds add more. No other part of the exchange exceeds a tenth.
- **DLRM** takes 1.7-2.0 times TorchRec's step on 4 cores. Its workers alone need TorchRec's CPU time, and the servers as much again. No function has over 5% of a server's.
- **200 tables** cost a worker 115 ms against 17 with one; plain PyTorch takes 13 against 1. A profile had 43% in the forward pass's lookups, mostly dispatch, and 17% in polling the script's objects.
  A server spends 0.2 ms per table, since each has its own store. Both would need one call for all tables of a width.
