# The bucket exchange at full size

## Questions that one machine cannot answer

`full` needs 512 cores for its scripts alone, and one machine's loopback has neither a host's network cost nor slow machines.

1. On 9 worker hosts and 9 servers, where each host has its full-size bytes: is the step within 1.1 times the slowest script, and
   what do a server and a relay cost per step? This is the smallest cluster with that load, so it finds the flaws first.
2. On 64 and 64, with 2.5 Gbit/s site links: what is the step beside db24485's on the same machines, where does its time go, how
   fast do homes settle, and how long does a checkpoint take?
3. The first run of 2 changed the aggregators seven times in 100 s, and found a fault in the choice of homes. With both fixed: what are the step and the remote share,
   in alternating runs with db24485, and with `--shuffle-sites`?
4. On 9 and 9 again, since clipped steps now send their rows and tiles early: what does clipping add, in alternating runs with db24485?

## Results

[The manual](../docs/full-size.md) has the method and all step times. The first set of 64 + 64 machines ran c37ab79e with a trace of every payload, the noisier one bdc82694,
and the last set of 9 + 9 afd86599. An earlier set of 9 + 9 took 555 ms (491 in its second half) against 573 (547) with db24485.

| Bound, first set | ms | Counted as |
|---|---|---|
| Measured | 1,067; 800-860 in the last 23 steps | Mean |
| Computation, if a step waits for every worker | 629 | The slowest script of a step, median over steps |
| Computation, if work left slow machines | 387 | The median script |
| Site link | 160 | 50 MB per link and step in those last steps, with 28% of the rows remote |

Milliseconds after the median worker began the step; medians over steps.

| Phase ends | Half | 90% | Last | Noisier set: half | 90% | Last | The last one, first set |
|---|---|---|---|---|---|---|---|
| Worker starts the step | 0 | 45 | 171 | 0 | 79 | 428 | Three hosts, in 65 of 116 steps |
| Relay has the shared rows | 286 | 368 | 615 | 311 | 547 | 1,233 | Three hosts, in 65 |
| Worker has computed | 401 | 495 | 800 | 431 | 706 | 1,523 | The same, in 63 |
| Aggregator has the last tile | 672 | 814 | 904 | 1,327 | 1,576 | 1,751 | Waiting for its site's slowest host |
| Owner has the last tile | 818 | 884 | 972 | 1,588 | 1,705 | 2,090 | Two servers, in 48 |
| Worker starts the next step | 1,021 | 1,069 | 1,216 | 2,486 | 2,552 | 2,844 | Three hosts, in 65 |
| Owner has the private rows | 1,314 | 1,364 | 1,488 | 2,111 | 2,291 | 2,607 | Three servers, in 55 |

So a step of the first set is 401 ms of computation, **399 ms of waiting for the slowest worker, and 221 ms of exchange after it**; [before](where-the-time-goes.md), 395, 416 and 543.
Those were other machines. On the noisier set, the exchange after the last worker took 963 ms, and one server was the last owner in 23 of 44 steps.

| Per step, median machine of the first set | Computing | Sending | Waiting |
|---|---|---|---|
| Worker | 387 in the script, 9 in ltps | | 598 for parameters |
| Relay | 189 of CPU time | 18.5 MB; paced for 59 | The rest |
| Server | 460 of CPU time | 28.9 MB, of which 8.2 to other sites; paced for 94 | The rest |

A sample of one server had 150 ms on its socket thread and about 205 in the exchange, whose largest parts were 35 ms of hash lookups and 25 ms of measuring overdue buckets.
The latter is now done once per grace period; its gain was not measured alone.

## What stands in the way

- **Slow worker hosts** are 400 ms of the step. Only spares or omitting them can remove that.
- **Slow servers.** Every worker needs every server's part. In the trace of the last steps, the median owner published the last tile 12 ms after the slowest worker had pushed it,
  the slowest owner after 137 ms, and the last copy reached its relay after 240. Fewer slots did not clearly help such a server; no run had a spare one.
- **Clipping** adds about 290 ms on 9 + 9 machines, for a target of 100. A clipped step does not split its backward pass, so a relay's 17 MB all leave after the computation.
  Owners hold the updates anyway, so rows and tiles could leave as early as without clipping. [They now do](server-cpu.md#clipping).

Wrong guesses:

- Moving a slow server's slots was expected to be cheap. The first version changed them seven times in 100 s, with steps of 1.5-1.9 s, and put two slow servers' shards on servers
  that had one already; see [placement changes](placement-changes.md).
- One more set of machines was expected to show the fixes' gain. Its slowest script took twice as long, which hid everything else, and no run reached 100 steps.
