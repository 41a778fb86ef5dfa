# Step time on oversubscribed links

**Problem.** Paced TCP needs about 275 ms per `reference` step at 200 Mbit/s, so three times sooner means
at most 88 ms with 5% extra steps. Computation takes 72-80 ms. With one step of pipelining, a step takes
the largest of the computation, the link time, and half of (computation + dense round trip).

## Earlier measurements

Medians of three on a shared machine, at `10d2c46`. At 10% loss, `4f8f557` had taken 125 ms and 27% extra steps.

| Condition | ltps | Peers |
|---|---|---|
| Bursts | 32 s to quality, 101 ms per step | Paced TCP 82 s (2.5x), unpaced 92 s (2.8x), gloo about 620 s |
| 10% loss | 33 s; 0-2 deadline misses in 300 steps, at most 204 ms | Paced TCP 86 s (2.6x) |
| Unlimited, no loss | 83 ms | TCP 80 ms |

Extra steps were 6-9%, with all slices within the tolerance. Sites exchanged 11.6 MB per step, or 78 ms of
link time. Direct bf16 took 289 ms. Cut-through relay, starting at 95% of the dense rows, the start pacer and
prefetch depth 2 together took a step from 130 to 108 ms; they were not timed separately.

| Rows | Step, ms | Extra steps |
|---|---|---|
| Deferred, prefetch depth 2 (default) | 104 | 6% |
| Deferred, prefetch depth 1 | 117 | 4% |
| Not deferred | 117 | |

## Bytes, then CPU time

Single runs at 10% loss. *Padded* runs replace most of the computation by sleep and ran on 20 contended cores.

| Change | Before and after | Kept |
|---|---|---|
| int4 table rows between sites | 11.2 to 7.3 MB, 105 to 93 ms; 0.3% of steps in [emulation](pipelining.md) | Yes |
| Link layer in Numba kernels, with cheaper sums | 105 to 91 ms, padded | Yes |
| Inter-site encodings towards aggregators, one decode call per shard, and the row lookahead | 106 to 105 ms, padded: within noise | Yes, for half the pushed datagrams (calculated) |
| int8 within sites | 106 to 100 ms, padded; no gain after the Numba link layer | No |
| No cut-through relay | 105 to 112 ms, padded | No |
| No I/O threads on servers | 105 to 119 ms, padded | No |
| Start at 75% of the dense rows | 89 to 90 ms; with bursts 80 to 94 ms, under CPU steal | No |
| Copy a large gradient shard by shard | 25 million dense parameters: 710 and 679 to 706 and 670 ms | No |

With int4 the link was half idle, yet the round trip took 108 ms. Medians of a trace: 32 ms until a worker's last
end marker; 9 ms until the aggregator had summed and encoded; 13 ms to the shard; 7 ms to sum and apply; 27 ms until
aggregators had 95% of the parameters; 7 ms to the workers; the rest is the slowest of each stage. Each server's event
loop used a whole core. After the Numba link layer the round trip is 80 ms at 10% loss, and 61 ms with bursts.

Wrong guesses:

- Starting at 70% of the rows seemed to gain 15 ms. The two runs shared 108 s of CPU steal, and a repetition showed nothing.
- Running six peers at once seemed harmless, since each is link-bound. It took paced TCP from 273 to 298 ms and would
  have made the ratio 3.7. The published `tcp-paced` runs ran alone.
- A profile gave 24% of a large dense step to one 100 MB copy, and page faults seemed the cause. Smaller, reusable
  buffers changed nothing.

## The first steps

Step 2 was the only deadline miss of four runs (216-320 ms). Steps 0 and 1 wait for no gradient, so step 2 absorbs
the workers' uneven start and a whole round trip. The start pacer now delays step 1 by half of its slack. In padded
runs step 2 had taken 165-181 ms, and left the eight slowest steps; the link layer changed at the same time. It still
missed in two runs that were the first on a new machine (234 ms, and the 320 ms above). One of six further runs with
bursts had a miss whose cause was not recorded, and none of six at 10% loss.

## Not built

