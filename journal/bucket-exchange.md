# The bucket exchange

A full-size step took 1,368 ms, of which 543 passed after the slowest worker had finished ([table](where-the-time-goes.md)).
The old exchange closes whole stages, parses ids at every hop, and needs every sender's end marker. Buckets replace it.
Until the last section, they ran beside it, selected by `LTPS_EXCHANGE=buckets`.
Its transport is in [flow-transport.md](flow-transport.md), and the worker's side in [worker-tiles.md](worker-tiles.md).

## Structure

A step is a list of buckets: the shared rows, dense tiles of 0.7 MB, and the private rows. A server runs two hops: its site's aggregator
for a range of slots, and the owner of its shards. Relays and aggregators are one class. A relay therefore has one peer per server of its site.

| Decision | Alternative | Reason |
|---|---|---|
| The rest of a partly summed message keeps being repaired, and joins the next step at its owner | The receipt is a bitmap, and the sender adds the missing rows to its next message | No receipts, no state at the sender, and late workers take the same path. It costs the repairs of what is late, at most the loss limit |
| Every reply and gradient has a bitmap over its request's rows | Both ends derive the positions from a message of marks | One bit per row also covers corrections, unused rows and marks, so the ends cannot disagree. Rows outside a request carry their ids |
| One plan for all tables, with offsets | One plan per width | One message, whatever the widths |
| MessagePack headers | Fixed headers | There is one per message, not per record |
| A client reports its workers, each with its first and last step | Idle markers, step requests and fence steps | A hop without due workers sends nothing. Only a worker's first hop decides what its eviction keeps |
| Sum at the close, in the clients' order | Sum on arrival | Reproducible. Exports of an AdamW job are bit-identical at 0% and 10% loss, and with 3 and 5 shards |
| Every step divides its rows by their marks, even a clipped or last one | Such a step has one bucket | Marks depend on timing, so two divisions would change the order of summation |
| The clipping norm adds each row's rounded term as an integer | A float64 sum per shard | It does not depend on placement |
| With momentum, a partial message closes only once its repairs have stalled for four round trips | Close at the timer | A step that lacks bandwidth would always apply the same rows late |
| `"compact"` rows pass an aggregator as their owner encoded them | Each hop rounds, with 0.7 of the error | Two int8 roundings exceeded the simulator's tolerance in 14 of 40 seeds |

## Measurements

`reference` with fp32 values, 10% loss, 200 Mbit/s and MTU 1500, on an otherwise idle 32-core virtual machine: mean steps in ms, of 50 to 100 steps.
The variants of a table alternated. Its host was shared, and the later tables had runs with much CPU steal.

    LTPS_EXCHANGE=buckets python -m benchmarks.compare --conditions limited-10 --systems ltps-fp32 ltps --seeds 0 --set job.step_count=80 --no-calibration

| Unpatched | fp32 | `"compact"` | `tcp-current`, 20 steps |
|---|---|---|---|
| db24485 | 398, 422, 387 | 141, 136, 139 | 624, 605, 576 |
| The bucket exchange at b17a9aa | 359, 404, 407 | 128, 135, 131 | |
| The same with `--shuffle-sites`, in a later series of 60 steps; its links need about 290 ms | 383, 372, 384 | | |

**With hashed homes, it is no faster than the old exchange.** In another series, its `"compact"` took 139, 145 and 131, and the defaults of 55b1c05 took 113, 110 and 102
with a worse held-out loss: 1.71-1.72 against 1.64-1.65.

In all tables below, a temporary patch put server i in site `i % 3`, so that each site's slots match its own shards. That may be why their hashed runs are faster; it was not measured alone.
"Regional" is a forecast and not a result: rows do not move yet, so a temporary patch permuted the ids until each row's default home was the site
that uses it most. The links then carry 20 MB per step, which takes 130 ms. With hashed homes they carry 43 MB, which takes 285 ms.

