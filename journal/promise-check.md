# Checking the promises from outside

**Problem.** `ltps verify` trusts the event logs, and the simulator has no launcher, sockets or
PyTorch. This check was written separately from the product. It runs real `ltps run` and `ltps node`
jobs, and judges only what scripts send and read, exported checkpoints and `ltps status`.
From the logs and the report it takes the placement, the steps without workers, lost aggregators, and
the claims that it tests: saved checkpoints, missing and discarded counts, skipped batches, the verdict.

## Method

Every parameter element gets one gradient per generation, from one worker at one step. The gradient
encodes the generation and the learning rate encodes the step, so the resulting value tells which
step applied it and with which weight. Workers record every row that they read, and the evaluation
script copies checkpoints. A plain counter was rejected: a duplicate and a discard cancel in it.

```sh
pytest tests/promises -n 3
PROMISE_SEEDS="$(seq 100 139)" pytest tests/promises -k random -n 4
```

Jobs have 6 workers, 3 to 6 shards and 3 sites, under 10% loss, 15% duplicates and 10% reordering.
A random scenario draws the `[sync]` settings and 8 failures: kills and pauses of each role and of
hosts, kills during a recovery, drains, one-way and two-way partitions, SIGTERM with a rerun, and
empty, corrupt or old disks. `test_checker.py` plants violations in a real record and requires their
detection.

A rewind does not change a script's generation, so the script also records the job's, before and after its reads. The checker takes each rewind's first step and
successors from the logs, and gives it the steps that survivors send again and those that may still be late. An element that was applied before that first step must keep
its value, and a successor's must have its own gradient. Each row of a read that a rewind interrupts must suit one of the two generations. `test_rewinds.py` rewinds over
steps that closed early, and plants such bugs.

