# Failures at 512 workers, and the limit at 2,048

## Method

`python -m benchmarks.large_cluster` runs the production nodes in the simulator on `full`'s hosts, at 2% loss, with scripts of 375 ms. Each process is busy for its measured CPU time.
The model is tiny and has one tile, and links have no rate limit, so **these are the costs of messages, not of rows**. A simulated process has no socket thread, and a simulated coordinator no backlog mode.

Each figure is one run on a busy machine, whose load changed CPU times by up to 50%. Bytes and counts repeat within about 10%, and more closely for the assignments.
At 256 shards, one process holds 20 GB, which inflates CPU times through cache misses. To fit, workers there opened their unused connections to other sites on demand.

## Failures and moves at 512 + 64 workers and 64 + 6 servers

    python -m benchmarks.large_cluster --spare-server-count 6 --spare-host-count 8 --coordinator-speed 0.5 move worker-host server drain link

The coordinator runs at half speed. CPU times are at full speed, per process and for the whole phase; 0.4 s of ordinary training costs the three roles about 60, 22 and 14 ms.

| Event | Longest time without a new step, s | Phase, s | Coordinator: CPU s; MB | Server: CPU s; MB | Relay: CPU s; MB |
|---|---|---|---|---|---|
| Worker host lost | 5.6, 5.6, 5.7; before the changes below, 6.1 | 6.0 | 1.3-1.5; 5.2-6.1 | 0.32; 0.9 | 0.08; 0.4 |
| The same in a sequential job | 5.7, 6.7 | 6.1-7.2 | 1.4-2.0; 5.5 | 0.28-0.36; 0.8 | 0.07-0.09; 0.4 |
| Server lost | 3.8, 3.9; sequential, 5.1 | 5.6 | 1.1-1.3; 4.5 | 0.46; 1.6-2.3 | 0.15; 1.0 |
| Link of the coordinator's site cut | 0.9, 0.9 | 6.9 | 1.2; 4.4 | 0.52; 3.9 | 0.27; 1.7 |
| Handover | 0.43 | 2.8 | 0.8; 5.8 | 0.29; 2.0 | 0.15; 0.8 |
| A host's workers move | 0.78, which is the slow script | 6.7 | 1.2; 1.5 | 0.38; 2.4 | 0.18; 1.1 |

No run had a false loss or a rollback. Detection is most of each pause: 3.6 s for a server, and up to 4.8 s for the last worker of a host, since workers of this many send a heartbeat only every 1.2 s.
In a traced run, the rewind then took 0.4 s, and its assignments 0.8 s more, because the coordinator starts with one server's share of a site link.
Real machines add a spare's start, and the rows of the repeated steps: up to 11 after a lost server. Those, and not the control plane, decide whether a pause stays within 8 s.

## Changes

| Change | Its own gain |
|---|---|
| A placement is compressed once. A worker gets only its relay's workers, with a count and a checksum of all | Assignments at 512 workers: 27.0 to 4.1 MB at a start, 7.3 to 1.8 at a rewind, 20.0 to 3.7 at a handover. The last two are due to the compression alone |
| A worker behind a relay probes the MTU to about 8 servers, and a host's workers take different ones | A worker sends 77 instead of 211 kB in a start at 64 servers, and a server 1.6 instead of 2.7 MB |
| The open worker indexes are computed once, not for each spare | With 64 spares, 6% of a profiled update instead of 22% |
| A lost host's indexes go to one spare host of its site | In 4 of 4 seeds, three workers had gone to two or three hosts, of which at least one was in another site. None of those could then take a whole host's workers |

**Tried and removed.** The sender scans all active connections for each quantum, so a broadcast is quadratic: that kernel was half of the coordinator's CPU time in a start of 2,048 workers.
Serving all due connections after one scan took one message to 2,817 members from 850 to 25 ms, and to 725 from 15 to 4. But no start gained: 4.2, 4.6 and 3.1 s against 3.5, 3.0 and 4.0 at 128 shards,
and 29 against 16 s in one run each at 256, where the time was lost after the generation had started. The cause is not established, and the machine was busier during the slower run.

