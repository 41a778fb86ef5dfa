# The transport of the bucket exchange

## Problem

The link returns to Python per transfer and burst of chunks, sizes its credit by a socket buffer, and has six rate controllers.
The bucket exchange sends about 500 payloads per step and process, and a step ends with the last of them. The flows carry whole payloads instead.
They have since [replaced the link](one-transport.md), which also changed their rate control. `docs/wire-protocol.md` has the format, and `docs/transport-benchmarks.md` the current figures and the scenarios.

Figures marked *virtual* come from `tests/link/rule_network.py`, one seed each. The others come from `benchmarks.transport` on 4 cores of a
shared machine with a load average of 25-60, so only large differences count. "1.04 / 2%" is a step's time as a multiple of the link's limit, and the share of
datagrams that a full queue dropped. "21 x 21" is 50 KB per pair over 2.5 Gbit/s, and "noise" is a random host delay with a mean of 1 ms.

## Structure

- **Records refer to each other by address**, so a kernel takes one integer. Python costs 1.0 µs per payload sent, 2.0 µs per payload delivered, and 4.4 µs per
  idle loop iteration. Numba fails to type some assignment expressions (`:=`), so the kernels have none. They compile in 50 s on one core.
- **One port.** A second socket joins the link's port, and a BPF program steers by one header bit. Its TTL differs, because GRO would otherwise merge the two protocols.
- **A slot and one phase bit** identify a payload, and packet numbers order the payloads of a slot. With the tag, the header has 24 bytes.
- **Parity waits in the space of an absent chunk**, so a receiver allocates only the payload.
- Abandoning a payload was built, and deleted once the exchange carried late chunks into a later step.

## Rate: a window failed

The first controller was a window per site link that regulated the one-way queueing delay to 3 ms.

| Virtual | Window | Pacer, 1 ms added to its target | Pacer, final |
|---|---|---|---|
| `reference` | 1.21 / 1.6% | 1.04 / 0% | 1.04 / 0% |
| The same without loss | 1.18 / 7.4% | 1.02 / 0% | 1.01 / 0% |
| The same with a 64 KiB queue | 1.30 / 45% | 1.09 / 2.3% | 1.04 / 0.4% |
| `many-senders` | 1.26 / 22% | 1.23 / 0.4% | 1.05 / 0% |
| `incast` | 1.03 / 6.4% | 1.22 / 0.1% | 1.02 / 2.5% |
| 21 x 21 | 1.83 / 72% | 1.37 / 30% | 1.11 / 1.8% |
| 50% random loss | 3.07 / 0% | 1.09 / 0% | 1.12 / 0% |
| Real processes, `reference`, ms | 114 | 102 | 100-105 |

Both directions of a link share one round trip. With windows, the direction with the larger one takes the whole queue and the other idles.
The pacer predicts when its last packet leaves the queue, corrects that with each one-way delay, and corrects its rate once per round trip.
It keeps sending while a receiver runs Python, so late acknowledgments cost nothing. A window remains only as a bound for a slow or silent receiver.

The target is 80 KB in the queue, divided among the senders. A target in bytes pushes their rates together; one in milliseconds does not, and exceeds a 256 KiB
queue at 2.5 Gbit/s. 120 KB gained nothing when handlers blocked the senders (real: 120-122 ms against 118-123), and 21 x 21 rose to 1.20 / 3.7%.

## Overflow or random loss

| Option, virtual | `many-senders` | 21 x 21 | Both with noise |
|---|---|---|---|
| Compare the loss behind long and short queues; no allowance for noise | 1.11 / 0% | 1.14 / 0% | 1.39 / 0%; 2.63 / 0% |
| The same, allowing 1.5 times the jitter | 1.10 / 0% | 1.62 / 15% | 1.78 / 13%; 1.55 / 48% |
| Shorten the queue when loss exceeds a baseline, which starts at 0 | 1.23 / 0% | 1.13 / 1% | 2.76 / 0%; 1.68 / 3% |
| The same, regulating each round's minimum delay | 1.14 / 0% | 1.48 / 61% | 1.70 / 23%; 1.67 / 72% |
| A baseline that starts high and falls, and an accelerating recovery (chosen) | 1.05 / 0% | 1.11 / 1.8% | 1.41 / 1.9%; 1.57 / 6.8% |

Noise hides the correlation of loss with delay, so the chosen test uses none. Wrong guesses:

- Slow steps without drops looked like a low gain. They were single senders whose target had been cut, and which the others then starved.
- A fixed alarm at 10 excess losses fired often at 10% random loss: `reference` took 1.08. The threshold now grows with the baseline.
- A start-up overflow was learned as 38% random loss, and lasted four steps. The baseline now rises only while the queue is short.
- A sender that its receiver's budget limited still counted as paced, and its rate grew without bound. A rate now grows only while it is used.

## TCP

One CUBIC flow shares 200 Mbit/s with a training job. Cells are the share of their speed alone that the job and TCP keep.

