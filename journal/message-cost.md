# CPU time per worker-shard pair

## Problem

At full size a step took 565 ms without loss, and the p99 was 2,860 ms with bursts of loss. The benchmark `step_cost`, since replaced by `benchmarks.transport.worker_cost`, reproduced one server's
and one worker's load. Without loss, a pair exchanged 11 statuses per step, and each side made about 1,200 Python calls for it. No function dominated.

Real figures come from 10 vCPUs of a loaded machine, where identical runs differ by up to 40%. *Virtual* ones come from `tests/link/virtual_network.py`, one seed each.

| Event loop, µs per pair and step; three alternating runs | Before | After all changes below |
|---|---|---|
| Server, no loss | 1,078 (895-1,406) | 374 (339-374) |
| Server, 2% | 1,135 (962-1,769) | 350 (343-393) |
| Server, 2% with a burst of 20% | 1,383 (1,221-4,275) | 397 (353-508) |
| Server, 20% | 1,426 (1,272-2,282) | 425 (420-524) |
| Aggregator, 2% | 1,112 (1,106-11,427) | 415 (403-498) |
| Worker, no loss | 1,702 (1,332-1,781) | 917 (910-1,013) |
| Worker, 2% | 1,762 (1,759-1,857) | 1,058 (1,050-1,083) |
| Worker, 20% | 2,735 (2,548-2,887) | 1,515 (1,386-1,555) |

The worker's "after" also contains a separate change to how gradients are split. What remains on a worker is the kernel (33%), the interpreter (30%),
and NumPy, libc and Numba at about 11% each. The next step would be to encode and decode all shards in one kernel call.

## The link layer in kernels

Removing messages could at best halve the statuses, since five per step carry or follow data. The whole link layer was therefore moved into Numba:
state is NumPy records, and one call handles a batch of input, and another the timers and output, for all peers. The simulator runs the same kernels.
With the probe fix and the credit change below, single runs at 2% loss gave 380 µs on the server and 1,290 µs on the worker.

- Records are passed by reference and can be cached; `jitclass` cannot be cached.
- The cost is 16 s more on the first run, on top of 22 s. Most of it is Numba's own passes: `NUMBA_OPT=0` saves only 3 s.
- Numba's cache ignores changes in the other files that a kernel calls into, so the kernels close over a hash of the package's sources.
- Numba 0.68 failed to type `if size := function(...)`, and `align=True` does not align nested `np.record` fields.

## Probes crowded out all data

The first port made no progress at all with 171 workers, and the old code had collapsed in the same benchmark in several runs. The guess was the CPU time of the loop.
A trace showed the sender thread instead. Statuses waited up to 80 ms in its ring, longer than the probe timeout. Each late answer reset the backoff without
acknowledging the newest probe, and data is held back while the ring is long. The timeout now includes the wait in the ring, and a late answer
raises the estimated host delay. These two were measured only together; no run has collapsed since.

## Credit without a request

A worker with 64 servers divides one pacer among them, so 171 such workers are not an incast of 171. They now get an allowance from the socket buffer and the reader's ring.
Once statuses were in kernels, this saved no measurable CPU time (380 against 350 µs) and 2 of 58 datagrams. It saves time: virtual, 171 x 64 pairs on 1 Gbit/s ports,
a push took 72 instead of 105 ms. The price is 40% and 11% loss in the first two rounds there, instead of 1.7% and 1.4%.
An allowance that adapts to overflow was not built, because bursts of random loss trigger the overflow test.

## Stalled hosts

Delay-based rates fell far below what a stalling network carries. This change adds to those in [congestion-control.md](congestion-control.md):
the target delay itself rises with the RMS jitter. Virtual, round p50 in ms:

| Case | Fixed target | Factor 1.5 | Factor 4 |
|---|---|---|---|
| Broadcast to 171 workers, hosts stalled 30% of the time for 4 ms (ideal 59) | 109 | | 67 |
| Grants to 171 workers, 3 ms host delay | 176 | | 65 |
| The same, 8 ms | 903 | | 276 |
| One of 64 senders between sites, 8 ms host delay | 112 | 59 | 43 |
| Its 75 MB checkpoint copy | 37 s | 15 s | 9 s |
| 21 x 21 flows, 2 MiB queue, 2 ms host delay | 624, 0.2% drops | 356, 0.5% | 271, 11% |

Kept: 4 within a site and 1.5 between sites. Letting a decrease wait for feedback on the previous one changed nothing.
The number of status copies now follows the site's loss rate, because one connection needs several steps to see 300 packets. That was not measured alone.

## Incast

The port to kernels gave 775 Mbit/s and 2.2% loss, against 687 and 1.9% (one run each). A histogram of arrivals showed a dip 40-80 ms into every round, when 512 delayed
acknowledgments of the requests queued ahead of the grants. Those are now spread over 140 ms. The window of grants is cut from what is outstanding rather than from the pool's
size, and grows five times slower, and the loop does not pause while senders wait. Together: 874 Mbit/s and 0.63%.

## Data path

- Summing the stored batches in place, without concatenating and regrouping them, took a shard's work in a microbenchmark from 3.1 to 2.3 µs per datagram.
  With 64 workers it gave 114,000 instead of 71,000 datagrams/s, so those copies of about 100 MB were most of the unexplained drop.
- Reading id gaps as fields of constant size took validation from 0.24 to 0.09 µs per datagram.
- Fewer array operations in `encode_gradient` gained about 13%, relative to a control loop in the same run.
- Failed: reading the next 16 rows ahead, to overlap cache misses in the sum and in Adagrad. Smaller read batches and a receive buffer without a power-of-two stride gained nothing either.

## Many senders behind a short queue: unsolved

`wide-site-link` drops 18-33%. The Python link layer with the same restart of the loss baseline dropped 28-34%, and the kernels without it 16% (one run).
A dump of the controllers shows why: the queue is never short, so 40% loss becomes the baseline, and a delivery rate of 44 MB/s from the first round bounds every cut while the fair share is 6.
Decaying that maximum by 0.6 at each overflow left 14-26% drops and starved senders (virtual rounds of up to 1.8 s), so it was removed.
Ignoring samples between 45% and 80% of the mean delay gave 10% and 17%, but brought back the false cuts in a burst of random loss; from 62% it gained nothing.
Also capping the delivery rate at the sending rate gave 7-12%, with rounds of 0.6-1.4 s.
Not tried: the loss of the reverse direction as the baseline.
