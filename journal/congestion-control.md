# Congestion control and credit

## Problem

Site links carry on/off bursts that must fill the link at once, in both directions, at 2-20% random loss. Event loops
block for 5-30 ms. A server has up to 512 senders that start together. Overflow is not harmless: it adds to the missing
fraction, whose limit is 12.5%.

Figures marked *virtual* come from `tests/link/virtual_network.py`, one seed each. The others come from
`benchmarks.transport.scenarios` on a machine with a load average of 28-180, so only large differences count.

## Rate, not window

A congestion window was not built. It stops while the receiver's loop is blocked, and with two-way traffic the reverse queue
inflates the RTT, so a lone sender would get half of an idle link. The rate is instead `base * (target + horizon) / (delay + horizon)`, from
one-way delay. The datagram carries its send time, stamped in the kernel that calls `sendmmsg`, because Python's `now` can be milliseconds old.

| Step (virtual, 200 Mbit/s, 2 x 2 flows; ideal 64 ms) | Round | Queue drops |
|---|---|---|
| Minimum of two samples, doubled rate after idle | 66 ms | 1.2% |
| Same with a 20 ms block per process and round | 90 ms | 3.1% |
| Raw samples, derivative term, base rate when feedback is stale | 66 ms | 0.0% |
| Same with blocks | 83 ms | 0.04% |
| Same with blocks, without the derivative term | 81 ms | 0.7% |

What remains with blocks is an idle link: a blocked sender sends nothing. A thread that sends on a schedule was rejected, because an
acknowledgment would overtake scheduled chunks with lower packet numbers and look like loss. A sender that wakes late makes up 3 ms instead.

## Short buffers

256 KiB is 0.8 ms at 2.5 Gbit/s, less than the target, so delay alone never backs off. Overflow is told from random loss by a two-proportion test between
packets that saw a long queue and a short one. Virtual, 21 x 21 flows, ideal 128 ms:

| Reaction to overflow | Round | Drops, second half |
|---|---|---|
| Lower the target delay | 231 ms | 10.2% |
| Rate ceiling, cut multiplicatively | 215 ms | 1.2% |
| Ceiling from the delivery rate, regulated by the delay at overflow, with a fairness term | 171 ms | 0.5% |

Wrong guesses on the way:

- Multiplicative cuts compounded on stale loss reports: one start-up overflow took a receiver from 47 to 0.4 MB/s for good.
  Reports about packets sent before the last cut are now ignored, and the delivery rate bounds a cut.
- Senders with a ceiling aimed at a shorter queue than those without, and starved (5 against 25 MB/s).
- Reordering looked like overflow. The test's margin now grows with the share of late packets.
- On real processes, feedback that was 100 ms old raised the rate to 900 MB/s on a 125 MB/s port. An increase now waits for feedback on the previous one.
- Sparse row replies counted as limited by the pacer and raised the rate until the next broadcast lost 14% (virtual). A rate now grows only while half of it is used: 0%.
- Compressed acknowledgments inflated the delivery rate that bounds a cut. At 1 Gbit/s (virtual), cutting by the excess loss lowered drops from 6.9% to 0.4%;
  without a floor it starved senders (1.6 s per round). On real processes of a loaded machine, drops fell only from 20-41% to 10-19%. This is unsolved.

## Host noise

With hosts stalled in 45% of 4 ms slots (virtual), a target of twice the jitter shortened the wide link's round from 265 to 177 ms
but raised drops from 2% to 14%. Kept: a fixed target, and a horizon of twice the jitter (p99 743 to 263 ms, drops unchanged).

## Rate collapse on noisy hosts

At full size, a checkpoint took 34 s on an idle lossless network and 87 s under loss, and none finished during training: a few of the 64 copies crawled.
The first guess was the share that bulk data gets; raising it changed nothing. Stalls of the virtual hosts did not reproduce it either, because they leave
the minimum delay at zero. Dumping every controller on 18 real machines did: senders on a host whose tunnel added 2-3 ms ran at a third of the others' rate.
A delay above the target that the sender did not cause lowers its rate until only its share of 80 KB is in flight, and with 64 senders that is one datagram.