| Promise | Check |
|---|---|
| 1. At most once, also through residuals, relays, aggregators and restarts | Each value decodes as one update that was sent, and never changes; no step is pushed twice |
| 1. Stale gradients are refused | The applying step is 0 to `staleness_bound` after the origin step |
| 1. Discards are logged | A healthy worker's rows that were never applied fit in the logged discards |
| 2. Versions increase; no stale parameter, none of another generation | Each row that was read equals one version within the bound |
| 3. Deadline | 500 ms for every step after the first, with 100 ms of computation, also with a straggler |
| 3. Loss is logged and compensated | Late elements fit in the logged missing chunks; under 1% of any link's are never applied; the report names a flaky link |
| 4. A checkpoint is the state before its step | It holds exactly the elements applied earlier, and restored reads agree |
| 4. No saved step is lost; `state` rewinds | A generation starts at or above every step that was acknowledged or shown as saved before it |
| 4. Optimizer state is restored; replicas are in two sites | Adam through three restores equals plain PyTorch; the files are compared |
| 5. Loss limit | With one row per chunk, a site's late elements fit in the limit of the elements that were due or pending |
| 6. Dense parameters and hot rows are current | Each such read has every earlier update. The metric itself is the [quality suite's](../docs/quality.md) |
| 7. Same data | No (partition, step) is applied twice; each weight is `1 / worker_count`; the report has at least each partition's skipped batches; uneven data is not `good`; training waits for an isolated reader |

### On a cluster

Every host needs a checkout, and starts from its root. `job.toml` has 24 workers (at most 64) and 24
servers; `--set` changes them. Scripts write to `./record`. Inject any failures meanwhile.

```sh
ltps node tests/promises/job.toml --workers 2 --servers 2 --site a --output-directory out ...
python -m tests.promises collect out record  # On the coordinator's host, after the job.
python -m tests.promises check gathered      # Any directory with copies of all hosts' records below it.
```

The check compares no clocks of different hosts. It prints step times, but does not judge them.

## First round

No value was wrong in the fixed scenarios or in random seeds 0 to 27.
The failures concerned time, and what happens around a job's start and end.
Step times are for 200 steps with a 500 ms deadline, at a load average of 30 to 60 on 32 cores.

| Scenario | Observed | Cause | Recheck |
|---|---|---|---|
| 10% loss, 20% duplicates 3 s late | 83 misses, max 5,414 ms | The late copy of a lost datagram became an RTT sample | 0 misses, max 351 ms |
| 5% loss, 2% reordered by 1 s | 77 misses, max 3,556 ms | The same | 0 misses, max 225 ms |
| 10% loss in bursts of 20 datagrams | 52 misses, max 4,514 ms, a rollback | Probes backed off instead of outlasting the burst | 0 misses, max 286 ms |
| Same output directory, empty data directories | Restarted at step 0, and overwrote the collected checkpoint | Nothing read the output directory | Resumes, or exits with 6 |
| `ltps verify` on these runs | Reported promises 3 and 4 as kept | It accepted the inflated RTT as a cause, and ordered restores by generation | Reports promise 4 as violated; the change for promise 3 was not rechecked |
| A worker stays stopped | The launcher did not exit after the job finished | It waited for every worker without a timeout | Finishes and exits |
| A coordinator, or a worker with `data.scope = "worker"`, stays stopped | Exit code 5 | Only dead processes were restarted | Finishes |
| The coordinator's host restarts just after the final checkpoint | Exit code 1, no model | The job ended before the model was collected. After a first fix, servers still exited after three failure timeouts without a leader | Servers wait for the stall timeout, and the model is written. Also tested: a paused launcher, and a killed coordinator process |
| `DIR/hosts` and `DIR/coordinator` are both deleted | Restarted at step 0 | Nothing read the logs | Exits with 6 and names the saved step |
| One worker loses 80% of its datagrams | The warning said that it delivered 1.3% | A retransmitted chunk that stayed missing counted twice | Senders count repaired chunks; it says 20.0% |
| A script raises on another host | The coordinator's output had one line | The log had no traceback | Printed once on both hosts |
| `ltps verify` at 10% loss in bursts of 20 | Excused the misses | Its tests assumed independent loss | See [log-verification.md](log-verification.md) |

With 10% loss everywhere and a further 15% on one link, 1,000 steps of a constant dense gradient gave
1.0000 of the lossless sum with `residual`, 1.0003 with `rescale` and 0.942 with `none`.

## A wrong guess

The first loss-limit check allowed twice the limit for two hops, and failed on 28 steps and links of
a 100-step run: up to 32% of a site's elements were deferred, although each hop was within 12.5% of
its chunks. An aggregator's message has a chunk per row and origin step, here up to twice as many
chunks as rows. The check then allowed three times the limit with aggregators and the limit itself
without, and `docs/guarantees.md` states the effect. In that run 0.09% were never applied.

## Deferred rows

`sync.defer_rows` made the loss-limit check fail: about 96% of a remote site's elements, its table
rows, were applied one step late. That is the design, since they are part of the next step's
message. With that setting the check counts a table row as missing after step + 1. At first this
included the shard's own site; now the placement is read from the logs, and that site gets the plain
limit and no deferral. The loss tests run both ways.

The factor of three for remote sites was wrong too. One run failed with 19 of 50 elements late (38.0%
against 37.5%), although each message was within the limit: 5 of 50 chunks at the aggregator, 3 of 27
in the message with the dense row, and 6 of 49 in that with the deferred rows. The guarantee is per
hop, so the system was right. Now the late elements must fit in the chunks that the hops logged as
missing, each capped by its limit, which also detects unlogged loss. On that run it allows a mean of
9.5 elements instead of 25.7, and more than before in 1 of 534 cases, the failed one.

## Second round

After the link layer moved to Numba kernels, with int4 rows and row corrections. The audit found two
gaps: fault rules disable the servers' I/O threads, so no scenario had used them, and no scenario
killed many workers at once. The worker churn scenario does both, with nftables loss or with bursts,
corruption and a 16 KiB queue. `test_link_churn.py` replaces peers and cancels transfers from inside
callbacks, and overwrites released buffers.

| Observed | Cause | Fix |
|---|---|---|
| A lost reliable message or repairable chunk waited for unrelated traffic (2 of 12 link runs) | The transfer behind it was cancelled between two quanta, so no acknowledgment was requested | Request one when the scheduler finds the queue empty |
| Gradients had up to 6 times their weight after workers died (7 of 14 runs); rows got 1.67 times their update when half of the workers finished | Deferred rows and residuals were divided by the applying step's worker count | Divide by the largest count since the oldest part's step |
| In infrequent rows, columns at 5% of the largest got a third of their gradient | int4 rounded other sites' values to zero, and errors are carried only for rows in the next message | Stochastic rounding. Held-out loss of `reference` at 10% loss, one seed: 1.5403 before, 1.5402 after |
| `ltps verify` excused a miss by one straggler if an epoch ended up to 3 steps later | Its window extended in both directions | Only the same or an earlier step counts |

With the fixes, 12 worker churn and 60 link runs passed under `NUMBA_BOUNDSCHECK=1`,
`MALLOC_PERTURB_=165` and `PYTHONMALLOC=malloc`, and 12 random and 10 churn runs without. The final
pass, on `54380cd`, was all of `tests/promises` with seeds 0, 1 and 400 to 405: 50 tests passed.

These one-off checks ran at 10% loss with duplicates, on commits from `61184eb` to `686ca54`:

| Check | Result |
|---|---|
| 3,000 steps with a 300 ms deadline, by fault rules and by nftables | No miss; at most 137 and 98 ms |
| The same job with 267 worker restarts | One server's peak memory went from 130 to 133 MiB. Connection indices are never reused |
| 10 DataLoader jobs with 7 to 12 kills each | Items that were never applied did not exceed `batches_skipped` |
| The tracer with Adagrad, through three rollbacks | Corrections held only the worker's own recent steps of that generation, and the final checkpoint had none |

## Third round

After the exchange was rewritten, with relays, parity, handovers and cold rows.

| Observed | Cause | Fix |
|---|---|---|
| A host that was paused for 65 steps never contributed again, and the last step hung | Its workers skipped the closed steps, and its relay waited for them | A relay closes the steps that every shard has closed |
| A chunk was applied twice (found by reading; `test_rerouting.py`) | A rerouted message got new chunk indices. A server that turned from aggregator into shard also accepted a delayed datagram with the old index | A message keeps its indices |
| The last step hung (the same) | A delayed chunk of a message that the previous receiver had sealed opened one that never ended | A subscription sets the lowest step |
| A relay's flush ended before its own chunks had left (the same) | A late worker's chunks were sent with its marker, while it waited for receipts | They join the queued message |
| The report showed 13 skipped batches of a partition that had skipped 19 | It assumed a rotation during the whole absence, but that began 18 steps into it | It counts the batches that workers read for each other |
| 6 skipped batches were not counted | A worker that restarted before its first push was assumed to catch up, which a `load_batch` function cannot | They are logged |
| The report lacked 1 or 2 batches of an isolated site's partitions | It took the larger of the coordinator's and the worker's view of an absence | It takes their union |
| With 12 hosts, one absent host of a site's four counted as 9 to 12% | Its previous message was smaller than the others' current ones | It counts by at least its workers' share |
| A drain applied a step without any of a site's cold rows, and logged none as missing (2 of 7 seeds) | A retiring aggregator closed its cold stage empty | It waits for the stage, for up to `cluster.failure_timeout_s`, and clients send their cold rows at once |

Clipping during handovers was suspected of a deadlock, since a frozen shard sends no norm. It has
none, because each handover commits by itself.

The old scenarios passed too easily: at 10% loss, parity left 2% of the elements late with one row
per chunk, and none of 45,000 with the default encodings. Most scenarios now turn it off.

The deadline test allowed 10 s for loaded machines. It now runs its job with `nice -n -20`. At a load
average of about 50 on 32 cores, the longest steps were then 186 and 189 ms; other jobs of the same
run, without the priority, had up to 1,198 ms.

The loss limit was checked with the product's own counts. A message holds at most the step's rows and
the earlier ones that are still pending, and values show both, so the bound needs no log. With two
hops it bounds only their sum; the logged fraction of each is checked as well.

## Fourth round

The tests ran in a loop, with seed 0 and new seeds, at a load average of 50 to 160 on 32 cores.

| Observed | Cause | Fix |
|---|---|---|
| 2 rows were never applied nor logged, 6 steps before an aggregator's loss | It discarded them as expired, and was killed before its log thread wrote the event | Discards and skipped steps are written before `emit` returns |
| The same for up to 13 rows of killed workers, with `staleness_bound = 1` | The checker was wrong. A row stays pending until the message after its last receipt, which no number of steps bounds | Accounts log their oldest pending step. Only an account that was never closed explains a row, from that step on. The report counts what was pending |
| A step lacked all of a site's cold rows, and logged none as missing | The site got an aggregator between the step's two stages, so the shard dropped its relay | The shard keeps rerouted workers until the stage closes |
| With a loss limit of 0.5 or more, a step could close without a site's workers (found by reading) | A retired aggregator's residuals counted as half of the site | Messages without workers cannot stand for absent senders |
| More late rows than the shard had logged, just after a handover (3 of 6 runs of seed 0) | The checker was wrong. It assumed that a shard's own site has no aggregator | It takes the hops from the step's senders, so a site without servers now gets one hop's limit too |
| The report lacked a partition's last 2 batches | Its worker rejoined with no step left, and only a first step logged an absence | The worker logs it without a step too |
| The report lacked 1 of a partition's 5 skipped batches | Another worker had read that partition in a step that a rollback interrupted, and this offset a later skip | Such a batch also counts as a step of absence, and is written before `emit` returns |
| SIGTERM saved no checkpoint of the last logged step | The test was wrong. It took a late-shipped checkpoint event for the end of the previous recovery | It waits for a checkpoint that started after the failure |

Lateness is now also checked in the `staleness_bound` steps before an aggregator's loss. Each block
that was logged as `lost_server` explains one late row.

Having shards log a lost aggregator's discards exactly was rejected: every end marker would need counts by
origin step, and only the clients know what it accepted after its last marker.

A relay now withholds the new dense version while its older messages are unsent. In the scenario of
`test_backpressure.py`, over 100 steps:

| Uplink | Setting | Expired blocks, before and after | Steps of its worker |
|---|---|---|---|
| 600 kB/s | Default | 34%, 0% | 56, 52 |
| 600 kB/s | `pipeline_depth = 1` | 32%, 25% | 50, 46 |
| 600 kB/s | Only cold rows | 47%, 42% | 55, 51 |
| 1,200 kB/s | Default | 0%, 0% | 91, 76 |
| 1,200 kB/s | Only cold rows | 8.3%, 1.5% | 93, 89 |

A cold message that missed its stage was refused whole and sent again, so the next one was twice as large
and late too. Once residuals of cold rows joined the cold message, 87% of a direct worker's blocks expired
at 600 kB/s, and 89% of a relay's. A late cold message now joins the open step: 0% and 3.3%.

## Two wrong checks

| Failure | Cause | Change |
|---|---|---|
| "Batch trained twice" under worker churn | A substitute was killed before it pushed, and its successor pushed that step with another partition. Both share an element, so both counted as trained. The relay's log had only the successor's message | Scripts record that they push. An element belongs to each process that pushed it. Counting only the last one was rejected in review: it hides an applied first push if the second is lost. A kill between that record and the push's acceptance can still give a false finding |
| A planted estimate ratio was found, but not as "not a single update" | That finding depends on which read comes last, and process ids are random | The test expects "changed twice", which does not |

## Not covered

- A killed process's oldest pending step is the product's own figure, and a killed relay's applies to its
  whole site. In those steps, only the lateness checks bound the rows that were never applied.
- Power loss (except on clusters, below), full disks, etcd and clock steps; see the simulator and `tests/recovery`.
- Rescaled values cannot be decoded, so `rescale` has only the bias measurement above.
- A coordinator's host that restarts after it wrote the model finds no peers, and exits with 5 or 6.
  The model is kept.

## Twelve machines, with relays and the second stage

The checker ran unchanged; an author of the exchange chose the failures. The code was `a222c96`; hosts that
restarted later got the link layer of `b74762d` or a draft of it. 24 workers and 24 servers trained 1,800 steps in
21 minutes at 10% kernel loss, under 29 scheduled random failures: power loss of one host, of the coordinator's, of a site
and of all; pauses; SIGTERM; one-way and two-way partitions. Power loss dropped the stores' unsynced writes,
but not those of the output directory.

There was no violation in 46,963 worker steps, 25 generations and 144 checkpoints. On the worst link, 0.06% of the
elements were never applied. `ltps verify` passed promises 1, 2, 4, 5 and 7, and reported 4 misses of a 1 s deadline,
each during a partition or a pause.

## Thirteen machines, with power loss of the output directory

A model that wrote none of the product chose the failures and judged the records. The machines were two-core VMs
in three sites, with 10% kernel loss; one ran only the coordinator. Stores, SQLite metadata and logs
were all on a disk that loses unsynced writes, and that writes back after 600 s instead of Linux's 30 s.

There were 52 failures in 21 minutes, in random order and on random targets: power loss of a host, the coordinator's, a
site and all; kills of each role; pauses; SIGTERM; drains; one-way and two-way partitions. Fixes arrived meanwhile,
so no commit got all of them: `2392381` and `7df4f7b` had 7 minutes each, and `57272c7` had 8.

Two jobs shared the hosts:

- The tracer, with 30 workers (2 or 3 per host), 24 servers, no parity and `data.scope = "site"`.
- A regression on a planted teacher, one seed per commit: 24 workers, 500 steps, a 100,000-row Adagrad table with
  Zipf ids, and an Adam tower. It had default settings, except for a 600 ms deadline (350 ms of computation) and a
  checkpoint every 15 s. The table's learning rate was the best of three in synchronous PyTorch.

| Promise | Result |
|---|---|
| 1, 2 | No wrong value in 55,018 worker steps and 23 generations. On the worst link, 0.12% of the elements were never applied |
| 3 | **Missed** in 9 of 644 steps that were at least 8 s after a failure's end (30 s after a host's restart). Four were a launch's first interval, 720 to 780 ms; five took 620 to 700 ms. The medians were 435 to 456 ms. For seeds 2 and 3, `ltps verify` gave each miss a cause; seed 1's logs were lost |
| 4 | 110 checkpoints were exact. No generation of any job started below a step that the launcher had printed as saved |
| 5 | **Violated** once; see below |
| 6 | Held-out loss was 0.87, 0.97 and 0.67% above synchronous PyTorch's, although 2 to 6% of the batches were skipped |
| 7 | No batch was trained twice or overweighted, and no partition was unread for more than 8 consecutive steps. The counts were **violated** before `57272c7` |

