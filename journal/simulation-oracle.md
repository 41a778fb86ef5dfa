# The simulator's oracle

**Problem.** `ltps verify` reads what the nodes log, so a bug that also misreports itself passes.
The simulator needs evidence that does not come from the code under test.

**Options.** Decoding counters from the final checkpoint needs no access to a server, but a shard
divides by the number of active workers, so 2/4 (counted twice) equals 1/2 (counted once), and the
step of application is lost. We rejected that without building it. The oracle instead subtracts
consecutive versions of each shard's arrays, which gives the amount and step of every increment.

A counter of steps cannot identify a pulled version: its gradient may be lost, and int8 cannot
tell 200 from 201. Rows take a random walk instead, and the oracle matches them against recent
versions. When workers began to move dense rows against their own gradient, exact matching failed
on correct runs. The oracle now fits one bounded factor per row along that gradient. Given rows
exactly one version too old, it still rejects 2,345 of 2,376.

**Cost.** The goal was 0.5 core-seconds per seed; it is 1.2. The profile is flat (no function above
3%), with about 5,000 event-loop iterations per seed, so we kept the scenarios as they were.

## What it found

Failing seeds in successive batches: 62 of 200, 33 of 800, 22 of 1,000, 4 of 1,200, 6 of 1,500,
0 of 2,000, 5 of 1,200 (denser faults), 5 of 10,000, 0 of 10,000, 20 of 300 (a new
regression), then 0 of 10,000. No production bug counted a
gradient twice, served a stale row or lost a saved step. Most were at the start or the end of a job:

- A crash or a full disk during the first grant ended the job with "checkpoint lost".
- Manifests without a generation record were taken for those of a different run.
- A report that a coordinator had exited crashed the leader.
- A launcher that registered just before the end never learned the outcome.
- Workers that rejoined after the last step let the job finish below `step_count`.
- A restore at the final step left scripts with quantized parameters.
- A rejoining worker could receive another worker's state from a later step.
- With `loss_limit = 1`, an aggregator waited forever for a step that its workers had skipped.
- Late messages got a receipt but no discard event when their step never closed.
- A replica that was verified instead of copied was not logged.
- A server without shards crashed on checkpoint announcements.
- A 50 ms initial RTT made first steps miss the deadline at 10% loss. Over 400 starts, the p99 of
  the slowest step was 442 ms, and 173 ms once new connections inherited their path's RTT.

## Batch weights

The oracle multiplied each change by the divisor that the shard logged, so it accepted any weight that the shard
admitted to, and 10,000 seeds passed while batches had up to 16 times the weight of others. It now compares the raw
change with `1 / worker_count`. On the code of that time, 45 of the first 139 seeds had an overweighted batch, and 2 trained
one partition and step twice. Training without a site needs an outage of many steps, so it is a scripted scenario.

## Where the oracle was wrong

Most of the early failures were its own expectations.

- It expected standby coordinators to exit by themselves.
- It expected progress without a majority: 2 of 4 servers in a lost site, or 1 of 2 disks erased
  together with the metadata. The job rightly waits there, and the generator now avoids such cases.
- It held that no pause below the failure timeout causes a rollback. A 0.88 s pause with a 1 s
  timeout did, at 20% loss, because adjacent heartbeats were lost. No finite margin excludes that,
  so on a lossy network the check covers outages up to half of the timeout.
- It expected an evicted worker to learn of the job's end. Loss in bursts hid a new leader from two workers until
  the job had ended (seed 1012040). The launcher kills such a worker after three failure timeouts, which was neither
  modelled nor tested. The model covers only evicted workers, so the leader still has to tell every member.