Virtual, one of 64 senders, 75 MB of bulk data beside 0.45 MB per step, one seed. "Burst" is 2% loss with 3 s at 20%. Each row adds to the one above.

| Change | 3 ms host delay: copy | 8 ms: round p50 | Burst, 1 ms, 200 peers: round p99 | 21 x 21 flows, 2 MiB queue: round p50 |
|---|---|---|---|---|
| Before | over 40 s | 4,966 ms | 1,038 ms | 616 ms |
| Tolerate four times the jitter, up to 96 KB in flight | 11 s | 101 ms | 1,602 ms | 616 ms |
| Restart the loss baseline when it jumps; bulk data also ignores that noise | 10 s | 109 ms | 88 ms | 616 ms |
| A reduction expires once its queue must have drained | 9 s | 96 ms | 53 ms | 290 ms |

The burst looked like a series of overflows, because the baseline remembered 2,000 packets at 2% while the other counter restarted after each cut.
Restarting the baseline at every cut also fixed it, but raised drops in a short queue from 1.9% to 4.7%. Expiring reductions costs the 2 MiB queue
1.3% drops in rounds 4 to 6, where it had none. Requesting feedback whenever it is stale removed those, but slowed the 2 x 2 link beside bulk data, and was dropped.

The cost falls on many noisy senders behind a queue shorter than the noise (1 Gbit/s, 256 KiB, 2 ms host delay), where delay says nothing. They used to stall by
accident: 814 ms per round with 2% drops. They then ran at 247 ms with 29% drops. Scaling the 96 KB by the loss rate did little (24%). Lowering the ceiling's target by
the loss that noise may hide gave 289 ms and 13%. That is still poor; `transport.site_rate_mbit` avoids it.

## Incast

The first version collapsed at 171 senders: 24-72% socket overflow and 2-3 s per round. Answering a status costs tens of microseconds of
Python, senders probed a busy receiver every few milliseconds, and the loss made them send three copies. Receivers now report their host delay,
bounded by their number of peers, and delay acknowledgments that nothing waits for. Socket overflow fell to 0.

Paced grants were not enough either: senders that were descheduled used their grants together, and the port dropped 11%. A window on outstanding grants that
shrinks on overflow brought that to 1.2% at the same round time.

## Delay outliers and bursts of loss

The delayed duplicate of a lost datagram passes the replay window. With duplicates 3 s late, the RTT estimate reached 1.5 s on loopback and the
`demo` job's p99 step took 3.5 s. Sampling only the newest packet and skipping outliers gave 165 ms.

With 10% loss in bursts of 20 datagrams, single probes took seconds to outlast a burst (p99 2.9 s). Doubling the copies gave 249 ms. The number of copies is
bounded by the number of peers, so a process with hundreds of peers is still slow to outlast a burst that is counted in datagrams instead of time.

## Finding a shared link's rate

The sections above describe the first controller. It dropped 23% on `wide-site-link`, for two reasons that no tuning addressed. A sender that rotates among
21 receivers revisits each after 21 ms, and a receiver sent no feedback on the first quantum after 10 ms of silence, so there was none until the round
ended. And the target delay of 2.2 ms exceeded the 2.1 ms that the queue holds. The controller was rewritten:

- Between sites, every quantum gets feedback.
- The target is a number of queued bytes, divided among the expected senders, so it fits a given buffer at any rate. One allowance for host noise replaces the
  two (mean and RMS jitter). It is at most half of the peak delay, so it cannot fill the buffer.
- The base rate adapts with every sample, weighted by the sending time that the sample covers. Intervals, the delivery rate and the tests for a rate in use are gone.
- Only the start of a burst sets the next burst's rate. Critical, background and bulk traffic each have one.
- Overflow is told from random loss by an experiment instead of by its correlation with delay.

Virtual, one seed, after the first round. Noise is 2 ms of host delay.

