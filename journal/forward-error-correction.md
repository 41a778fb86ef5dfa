# Parity against retransmission

## Problem

A synchronous step has four hops and waits for the slowest pair on each. Parameters must all arrive, and the slowest of hundreds of
transfers needs two to four rounds of retransmission at 10-20% loss. Gradients are never waited for, so what they lose arrives a step late.

## Retransmission alone, or with parity

`benchmarks.transport.completion` times the slowest transfer of a round. `site-link` is 2 x 2 transfers of 40 chunks over 200 Mbit/s (10 ms without loss), and
`hosts` 21 x 21 transfers of 7 chunks between 400 Mbit/s hosts (5 ms). Cells are **retransmission alone / with parity**, in ms.
*Virtual* is the mean of the same nodes on `tests/link/virtual_network.py`, whose hosts answer in 0.1 ms. *Real* is the median of one run of 100 rounds on
32 vCPUs at a load average of 30-45, so single cells are noisy. Both precede the rate controller with traffic classes.

| Loss | RTT, ms | `site-link`, virtual | real | bytes | `hosts`, virtual | real | bytes |
|---|---|---|---|---|---|---|---|
| 2% | 0.2 | 10.4 / 11.2 | 11.6 / 11.0 | 1.03 / 1.10 | 5.8 / 6.5 | 23 / 19 | 1.09 / 1.31 |
| 2% | 2 | 12.3 / 12.4 | 13.0 / 16.8 | | 8.7 / 7.6 | 23 / 35 | |
| 2% | 5 | 16.1 / 13.5 | 18.1 / 17.3 | | 15.9 / 9.8 | 31 / 21 | |
| 10% | 0.2 | 11.9 / 13.1 | 15.4 / 13.0 | 1.17 / 1.28 | 7.7 / 8.2 | 23 / 22 | 1.34 / 1.67 |
| 10% | 2 | 13.6 / 14.1 | 15.0 / 14.8 | | 10.8 / 9.4 | 25 / 26 | |
| 10% | 5 | 18.6 / 16.4 | 20.6 / 18.0 | | 17.4 / 11.4 | 34 / 33 | |
| 20% | 0.2 | 13.5 / 15.5 | 14.6 / 15.3 | 1.32 / 1.52 | 10.2 / 10.4 | 38 / 24 | 1.62 / 2.13 |
| 20% | 2 | 16.2 / 16.7 | 20.9 / 16.9 | | 15.1 / 11.5 | 57 / 27 | |
| 20% | 5 | 22.6 / 19.3 | 24.8 / 21.9 | | 23.8 / 13.3 | 52 / 30 | |

Bytes are relative to the chunks alone. CPU time differed by at most 26%, in either direction.

The guess was that parity always wins. It loses up to 15% when a repair takes under about 2 ms, because its bytes take longer than the round trips that it saves.
But a repair also waits for two event loops, which in a job are computing. Parity won 14 of the 18 real cases, and its worst case is far better, so it is the default.

## How much parity

- The negative binomial distribution gives the count for a target: 0.2% of repaired transfers incomplete, or 1% of gradient chunks lost.
- Only the last 64 chunks of a repaired transfer are protected, and only those still unacknowledged count. Not measured alone.
- A transfer whose repairs can finish while the pacer serves other peers gets less parity or none. Alone, virtual, at 20% and 0.2 ms, this took `hosts` from 13.5 to 10.4 ms, and at
  5 ms from 14.5 to 13.3. It cost `site-link` up to 0.8 ms (10%, 5 ms), where the other sender's queue makes repairs slower than estimated.
- At 20% loss, three copies lose one marker in 125, and each such loss costs a probe timeout. Critical statuses now get up to 8 copies. Both columns above include this.
- Failed: one copy fewer for acknowledgments that no repair waits for. Rate control needs them: 21 x 21 flows took 316-463 ms per round instead of 286-350 (five seeds).