Workers still send rows in the same message as the tower, and servers sum both before they forward either. Separate
messages might save 20 ms of the round trip (estimated from the trace), but need a second receipt and loss limit per step.
A cached row is rarely unchanged, because a site that reads a row also updates it.

## The synchronous exchange

The sections above describe the pipelined exchange. These runs used idle machines with 32 vCPUs and 200 Mbit/s site links. Cells list seeds 0, 1 and 2.
An asterisk marks a batch of runs during which the vCPUs waited over 100 s in total for their host; the worst, 654 s, was seed 1 on the first machine.
Runs lasted 20 s, except those of `ca094a0`, which trained all 300 steps. `747d959` had no pipelining, no prefetching and int8 rows.

| Machine | Loss | System | Mean, ms | p99 | Mean wait | p99 wait | Deadline misses | MB | Cores |
|---|---|---|---|---|---|---|---|---|---|
| First | 10% | `747d959` | 211, 274\*, 212 | 256, 351, 257 | | | 94, 73, 94 | 11.4 | 9.3 |
| | | `ca094a0` | 130\*, 180\*, 130 | 179, 274, 181 | 59, 82, 58 | 100, 149, 104 | 1, 221, 1 | 10.9 | 13.7 |
| | | `tcp-replay` | 183\*, 161\*, 152 | 356, 404, 206 | 89, 72, 62 | 270, 340, 135 | | 9.8 | 6.6 |
| | | `tcp-paced` | 283\*, 279\*, 279 | 404, 396, 380 | | | | 41 | 4.4 |
| | | `tcp-synchronous` | 416\*, 409\*, 413 | 560, 573, 645 | | | | 41 | 2.9 |
| | Bursts | `747d959` | 202, 245\*, 201 | 252, 325, 263 | | | 98, 82, 95 | 10.7 | 9.4 |
| | | `ca094a0` | 123\*, 151\*, 126 | 183, 233, 189 | 52, 65, 52 | 106, 135, 111 | 6, 72, 9 | 9.9 | 13.7 |
| | | `tcp-replay` | 139\*, 139\*, 128 | 489, 254, 394 | 65, 58, 63 | 406, 585, 327 | | 9.0 | 7.3 |
| | | `tcp-paced` | 270\*, 278\*, 282 | 469, 1,184, 1,382 | | | | 38 | 3.6 |
| | | `tcp-synchronous` | 411\*, 402\*, 385 | 1,255, 3,226, 1,216 | | | | 38 | 2.9 |
| Second | 10% | `747d959` | 219, 203, 209 | 274, 247, 259 | | | 91, 98, 96 | 11.4 | 9.1 |
| | | `83604a4` | 146, 152, 157\* | 200, 211, 211 | 73, 82, 79 | 120, 134, 125 | 7, 20, 23 | 13.7 | 12.9 |
| | Bursts | `83604a4` | 139, 135, 152\* | 241, 216, 279 | 67, 62, 73 | 169, 154, 169 | 12, 6, 26 | 12.5 | 12.9 |

**int8 cold gradients cost about 22 ms at 10% loss.** They are the main difference between `ca094a0` and `83604a4`, but were not timed by themselves.
Link time rose from 73 to 91 ms, the last shard's cold stage ended 145 instead of 101 ms after the last push, and 5% of gradient chunks were
retransmitted instead of 0.9%. `reference` does not need them: its extra steps were 0.1% (-0.8 to 0.8) before and -0.4% (-1.3 to 0.3) after.
They were chosen for the [quality suite](quality-suite.md).

The replay was not repeated with the int8 sizes. With equal sizes, at `ca094a0`, ltps had 0.81 of its mean wait at 10% loss (target 0.5) and 0.27 of its
p99 wait with bursts (target 0.33).

Each mechanism by itself, from the single runs below: prefetching cold rows gains 112 ms, aggregators 53,
deferring cold gradients 34, and residuals instead of rescaling 26. Parity and the loss limit gain nothing measurable on these links; parity adds 1.1 MB.
Pipelining and stale hot rows gain only 5 ms, which is within noise. That suggests that the cold traffic now bounds the step, so fewer cold bytes are the next thing to try.

