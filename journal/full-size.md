# Reaching full size

Current figures are in [docs/full-size.md](../docs/full-size.md). Every row here is one run.

## Step time

| Attempt | Machines | No loss, p50 | Bursts, p50 / p99 |
|---|---|---|---|
| 64 servers, each a shard and two aggregators | About 145 with six cores | 785 ms | |
| 192 servers, three per host | The same | 565 ms | 629 / 2,860 ms |
| Link layer in kernels; rate control that ignores host noise | 209 with three cores | 479 ms | 534 / 824 ms |

The first two were bound by the servers' Python time per message ([message-cost.md](message-cost.md)). Much of the long tail in bursts was probably
rate control, which took a burst for repeated overflows ([congestion-control.md](congestion-control.md)). The two changes were not measured apart at this size.

The third attempt put five workers on three cores to save machine time. That was a wrong guess: with four, a quarter-size job took 387 ms, but a worker's
cost grows with the number of shards, and so does that of the tunnel. A slice with two shards and 512 light workers, which gives each server its full load,
ran at 363-381 ms. More cores per worker were not tried, nor was `pipeline_depth = 2`.

Between two computations, a worker with 64 shards spends about 23 ms on a quiet host. Splitting the gradient in one call per table instead of one per shard took that part from 4.2 to 2.7 ms of CPU time, and
decoding parameters in one kernel from 5.5 to 4.2 ms. Holding the push until the next step has started saved 4 ms more, but delays every gradient, and was dropped.

The third step of a generation is long (0.8 s with 63 workers, 2.4 s at full size), because it waits for the first exchange. It is not fixed.

## Checkpoints and recovery

At first no checkpoint finished during training, and the final one took 34-87 s. The cause was the rate collapse above; they now take 14-22 s, and 6 s when idle.
A killed server first cost over 60 s: a healthy server was declared lost during the recovery. The simulator reproduced that with an overflowing coordinator socket
([control-plane.md](control-plane.md)). It now costs 3.5 s.

## A slow uplink

At least twelve workers grew by up to 7 MiB/s, one to 1,041 MiB. Steps close without 12.5% of a site, so they kept receiving parameters and computing, while
their send queues reached 35 steps. All of it arrived stale, and the last step waited 5 s.

Simulated, with an uplink that carries about 55% and 40% of the gradients:

| A step starts once | Discarded at 55% | At 40% | Queue, in steps |
|---|---|---|---|
| Its parameters have arrived | 57%, and 36% still queued | | 36 and growing |
| Also, messages older than the previous version have left | 5% | 38% | 3 |
| Also, messages older than the version that it uses have left (chosen) | 0% | 6% | 2 |

The chosen rule idles the uplink for a quarter of the time, so `ltps verify` no longer saw a full link and called the worker's long steps violations.
That wait now counts as the worker's own time, like slow computation.

## A loss of 2.0 after each restore

Progress lines showed the loss of an untrained model after every rollback, which looked like a lost table. The mean over workers in steps 100-109 was 1.600 both before and
after the restore. A few workers had logged the step that the rollback interrupted, whose lookups return zeros. Such steps now log no metrics.

## The first release's figures

Commit `77bc637`, on 209 three-core machines, with 192 servers, int8 and pipelining: p50 534 and p99 824 ms
with bursts, 616 and 869 ms at 10% loss, and 2,270 ms for 7 steps of TCP. With its defaults on the layout
below, it took 511 and 1,441 ms.

## Synchronous steps with relays

The runs behind docs/full-size.md, in order. One machine failed during the TCP run.

| Run | Code | Difference from the method |
|---|---|---|
| Bursts, mean 512, p50 500, p99 887 (not in the table) | Before the second stage | Tracing was on |
| Bursts, 510 ms; the model for the quality comparison | `2344e38`: int4 cold gradients | Its final checkpoint took 136 s |
| 1,000 steps at 10% loss | `a222c96` | Files were copied to the hosts during its last minute |
| Exact mode, 1.2 s per step | `a222c96` with a first version of the rate fixes | No injected loss, but the network dropped 4%; `loss_limit = 0` repaired it |
| TCP | | Stopped by the failed machine. No pacing rate was set |
| Bursts, 522 ms, then the failures | The link layer of `b74762d`, as below | 504 workers |
| Bursts, 498 ms; pipelined; 10% loss | | 63 worker hosts, 8 of them with 9 workers, while 121 other machines started |
| 2,048 workers | | No checkpoint completed within the run |

The slow final checkpoint and steps of 3 s during checkpoints led to three fixes (congestion-control.md).
After them, the longest step during a checkpoint at 10% loss took 1.1 s.

Twice, a server that was 81-87% busy during a long checkpoint was named slow, which cost a handover and left it
idle. Such load no longer counts while replicas are copied. That change is tested only in the simulator.

At that size a drain froze its shard for 3.2 s, and a slowed server missed its heartbeats during its handover,
which caused a rollback. placement-changes.md has the causes and the fixes.

## Slices

Three worker hosts and three servers already take 470-512 ms, depending on the machines. A timeline of the slowest host, in ms
after its median worker's `step()`: the relay has summed at 42 and encoded at 48, parameters arrive from 84 to 105, and the next
forward pass starts at 115. Half of the overhead was thus inside the host (exchange.md). Each transfer of about 0.8 MB took 10-30 ms.

That slice is too narrow for a hop to omit a relay. Half of one site is not, and costs under a quarter of the whole job:

