# `full` with spares and failures

## Questions that need machines

A 32-core machine cannot hold `full`'s 72 or 512 workers without their competing for cores, and its hosts cannot be slow independently, or vanish.

1. On 9 + 9 hosts with 3 spare ones: what do rewinds cost without failures, what does the split of a clipped step gain, do spares move, and how long is the pause for a killed worker, a lost host, a lost server and a cut link?
2. Only if those work, on 64 + 64 hosts with 8 spare worker hosts and 6 spare servers: how much of the wait for the slowest host do spares and `sync.omit_late_workers` remove, and how long are the same pauses?

All runs had 2% loss, MTU 9000, and 2.5 Gbit/s and 3 ms between sites. They used 203 core-hours. Times are milliseconds.

## 9 + 9 hosts, at 16cf07b0

In the order of the runs, of 40 s each. The steal of single servers rose to 46% in the fourth run and to 67% in the fifth.

| Run | Steps | Mean | p50 | Slowest script | Server CPU time | Server MB |
|---|---|---|---|---|---|---|
| Defaults | 86 | 432 | 424 | 404 | 239 | 36 |
| `checkpoint.rewind = false` | 87 | 425 | 410 | 404 | 183 | 27 |
| Defaults, with a profiler for 10 s | 72 | 511 | 458 | 433 | 249 | 37 |
| `checkpoint.rewind = false` | 56 | 662 | 501 | 433 | 241 | 28 |
| Clipping | 23 | 1,375 | 1,324 | 483 | 401 | 40 |
| Clipping | 59 | 605 | 582 | 421 | 249 | 37 |
| Defaults, 3 spare hosts; one host moved | 80 | 451 | 435 | 427 | 241 | 37 |

On quiet machines a step is 1.05 to 1.07 times its slowest script, and rewinds cost 2% of it, but 30% of a server's CPU time. Clipping adds about 155, where it added 290 before its backward pass was split.

A further run with spares lost a worker host (a pause of 5.8 s), then a server (7.6 s), and then the link between two sites (about 1 s), without a rollback. The command to kill a single worker failed.
It showed that the logs of the cut site no longer arrived, and that a peer which was descheduled for 100 ms caused a detour. Both are [fixed](detours.md), but not measured again.

## 64 + 64 hosts, at 390796a7

A third of these machines lost over 15% of their CPU time to steal, and several over 50%. Each row is one run, and all are too short for the homes to settle: 29-35% of the rows were remote at the end.

| Run, in order | Steps | Mean | p50 | Slowest script | Ratio | Server CPU time | Relay CPU time |
|---|---|---|---|---|---|---|---|
| Defaults, 8 spare worker hosts and 6 spare servers | 32 | 2,096 | 1,897 | 890 | 2.35 | 719 | 251 |
| No spares, `checkpoint.rewind = false`, a profiler on two hosts | 20 | 1,442 | 1,432 | 839 | 1.72 | 559 | 217 |
| Spares and `sync.omit_late_workers` | 4 | 3,442 | 3,546 | 1,036 | Stalled | | |
| db24485, no spares | 22 | 1,344 | 1,295 | 727 | 1.85 | 491 | 327 |

**The run with spares and rewinds was the slowest that kept running, and slower than db24485.** The runs do not separate the two.

The limit is the median script, 392, since the site links need 160. Milliseconds after the median worker began the step:

| Phase ends | With spares: half | 90% | Last | Without spares or rewinds: half | 90% | Last | The last one, with spares |
|---|---|---|---|---|---|---|---|
| Worker starts the step | 0 | 191 | 427 | 0 | 95 | 278 | Three hosts, in 16 of 39 steps |
| Relay has the shared rows | 316 | 533 | 1,041 | 297 | 492 | 929 | Three hosts with 46-56% steal, in 21 |
| Worker has computed | 429 | 671 | 1,274 | 414 | 637 | 1,176 | The same, in 25 |
| Aggregator has the last tile | 1,010 | 1,361 | 1,540 | 1,023 | 1,254 | 1,326 | Two slow owners and a spare, in 21 |
| Owner has the last tile | 1,420 | 1,482 | 1,679 | 1,258 | 1,334 | 1,433 | Three servers with 31-59% steal, in 23 |
| Worker starts the next step | 1,829 | 2,048 | 2,295 | 1,530 | 1,623 | 1,779 | |

With spares, the median step is 429 of computation, 845 of waiting for the slowest worker, and 555 of exchange after it; without, 414, 762 and 354.
The median worker spent 392 in its script, 20 in ltps and 1,430 waiting. A relay sent 18 MB and was paced for 303 (152 without spares), and a server sent 31 MB and was paced for 199 (240).

## What stands in the way

- **The spares were used up at once.** Five hosts moved in steps 10 to 12, with scripts of 502-615, and none afterwards, although three hosts took about 860 for the rest of the run.
  Two of those were [the moves' targets](full-size-deadline.md#changes-before-these-runs).
- **A spare server was often the last aggregator.** It gets 1.4 times the slots that any server has without spares, and about three standby copies, whatever its speed; two had 32% and 47% steal.
  Aggregation is on the critical path, unlike an owner's work on private rows. Capping the share is untried.
- **Slow servers are found too late.** The detector needs ten windows of at least a step, so the first finding came after 32 s, and its handover had not ended 33 s later.
- **A slow coordinator stalled the third run.** Its machine had 49% steal. Route probes and repeated heartbeats added to its backlog, it declared most members lost, and no step closed for 70 s.
  Both feedback loops are [fixed in the simulator](control-plane.md), and not confirmed on machines. The run's planned failures therefore measured nothing.

Wrong guess: spares were expected to remove most of the wait, as in the replay of an earlier set's [script times](worker-moves.md). This set had more slow hosts than spares.

## Cost of rewinds in `reference`

At 10% loss on one 32-core machine, alternating, at 781f8102: 224, 210 and 252 with defaults; 201, 199 and 304 with `checkpoint.rewind = false`; 423, 422 and 423 at db24485.
The third pair ran while the machine was short of CPU time. So rewinds cost this job 6-12%, for a target of 3%: its servers are busy for most of a step, and copy every changed row for the undo log and again for the standby.
