# No event loop waits for a disk

## Problem

A server whose disk was frozen for 12 s stopped answering, and the job rolled back. `emit` wrote rare
events and discards on the event loop, so that SIGKILL could not lose them, and it shared a lock with
the thread that compresses and fsyncs. Earlier fixes had moved one event type at a time off that path.

The audit found four more places: the launcher's loop read and wrote every shipped log, the supervisor
read the fault file every 20 ms, and both they and the coordinator printed to a stderr that may be a file.

## Options for events that must survive a kill

| Option | Result |
|---|---|
| Rotate and fsync outside the lock | Not built: `open` and `pwrite` also block on a frozen file system |
| Map the log file | Not built: a page fault waits for the file system, and holds the GIL |
| A socket to a writer process | Not built: one more process, and a burst of discards exceeds the socket's buffer |
| A file in `/dev/shm` | Not built: it would outlive a killed launcher, but only a later launch could read it |
| Anonymous memory shared with the launcher | Chosen. The launcher writes what an exited process has left |

The buffer has two halves instead of a ring, which would touch all its pages over time. A killed process now
loses no event at all, where it lost 0.2 s of per-step events. The cost: when a launcher is killed together
with its processes, rare events that the woken thread has not yet written are lost.

## Finding the next one

`tests/launcher/test_blocking_io.py` runs two hosts under strace, and fails on any call on a file from a
loop's thread. Python's audit hooks were rejected: they miss `write`, `stat`, `fsync` and everything in SQLite.
strace does not see a wait for a lock, which a second test covers for the log, or a page fault. Initial values
and warm starts are read from mapped files on the executor, and such a fault can hold the GIL.
