# Congestion control and credit

## Problem

Site links carry on/off bursts that must fill the link at once, in both directions, at 2-20% random loss. Event loops
block for 5-30 ms. A server has up to 512 senders that start together. Overflow is not harmless: it adds to the missing
fraction, whose limit is 12.5%.

Figures marked *virtual* come from `tests/transport/virtual_network.py`, one seed each. The others come from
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
