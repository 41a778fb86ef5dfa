# The deadline at full size

## Questions that need machines

One 32-core machine cannot run `full`'s scripts without their competing for cores, and has neither a host's network cost nor slow hosts.

1. On 9 + 9 hosts, the smallest cluster in which each host has its full-size bytes: which steps are over 150 ms longer than their slowest script at 10% loss, through checkpoints, and why?
2. On 64 + 64 hosts: what is the step under bursts with and without spares, beside db24485 and tuned TCP? What do a lost host, server and link cost?
   Does the model after 100 steps under loss have the held-out quality of a lossless run? What do 10% loss, shuffled sites and MTU 1500 cost?

All runs used 404 core-hours.

## 9 + 9 hosts at 10% loss

1,000 steps at 64 + 64 would have cost 250 core-hours, so only this size ran them. Each row is one run without spares, on its own set of machines.

| Commit | Steps | Mean, ms | Slowest script | Ratio | Steps over 150 ms longer than their slowest script | Server CPU time | Remote rows at the end |
|---|---|---|---|---|---|---|---|
| 91b41520 | 215 | 673 | 582 | 1.16 | 48 | 470 | 19% |
| feb09890 | 994 | 515 | 452 | 1.14 | 118 | 340 | 15% |

In the second run, 316 steps exceeded 600 ms on some process. `ltps verify` attributes 156 to a paused server, 101 to slow workers, 23 to an outage, 11 to loss above 10%, 6 to bandwidth and 4 to the coordinator's silence.
**It blames ltps for 15:** on five occasions, one server's event loop was busy for 214 to 1,868 ms. Their cause is not established. Promises 1, 2, 4, 5 and 7 passed.
In a profile of the first run, the socket thread had 42% of a server's samples, and the event loop's own sending and receiving 21%. At 2% loss a server needs 240 ms.

On the first set at 2% loss, a lost host cost 6.2 s and a lost server 6.6 s between steps. Tuned TCP ran only four steps there, of 581-699 ms, against a mean of 606 for ltps: without a busy site link, it is no slower.

## 64 + 64 hosts, at feb09890

One set of machines, with 8 spare worker hosts and 6 spare servers, 2.5 Gbit/s between sites, and an RTT of about 4 ms. Each row is one run, in the order given; the first five steps are excluded.
The machines got worse over time: 6 of 129 lost over 15% of their CPU time to steal in the third run, and 23 in the tenth. Times are milliseconds. Bursts are 2% loss, and 20% for 3 s of every 20.

| Run | Steps | Mean | p50 | Slowest script | Median script | Target |
|---|---|---|---|---|---|---|
| Bursts, spares, until the first failure | 84 | 990 | 861 | 570 | 381 | 1.5 times the median script: 2.6. 2.5 times as fast as db24485: 1.3 |
| Bursts, db24485 | 22 | 1,267 | 1,194 | 703 | 374 | |
| Bursts | 94 | 1,133 | 1,014 | 628 | 379 | 1.2 times the slowest script: 1.8 |
| No loss | 94 | 1,043 | 1,023 | 711 | 381 | |
| Bursts, spares, `sync.omit_late_workers` | 41 | 1,061 | 1,022 | 669 | 383 | 1.25 times the median script: 2.8 |
| Bursts, TCP without pacing, all steps | 11 | 3,563 | 3,121 | | | |
| 10% loss | 34 | 1,067 | 1,051 | 673 | 381 | No step 150 over its slowest script: all 34 are |
| 10% loss, spares, `sync.omit_late_workers` | 33 | 1,203 | 1,035 | 714 | 382 | No miss of 600: all 33 miss |
| 2% loss, `--shuffle-sites` | 13 | 1,594 | 1,548 | 835 | 384 | Its site links need 370 |
| 2% loss, `transport.mtu = 1500` | 9 | 2,484 | 2,676 | 1,043 | 386 | Its site links need 390 |
| Bursts, TCP paced to 0.66 Mbit/s per connection, all steps | 10 | 2,872 | 2,488 | | | ltps is 4 times as fast: 2.5, and 2.9 with spares |

**Every step-time target is missed.** In the 22 steps that db24485 ran, ltps took 1,367 without spares and 1,042 with them: its rows are still moving then. Its second half took 909 and 868.
The last five steps of paced TCP took 2,191, which would make the ratios 1.9 and 2.2. The TCP peer has no aggregators.

The limit is the median script, 381. The site links need 260-300, averaged over a run whose remote rows fell from 67% to 23-25% in 100 steps. Milliseconds after the median worker began the step, medians over steps:

