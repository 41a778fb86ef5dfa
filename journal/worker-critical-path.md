# A worker's share of the step

**Problem.** In `reference`, a worker's own time was 72 ms for a 63 ms script, the last worker pushed 23 ms after the median one,
and the first step missed the deadline.

Wrappers around about 30 functions recorded wall time, thread CPU time and run-queue time (`/proc/thread-self/schedstat`).
Unless stated otherwise, figures are medians over 12 workers and 60 steps of one run, on an idle virtual machine with 32 vCPUs.

## From the parameters to the forward pass, and from the backward pass to the network

| Part, on loopback or at 10% loss | Before, ms | After | Change |
|---|---|---|---|
| Start of the step on the event loop | 1.55 | 0.48 | The script's thread encodes the cold message while it waits |
| From the script's wake-up to the step's opening | 0.49 | 0.14 | The previous step is cleared before the wait |
| Scheduler, state snapshot | 0.78 | 0.69 | None |
| Lookup, on loopback | 3.18 | 2.52 | The id index is built during the wait, and the pulled rows are not copied |
| **Until the tower starts**: loopback; 10% loss | 6.7; 7.9 | 4.6; 4.6 | |
| Collecting the gradient | 0.69 | 0.64 | None |
| Encoding | 3.14 | 2.55 | [Constant-width kernels](dense-models.md#kernels-and-roofline) |
| **Until the message is queued; until its last datagram** | 4.8; 9.4 | 4.0; 8.2 | |

The "before" run at 10% loss was its machine's first, with some CPU steal, so take the total gain as 2.5 to 4 ms. Most of it is moved work:
a worker's CPU time per step on loopback did not fall (77 and 79 ms). About 3 ms of "own time" are the state snapshot and the loading of the next batch.
They run after the push and delay nothing, and the cold encoding has joined them, so that figure understates the gain.

Not built, each worth about 1 ms or less by the trace: classifying the next rows during the wait, and sending a relay the hot rows before the cold ones are encoded.

## Why workers spread

| Suspect | Finding |
|---|---|
| Garbage collection | 0.4 ms in one step of seven, 2 ms in one of fifty, and no full collection (loaded machine) |
| Page faults | 6 per step |
| The GIL and the run queue | Wall time exceeds CPU time by 1 to 2.6 ms in the forward pass, mostly in the run queue, and by at most 1 ms in the backward pass |
| Core placement | With each script pinned to a vCPU of its own, the spread was 23 and 21 ms, against 21 and 21 |
| **The speed of the vCPU** | The same backward pass takes 32 ms of CPU time at the median and 49 ms at p95 |

The spread is the machine's. Without ltps, 12 processes that run the tower's layers between barriers take 50 ms at the median and 68 ms at the slowest, and one alone takes 36 ms.
That machine had CPU steal. The probable cause is vCPUs that share a core of the host, which the guest cannot see. The spread at full size was not traced.

## The first step

No module is imported after the first push, and the hot-row detector has a warm-up rule, so two guesses were wrong.

**A loop's first step was a flush.** It has to wait for workers that validate or replay their loaders, and the flush flag did that. But a flush also puts all cold rows
on the critical path and repeats every lost chunk. At the start of a later epoch, it published fp32 parameters too. `EndMarker.awaits_all_workers` now asks only for the wait.

| Longest first interval of `reference` at 10% loss | ms |
|---|---|
| Before | 324 (a new machine), 249, 249 |
| With this and the changes above | 170 |
| Also with later changes to the exchange and the link | 189 (a new machine), 189, 183 |

`large_clicks:sgd`, `large_eta:adagrad` and `mlp:momentum` at 10% loss then had excesses of 0.0%, 1.5% and 0.8%.

**First-touch page faults** are the probable reason that step 0's passes took 2.6 times as long on one new machine. `ltps node` now touches 96 MiB of a worker's heap at its start.
Faults between the first two pushes fell from 1,700 to 300; the gain in time was not measured by itself. 48 MiB changed nothing, nor did a reserve for the event loop's thread.

What remains is the uneven start. Workers push step 0 over a range of 50 to 70 ms, because each first pulls fp32 parameters and the rows of two steps.
A barrier would shorten the interval but not the job, so there is none.