| Case | Ideal, ms | Before: p50, drops | After |
|---|---|---|---|
| 21 x 21 flows, 1 Gbit/s, 256 KiB (drops in the first round) | 240 | 272, 1.9% (38%) | 251, 0.0% (6.5%) |
| The same at 10% loss, with 1 ms wake-ups | 240 | 610, 0.4% | 255, 0.0% |
| 64 KiB queue, last third of the rounds | 240 | 341, 29% | 268, 2.2% |
| 256 KiB and noise, last third | 240 | 284, 21% | 349, 2.0% |
| 2 MiB and noise | 240 | 382, 0.0% | 275, 0.0% |
| Critical burst of 21 senders, 2.5 Gbit/s, 10% loss | 10.7 | 14.4, 1.2% | 11.7, 0.0% |
| The same with noise | 10.7 | 33, 13% | 28, 3.3% |
| Critical burst of one of two senders, 200 Mbit/s | 2.3 | 4.8 | 2.6 |
| 600 KB per 400 Mbit/s port | 12.7 | 22, 3.3% | 15, 0.3% |
| Bulk data with 8 ms of host delay | | 3.6 MB/s | 10.5 MB/s |
| **Worse:** 2 x 2 flows, every process blocked for 20 ms per round | 64 | 80, 0.0% | 85, 1.4% |
| **Worse:** grants to 171 senders with 3 ms of host delay, first 20 rounds | 41 | 84 | 107 |

In the rows with 21 senders, "before" waits for the last end marker, and "after" for 99% of them.

What failed, on the 21 x 21 link unless stated:

- **Delay alone** is best on quiet hosts (244 ms, 0.05%), but drops 55% with a 64 KiB queue, and 24% on a noisy port.
- **Each sender's own loss.** One of 21 senders cannot change the loss, so its experiment always says "random": baselines rose to 60%. With counts that receivers
  pool over all senders, they cut together.
- **Cutting a sender's own rate** compounded on slow senders (rounds of 2 s). A cut now starts from the mean share if that is higher: 536 to 304 ms with noise.
- **Raising the ceiling of slow senders, or on any short delay,** defeated the experiments: 38-57% drops with noise. Only a queue that stays short raises it.
- **Concluding "random" at 75% of the rate** left 42-50% drops with noise, because loss is reported a rotation late. At 55% it is 1-6%.
- **A ceiling on the rate instead of the base rate** made the first 2 x 2 round at 20% random loss take 122 ms instead of 83.
- **A binomial test** took bursts of 20 lost datagrams for overflow, and the next clean epoch for its cure: background traffic took 263 ms instead of 81.
  With the observed deviation between epochs it takes about 100-130 ms.
- A derivative term, a steeper back-off for bulk data and a minimum filter on the delay gained nothing.

An experiment costs time when random loss jumps: at the start of a 20% burst, the slowest background transfer took 65 ms instead of 42.

The rewrite at first never slowed down on a 2 Mbit/s link. Credit stopped the sender, the pause counted as the end of a burst, and all feedback was then
ignored as older than the new burst. A delay above 60 ms and twice the target now lowers the rate whatever limits the sender.

## Three kinds of starvation, found at full size

Each now has a test on the virtual clock that fails without its fix.

- **A checkpoint stalled steps for up to 3 s.** Bulk data got its 15% by a timer. On a connection that was
  limited by credit, the timer had always expired when credit arrived, so bulk data took all of it and cold
  gradients none. The share is now counted in bytes.
- **One replica of 65 took 136 s instead of 5.** Its rate fell in a sawtooth, as it does when two clocks
  drift faster than the base delay may follow. One of 22 bulk senders keeps only 450 bytes in the queue, so
  a false delay of 2 ms means 0.2 MB/s. A one-way delay that clearly exceeds the rise of the RTT is now
  replaced by it. Always taking the lower of the two raised the drops with a 64 KiB queue to 4.3%. Replacing it at any
  rate made `wide-site-link` drop 2.6% instead of 1.2%, and 6-8% under load, so it applies only below 4 MB/s.
- **A route that becomes up to 2 ms longer** had the same effect for 40 s. Below 4 MB/s, the target delay now
  rises as the rate falls. From 8 MB/s, the 64 KiB queue dropped 7.2%.

## Bursts that end before their feedback

A trace of every transfer in `reference` showed base rates of 130-340 MB/s on its 25 MB/s links. One cold message lost 74 of 193 chunks after parity, and
a critical one 39 of 63. Requests for them took 15 ms of most steps, which is why parity seemed to gain nothing. The synthetic scenarios had hidden this:
their bursts are regular, and either shorter than the unpaced 100 KB or long enough for feedback. There were two causes.