| Each row adds to the one above | 2,500 KiB queue | 64 KiB queue |
|---|---|---|
| Delay does not lower the rate below 60% of the highest delivery rate | 65%, 36% | 91%, 23% |
| After an overflow, aim at half of the queue that overflowed | 66%, 34% | 75%, 34% |
| 50% instead of 60% | 58%, 44% | 75%, 36% |
| The socket's thread | 67%, 34% | 76%, 31% |
| 45% (chosen; two runs, with the second experiment below) | 43-50%, 51-57% | 70-71%, **31%** |

The aim of 35% for TCP is missed behind the 64 KiB queue. A floor of 35% and a third of the overflowed queue gave TCP 32-33%, and doubled the virtual steps with noise.
Keeping the reduced target after concluding that a loss below 8% is random changed nothing, and was removed.

Without that floor on the rate, a step of the `tcp` scenario took 1,286 ms instead of 208. A job that starts behind a queue that TCP already fills never measures the link,
and gets less; that was not measured.

## Parity

A group of 64 chunks gets parity until its chance of needing another round trip is below 1%, counting only unacknowledged symbols. Parity is queued 8 priorities below
its payload, so on a busy link acknowledgments and repairs replace it before it is sent. Real processes at 10% loss, medians of three runs of 20 steps:

| Scenario | Limit, ms | Repairs alone | With parity | Bytes on the wire per payload byte |
|---|---|---|---|---|
| `one-payload` | 1.9 | 6.0, 7.1, 8.9 | 2.4, 2.4, 2.4 | 1.18-1.21; 1.35-1.42 |
| `short-burst` | 11.4 | 18, 23, 32 | 16, 18, 18 | 1.20-1.21; 1.43-1.45 |
| `reference` | 95 | 110, 116, 145 | 100, 102, 105 | 1.19-1.20; 1.22-1.23 |

## A thread for the socket

The first version had one thread. In the `reference` job, system calls then took 48% of a server's 219 ms of CPU time per step, and its links idled whenever it computed.
A server or relay with three CPUs now runs the whole kernel on a second thread. One mutex guards the records, and is released during system calls. Under fault rules, whose
state the link's kernel shares, it stays on the event loop's thread.

| Real processes, alternating, on cores that a test suite also used; medians in ms | One thread | Two |
|---|---|---|
| `reference` with 4 ms of computation per 125 KB | 165, 208, 258 | 126, 126, 131 |
| `reference` | 116 | 108 |
| `one-payload` | 2.9 | 2.4 |
| **Worse:** `unlimited`; its CPU time | 42; 43 | 45; 53 |

On an idle machine, two threads take 100-101 ms for `reference` and 115-117 ms for `wide-link`. Unless stated, the other figures here and in the docs are those of one thread.

## What the link no longer sees

- It could not detect a path that drops GSO packets, and kept such a job from stepping even after flows had fallen back to single datagrams (1,276 MB dropped).
  Enabling its GSO only while that of the flows works dropped 295 MB; disabling it only in processes with flows lost the coordinator. Without GSO in any process, 2 MB.
- Flows ask it to probe a path that keeps losing its largest packets. They adopt the result at once, because the job changes its MTU only after further steps.

## What stands in the way

- **A sender's Python, without the thread.** With 2 ms of computation per payload, virtual `reference` takes 1.19. Running the kernel between handlers every 0.5 or 2 ms gained nothing
  (real: 115-119 ms, as without).
- **The emulated network's CPU time.** In `wide-link`, 54% of the samples are in the softirqs of veth, nftables and tbf, which the kernel charges to the sender.
  The cipher has 5%, and the kernels 3%.
- **Noise on a lone sender.** With noise on every quantum, one sender takes 2.4 times the limit of a 2.5 Gbit/s link with a 256 KiB queue.
- **Very short queues.** 85 senders of jumbo frames overflow a 10 Gbit/s port by starting together: 1.18 / 50% (virtual, where delays have a resolution of 0.25 ms
  and the queue holds 0.2 ms). At 1 Gbit/s, real processes took 1.21 / 8%.
- **Long paths adapt per round trip.** One of three runs of `long-path` took 246 ms instead of 192.

## Noisy hosts and checkpoints

These are from the virtual clock of `tests/link/virtual_network.py`, one seed each. 21 senders share 2.5 Gbit/s to 21 receivers, with MTU 9000, 3 ms and 2% loss.
A transfer needs 105 ms of the link, and all transfers use 37% of it. Cells are the median transfer as a multiple of that time.

| Hosts | 256 KiB queue | Its drops | 4 MiB queue |
|---|---|---|---|
| Quiet | 1.04 | 0% | |
| Delay packets by a mean of 1 ms | 1.21 | 6% | 1.15 |
| By 4 ms | 1.42 | 8% | 1.36 |
| Each stops for 100 ms every 4 s | 1.70 | 7% | 2.06 |
| Quiet; 11 senders also copy a checkpoint, each at 11 MB/s or more | 1.08 | 0% | |