| Machines | Code | Condition | Steps | Mean | p50 | p99 | Over 600 ms |
|---|---|---|---|---|---|---|---|
| First; one worker host had CPU steal | `613199b`, traced | 10% loss | 122 | 559 | 524 | 989 | 51 |
| Second | `af4d741`, traced: cold residuals off the critical path | 10% loss, then a slow server | 272 | 529 | 455 | 1,383 | 6 of the first 233 |
| Third | `72b84c7` | Bursts | 76 | 491 | 479 | 785 | 4 |
| Third | `df95a4f`, the code of the whole job's runs or later | 10% loss, duplicates, reordering | 93 | 482 | 481 | 522 | 1 |
| Third | `72b84c7` | The same, first 93 steps | 93 | 476 | 474 | 533 | 2 |
| Third | `72b84c7` | The same | 1,007 | 501 | 490 | 736 | 129 |

- On the same machines the median gained only 7 ms, although the relay closes 10-20 ms sooner. The delivery rate limit, which then also
  applied within a site, may have taken the rest; that was not measured.
- The long run got worse with time. Some remote servers' rates had collapsed (congestion-control.md), and the two local servers that
  were inspected went from 40% to over 60% of a core for the same traffic.
- In the second run, single pairs of hosts were silent for about 200 ms, which accounts for most of its misses. The guess was a retransmission
  inside the tunnel. Plain UDP echoes beside the third run saw no such pause, but neither did ltps, except once, so that remains a guess.

Open:

- **The first step** waits for the host that gets its initial parameters last. A barrier would only move that wait out of the step.
- **Bytes.** At 400 Mbit/s, a relay's push and pull take about 37 ms, which leaves 13 ms of a 400 ms step for everything else.
- **Per-datagram cost.** A server sends 6,000 datagrams per step, and a relay 4,500.

## Current reads in stages

Three sets of 128 machines, one run per row, in ms. [full-size-0.2.0.md](full-size-0.2.0.md) has the previous release's tables.
The script takes 370 ms with the padding by layer, and took 356 in b3ec22c.

| Machines | Code | Condition | Mean | p50 | p99 |
|---|---|---|---|---|---|
| First | `c4c1adb` | MTU 9000, 2% loss, 39 steps | 552 | 529 | 902 |
| First | The same, traced | MTU 9000, bursts | 634 | 602 | 1,256 |
| Second | b3ec22c, stale rows | MTU 1500, bursts | 511 | 507 | 628 |
| Second | With the change of `92e597b`, traced | MTU 9000, 2% loss | 707 | 610 | 1,713 |
| Second | The same, not traced | MTU 9000, bursts, 13 steps | 682 | 583 | 1,212 |
| Second | The same | MTU 1500, bursts | 677 | 683 | 1,019 |
| Second | The timing prototype, 8 steps | MTU 9000, bursts | 412 | 408 | 464 |
| Third | `9074317` with `92e597b` and `66a3b91` | The step times in docs/full-size.md | | | |

The run with failures was on the second set. Variants alternated within one traced run on the third, at 2% loss:

| Variant | Mean | p50 |
|---|---|---|
| Default | 618 | 610 |
| Private gradients leave when the step timer expires, even if the version is on its way | 644 | 638 |
| No budget per sender | 603 | 600 |
| No lateness budget, and a grace of 4 ms; 7% of the gradient is late | 591 | 572 |

The guess was that waiting for slow hosts dominated. But closing as early as the loss limit allows gains only 27 ms of the 200 above the prototype.
Four worker hosts alone take 425 ms. The traces show:

- From the shards' dense close until the relays have everything, 100-110 ms pass. A relay then receives 2.3 MB of final rows and 1.15 MB of deltas,
  and the rows queue ahead of the deltas. Servers report much `rate_limited_s`, so rate control limits critical traffic.
- The first stage closes about 130 ms after its push, when the weight gradients have ended, so the split hides little.
- The private stage ends late in the computation, and precedes the next first stage.
- Row requests wait about 130 ms in two merge delays.
- Early replies are sent twice, 47 per shard instead of 24, which costs a server 17 ms.
- A server sends 11 MB per step; a relay sends 5.8 and receives 7.7.

The stall of 5.1 s after the loss of a worker host has no proven cause. That run lacked `66a3b91` and `949b20d`, without which absent hosts could hold up
a later stage. With the first, neither the simulator (21 hosts per site) nor 21 hosts on loopback show a shard's step over the deadline after such a loss.

### Half a site with current reads

11 worker hosts and 32 servers, 2% loss, about commit `545e6b2`. One run per MTU, in which the variants alternated. One host stalled at times,
which made steps last until the timer, so the table has the p50 of the other steps, in ms. With those steps it was 519 and 527.

| Variant | MTU 9000 | MTU 1500 |
|---|---|---|
| Default | 465 | 489 |
| Critical traffic within the site is not paced | 469 | 472-476 |
| Background traffic is not paced either | 480 | |
| Early replies are sent once | 457 | |
| A shorter merge delay | 463 | |

None was adopted: a gain of this size needs more than one run, and unpaced traffic risks incast. The median script took 385 ms, of which 320 are
padding, so the job computes for longer than its specified 350 ms. The slowest host's relay closed at 421, and the exchange took 45 more.
Servers' rates within the site fell to 20-30 MB/s without congestion.

Not built: letting the first stage's timer expire earlier by the time of the weight gradients, so that the rows stay hidden when a host is late.