| Observed | Cause | Recheck |
|---|---|---|
| After a power loss of all hosts, the report counted none of 411 skipped batches. All 172 log files of a job that had finished 108 s earlier were empty | Logs were never fsynced. The results before `57272c7` use a copy of the logs on another disk | With fsync, and a power loss of all hosts both during the job and just after it: no violation with the job's own logs. The report counted 588 batches for 565 skipped |
| An aggregator closed a step without a relay that had 2 of the site's 10 workers and 7 of its 30 chunks, and logged 3 of 26 as missing. `ltps verify` passed it | An absent sender's share was rounded down, from 1.75 chunks to 1 of 8, and the cold stage inherited that share | The limit now also applies to the exact share of absent workers. Not rerun on a cluster |

A review of the changes to tests and checkers since `df95a4f` found these weakened:

| Checker | It accepted | State |
|---|---|---|
| `ltps verify` | A late cold message at two receivers; a 60 s miss of a shard that logged no workers; a straggler's delay as the cause of two steps' misses | Fixed; each planted case is now a violation |
| This check | Any lateness of a site in a step with an abandoned message | Fixed |
| This check | Unapplied rows in any step of a killed sender's account | Open. The first 14 minutes gave the same result without that allowance |
| The counter oracle | With `rescale`, a dense increment of less than half its weight | Open |

