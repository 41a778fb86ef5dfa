# Starting, supervising and collecting processes

Figures are from a 32-core virtual machine that other jobs loaded at the same time.

## Fork server

Importing `torch` and `torch._dynamo` took 6.7 s of CPU, and compiling all Numba kernels about 30 s.
Neither can be paid per process, nor on the restart of a killed server.

| Option | Result |
|---|---|
| One interpreter per process | Not built: 512 x 6.7 s of CPU |
| `multiprocessing`'s fork server | Not built: its children inherit the `forkserver` start method, so a DataLoader would import the user's script again; and servers would share the template with PyTorch |
| Two templates forked from the launcher, with and without PyTorch | Chosen |

`PR_SET_PDEATHSIG` ends only direct children, not a script's subprocesses. A process group per child
would hide it from Ctrl-Z and from a scheduler's signal to the group. The template is therefore a
subreaper that kills every orphan, and exits when the launcher's socket closes.

## 512 workers and 64 shards on one machine

The `demo` model. None of the three attempts completed a step.

| Attempt | All registered after | Result |
|---|---|---|
| 32 busy cores | 111 s | The coordinator got 10% of a core, read old heartbeats and logged 6,870 lost nodes |
| Workers and servers at lower priority, about 7 cores obtained | 68 s | 1,402 lost nodes; idle heartbeats and probes used the CPU |
| Also fewer heartbeats and probes, `failure_timeout_s = 15`, pinned to 16 cores | 16 s | A generation started at 16 s. Server 0, which holds all worker states, then overflowed its socket 167,000 times in 30 s and was declared lost; next, server 1 was |

The load differed between attempts, so the gain from priorities alone is not known.

## Allocator

Allocating, filling and freeing 40 arrays of 2 MB; CPU time and page faults per iteration:

| `mallopt` settings | Main thread | Other thread |
|---|---|---|
| None | 66 ms, 19,618 | 19 ms, 4,642 |
| mmap and trim thresholds | 11 ms, 197 | 17 ms, 4,642 |
| Also `M_TOP_PAD` = 64 MiB (chosen) | 5 ms, 197 | 5 ms, 229 |

The thresholds do nothing for a worker's event loop thread, whose arena unmaps empty heaps.

## Logs

One stream per process is compacted as it expires. Separate streams for rare and per-step events
would need a merge that races with the writer. Shipping is by sequence number, not byte offset, so
each side rotates on its own. A first version found the collector through extra messages to the
coordinator process; the coordinator's peer list replaced it.

- In `demo`, a worker writes 99 compressed bytes per step and a server 264. The default of 32 MB
  therefore holds 72,000 steps of that job (19 MB, calculated).
- Storing 5,120 events/s from 128 replayed hosts took 4.4% of a core for 5.2 Mbit/s, without the
  transport and the monitor.

## A timeout that never expired

Under load, a launcher ignored SIGTERM. In CPython 3.11.7, `queue.SimpleQueue.get(timeout=...)` can
block forever: a loop of `put`, `get` and `get(timeout=1e-7)` hung after 3,553 iterations. The
supervisor uses `queue.Queue`.

## Installation

As user `nobody`, `ltps run demo` passed from a wheel (38 s) and from a git URL (46 s), both with
compilation. A host without PyTorch ran the three servers of `demo`. The first attempt failed because
Numba refuses `cache=True` when neither the package nor the home directory is writable; such a run now
uses a temporary cache.
