# Where the time goes at full size

The `full` job (512 workers, 64 shards, 1.2 billion parameters) at commit `db24485`. Every figure is from one short run.

## Machines and method

Two sets of shared virtual machines, A and B. Each has 64 worker hosts with 8 cores and 64 servers with 4, in three sites:
2.5 Gbit/s site links, 3 ms RTT, MTU 9000 and 2% loss. Their speeds vary by the minute, so only runs on the same set compare.

- On B, the median host lost 6% of its CPU time to steal, and the worst ones 25-50%, for half a minute to minutes at a time.
- The network is a tunnel that runs on the hosts' own cores. On A, plain UDP reached 2.2 Gbit/s each way on the median host and 0.6-0.7 on the slowest.
  The median round trip was 4 ms at 800 Mbit/s and 14 ms at 1,600, with a p99 of 120-550 ms. With 1,440-byte datagrams, a host carries about 750 Mbit/s.

Step and phase times come from each host's event logs, corrected by its clock offset. CPU time and steal were sampled once a second.
"Script" is a worker's computation in one step. The two link bounds are calculated, not measured.

## The step and its limit

| Set | Settings | Steps | Mean, ms | p50 | p99 | Median script | Slowest script | Steps over 600 ms |
|---|---|---|---|---|---|---|---|---|
| A | Default | 35 | 1,859 | 1,603 | 9,875 | 391 | 749 | All |
| A | `transport.encoding = "compact"` | 106 | 1,080 | 1,031 | 1,813 | 391 | 700 | All |
| B | Default | 41 | **1,368** | 1,357 | 2,031 | 373 | 671 | All |

The limit is the largest of the bounds for computation, site link and host link. With default settings, the step takes
2.0-2.5 times the limit if it must wait for every worker, and 3.7-4.8 times the limit if work could leave slow machines.

| Bound | ms | Counted as |
|---|---|---|
| Computation, if a step waits for every worker | 671-749 | The slowest script of a step, median over steps |
| Computation, if work left slow machines | 373-391 | The median script |
| Site link | 352; 95 if rows were stored in the site that uses them | 110 or 30 MB per direction and step, at 2.5 Gbit/s |
| Host link | 65; 240 on the slowest host | 18 MB each way, at the UDP rates above |

The 95 ms assume that each site uses mostly its own rows, as in the job's synthetic data. With ids shuffled across sites, placement gains nothing.

## Phases

Set B, default settings. Milliseconds after the median worker began the step; medians over the 41 steps.

| Phase | Half | 90% | Last | Why the last one was last |
|---|---|---|---|---|
| Relay has the shared rows' gradients | 286 | 421 | 649 | One of three hosts with about 50% steal, in 26 steps |
| Worker has computed | 395 | 527 | 811 | The same kind of host, in 25 steps. It had also started up to 154 ms late |
| Aggregator has the dense gradients | 799 | 940 | 1,024 | It waited for its site's slowest host |
| Shard has the dense gradients | 937 | 996 | 1,215 | One of three servers, in 16 steps; two of them had about 27% steal |
| Worker starts the next step | 1,354 | 1,495 | 1,551 | The hosts with the most steal |
| Shard has the private rows' gradients | 1,698 | 1,803 | 2,248 | One of the same servers, in 13 steps |

A step is therefore 395 ms of computation, **416 ms of waiting for the slowest worker, and 543 ms of exchange after that worker has finished**.
Over 400 ms of the last part follow the median shard's close.

## Computing, sending, disk and waiting

The median machine of each role in the same run, in milliseconds per step of 1,368.

| Role | Computing | Sending | Disk | Waiting |
|---|---|---|---|---|
| Worker | 393 in the script, 15 in ltps | | | 960 for parameters |
| Relay | 248 of CPU time | 17.8 MB; paced for 43 | 1 | The rest |
| Server | 433 of CPU time, and 650 more in the kernel and the tunnel | 31.8 MB; paced for 169 | 1 | The rest. Of the logged delays, 88% were for absent senders and 12% for loss |

**Machines mostly wait**, so the coordination has to change before their work is reduced. With a free network and no link layer,
the exchange code alone adds 88 ms to a step (`benchmarks.exchange_cost --split` with fp32 values, one run).

## Failures and checkpoints

On set A:

- A worker host lost power. Training paused for 6.3 s and repeated 59 steps, which cost **68 s** in a job that the docs call stateless.
- Checkpoints took 30 and 34 s. No run with default settings lasted until its first one was saved.
- Each run reported one server as slow. Its shard moved to a server that had one already. The default run had one step of 9.8 s, whose cause was not traced.