Not covered: promise 3 at full size or with idle cores; optimizers other than SGD, Adagrad and Adam; exact values with
the default encodings; duplicates, reordering and rate limits; standby coordinators; destroyed hosts.

## Rewinds, spares and homes

A second checker, written apart from the product and from `tests/promises`, ran real jobs of 300 steps with 6 or 9 workers, 3 or 6 servers and up to 6 spares.
Hosts were network namespaces in three sites, with 3-15% loss by nftables, duplicates and reordering. Each job had 3 cores, so most steps overran a deadline of 100 or 150 ms, and closed early.

Each cell of a dense parameter and of five tables (fixed and dynamic, SGD and Adagrad) gets one gradient from one batch. Its value shows how often, by which generation's script and in which step
it was applied. Two tables have rows that one site uses and then another, so that they change their home. Scripts record every value that they read, and the evaluation script every checkpoint.
The logs supply only each generation's first step and successors, and the saved steps.

| Promise | Check |
|---|---|
| 1. At most once, within the staleness bound, also across rewinds, row moves and handovers | Each cell of the export decodes as one update of weight 1, at most `staleness_bound` steps late |
| 1. Nothing expires | Only whole batches of a stateless job are missing, and only within 2 s of a kill, pause or cut |
| 2. Versions increase; reads are current, and of one generation | A process's versions increase. Step t reads each table cell that the export got before t, to 1e-6, and no cell that it lacks; dense cells within 25%, for the estimates. Differences in steps that a rewind has repeated are [counted](#promises-that-were-reworded) |
| 3. Deadline | Few runs had the CPU time for it. Two at 10% loss without faults missed none of 600 ms, and one with a slow worker found the wait for a spare |
| 4. A checkpoint has exactly the earlier batches; no saved step is lost | Its cells equal the export's of the batches before its step. No generation begins below a step that was saved before it |
| 4. Optimizer state survives | An Adagrad column shows one update per row and step. The optimizer on the workers takes its learning rate from a counter in its state |
| 5. Loss limit | No step lacks the whole batch of more than `loss_limit` of a site's workers. Parts of messages are left to `ltps verify` |
| 6. Same model | Not checked; see the [quality suite](../docs/quality.md). Clipping halves each gradient, and must leave each weight at 1 |
| 7. Same data | A sequential job lacks no batch, and its counter, random numbers and means are those of a run without failures. The report's skipped batches equal the absent ones, by partition. Whether a partition has a reader is left to `ltps verify` |
| Recovery needs no operator | Each job ends with its model, and with the exit code that `docs/recovery.md` gives |