| Name | Setting | Mean step, ms | p99 | Inter-site MB |
|---|---|---|---|---|
| | Default, in the same batch of runs | 146 | 200 | 13.7 |
| `current-rows` | `sync.prefetch_depth = 0` | 258 | 327 | 16.9 |
| `direct` | `sync.aggregation = false` | 199 | 319 | 22.5 |
| `no-deferral` | `sync.defer_rows = false` | 180 | 228 | 13.8 |
| `rescale` | `sync.compensation = "rescale"` | 173 | 214 | 13.3 |
| `retransmit` | `sync.retransmission = "until_deadline"` | 147 | 201 | 13.7 |
| `no-parity` | `transport.error_correction = false` | 145 | 184 | 12.6 |
| `stale-hot-rows` | `sync.stale_hot_rows = true` | 142 | 210 | 12.7 |
| `pipelined` | `sync.pipeline_depth = 1` | 141 | 247 | 13.7 |

The worst slices then had +0.0002 of loss at 10% and +0.0008 with bursts; they were not remeasured with int6. On loopback, `reference` took 102 ms, 132 without `get_ids`,
and 28 tables 71 and 75. A worker's CPU time was 16, 25, 46 and 149 ms with 1, 16, 64 and 256 servers.

## Early rows and int6 cold gradients

The same method, on one machine. The rule, fixed beforehand, was to repeat a batch whose vCPU wait exceeded its wall time; none did.
The batches of ltps and the three peers took 211-233 s, and waited 67, 130 and 9 s at 10% loss, and 34, 5 and 4 s with bursts.
The runs of `747d959` took 34-38 s for 72-99 steps, and waited 3.5, 1.3 and 0.6 s, and 1.1, 1.1 and 0.3 s. Extra steps use the previous section's lossless runs.

| Loss | System | Mean, ms | p99 | Mean wait | p99 wait | Deadline misses | MB | Cores |
|---|---|---|---|---|---|---|---|---|
| 10% | `41e546d` | 163, 172, 162 | 214, 234, 214 | 58, 61, 56 | 101, 113, 98 | 82, 152, 93 | 11.4, 11.3, 11.4 | 15.5, 15.2, 15.8 |
| 10% | `tcp-paced` | 286, 282, 287 | 494, 417, 487 |  |  |  | 40.7, 40.9, 41.0 | 6.2, 6.3, 6.4 |
| 10% | `tcp-synchronous` | 495, 464, 462 | 1,602, 646, 734 |  |  |  | 40.6, 40.6, 41.2 | 3.4, 3.7, 3.7 |
| 10% | `tcp-replay` | 181, 190, 218 | 249, 283, 320 | 66, 67, 69 | 153, 186, 221 |  | 10.7, 10.7, 10.7 | 8.3, 8.0, 7.2 |
| 10% | `747d959` | 272, 276, 277 | 334, 328, 333 |  |  | 74, 71, 73 | 11.5, 11.4, 11.4 | 10.4, 10.6, 10.5 |
| Bursts | `41e546d` | 135, 151, 155 | 194, 204, 207 | 51, 50, 52 | 94, 95, 94 | 14, 34, 51 | 10.4, 10.4, 10.5 | 14.7, 15.7, 15.6 |
| Bursts | `tcp-paced` | 272, 284, 279 | 526, 847, 970 |  |  |  | 39.0, 38.7, 38.5 | 6.1, 5.9, 6.2 |
| Bursts | `tcp-synchronous` | 444, 427, 466 | 2,837, 1,247, 1,534 |  |  |  | 37.4, 38.4, 38.1 | 3.7, 4.0, 3.6 |
| Bursts | `tcp-replay` | 149, 148, 156 | 492, 468, 413 | 59, 55, 52 | 392, 377, 309 |  | 9.9, 9.9, 10.0 | 9.4, 9.7, 9.3 |
| Bursts | `747d959` | 202, 242, 242 | 272, 323, 320 |  |  | 93, 83, 83 | 10.8, 10.8, 10.7 | 9.4, 10.5, 10.1 |

**vCPU wait does not reveal a slow machine.** The script took 89-97 ms here (74 in one run) instead of 60-63, even with almost no wait, and `747d959` took 277 ms instead of 209.
So the mean step rose from 152 to 163 ms, although it fell from 0.73 to 0.59 of `747d959`'s on the same machine, and the wait from 79 to 58 ms.