- A sample's weight is the sending time that it covers. At ten times the capacity, that is too short to matter, and 55% of such a rate still overflows, so the loss counted as random.
- Two senders' bursts change the delay as abruptly as host noise does. The target was therefore always half of the peak delay, and since feedback takes as long as the queue, the peak was over twice the target.

Virtual: 2 x 2 flows with that job's transfer sizes, random offsets and blocked loops, 10% loss, one seed. Real: one traced run of 10 s each on idle machines. Each row adds to the one above.

| Change | Virtual: queue drops | Cold chunks missing | Real: gradient chunks retransmitted | Last gradient at its shard |
|---|---|---|---|---|
| Before | 5.7% | 15% | 3.5% | 33 ms after the last push in half of the steps, else 22 |
| Limit a sender that has queued 50 KB to its highest delivery rate | 0.5% | 2.3% | 1.5-2.0% | 22 ms |
| Shrink the noise allowance where long delays come with more loss | 0.2% | 1.2% | 0.1% | 19 ms |

The last real figures also contain int6 cold gradients. The remaining overflow mattered because missing cold chunks join the next critical message: 25-45 chunks beside its own 65.

- The delivery rate first allowed 1 ms for a shaper's token bucket. That held a 2 Gbit/s link's senders at 106 MB/s each, and a critical burst took 1.5 ms instead of 0.9. Allowing 32 KB gives 1.1 ms.
- A limit of 1.25 times the delivery rate dropped 1.3% instead of 0.2%, and saved 0.5 ms. No noise allowance at all dropped nothing, but with 1 ms of host delay background transfers took 35 ms instead of 28.
- With the lower target, the link idled whenever the node computed: virtual background traffic took 50.5 ms. A queue of 45 KB instead of 33, and letting background bursts run ahead of the pacer as critical ones do, gave 46 ms. The second alone gains 2 ms.
- Applying the limit at any delay left a 2 Mbit/s link with a 64 KiB queue up to half idle in its first 2 s. It now applies below 30 ms.
- Sending up to 8 retransmitted chunks twice, instead of 3, gained nothing.
- Not built: a thread that runs the whole link while the node computes. Servers spend about 40% of a step in Python, in about 65 pieces.

**Both limits then caused a collapse on noisy hosts**, which only an 8-minute cluster run showed: two of the seven remote servers that were inspected were paced for
half of the time, and checkpoints took 27-39 s instead of 9. The tests had lasted seconds. Under random loss the allowance drifts, and once the target is below the hosts' own delay,
the rate falls until the sender's 3 KB share of the queue covers that delay. Host delay also lowers the delivery rate. Virtual: one of 16 senders on a 50 MB/s path, with 10% loss and
reordering; its background rate in MB/s after 300 steps, one or two seeds.

| Mean host delay | 1 ms | 3 ms | 8 ms |
|---|---|---|---|
| Both limits at any rate | 35, 2.1 | 1.0, 1.3 | |
| The allowance covers at least 50 KB | 21, 31 | 13, 13 | 3.1 |
| Instead, both limits only above 15 MB/s (chosen) | 15, 28 | 15, 19 | 16 |

They also no longer apply within a site. The cluster run was not repeated.
That floor made checkpoint copies on a 20 Mbit/s link cause a deadline miss (worst step of 20 seeds: 319 ms, against 269), so it does not apply to delivery rates below a quarter of it. The table is unchanged by that.

When loss jumps from 2% to 20%, the experiment above still costs background traffic about 12 ms in each of the next two or three steps (virtual, eight seeds).

## One controller in place of six: not adopted

The attempt kept the PI control of the delay, and folded the loss response into it. It deleted the delivery rate, the noise limit, the state of the
grant window and the per-sample fairness term. In their place, a byte budget capped the allowance for jitter between sites at
`10 KB * senders / (rate - 8 MB/s)`; overflow cut that budget, and lossless epochs raised it.

Virtual, means of three seeds. It also passed 300 simulator seeds.