The faults were kills and pauses of every role, of several workers and of hosts; drains of servers and workers; slow workers; cuts of a host, a site, a site link and the coordinator's port;
bursts; empty and old disks; stops and crashes of the whole job; and leader changes with etcd. About two thirds overlapped another, such as a kill during a rewind, a move or a drain.
Scripts used functions and loaders, `step`, `minimize_loss` with and without the split pass, clipping, means, and an optimizer on the workers.

Two planted bugs were found: a rewind that drops one late gradient of a shard, and a worker that resends the previous step's gradient. `ltps verify` reported no violation for either.

| Commits | Runs | Faults | Rewinds | Rollbacks | Worker moves | Cells applied | Cells read | Checkpoints |
|---|---|---|---|---|---|---|---|---|
| `0c0c837f` to `2e134248` | 59 | 847 | 395 | 126 | 31 | 2,975,492 | 41,282,325 | 908 |
| `508f31be` | 14 | 192 | 73 | 38 | 9 | 716,160 | 10,153,621 | 278 |
| `bb488539`, repeated after the last fixes | 24 | 320 | 157 | 38 | 11 | 1,231,675 | 17,374,026 | 316 |

No gradient was lost or applied twice, and no checkpoint was wrong. Two jobs exited with 1, as documented, since a worker was killed after the last step.
In four, a host was restarted after the job had ended, and was stopped while it waited for a coordinator. The last round had none of the following findings, apart from the breach of promise 2, in 59 of its rewinds.