| Variant | Hashed homes | Regional |
|---|---|---|
| The old exchange, one run | 428 | |
| First version | 455, 436, 452 | 254, 261, 251 |
| The same without a link limit or loss, one run | | 138 |

| Variant | Hashed homes | Regional |
|---|---|---|
| Partial messages are decoded only after a stall | | 250, 240, 235 |
| `sendmmsg` on a second thread | 342, 338, 334 | 192, 187, 183 |
| The same, with private rows sent at once | | 208, 201, 198 |

| Variant | Hashed homes | Regional |
|---|---|---|
| `sendmmsg` on a second thread | 333, 386, 350 | 181, 176, 194 |
| The whole transport on it (kept) | 344, 408, 432 | 182, 212, 190 |

The two threads are equal in the only pair without steal. The second design also acknowledges and paces while a server computes, which should matter with larger slices.
Holding early replies until the site has the dense version gave 183, 218 and 236 against 243, 252 and 218, which shows nothing. It stayed, being less code.

Wrong guesses:

- The links were expected to limit the regional case. The servers' CPU did: 219 ms per step, 48% of it in the kernel, since the testbed segments and routes inside `sendmmsg`.
- The close rule was expected to cost nothing. In a step past its timer it decoded every partial message at every input: 10% of a server's time.
- Private rows should have filled idle links if sent at once. They delayed the tiles by 15 ms instead.
- Over 2,000 random seeds missed a stall that a scripted test of the old exchange found: shared rows that overtook the previous private rows were never retried.
- Worker bitmaps were added instead of combined with OR, which miscounted workers behind two aggregators. A checker that had been adapted too loosely hid it.

## What stands between 182 and 150 ms

Milliseconds after the median worker has pushed its rows, regional, in the run without steal; the median message and the last.

| Bucket | Leaves the worker | Leaves the aggregator | Reaches the owner | Returns to the aggregator | Reaches the worker |
|---|---|---|---|---|---|
| Shared rows | 0, 17 | 27, 40 | 36, 52 | 58, 78 | 74, 93 |
| First tile | 7, 26 | 34, 50 | 56, 82 | 88, 107 | 103, 117 |
| Last tile | 19, 39 | 46, 60 | 77, 109 | 115, 127 | 129, 138 |

The script takes 76 ms, of which about 20 follow that push. The tower alone needs 65 ms of each link, and the links are idle until the first sums leave at 27-34 ms.
So the tiles bound the step, not the rows. Untried: smaller tiles, sending early replies in that idle time, and less parity within a site.

## As the only exchange

It replaced the old one once [homes](homes.md) and [placement changes](placement-changes.md) ran on it. Porting the old tests found what it had lost; see [the close rule](bucket-close-rule.md).

`reference` at 10% loss, over the last 75-80 steps of runs of 150-170, which had settled homes. Steal is the seconds that the virtual CPUs waited.

| Variant | Mean step, ms (steal) |
|---|---|
| Default | 200 (1), 194 (1), 237 (105), 232 (69) |
| Early replies are not held | 199 (0) |
| Six tiles instead of three, with the earlier transport | 202 (2) |
| No parity on paths under 0.5 ms | 196 (1), 220 (43) |
| No parity | 209 (29), 212 (14) |
| No loss | 167 (1) |

No variant is clearly better. What stands between 195 and 150 ms: a server's socket thread is busy for 150 ms of each step, 80-87% of that in the kernel, which segments, filters and routes every packet
of the testbed inside `sendmmsg`. The exchange takes 45 ms on the other thread. So a hop within a site takes 20 ms, and the tiles are on their way for 115 ms although they need 65 ms of each link.

Still open:

- A message lists its contributors, but nothing checks them for overlap, and senders keep nothing for a resend.
- A worker's rows and tiles leave at different times, so a kill hits a partly delivered batch, and so rolls back, more often than before.
- With shuffled sites, a step takes 1.19 times its links' limit.