| Case | Six controllers | One |
|---|---|---|
| 21 x 21 flows, 64 KiB queue: round, drops | 269 ms, 4.5% | 269 ms, 1.3% |
| The same with 256 KiB and 2 ms of host delay | 323 ms, 2.5% | 293 ms, 2.2% |
| One of 16 senders, 10-20% loss, 1 and 3 ms of host delay | 24 and 16 MB/s | 53 and 40 MB/s |
| The same with 8 ms | 13 MB/s; **one seed did not keep up with 3.3 MB/s** | 18 MB/s |
| **Worse:** one of 2 senders, 3 and 8 ms | 15.5 and 10.3 MB/s | 14.3 and 9.1 MB/s |
| **Worse:** the route becomes 20 ms longer | 186 Mbit/s | 155 Mbit/s |
| **Worse:** grants to 171 senders with 3 ms of host delay | 84 ms | 97 ms |
| **Worse:** `ltps doctor` on 2 Mbit/s with a 64 KiB queue (one seed) | over 70% of the rate | 64% |

Real processes on 32 otherwise idle vCPUs, three alternating runs:

| Case | Six controllers | One |
|---|---|---|
| `wide-site-link`: drops | 3.5, 1.0, 0.9% | 0.6, 0.7, 0.8% |
| **Worse:** `incast` | 943, 936, 951 Mbit/s; up to 0.1% lost | 889, 942, 933 Mbit/s; 0.7-1.0% lost |
| **Worse:** `reference` at 10% loss, mean of 120 steps | 127, 128, 128 ms | 133, 125, 134 ms |
| `reference` with bursts | 127, 127, 122 ms | 135, 126, 129 ms |

The virtual network showed neither real regression. The cause of the incast's loss is unknown: it occurred with a window on grants that always
applied (869-905 Mbit/s) and with one that applied only after an overflow. What else was learned:

- **Loss acting only on the byte budget** (as in FAST TCP) dropped 24-31%. With a short queue, the base delay includes the queue, so the delay never lowers the rate.
- **Cutting both the rate and the budget, without a ceiling,** overshot under noise: 852 ms per round.
- **Concluding "random loss" at a fixed 55% of the rate** lets some senders take a start-up overflow as their baseline. They then starve the others (20-40% drops).
  Requiring a cut to `0.8 * delivery_ratio ** 2` fixed that: 15% drops became 1.4%. It is worth trying in the present controller.
- **Shrinking the allowance for jitter after overflow, at any rate, collapses it:** 0.1 MB/s with 8 ms of host delay. Limiting the shrinking to rates above 4 MB/s
  gave 11-17 MB/s. The present controller's `queue_fraction` has no such limit, which probably explains its slow seed above.
- Without any cap on the allowance, irregular bursts of two senders dropped 1.5%. A cap that began at 15 MB/s dropped 0.2%, and doubled the retransmissions of `reference`.
- Weighting a sample by the growth of the delay gained nothing beside the cap.

Either design drops 23% when 100 senders of jumbo frames converge on one 1 Gbit/s port (virtual): they still have allowances, so their grants are not paced.

### The second attempt

It also weighted a sample by the growth of the delay. It was 189 lines shorter than the six controllers and passed every test of the link. Real processes on 32 otherwise idle vCPUs, alternating runs;
the last three rows include [more parity and copies](forward-error-correction.md#when-a-step-waits-for-every-gradient-chunk):

| Case | Six controllers | One |
|---|---|---|
| `reference` at 10% loss, mean step of 12 s | 133, 134, 136; 145, 133, 139 ms | 131, 130, 129; 135, 134, 134 ms |
| `reference` with bursts | 129, 133, 130 ms | 127, 127, 130 ms |
| `wide-site-link`: drops; round p99 | 0.9, 1.1, 1.1%; 275-290 ms | 0.7, 0.6, 0.8%; 261-268 ms |
| **Worse:** `incast` | 938, 965, 945 Mbit/s; up to 0.1% lost | 912, 901, 889 Mbit/s; 0.7-0.9% lost |

Only the incast keeps it from being adopted. The next thing to try is this controller with the present window on grants. That needs an idle machine:
on 16 shared vCPUs, the 512 senders reached 50-210 Mbit/s with every variant.
