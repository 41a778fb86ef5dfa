# Control plane

## Where the coordinator's state lives

A restarted coordinator must adopt the running generation without a rollback, even with an empty
disk.

- Persisting membership in the metadata store was rejected on paper: it needs a write per worker
  change, and it still needs a second path for lost metadata.
- Chosen: nodes register again with each leader, and servers report the assignment and the fenced
  incarnations. The metadata store is only a lease and a second copy. There is one start path, so
  every job start tests the failover path.

The first version began a recovery as soon as one worker had found the new leader. The bit-exact
test caught a generation that ran its first step with 1 of 3 workers. A new leader now waits one
failure timeout for the others.

## Voter set

- Voters = the live servers: with 3 servers, losing c and then b blocks the job although c is back
  and a holds everything.
- Voters = every store ever seen: replacing 3 hosts in turn leaves 3 live voters of 6.
- Chosen: an absent voter stays until a new store replaces it, under a joint majority. Both cases
  above are tests.

## One exchange for all part transfers

Receivers pull 256 KiB ranges with a 4 MiB window. Second replicas, repair, restore, initial values
and the launcher's download all use it, and one reconciler ("two verified replicas") serves both the
pending and the saved checkpoint. A full disk needs no special path: the part stays in memory as one
more source.

On 12 machines with 400 MB parts, most copies ran at about 60 MB/s, limited by CPU and not by the
window (280 MB/s at 15 ms). Balancing copies by count gave one store two large parts because the tiny
workers' part counted as one: its second ended at 16.8 s instead of about 11 s. Copies are now balanced
by bytes. Three other copies took 23 to 29 s for a reason that was not established.

## Failure detection

A heartbeat every *T*/15 makes a false timeout at 20% independent loss less likely than 3e-11 per
heartbeat. Three things were wrong in the first version:

| Problem | Evidence | Change |
|---|---|---|
| 576 nodes sent 2,900 heartbeats/s, half a core of the coordinator | 170 µs each, with transport | Workers skip two ticks after an answered heartbeat: 1,170/s (calculated), with the same number of attempts before a timeout |
| A starved coordinator read 3 s old echoes and declared every node cut off | 6,870 false `node_lost` events on a saturated machine | An echo is compared with the other members' newest echo, not with the clock |
| Every worker probed every server, 4 probes per tick | 9 cores for an idle 576-process cluster, heartbeats included | One probe per tick, only to servers in use; a first failure triggers a full round |

Servers that time out are not evicted, because generations already fence them. That saves a restart,
and lets a generation continue when a partition ends before a majority could replace it.

## False losses during a recovery at full size

With 192 servers and 512 workers on CPU-starved hosts, a healthy server was declared lost during a
recovery, which restarted it. The first guess, quadratic work that blocks an event loop, was wrong. In
a simulated recovery at that size (a tiny model, so without the cost of loading parts), the longest
iteration took 8 to 35 ms of CPU on a server and 0.15 to 0.29 s on the coordinator.

The loss appeared once the simulated coordinator was paused after each iteration for a multiple of
its CPU time. Its socket then overflows, and unanswered workers triple their heartbeat rate. Silence
now counts only by the fraction of datagrams that the socket delivered. The times are simulated, from
the kill until all workers can start a step; each is one run, and varies with the measured CPU time.

| Coordinator's share of a core | Socket buffer, datagrams | Before | After |
|---|---|---|---|
| 1 | 184 | 2.6 s, no false loss | Not run |
| 1/3 | 4,096 | 5.2 s, no false loss | Not run |
| 1/3 | 184 | 12.6 s, 13 false losses, 2 attempts | 7.7 and 9.9 s, no false loss |
| 1/5 | 184 | Not run | Unfinished after 14 s, no false loss |

The cost is slower detection during an overflow: with 93% of the input dropped and *T* = 1 s, a stopped
server was lost after about 14 s. A cap was rejected, since it brings the false losses back.

The review also found that `account_closed` and `peer_unresponsive` were written on the event loop of
every server, just when the stores call fsync. They are now buffered; the gain was not measured.

## Correlated loss

The 3e-11 above assumed independent loss. With `burst_length = 20`, a run of losses on a quiet path
outlasts 15 heartbeats with probability 0.46, because runs are counted in datagrams.

| Option | Result |
|---|---|
| Nodes repeat unanswered heartbeats 64 times | Rejected on paper: 2,048 workers would send a paused coordinator 650,000 datagrams/s |
| A second path, through the launcher | Rejected on paper: each path gains only a factor of about 20 |
| The coordinator probes silent members, doubling to 64 per tick within a budget | No loss in 60 simulated seconds at lengths 20 and 40. But behind a 1 Mbit/s link, 104,000 probes kept the queue full and the job never started |
| Chosen: the same, delayed by twice the probes' round trip | The same detection; 4,900 probes, and the job runs |

That link also showed that a download whose range took longer than its timeout was retried forever,
each time behind the abandoned data. A late range now doubles the timeout.

## The coordinator's CPU time

`benchmarks.coordinator_load` with 512 workers, 64 servers and 128 launchers, on a machine with a load
average near 40; one run each.

| Change | Share of a core |
|---|---|
| Workers and launchers skip one tick per 100 workers (at most 10): 850 heartbeats/s instead of 1,800 | 35% |
| Also: the socket is read every 14 ms while traffic is light, and lookups by slot use dictionaries | 13.5% |

