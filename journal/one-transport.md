# One transport, and its rate control under noise

## Problem

Messages and checkpoints ran on the old link (8,000 lines), and payloads on [the flows](flow-transport.md) (3,000). Two controllers shared each bottleneck, an outage was logged twice,
and a proxy saw only one of the two sockets. Deleting only the link's unused chunks would have kept all three problems. Everything now runs on the flows, in 5,600 lines.

| Decision | Alternative | Reason |
|---|---|---|
| A message is a payload with a negative tag, and Python orders it | Byte streams | No second mechanism for repairs. Small messages no longer share a datagram |
| Control datagrams hold the whole incarnation in header fields that they do not need | A longer header | The largest heartbeat still fits MTU 576 |
| Python authenticates the first datagram of an unknown peer | Keys derived in the kernel | It happens once per peer. First data waits one round trip |
| Payloads of a peer that the exchange does not know yet are acknowledged and held | Not acknowledged | Its probes are answered now, so they would count as loss |
| Messages pass through the arena of payloads | 16 MiB of slots per channel | One channel class |

## The pacer collapsed under noise

The old link's congestion tests, ported to payloads, failed in 22 cases. Virtual, one seed: 21 x 21 over 2.5 Gbit/s at MTU 9000, whose target of 80 KB is 0.26 ms.
Cells are the median transfer as a multiple of the limit, and the share that overflowed. Each row adds to the one above. The first has 12 steps and the others 9.

| Mean host delay, and queue | None | 1 ms, 256 KiB | 1 ms, 4 MiB | 4 ms, 256 KiB | 4 ms, 4 MiB |
|---|---|---|---|---|---|
| The flows as they were | 1.04 | 1.67 / 3% | 1.30 | **17.0** | **12.8** |
| Scale the delay by its recent jumps | 1.09 | 1.25 / 35% | 1.34 | 2.07 / 27% | 1.74 |
| Subtract them instead; a rate grows only while a third of it is used | 1.05 | 2.02 / 19% | 1.14 | 5.16 / 26% | 1.56 |
| Move toward the senders' mean rate | 1.04 | 1.20 / 25% | 1.12 | 1.51 / 23% | 1.63 |
| Count only jumps that no queue explains; start by the minimum delay | 1.05 | 1.39 / 59% | 1.13 | 1.68 / 32% | 1.56 |
| After an overflow that noise hides, cut by 15% and grow by 0.2% per round | 1.05 | 1.16 / 7% | 1.14 | 1.52 / 18% | 1.51 |
| Ignore jumps below 1 ms, and a smaller minimum target | 1.04 | 1.19 / 7% | 1.19 | 1.51 / 14% | 1.47 |
| A single long delay does not end the start of a small rate (final) | 1.04 | 1.19 / 7% | 1.17 | 1.46 / 15% | 1.39 |

Without a delay signal, rates ranged from 8 to 190 MB/s, and the slowest ended the step. A sender has only 170 packets per step, so loss equalizes them too slowly.
One header byte for the rate, and its mean in acknowledgments, fixed that. A noise allowance weighted by the inverse square root of the rate became unnecessary.

Ignoring small jumps has a cost: a lone sender with 1 ms of noise went from 1.28 to 1.88, against 1.61 at first. A threshold that grows with the number of senders is untried.
Real processes in `reference` take 106-108 ms instead of 100-105, in runs that did not alternate.

Wrong guesses:

- Every difference between consecutive delays was taken for noise. A real queue that a start-up had built then hid itself, and 10% overflowed at 200 Mbit/s.
- The overflow of 59% was expected to come from the start. It lasted because it was learned as random loss, and because one sender that did so raised the mean of all.
- A collapse of MTU probes at 4 Mbit/s looked like too many fillers. Only the newest probe was timed, so the round trip stayed at 1 ms behind a queue of 65 ms. Timing one probe at a time changed nothing either.

## Slow links

At 0.2 Mbit/s a sender kept 5 MB in flight, since its window followed its rate and the inflated round trip. Now a window starts at 32 KB and triples per round trip,
a delay above 30 ms limits the rate to twice the highest delivered one, and the target is at most 40 ms plus 10 KB.

## Bulk data

