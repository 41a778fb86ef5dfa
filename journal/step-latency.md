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