The cost was the wake-up, not the heartbeat. Combining heartbeats per host was rejected: a heartbeat
also tests its own process's path, and a stopped launcher would take its workers with it.

With 2,048 workers, 120 servers and 248 launchers on one contended 32-core host, two of three runs did
not start within 50 s. The third started after 27 CPU seconds and 1,129 false losses, and then took 28%
of a core. The other nodes shared the cores, so the cause is open. Since then, changes of the server
list are batched and the probe budget is a quarter; that size was not measured again.

## A coordinator that falls behind

On 143 hosts with 512 workers, the coordinator's machine had 49% CPU steal. Planned moves took 15 s, 745 losses and 1,497 route
changes followed, and no step was trained for the remaining 70 s.

Real sockets, 576 worker, 70 server and 143 launcher threads on 8 contended cores, a coordinator slowed 6 times for 15-20 s; one run each:

| Before the fix | Dropped datagrams/s | Route probes among the messages read | Afterwards |
|---|---|---|---|
| Default, with a profiler | 41,000-67,000 | 78-85% | No generation within 85 s |
| `transport.reroute = false` | 14,000-55,000 | | No drop after 5 s, 17% of a core |

An update took 7-16 ms of CPU time, so five per second used over a third of the slowed coordinator's. That setup starved the
other nodes too, and no job started in it after the fix's first parts either, so the comparison is from the simulator: 512 workers, 6 servers, no steps,
545 datagrams/s normally, and a coordinator that pauses for 2.5 s and then reads 1,500 per second from a buffer of 10,000.

| Version | Arrivals/s after 10-15 s | Route changes in 20 s | Backlog |
|---|---|---|---|
| Before | 51,480 | 385 | Stays |
| Before, `transport.reroute = false` | 7,830 | 0 | Stays |
| Slower rounds to a coordinator, no probes or answers during a backlog, and a late reply counts as an answer | 2,100 | 0 | Stays |
| Also: replies report the backlog, and members then keep their heartbeat period | 442 | 0 | Gone within 15 s |

So there were two feedback loops. Random answers to route probes looked like a better route, which raised the probes from 5 to 24 per round.
And each unanswered heartbeat was repeated on every tick, and again for discovery. At 800 reads per second the backlog still lasts
after 30 s, without a loss or a detour. A cut between two sites is bypassed after 2.8 s instead of 2.2.

The simulator showed no false loss in any version, and moves were not measured: a move sends assignments to the servers, not to all members. Not counting silence during a backlog,
updating less often and starting no move are therefore precautions. A move that has begun still holds its step until the coordinator answers. The fix has not run on real hosts.

## Model checking the quorum

`tests/recovery/quorum_model.py` drives `Catalog` and the stores' update function. Reading the code for
it found three gaps; the tests plant each again, and the model finds them.

- If the metadata held the newest record, it replaced quorum intersection. But a failed metadata write
  blocks no checkpoint, so two erased disks could hide a saved one. Making every write mandatory was
  rejected: a full etcd would stop all checkpoints. The shortcut is gone.
- An imported copy emptied the voter sets, and trusted the metadata in the same way. Now only the first
  write of each leader is mandatory, which is the one that invalidates a collected copy.
- After an import, old stores could hold the same or a higher generation, and their record would mark
  the new checkpoints as abandoned. Generations are now reserved in the metadata first.

| After one saved checkpoint; always one more checkpoint | States, none violating |
|---|---|
| 3 stores, a new leader, a rollback | 18,873 |
| The same, and an erased disk | 129,085 |
| 2 voters of 3 stores, a new leader, a rollback, a voter change | 175,639 |
| 2 voters of 3 stores, a new leader, two voter changes, an erased disk | 367,083 |
| 2 voters of 3 stores, an import, two rollbacks | 28,979 |
| 2 voters of 4 stores, a new leader, a rollback, a voter change | Unfinished after 25 minutes |

## Progress and rollbacks

Counting only steps above the highest so far was rejected: with a checkpoint interval above the stall
timeout, one ordinary rollback would end the job. The job instead saves more often from its second
rollback on, and stalls only if three rollbacks to one step span the timeout.

## Bugs that the simulator and a review found

- Rebalancing directly after a checkpoint used store listings from before it, and ended a healthy job
  as "checkpoint lost" (1 of 500 seeds).
- A rejoining worker received a state later than its first step, so its scheduler ran ahead.
- The job finished on a periodic checkpoint because a 0.2 s old heartbeat hid five later steps (1 of
  700 seeds).
- Old metadata overruled corrupt manifests, which resumed silently from an older checkpoint.
- A store from another run whose grant file was corrupt injected its manifest. Manifests now carry a
  history id.
- With the metadata in the data directory, a requeued job on empty disks restarted silently from
  step 0. The metadata now lives in the output directory.
- Leaving a stopped process alone, so that it could continue later, made a finished job wait for it
  forever. The launcher now kills a process whose event loop does not run.

## Testing bit-exact recovery

Comparing a restored shard with its own saved checksum would miss a snapshot taken at the wrong step.
`tests/recovery/workload.py` uses integer gradients, whose sums are exact in any order, so every stored
and restored part is compared with a single-process run at the same step.