| Observed | Cause | State |
|---|---|---|
| After a rollback, nobody read an absent worker's partition for 15 steps | The step that the rollback had interrupted still prefetched, and chose that partition for a step 31 ahead in the new generation. Its worker could rejoin only after that step | Fixed |
| The report counted 43 skipped batches of a partition that lacked 16 | The hop of a pending placement logged that it lacked all of a lost worker's steps since the generation began | Fixed |
| Four steps lacked the only worker of a site, and `ltps verify` failed the run | A spare had replaced another site's worker, and counts for that site until the next generation; the checker now does so too. `ltps verify` expected a worker for each silent aggregator | Fixed |
| Four clipped steps of one run had weights of 6/5 or 6/7, which the checker flags | One worker's chunk with the value that dominates this workload's norm joined the next step, at a loss limit of 0.5. The logged norms were 5/6 and 7/6 of the others | As documented |
| A site had no worker | Other sites' spares had started first, and taken its indexes | Known issue |
| A trained job had not ended after 160 s | Both servers with a part's replicas were killed just after the final checkpoint, and were not restarted. The same command then wrote the right model | Known issue |

With an optimizer on the workers, most lost workers cost a rollback, since the survivors had passed the last record.

## Promises that were reworded

`docs/guarantees.md` was compared with that of 0.4.0 (`db24485`). Two promises had been relaxed by their wording, and a new feature breaks a third.
The wording is restored, and `tests/known_issues/test_broken_promises.py` shows each breach in the simulator, beside a case that passes.

