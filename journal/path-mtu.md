# Jumbo frames by default

## Problem

A datagram's cost hardly depends on its size, but `transport.mtu` defaulted to 1,500, and a value that one path did not carry cost a checkpoint and a new generation.
On `wide-site-link`, MTU 9000 takes 229 ms per round instead of 250, and 23 ms of a sender's CPU time instead of about 65 (three runs on 32 idle vCPUs).

## Options

| Option | Result |
|---|---|
| Start small, and raise the size in a later generation | Not built: every job on a jumbo network would restart once. |
| Trust the interface's MTU | Kept as the upper bound, so buffers stay small on ordinary networks. It misses narrow routes and black holes. |
| Echo padded control messages | Not built: a second detector beside the link's, and an echo suffers the loss twice. |
| Start the link's black hole detection before the first generation | Chosen. The receiver of a probe adopts its size and probes back, so the prober alone knows when both directions are done. |

- Workers probe only the servers of their site, because every contact takes a share of a server's receive buffer.
- Probes are paced at 8 MB/s: a full queue drops large datagrams and passes small ones, as a black hole does.
- Pacing was not enough on 4 Mbit/s with a 32 KiB queue, where a simulated job fell to MTU 4000. A loss behind a long queue now counts a twelfth.
  It must still count, or probes that fill a queue before a black hole would never end.
- Sizes come from a list, because one lost probe misleads a bisection. A path of 8,950 bytes therefore gets 8,500.
- A reduced size used to be retried after 10 minutes. On a narrow path, the next recovery would then have started with chunks that are too large.
- At first, probes of 576 bytes were not repeated, so probing of such a path never ended at 20% loss.

## What counted datagrams

Credit, quanta, the send ring's limits and the protected tail now count units of 1,500 bytes. Sizing credit for the largest datagram instead would leave a seventh of the
buffer to a job that falls back to 1,500. Parity is computed over a group's longest chunk, not the whole row. A process sends no parity for chunks above its
path's limit, which may not fit its buffers.

The cost: with loss per datagram, a transfer of 2 jumbo chunks gets 2 parity datagrams at 10% loss, where the same bytes in 9 chunks get 3.

## A full queue with a short delay

The threshold of 10 ms missed a 64 KiB queue at 100 Mbit/s, which reduced a simulated job to MTU 8500 and cost a rollback. A repeated probe is now followed by
small datagrams of 1.5 times its bytes. If two thirds of them arrive, the queue had room; other failures still count a twelfth.

- Sent before the probe, they would fill the queue themselves.
- At 576 bytes they confirmed the smallest size in place of a lost probe, so the peer never learned the limit. They are one byte shorter.
- Probes for 40 lost peers sent 5,120 datagrams per second, which filled a 4 Mbit/s link and kept a live server from registering. They lose their extra copies after 1 s.
