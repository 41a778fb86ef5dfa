# Full size with release 0.2.0

That release read infrequent rows one step early. Each figure is from one run at MTU 1500; [full-size.md](full-size.md) lists how the runs differed.

## Step time

Intervals in milliseconds, over all workers, from step 10 on. The last column counts all steps that took
over 600 ms on any worker; the first step always does, with 1.0-1.2 s.

| Condition | Mean | p50 | p99 | Target | Over the deadline |
|---|---|---|---|---|---|
| Bursts, three runs | 510, 522, 498 | 506, 517, 495 | 615, 608, 596 | **Missed**: p50 400, p99 480 | 8 of 99, 22 of 79, 8 of 142 |
| 10% loss, 2% duplicates, 2% reordering | 572 | 526 | 1,897 | **Missed**: none over 600 | 354 of 999 |
| 10% loss | 543 | 522 | 781 | | 68 of 262 |
| Tuned TCP, pipelined, on BBR; bursts; 19 steps | 3,290 | | | 5 times our mean: 6.5, on too few steps | |
| 2,048 workers, 120 shards, 4.8 billion parameters, 10 Gbit/s; bursts | 1,093 | 1,035 | 1,852 | **Missed**: 2.0 times the p50 above, not 1.25 | 53 of 53 |

The run with duplicates predates a fix for checkpoints that stalled steps, which dominate its p99.

| Part of a step, from `ltps status` | 512 workers, ms | 2,048 workers, ms |
|---|---|---|
| Computation and push | 367 | 377 |
| Waiting for the slowest worker | 38 | 146 |
| Relay; aggregator; shard | 6; 45; 21 | 71; 216; 69 |
| Update and transfer to the workers | 30 | 255 |
| CPU time of a server; a relay; a worker, with its script | 190; 196; 71 | 488; 421; 89 |

**Roofline.** A worker host receives about 1 MB of critical traffic per step, and sends about as much. Without
ltps and without loss, all hosts receive that in 7-18 ms, at worst 35. Two such transfers and two RTTs make a
floor of about 380 ms, so the links do not rule the target out. CPU time does: a step passes five event loops
that are each busy for 40% of the time, and waits for the slowest of 64 hosts at each. At 2,048 workers, a
relay or a server needs more CPU time than the computation lasts, and 16 workers share 8 cores.

## Other targets

| Condition | Measured | Target | Result |
|---|---|---|---|
| Held-out loss after 100 steps with bursts, against exact mode | +0.0002; every site, shard and rare-id slice within 0.0055 | Every slice within 0.01 | Met |
| Checkpoint during training | 8-12 s with bursts, 9-19 s at 10% loss; 21 s with a slow server and a drain | 20 s, no deadline miss | Time met without failures; **deadlines missed** |
| One worker host lost | No rollback, and no change in the mean step | No deadline miss | **Not shown**: steps miss anyway |
| A server killed | Next step on all shards after 2.6 s | 5 s | Met |
| A site cut off | 10 s | 15 s | Met |
| Coordinator and log collection | 0.12 and about 0.3 of a core; 0.3 and 0.4 with 2,048 workers | Half a core | Met at 512 workers |
| Memory | At most 530 MiB per process; 720 with 2,048 workers | 1 GiB | Met |

Every recovery resumed from the newest saved step.

## Half of one site

11 worker hosts and 11 servers in one site carry their full load. 21 servers with 2 cores in a second site hold
the other shards. All 32 shards have their full size. The rows are from two sets of machines.

```sh
ltps node full --set cluster.worker_count=88 --set cluster.shard_count=32 --set 'cluster.sites=["a","b"]' \
    --set 'job.arguments=["full","--segment-count=9375000"]' ...
```

| Condition | Measured | Result |
|---|---|---|
| Bursts, 76 steps | p50 479, p99 785; 4 steps over 600 ms | **Missed** |
| 10% loss, 233 steps, unlimited site link | p50 about 455; 6 steps over 600 ms | **Missed** |
| The first step | 750-830 ms, because hosts get their first parameters up to 0.3 s apart | **Missed** |
| A checkpoint in the second run | 6 s, no deadline miss | Met |
| A drain in it | 6 s, no rollback; one step took 663 ms on one host | **Missed** by that step |
| A server at a seventh of its speed after it | Named after 10 s and idle after 26 s, no rollback; one step took 13 s | Met: misses end within 30 s |
| 10% loss, 2% duplicates, 2% reordering, 1,007 steps | p50 490, p99 736, maximum 966; 129 steps over 600 ms. Checkpoints took 9-39 s | **Missed** |
| CPU time per step of a server; a relay | 170; 180 ms with bursts, and 250; 190 ms at 10% loss | **Missed**: 60 ms for a server |

These runs predate a fix for [rates that collapsed](congestion-control.md) on noisy hosts, which slowed
some servers in the longest run. The fix is measured only on a simulated network.
