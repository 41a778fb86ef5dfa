# Datagram layer

## Python per burst, Numba per datagram

This was the first design. Statuses turned out not to be few; [message-cost.md](message-cost.md) moved them into kernels.

The endpoint handles plaintext bursts, the datagrams of one peer in one batch, so the simulator runs it without sockets or encryption.
Kernels do everything per chunk. Statuses and stream segments are MessagePack objects in Python: they are few, and a checkpoint
is not on the step path.

Acknowledgments do not travel on chunks. A bitmap small enough for every datagram would not cover a burst, and chunks must have equal sizes for GSO.

## GIL

A kernel that releases the GIL must get it back from the training thread. Only the two kernels that make blocking system calls release it; the short ones keep it.

A paced 200 Mbit/s flow woke the loop for almost every datagram: 48 ms of CPU per round of 528 chunks each way in a traced run. The reader now pauses 0.2 ms after
a large datagram, for at most 1 ms, and returns at once after a small one, since a status ends every transfer.

## I/O threads

On separate virtual machines, system calls and encryption were 35-45% of a server's single thread. Python helper threads were not built, because they would take the GIL
twice per batch. Each thread instead runs one Numba kernel for its lifetime and shares a ring with the loop. In a profile of one server with 171 workers, the
threads carry about 45% of the transport's CPU time. The rest is flat: no Python function has more than 9%.

## Statuses per step

With 171 workers, a worker-server pair exchanged 20 statuses per step, and the server's main thread spent 1.28 ms per pair and step (2% loss, one run).
Row requests needed a grant, workers with 64 servers had an allowance of 6 datagrams, and every transfer was acknowledged at once. Changing these
three and staging frames in one kernel call gave 11 statuses and 0.77 ms. The changes were measured only together.

## Keys without a handshake

Keys derive from both incarnation ids, so the first datagram is already protected and an earlier run's datagrams are invalid. The full 16-byte source id
in each header costs 0.5% more than an 8-byte one, and needs no connection table in the kernel. libsodium cannot verify a truncated AEGIS tag, so the tag has 32 bytes.

## Black holes

A chunk's size is fixed per generation. Instead of starting a generation or failing the job, the sender moves oversized chunks to the reliable stream, which cuts
its segments at send time. This needs no coordination with the control plane.
