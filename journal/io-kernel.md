# One kernel for the event loop's I/O

## Problem

Every acknowledgment and every quantum of the pacer ran an iteration of the Python loop, which on a worker takes the GIL from the script.
Fault rules ran in NumPy after encryption, so servers turned their I/O threads off under them, and most loss tests skipped the production path.

## Decision

`io_kernel.run_link` waits, receives, runs the link and sends until the node has work. Fault rules are decided per datagram in the same kernel, before the send ring. Three details keep them equivalent to faults on the wire:
a delayed datagram's send time is moved back, so the delay is visible to rate control; a corrupt bit is flipped after encryption; and duplicates get one fixed send time, because different headers under one nonce would break AEGIS.

CPU ms per round of `benchmarks.transport.completion site-link --loss-percent 0`; three simultaneous pairs of runs at a load average of 35.
"After" also contains the stall watchdog, about a tenth of its time.

| | Sender, before | after | Receiver, before | after |
|---|---|---|---|---|
| No rules | 4.4 (4.2-5.1) | 4.1 (4.0-4.9) | 3.3 (3.1-3.8) | 3.1 (3.1-3.7) |
| A delay rule | 6.6 (6.5-6.6) | 4.5 (4.2-5.0) | 4.8 (4.7-4.8) | 3.6 (3.3-3.8) |

The guess that the interpreter dominated was wrong. On this virtual machine a wake-up costs over 100 µs whatever it runs, and a datagram 10 µs in `sendmmsg`, which includes the testbed's routers.
In `reference` at 10% loss, `sendmmsg` had 13% of all CPU time, `ppoll` 2.7%, `recvmmsg` 2.4% and encryption 1%. What is left to save is datagrams and wake-ups.

- Holding chunks until their transfer ends, for at most 4 ms, took a server from 64-73 to 51-53 iterations per step and its process from 138-148 to 122-126 CPU ms (two runs each, at different loads). Workers went from 35 to 31 iterations.
- A trace showed gradients waiting 36 ms at their own sender. Gradients now precede parameters, and background data may put only 192 datagrams in the send ring instead of 768.
  A server divides its credit only among its clients, since an allowance of about 117 datagrams was less than one push. None of the three was measured alone.
- Failed: delaying short transfers until `on_sent` had queued their markers, so that both leave in one GSO packet. With 256 receivers the sender took 25 CPU ms per round either way.

## Missed: constant CPU time with many peers

One sender with 512 chunks per round takes 5.3, 6.1, 10.5 and 27.7 CPU ms for 1, 16, 64 and 256 receivers (`fan-out-N`, one run each).
At 256, 60% is `sendmmsg`, which here also wakes the 256 receiving processes, and 19% the interpreter, the benchmark's node included. With warm caches, `send_chunks` takes 3 µs and `send_message` 4 µs.

## Fewer thread handoffs

An arrival woke a server's reader, then its loop, and then its sender for the acknowledgment. CPU ms, one run each at 10% loss; each row adds to the one above.

| Change | `site-link` round, loaded machine | `reference` server per step, idle machine |
|---|---|---|
| Before | 26.9 | 135 |
| The loop sends up to 24 datagrams itself while the sender thread is idle | 25.2 | |
| No reader thread with few peers and a low datagram rate | 20.6 | 117 |
| Not kept: 0.45 ms between reads instead of 0.2 | 18.2 | 122 |

The step time did not change (136, 134 and 136 ms). With 64 peers the first change moved nearly all acknowledgments to the loop, so a process with a reader thread applies it only to datagrams for one address.
With that restriction in every process, `wide-site-link` dropped 2.2% (1.0-3.2) instead of 1.3% (0.8-2.2) in five alternating runs, though its vCPUs also waited longer for their host.

Without rate limits, dense differences took 9 ms to other sites, and gradients 2, because the differences shared the send ring with the copies for local workers. They now go first. This was not timed by itself.

Failed, on one shard with 64 workers and the `full` job's bytes per pair:

- One copy fewer for acknowledgments that nothing waits for gave 6% more datagrams at 2% loss and 5% fewer at 10%, and saved no CPU time. A copy shares its original's system call and wake-up, and a probe does not.
- The link's Python is about a tenth of that server's CPU time, and flat: 3-6 µs per message or transfer and 7 µs per call of `run_link`, with warm caches. Nothing there was worth a second code path.

The kernel has 46% of that server's time. On loopback, with offloads, a full datagram costs 1.0 µs to send and 0.8 µs to receive, everything included.