With the lowest priority alone, 11 replicas slowed a transfer from 1.04 to 1.32: a sender that has finished its step competes with the others, and its rate grows while they are idle.
A target low enough to yield at 2.5 Gbit/s is below the noise. So bulk data has its own queue and rate, and pauses while its own process sends payloads: 1.07, at 15 MB/s per replica.

## A short queue: overflow or starvation

After an overflow, a sender keeps a low target. A third of the queue instead of half, with a minimum of 16 KB instead of 24, raised TCP's share from 32% to 39%.
But among 21 senders, those that saw no overflow starve one that did, for up to 100 steps.

| Virtual | Bursts of 12 ms at 10% loss | Overflow of a 64 KiB queue | Of jumbo frames at 1 Gbit/s |
|---|---|---|---|
| The limit lasts | 19 ms | Below 3% | 3% |
| It is at least 4 KB per sender | Below 15 ms | 12% | 13% |
| 2 KB | 18 ms | 4% | 3% |
| A sender below the mean rate lifts it | 15 ms | 9% | 12% |
| The same after 1 s | 18-25 ms | Below 3% | 5% |
| After 0.5 s (chosen) | 19 ms | Below 3% | 8% |

These results vary much with unrelated changes of timing. None meets the old link's figures for both, which is a known issue. The old link pooled losses over a site's senders; a flag beside the rate code could do that, and is untried.

## Connections that never saw an empty queue

The table above blamed the limit after an overflow. For jumbo frames that was wrong. A connection's base delay is its shortest sample, and each of 441 connections had only a few samples per step, all
behind the standing queue. Their bases were too long by a median of 0.56 ms and a 90th percentile of 1.86 ms, in a queue of 2.1 ms. Setting the true bases by hand took the overflow from 8.4% to 0.2%.

Virtual, seed 0, 256 KiB. Cells are the median round in ms and the overflow. Each row adds to the one above.

| Change | 21 senders, MTU 1500, 10% loss | 21 senders, jumbo, 1 Gbit/s | The same, 2.5 Gbit/s | 512 senders, jumbo |
|---|---|---|---|---|
| Before | 19.3 | 233 / 8.4% | 13.4 / 5.6% | 288 / 19% |
| A probe 15-90 ms after a burst measures the base | 15.3 (other seeds 18-25) | 231 / 0.8% | 12.3 / 1.1% | 300 / 15% |
| Behind a long queue, a packet larger than the sender's share is followed by a pause | Not run alone | Not run alone | Not run alone | 245-264 / 8-11% |
| 0.1 ms instead of 0.2 is added to the target for noise | 24.6 | 230 / 0.2% | 11.9 / 0.3% | |
| The limit after an overflow follows the peak delay, not the mean, and is suspended while a sender lags (final) | 15.3 | 230 / 0.7% | 12.2 / 0.1% | 259 / 11% |
| The old link's limits | 14.9 | 282 / 2% | 13.4 / 0.5% | 248 / 1% |

The prediction of a packet's delay includes its own duration at the sender's rate, 50 ms among 512 senders. Each acknowledgment therefore released the next packet, whatever the queue: the rates added up to half of what was sent.

What failed:

- Leaving that duration out of the prediction altogether. Rates then rise only once per 180 ms, and 512 senders took 510 ms.
- A random length of the pause (14% overflow), a lower gain for senders with few samples (9-10%), and a faster pull to the mean rate (9-11%; a gain of 0.3 also slowed the first step of two senders).
- Discounting the delay of every lagging sender, not only of those with a limit: 3.5-5% overflow with jumbo frames.

Without any limit after an overflow, the first column still takes 15.3-16.0 ms, so the limit no longer explains it. The 512 senders overflow mostly in a burst's first 10 ms. The old link scheduled them with grants, which this one lacks.

## A lost tail, and probes in a full buffer

On a clean path of 20 ms, a chunk that was lost three times in a row took a timeout and a round trip each time. A probe now follows the data on paths of over 5 ms, and the repair of a connection's last packet gets the parity for 25% loss: under 40 ms, as with the old link.

Four senders overflowed the stock buffer of a receiver that blocked for 100 ms, in about 45 of 150 runs under load. Each sent 38 to 160 probes, which Linux charges 832 bytes each, and Linux keeps charging a quarter of the buffer for datagrams that were read.
Copies of probes now count against the budget, which is 3/8 of the buffer instead of half. Senders that start later than the others can still exceed it for one round trip.