**Promise 2** says that a step reads nothing from another generation. Every resent gradient has, so the table counts, for the first 59 runs, those whose reads differ from the history that the model kept.
`tests/promises` and the simulator's oracle compare such a read only with the generation in which it was made, so they cannot see this.

| Settings | Rewinds | With a differing read | Resent batches | With a differing read | Differing cells, per cell that the previous step had updated |
|---|---|---|---|---|---|
| Exact mode | 42 | 0 | 545 | 0 | |
| Defaults, and no step omits a worker: sites of 2, or relays of 3 | 66 | 0 | 1,706 | 0 | |
| Defaults, 9 workers without relays in one site, 1% stragglers | 16 | 10 | 603 | 130 | Median 7%, at most 16% |
| A deadline of 150 ms or more | 78 | 2 | 1,780 | 17 | Median 13%, at most 18% |
| A deadline of 100 ms, a loss limit of 0.34 or 0.5, 10-15% loss | 193 | 110 | 4,298 | 1,646 | Median 8%, at most 84% |

A differing read lacked a gradient that was late only before the rewind, or had one that was late only after it. Nine had a lost worker's batch that the model then dropped.
None lacked a gradient older than the staleness bound. A large site omits some worker in most steps, unless they are complete, so most of its rewinds should differ; that was not measured.
Removing the breach needs a rewind that repeats each close exactly, or that starts only after the last early close, which such a job would rarely have. Neither was built.

**Promise 5** counted a silent sender by its recent messages, and now counts it only by its share of the workers. In the simulator, one of 8 workers was 1.5 times slower, for 60 steps:

| Its table rows, and each other worker's | Steps that applied a late gradient in 0.4.0 | Now | Share of the site's rows in one such gradient |
|---|---|---|---|
| 256, 256 | 6 | 6 | 12.5% |
| 256, 128 | 0 | 6 | 22% |
| 256, 1 | 0 | 6 | 97% |

The logs say 12.5% each time. The lateness budget still limits how often this happens, and the rows join a later step. The old rule was dropped [for a reason](bucket-close-rule.md), and was not rebuilt for buckets.

**Promise 3.** A worker of a sequential job was 150 ms slower, well within a deadline of 1,000 ms. Each of two moves to spares, whose loaders take 1.5 s to start, caused a step of 2.1 s.

The other changes weaken no promise. The step that waits for every worker is now the one before a placement change instead of the one after it, and the error of `"compact"`, which is outside promise 6, is per hop.