## The code

Byte shuffles, which fast Reed-Solomon libraries use, cannot be written in Numba, and a binding would need the GIL for each group. Horner's rule over the coefficients' bits
needs only XORs and doublings of 64-bit words, which LLVM vectorizes. With all copying, one parity datagram costs 1.9 µs for groups of 7, 3.4 µs for 40 and 4.8 µs for 64, and a recovered chunk 3-7 µs.
Sending a datagram through the testbed costs 10 µs. Parity is therefore computed per peer, straight into the output; sharing it among peers would save about 1 ms per server
and step of `reference`, and would need a cache.

A property test found that a datagram delayed by more than 8 groups repeated a chunk that had been recovered. The receiver now remembers 64 groups, and drops older chunks unless they are repaired.

## Transfers that are wholly in flight

In `reference`, hot rows and dense differences form one transfer of about 90 chunks, which fits in the link's queue. Its first 26 chunks had no parity, and their
retransmissions waited behind both senders' data, so the rows were complete 5-8 ms after the differences that were sent after them. With the last 192 chunks protected,
both end together. That costs about 7 more datagrams per transfer at 10% loss (calculated).

## When a step waits for every gradient chunk

The guess was that parity sized to deliver whole transfers would then shorten every step. It did not: near the present counts, a parity datagram costs about as much time as it saves.

The variant added parity until the failure probability fell below `datagram_time / (repair_time * peer_count)`. With the copies below, it lowered the gradient chunks that
`reference` retransmits at 10% loss from 0.56% to 0.03%, for 2% more bytes. Its mean step was 137, 135 and 137 ms, against 135, 134 and 134 without
(alternating runs of 12 s on 32 idle vCPUs, both with the [single controller](congestion-control.md#the-second-attempt)). Letting the link also repair critical gradients, instead of the receiver's requests, gave 136, 135 and 138 ms.

Virtual: the slowest transfer of a round in ms, means of one seed, with wake-ups of 1 ms. The 21 x 21 hops have an RTT of 3 ms. "Jump" is the first round at 20% loss after 2%.
Cells are **before / with more parity** (24 rounds); for the jump, **before / with more copies** (30 rounds).

| Hop | No loss | 2% | 10% | Bytes at 10% | Jump |
|---|---|---|---|---|---|
| Gradients, 21 x 21 x 20 chunks, 400 Mbit/s hosts | 21.1 | 25.8 / 24.0 | 27.8 / 27.6 | 1.32 / 1.47 | 54 / 53 |
| Parameters, the same | 21.1 | 23.4 / 23.1 | 26.9 / 27.0 | 1.36 / 1.47 | 53 / 53 |
| Gradients, 21 x 21 x 3 jumbo frames, 2 Gbit/s hosts | 14.4 | 16.7 / 16.5 | 19.0 / 18.1 | 1.71 / 1.91 | 33 / 33 |
| Parameters, the same | 14.4 | 17.0 / 16.0 | 19.5 / 18.8 | 1.71 / 1.84 | 41 / 36 |

- **Kept:** three copies of a critical retransmission and of an acknowledgment that reports a loss. The old rule counted units, so it never repeated a jumbo frame, and it needed a loss estimate above 5%.
  Alone, this also gains up to 1.4 ms at steady loss, for at most 1% more bytes. It was not timed alone on real processes.
- Serving retransmissions before other peers' data gained nothing consistent.
- **A jump costs mostly the rate controller's experiment and further rounds, which more parity at 2% does not prevent.** With the loss response disabled, the four hops took 34, 34, 23 and 23 ms
  instead of 44, 43, 36 and 37 (single controller, more parity and copies, 12 rounds). Not built: leaving that experiment to background traffic, which shares the baseline.
- A background queue of 25 KB instead of 45 gave `reference` 133, 135 and 135 ms instead of 137, 135 and 137, which is within the spread of the runs.
