# Step records, and a successor's way back

## Problem

A [rewind](rewind.md) needs the state of a lost worker's script at a recent step, and that script must then compute those steps alone.
Before, every script restarted from the newest checkpoint: with one failure every 30 s, a job with a DataLoader kept 31% of its speed.

## When to record

| Option | Result |
|---|---|
| Each step | A record of a shuffled, augmented loader takes 2.2 ms and 85 KiB, of which about 64 KiB are generator states. That is 4% of a 50 ms step |
| Encode while the script waits for parameters | Not built. The record of step N would leave after its gradient, so each failure would repeat one more step. It hides under 1%, and nothing on a host whose workers share cores |
| Multiples of a power of two, before the step (chosen) | The interval follows from the lowest of the last 3 CPU times, 10 ns per byte, and the median step, for a mean cost under 0.8% and 2 ms. Any set of workers has common steps |

The interval was 4 at 145 ms per step and 16 at 46 ms, so a failure repeats about 0.3 s. A checkpoint's step always has a record, since no rewind passes a checkpoint.

A record is as exact as a checkpoint's state, so it also compares the sampled arrays completely. For 20 MiB of training data, that first took 9.9 ms per record.
Skipping the objects that each poll covers gave 8.0 ms (and 2.3 instead of 5.7 ms for 50 layers), and a CRC without a copy 6.9 ms. Such a script gets a longer interval.

A checkpoint has the latest step's arrays, which would dominate a record. A record keeps those that the variables and objects from before the first loop refer to, and all NumPy arrays.
It omits other tensors of over 1 KiB. Their placeholders detect a use, upon which the successor restarts and the job rolls back.

## Calls of all workers

| Option | Result |
|---|---|
| No rewind across a call | A script that averages its loss at each step would always roll back |
| Results in the worker's records | Not built. Those after the last record are lost with the worker |
| The leader keeps the results that it sent (chosen) | A successor's offer is matched by step, position, names, and whether the step was open. A mismatch, or a new leader meanwhile, rolls back |

The log includes the replies that order an idle step, so uneven partitions keep their steps. Calls before the first loop are kept until the next rollback, for every new process.
`fetch_buffers` needs nothing: it only affects values that the retained result replaces.

A script that changes `state` between its loops needs a second run to reach its position. That used to imply a rollback, and is now another rewind to the same step.

## Figures

`python -m benchmarks.recovery hosts ...`: 4 workers and 2 spares on three hosts, 3 servers, a table of 49 MiB, 2 loader processes per worker, and 100 ms of sleep in a step of about 145 ms.
All hosts are launchers that share 3 cores of a machine with a load of 25-55 on 32.

| Failure | Target | Lost time of each run | Runs with a fault that is fixed below |
|---|---|---|---|
| Worker process | 2 s | 0.6, 0.7, 0.8, 0.9, 1.1, 1.1, 1.4, 1.6 s | 2.7 and 4.6 s |
| Relay | | 1.2, 1.2 s | |
| Server process | 8 s | 0.7 s | |
| Worker host, with spares | 8 s | 4.6, 4.9, 5.7 s | 10.1 s |
| Server host | 8 s | 3.5, 4.0 s | |
| Worker, worker host and server host in turn, every 30 s | 75% of the speed | 85% | 81% |

Without failures, three alternating runs of 12 s had mean steps of 136.5, 143.7 and 141.1 ms, and with `checkpoint.rewind = false` 141.3, 141.8 and 134.4 ms.
The means differ by 0.9%, against a target of 3%, but the runs differ by more than that.

From a kill to the successor's first gradient, before the first checkpoint (one profile):

| Part | ms |
|---|---|
| The exit's report, the fork and the registration | 120 |
| The script builds its model | 110 |
| The initial values are written to a file, which ends with the first checkpoint | 160 |
| The grant and the rewind | 70 |
| The sampler shuffles 1.3 million indices, two loader processes start, and 9 batches are loaded | 370 |
| The step | 50 |

Nothing is imported, and the launcher's backoff applies only from a process's second exit within 10 s. Most of the rest is the script's own start, so none of these parts was changed.

## Wrong guesses

- **That the successor's start is what matters.** The slow runs had other causes:
  - The index went to an idle spare on the host that had just been lost, which cost a second timeout (10.1 s).
  - It went to a spare behind the relay that exits with its last worker (2.7 s).
  - After a server's host was lost, each new process probed the MTU of the path to it, and every later rewind waited 3 s for that (4.6 s).
- **That a survivor only declines a call that it has passed.** One that was resending still counted as waiting for readers, so the successors got a mean without it. Only the test with real processes showed that.
