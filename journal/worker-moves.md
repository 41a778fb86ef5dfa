# Moving workers to spares

## Problem

At full size, 400 ms of a 1,067 ms step were the wait for the slowest worker host ([table](full-size-runs.md)), while surplus workers idled. Which hosts are slow changes within a minute.

## Mechanism

| Option | Why or why not |
|---|---|
| A [rewind](rewind.md) with a prepared successor | Every move would reconnect the whole job, and there is one every 15 to 60 steps. Not built |
| The coordinator fixes the step, and both processes follow | Only the source knows whether it has a batch for that step. A failure between the two orders leaves no reader, or two. Not built |
| The successor holds the step at every hop, and the source decides when it begins that step | Chosen. The hold is the offer of a rejoining worker, so hops needed one more field. [The protocol](../docs/control-protocol.md#worker-moves) |

What a move adds to its step, with real processes on one machine and two drains each:

| Job | Step, ms | Step of the move | From `ltps drain` to its return |
|---|---|---|---|
| `reference` with 2 workers, a `load_batch` function | 52-71 | 90 and 77, and up to 110 in the next four | 2.7-3.5 s |
| A DataLoader with 2 processes, and a sleep | 210-218 | 388 and 362 | 3.0-3.3 s |

The second row is the restore of the state and the start of the loader's processes. Starting the loader from an earlier state would hide most of it; untried.

## Policy

An offline model replayed the script times of three full-size runs for 400 steps, with 8 of 64 hosts as spares in three sites, and 8 steps from a decision to its move.
Mean ms of the slowest script, over two or three choices of the first spares. Each row changes the first one with moves, unless it says otherwise.

| Policy | `first_fp32` | `first_compact` | `second_fp32` | Host moves per 100 steps |
|---|---|---|---|---|
| No moves | 755 | 703 | 678 | 0 |
| Median of 5 steps, slow from 1.15 times, a slow host is forgotten over 60 steps | 598 | 617 | 607 | 12-18 |
| Slow from 1.25 times | 579 | 610 | 607 | 6-17 |
| Forgotten over 20 steps | 629 | 631 | 623 | 22-29 |
| Forgotten over 200 steps | 584 | 608 | 594 | 6-10 |
| 4 steps to a move | 574 | 612 | 613 | 12-20 |
| 14 steps to a move | 619 | 623 | 618 | 11-16 |
| Moves between sites | 569 | 603 | 604 | 11-18 |
| A probe that sees the spares' real times | 591 | 601 | 615 | 9-17 |
| Median of 5, 1.25 times, 200 steps | 571 | 606 | 590 | 4-7 |
| The same with the mean of 12 steps | 549 | 606 | 568 | 2-5 |
| The same, forgotten over 1,000 steps, for a gain of 5% | 545 | 607 | 559 | 2-4 |

The policy has the mean of 12 steps without the longest, 1.25 times, 500 steps and a gain of 10%. Replaying a short run repeatedly favours a long memory, hence less than the best value.

## Results

`python -m benchmarks.slow_hosts`; [the manual](../docs/benchmarks.md#slow-hosts) has the table. The policy was tuned on the same three runs, since there are no others.

- With `sync.omit_late_workers`, the target was 490 ms, and the step is 582 instead of 586, with or without a deadline. The bound of 422-472 ms lets late workers catch up for free.
  But a late worker computes every batch, its next step starts late too, and its budget allows 6% of the steps. The hosts that remain slow are so for many steps in a row.
- What remains above the median script are more slow hosts than spares, and single slow steps, which no move can follow.
- 57 + 8 real hosts do not fit on 4 cores: the median script took 568 ms instead of 397, and the step 905.
- The probe is tested only with given values. Whether 20 ms on an idle host predict its speed under 8 workers is not known.

Wrong guesses:

- Quick reactions were expected to matter most. Halving the delay gained at most 24 ms; a longer mean and a longer memory, which move less, gained more.
- The first version recorded a host's slowness only if its successor's first gradient preceded the source's last acknowledgment. Hosts were then tried again at once: 49 moves and 615 ms instead of 15 and 586.
- Idle spares were thought to be harmless. One that registered first with a new leader took the index of a running worker. And 64 of them made each of the coordinator's updates search all 512 indexes: 20 ms instead of 3.