| Phase ends, under bursts | No spares: half | 90% | Last | Spares: half | 90% | Last | The last one, without spares |
|---|---|---|---|---|---|---|---|
| Worker starts the step | 0 | 58 | 197 | 0 | 53 | 163 | One host in 40 of 100 steps |
| Relay has the shared rows | 279 | 362 | 619 | 285 | 362 | 555 | The same in 36 |
| Worker has computed | 392 | 481 | 798 | 399 | 482 | 718 | Three hosts in 62 |
| Aggregator has the last tile | 649 | 846 | 937 | 627 | 744 | 835 | Two servers in 31 |
| Owner has the last tile | 849 | 896 | 997 | 747 | 800 | 891 | One server in 24 |
| Worker starts the next step | 1,031 | 1,124 | 1,249 | 873 | 950 | 1,057 | The first host in 40 |

| Per step, median process, without and with spares | Computing | Sending | Waiting |
|---|---|---|---|
| Worker | 379 and 381 in the script, 9 and 10 in ltps | | 653 and 452 for parameters |
| Relay | 192 and 203 of CPU time | 20 and 21 MB; paced for 111 and 84 | The rest |
| Server | 388 and 420 of CPU time | 34 and 36 MB; paced for 159 and 60 | The rest |

### What stands in the way

The median step is 392 of computation, **406 of waiting for the slowest worker, and 233 of exchange after it**; with spares, 399, 319 and 155.

- **The slowest worker.** Without loss, a step is no shorter. Spares remove the hosts that stay slow, but the slowest script of a step is then on another host each time: none was slowest in more than 12 of 135 steps.
  No move can follow that. The slowest host also starts late, and spends 80-90 in ltps, so it ends 150-190 later than its script alone explains.
- **Omitting late workers gained nothing**, as in [the replay](worker-moves.md): a late worker still computes every batch, and may be late in only 6% of the steps.
- **Bursts** add 100-130 to the mean, in steps of 1.3-3.5 s. Two of the longest were traced. Each waited 1-2 s for one server or relay, and the servers' datagrams then spent up to 320 and 860 in the network's queues, while the pacer held them for under 0.2 s.
- **Single paths fall silent** for 100 or more, about once per step, also without loss. The durations cluster at 200 and 400, which suggests retransmissions in the tunnel between these machines. Every step needs about 3,400 paths.

What would remain on quiet machines is not measured. Removing the tail on these needs a step that does not wait for every host, which exact values forbid, or a second host that computes each slow one's batches too.

### Quality

Both runs of 100 steps were exported and evaluated. Held-out loss under bursts, against the lossless run's 1.58776:

| Overall | Sites | Rare ids | 64 shards |
|---|---|---|---|
| +0.02% | -0.02% to +0.05% | -0.01% | -0.18% to +0.20% |

So that quality takes the same 100 steps: 113 s under bursts, and 104 s without loss. Paced TCP would need 287 s if its bf16 values cost no step; its model was not evaluated.
The two exports differ in their bits, since nearly all steps passed their deadline, after which a lost chunk may join the next step.

### Failures

They followed in the first run, 20 s apart, and none caused a rollback. The coordinator's machine had 23% steal, and nothing stalled.

| Failure | Longest time between steps, s | Target | Where it went |
|---|---|---|---|
| Worker host | 7.7 | 8 | 4.8 until the last of its workers counted as lost, 0.5 until the rewind, and the spares' first step. It coincided with a worker move |
| Server | **10.2** | 8 | 3.8 until it counted as lost, 1.0 until the rewind, and 5.0 for six repeated steps with their rows |
| Link between the coordinator's site and another | 1.3 | 8 | Steps then took 680-940, and up to 2.1 s in a burst |

A shorter `checkpoint.standby_interval_step_count` would repeat fewer steps, and cost more traffic; untried. Checkpoints were saved in 7.6 to 12.2 s.

### Changes before these runs

The [previous set](full-size-failures.md) took 2,096 with spares, against 1,442 without. Three causes were found in its logs, and changed together; their separate gains at this size are not measured.

| Cause | Change |
|---|---|
| The two slowest hosts had been spares, because they had started last. Workers that moved there became slower, which counted as expensive batches and blocked their return | Only an equally slow script blocks a further move. In the simulator, the return takes at most 12 steps instead of 34 |
| The spares' probe had not shown 50% steal. It never slept, whereas a script waits for a CPU after each sleep | The probe sleeps between its products. Whether it now predicts a host's speed is not measured |
| Each spare server aggregated 1.4 times an owner's slots, to save the others 9% | Spares that are under a seventh of a site's servers get only the slots of slow ones |

Wrong guesses: the slow hosts of that set were thought never to have moved, but they were the moves' targets. Steps of 3.4-3.5 s in four runs looked like the failure timeout of 3 s, but the traced ones had no common wait.
