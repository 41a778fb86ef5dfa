# Omitting late workers with every optimizer

## Problem

At full size, 400 ms of a step are the wait for the slowest worker ([table](full-size-runs.md)). [Quorums](quorum-close.md) avoid most of such a wait, but
[not with momentum, Adam or clipping](bugs/omitted-workers.md), and the ranker's tower has AdamW.

## What it gains

The recorded script times of three full-size runs, replayed: the mean ms until the required workers have computed. The replay lets late workers catch up for free, so it is a bound.

| Spare hosts, of 64 | All workers | 94%, the lateness budget |
|---|---|---|
| 0 | 701-752 | 500-521 |
| 8 | 510-549 | 422-446 |

The implementation in the simulator, with 24 workers on 12 hosts, Adam and SparseAdam, and 100 ms of computation: the mean step in ms.

| Delays | Unset | `true` |
|---|---|---|
| None | 139 | 139 |
| 60 ms, in 2% of the batches | 163 | 146 |
| 60 ms, in 5% | 186 | 168 |
| 180 ms, in 2% | 209 | 180 |
| 60 ms, always the same worker | 199 | 198 |

The last row is a worker's own budget. It stays, because even plain SGD diverged in emulation when one host with its own ids was always late. Such a host needs a spare.

## What it costs

An fp32 emulation of 21 models with 48 workers and 10 seeds, at rates tuned synchronously, in which late gradients join the next step and dense parameters have the estimate.
A model is harmed if its held-out metric is over 2% worse with t > 3, or diverges. Random lateness of 3% or 6% harmed 9 models, and the worst pattern of each model 16.

| Model | Excess in %: random lateness | Worst pattern |
|---|---|---|
| The route ranker, AdamW | 0.0 | 0.0 |
| A clipped MLP, AdamW | 0.1 | 0.1 |
| `tenants:momentum`, a dense embedding | 0.0 | 16 |
| `boilers:momentum`, rows with about one writer | 14 | Diverges |
| `one_writer:adam`, a dense embedding | 15 | 327 |
| `kilns:sparse_adam`, rows on uncentered features | 110 | 352 |
| `round_robin:momentum` and `shift_heads:momentum`, one head per step | Diverge | Diverge |

Every other policy harmed some model too: dropping late batches (11 models at worst), a shared queue (10), and repeating the update from saved optimizer state (9).

## Decision

`sync.omit_late_workers = true` enables the existing quorum and estimate, and is off by default. Steps after an idle step stay complete, since all owners must hear the same workers.

A clipped step has the estimate too, so its norm is that of a whole gradient. The next step subtracts the estimate with the factor that the late gradient gets.
Subtracting it unscaled would remove more than the clipped step had applied.