The replay had the current sizes, but all its cold rows still wait for the cold gradients, so part of ltps's lead over it may come from early rows.

The trade-offs and worker cost below ran at `ad09678` on a faster machine, in batches of 51-78 s with 0.2-7 s of vCPU wait.
Each by itself, prefetching gains 125 ms, aggregators 46, residuals 30, deferring cold gradients 28, and parity now 15. Stale hot rows would gain 18 ms, and pipelining 1.

The rate limits changed again after that comparison (`2392381`), so ltps alone ran at `3cf17e2`, on a third machine where the script took 61-68 ms.
The peers were not repeated. Seed 0 with bursts exceeded the rule's limit, but was not repeated either.

| Loss | Mean, ms | p99 | Mean wait | p99 wait | Deadline misses | Steps | vCPU wait, s | Wall time, s |
|---|---|---|---|---|---|---|---|---|
| 10% | 136, 129, 127 | 186, 185, 180 | 56, 55, 54 | 98, 99, 98 | 2, 1, 0 | 90, 95, 95 | 15, 8, 2 | 32, 27, 27 |
| Bursts | 133, 121, 123 | 232, 166, 180 | 55, 50, 51 | 139, 87, 100 | 20, 0, 2 | 150, 167, 163 | 66, 2, 7 | 40, 34, 35 |

### Trade-offs at `ad09678`

Single runs of 12 s at 200 Mbit/s and 10% loss; differences of about 10 ms are noise.

| Name | Setting | Mean step, ms | p99 | Inter-site MB |
|---|---|---|---|---|
| | Default, in the same batch of runs | 121 | 168 | 11.6 |
| `current-rows` | `sync.prefetch_depth = 0` | 245 | 301 | 16.2 |
| `direct` | `sync.aggregation = false` | 167 | 243 | 20.3 |
| `no-deferral` | `sync.defer_rows = false` | 148 | 183 | 11.5 |
| `rescale` | `sync.compensation = "rescale"` | 151 | 188 | 11.4 |
| `retransmit` | `sync.retransmission = "until_deadline"` | 127 | 174 | 11.6 |
| `no-parity` | `transport.error_correction = false` | 136 | 181 | 11.6 |
| `stale-hot-rows` | `sync.stale_hot_rows = true` | 103 | 146 | 10.4 |
| `pipelined` | `sync.pipeline_depth = 1` | 119 | 203 | 11.6 |

A worker's CPU time per step was 14, 23, 44 and 136 ms with 1, 16, 64 and 256 servers (`benchmarks.transport.worker_cost`).

At `41e546d`, extra steps were 0.8% (0.0 to 2.5) at 10% loss and 0.2% (-0.7 to 1.5) with bursts, so ltps reached quality 2.8 and 3.0 times sooner than
`tcp-synchronous`, which reads stale rows too. `tcp-replay` sent ltps's message sizes over TCP: it showed that the gain in the mean is fewer bytes, and that loss tolerance shortens the tail.

In one run of `benchmarks.recovery` at 2% loss, with a load average of 44, the next step followed 1.36 s after each of two server kills. A coordinator kill caused no rollback.

## Current reads

docs/benchmarks.md has the figures: step times under loss at `cfe14e9`, and the rest at `687146b`.

- Current reads take 174 ms per step at 10% loss, where `b3ec22c` took 242 with current rows and 127 with stale ones. The next step starts 77 ms after the last
  push, against 146 and 34. A worker's own time is the same, 73-75 ms.
- Private rows gain almost nothing on `reference`: without them, the next step starts after 82 ms.
- A wrong baseline: `b3ec22c`'s exchange time at full size had been measured as 69-108 ms on a loaded machine. Otherwise idle, it is 39 ms (38-59 by step),
  so the current exchange, at 73-82 ms, is slower than the stale one.
- The dense model's wait rose from 263 to 481 ms, with the same total CPU time. The cause was not traced. On another machine, its step took 702 ms
  in one run (the measuring command's timeout cut two others), against 464 (449-481) for `b3ec22c`.