Wrong guess: a first run showed a pause of 10.9 s with the slow coordinator, which was taken for an overload. The benchmark had delayed datagrams by their sender's CPU time after stamping them,
so congestion control saw a long queue. With that corrected, the same code took 6.1 s.

## Growth

Without spares, and with 8 workers per shard. Times and payloads per step are those of steps 5-9, and at 256 shards of steps 2-4.

| Shards | 16 | 64 | 256 |
|---|---|---|---|
| Start, until the first step has closed, s; without process starts and imports | 1.1 | 1.4; before, 1.8 | 15.8 |
| Coordinator in the start: CPU s; MB | 0.2; 1.2 | 0.8; 9.8; before, 0.9; 31.5 | 14.9; 134 |
| All traffic of the start, MB | 22 | 157; before, 318 | 1,640 |
| Heartbeats per second | 360 | 920 | 2,900 |
| Coordinator: CPU ms per step; share of a core | 14; 4% | 49; 12% | 242; 51% |
| Server: CPU ms; payloads sent | 14; 47 | 31; 111 | 117; 482 |
| Relay: CPU ms; payloads sent | 6; 23 | 17; 90 | 70; 390 |
| Step, ms | 392 | 402 | 470 |

Heartbeats grow linearly, and the coordinator's time per step about so. **Three totals remain quadratic:**

- Every relay exchanges payloads with every server of its site.
- In a start, servers probe each other and get all workers, and every process gets all servers.
- The coordinator's time in a start, about half of which is the scan above.

At a handover, an aggregator also repeats its list of members for each relay that connects: 110 kB per server at 64 shards, and by extrapolation 2 MB at 256.
Rounding the members' first steps would avoid that, but owners derive savepoints from them, so it was left.

## What stands in the way of 400 ms at 2,048 workers and 10 billion parameters

Nothing here ran on machines at that size. The order is by size.

1. **Site links.** Counted with `full`'s id distribution, a site reads 2.37 million distinct rows per step instead of 0.60, and the links do not grow with the job.
   The count gives 46 MB per link for the run that [measured 50](full-size-runs.md). A step of 400 ms needs 2 to 8 Gbit/s if it uses the link all the time.

   | Remote rows | MB per link and step | ms at 2.5 Gbit/s | ms at 512 workers |
   |---|---|---|---|
   | 67%: hashed homes, as in the first steps | 414 | 1,325 | 339 |
   | 28%: as measured at 512 workers | 176 | 562 | 148 |
   | 15%: each row in its best home; 18% at 512 | 96 | 306 | 97 |

2. **The slowest of 256 hosts.** In three recorded runs of 64 hosts, a step's slowest script took 699-754 ms, against a median of 373-391. The slowest of four drawn steps takes 761-820.
   That extrapolation is low, since it has no host that is slower than those 64. On equal hosts with 6% log-normal jitter, the slowest script takes 1.23 times the median instead of 1.20, which is 460 ms.
3. **The cost per message.** A server's rows stay at 28,000 per step, but arrive in four times as many payloads. Above, that adds 86 ms to a server, 53 to a relay and 68 to the step.
   `full` has six tiles, so twice the payloads; by extrapolation, a server then needs about 170 ms more than [today](server-cpu.md). A relay's part of a tile for one server is then a single datagram.
   Removing this needs a second level of aggregation, or fewer and larger servers.
4. **Checkpoints**, by calculation. The second replicas are 40 GB, which fill all site links for 21 s instead of 2.6, in every 60 s, on links that the steps already fill.
   A shard's part doubles to 156 MB. The export on one host takes about 2 minutes, [from 15 s](checkpoint-io.md).
5. **The coordinator** needs half a core, so a host with 50% steal would leave it none. Its longest iteration in a start took over a second.
6. **Memory** is no obstacle, by calculation. A shard and its standby copy double, to 156 MB each. A connection takes 28 kB: 7 MB in a worker, 29 in a server and 79 in the coordinator.
