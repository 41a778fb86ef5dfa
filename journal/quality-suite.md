# The quality suite

## Problem

The first release chose its defaults on one model, the route ranker. On other models they did harm without any packet
loss, and every such job ended with the verdict `good`. The CI part of the suite, run on that release with 10% loss and three
seeds, gives `mlp:rmsprop` +30%, `warm_eta:adagrad` +94% and `clicks:sgd` +4.5%.

## Decisions

**The reference is single-process PyTorch, not exact mode.** It shares no exchange code with ltps, and costs a few seconds
instead of a minute. (`RowwiseAdagrad` has no PyTorch counterpart, so its reference is its own `step`.)

**Rates are the best stable ones.** Delay and rounding do most harm near the largest rate that converges, which is where
tuning ends: `mlp:momentum` is best at 0.8, 6.7% worse at 0.4 and seven times worse at 1.6. The best rate can be chaotic, though, and
then a comparison measures luck. The search therefore refuses rates at which a 1e-6 perturbation moves the three-seed mean by more
than 0.5%. That costs `mlp:sgd` 1.4%, `precise_mlp:adam` 0.8% and `dlrm:sgd` 0.5%. Where it cost much more, the task was changed:
an MLP with feature scales from 0.2 to 100 (36%), and a deep autoencoder (33-60%). The perturbation underestimates the noise: it moves the mean of
`mlp:momentum` by 0.04%, but single ltps runs range from -1.4% to +3.2%.

**Every workload runs at 10% loss, and only some under the other conditions.** A run costs 12 CPU seconds to start and 0.1 to 0.3 per step,
and about 4.5 per step with 96 workers (on a loaded machine), so those cases have 100 steps. The repeatable harm found so far was the same with and without loss.

**The reference coalesces sparse gradients.** Otherwise PyTorch's SGD momentum buffer grows by a batch per step, and 400 steps take minutes.

## What it found in the synchronous exchange

Real runs with seed 0:

| Workload | 10% loss | No loss | No loss, fp32 | `defer_rows = false` | `prefetch_depth = 0` | Cause |
|---|---|---|---|---|---|---|
| `unscaled_linear:adam` | +1.5% | +1.5% | 0.0% | | | int4 in dense blocks of graded magnitudes; 0.0% once those get more bits |
| `skewed_eta:adagrad` | +3.7% | +3.7% | +2.9% | +1.8% | 0.0% | Delayed cold rows; 0.0% once small batches are wholly hot |
| `large_eta:adagrad` | +4.7% | | | +1.8% | | The same, in a batch that is too large for that rule |
| `factorization:adagrad` | +3.0% | 0.0% | -0.1% | | | Unknown; the same seed gave -0.1% when repeated |

An fp32 model of cold rows in PyTorch, on `skewed_eta:adagrad` with two seeds:

| Variant | Excess | Hot share of used rows |
|---|---|---|
| Read one step old, gradient applied one (own site) or two steps late | +3.1% | 45% |
| Only the old read | +0.9% | 45% |
| Only the late gradient | +1.9% | 45% |
| Every gradient one step late | +2.2% | 45% |
| All rows hot for the first 32, 64 or 128 steps | +3.8%, +3.9%, +3.6% | 45% |
| Hot from 19% of a worker's steps, instead of 37% | +2.3% | 68% |
| Hot from 10% | +1.0% | 89% |
| 48 workers (one seed) | +4.4% | 27% |

Cold gradients now stay in their own step. `large_eta:adagrad` then gives, with seed 0 and 10% loss:

| int4 cold gradients | No loss | Cold rows pulled as int16 | Cold gradients in int8 | fp32 | 24 workers, `min_hot_row_count = 0` |
|---|---|---|---|---|---|
| +2.1% | +1.9% | +1.9% | +1.3% | +1.3% | +2.4% |

Cold gradients therefore became int8, which took the mean of three seeds from +1.95% to +1.3%, and the 24 workers to +1.6%.

The first version of the second stage stalled all six runs of `large_eta` and `large_clicks`. On a loaded host, a prefetch and the push reached
the event loop in one poll, so the prefetch asked for a version that needed the worker's own cold message, which waited for those rows.
The simulator had missed it, because its script always computes between the two (`tests/exchange/test_late_prefetch.py`).

## Workloads for the faults that it missed

The second release passed all 46 cases, and then harmed other ordinary models with the verdict `good`. The suite had no gradient with a
*minority* of small values, no clipping, no ids that change over time, and no relay. These are that release's excesses on the added workloads, with relays and 10% loss
(seed 0, or the mean of three seeds where marked):

| Cause | Tuning workloads | Held-out workloads |
|---|---|---|
| Small values among large ones | `mixed_units:adam` +10%, `extreme_units:adam` +15%, `mixed_units_mlp` +9% (RMSprop) and +12% (Adagrad), `mixed_units_eta:sparse_adam` +37% | `assays:rmsprop` +125% |
| The rounding error of a clipped outlier is carried forward | `outlier_linear:sgd` +11% | `meters:momentum` +262% |
| New ids count as cold | `news` +57% (SGD) and +4.9% (SparseAdam, mean), `short_news:sparse_adam` +7.1% | `listings` +6.3% (SGD, mean) and +2.9% (Adagrad, mean) |
| Cold rows are one step old | `routes:rowwise_adagrad` +7.5% | `short_baskets:sparse_adam` -1.1%: not detected |
| 8-bit rows | `warm_factorization:adagrad` +4.4% (mean) | `warm_positions:sparse_adam` +12% |

The first versions of four workloads passed on that release, and were made harder: `mixed_units_eta` (features at 0.03 instead of 0.001, +0.3%),
`listings` (a quarter of the new ids, +1.1%), `warm_positions` (positions of 1 instead of 10, +0.2%), and a 100-step `routes` (-0.7%), which `short_news` replaced.

With 96 workers, that release passes both large SparseAdam cases: `short_news` -1.4% and `short_baskets` +0.2%. The 100-step `routes` was even 4.2% *better* than PyTorch.
A likely reason is that rows got two updates per step, which helps a table that is far from converged. So these cases cover the code path, but are not proven to detect a fault.

**The negative control is a planted fault.** It used to be two unsafe settings, which have been deleted. The test's own script now rounds rows and gradients to 4 bits.

## What the added workloads found

With current rows, E4M3 gradients and E4M1 dense differences, seed 0 of 16 added workloads was between -0.9% and +1.3%. The exception was `extreme_units:adam`, at +1.7% in nine seeds.
The suspect was the range of 4 exponent bits, for which that workload was written. An emulation with 16 seeds and tuned rates showed the one mantissa bit of the differences instead:

| Scale of the small features | 1e-5 | 3e-5 | 1e-4 |
|---|---|---|---|
| Control: fp32, initial values perturbed by 1% | +0.1% | +0.2% | +1.5% |
| Gradients with 3 mantissa bits and 5 exponent bits | +0.2% | +0.6% | +1.9% |
| E4M1 differences | +1.7% | +5.4% | +8.5% |
| E4M3 differences | -0.3% | +0.6% | +2.1% |
| Standard error, about | 0.25% | 0.9% | 1.4% |

Differences became E4M3, and the same nine real seeds then gave +0.1%. The other two scales are not in the suite: one of their seeds varies by 2-5% under any noise,
although the tuning's perturbation of 1e-6 moves their mean by under 0.1%.

## Late workers

A fixed sleep makes a worker late by a number of steps that depends on the machine's load. The worker therefore sleeps until another one has begun the next step, which it
reads from a memory-mapped file. That also measures the condition without the product's logs: 99% of the sleeps made a gradient late in two runs of 100 steps. A step of 48 workers costs about 0.8 CPU seconds.

The second release adds a late gradient to the next step without an estimate, and calls all these runs `good`. No packet loss; seed 0, or the mean of three seeds where marked:

| Case | Second release | With the dense estimate | The same with 2 of 16 workers late (12%) |
|---|---|---|---|
| `mlp:momentum`, random | +4.4% | +0.8% (mean) | +0.6% |
| `mixed_units_mlp:adagrad`, biased | +5.4% | -0.2% (mean) | +0.3% |
| `routes:rowwise_adagrad`, random | +0.6% | +1.1% | +1.5% |
| `routes:rowwise_adagrad`, biased | +0.7% | +1.0% | +2.0% |

Rows get no estimate, so `routes` has no margin left at the loss limit. At 6%, `news:sgd` gave 0.0% and `outlier_linear:sgd` -0.3%.

## Wrong guesses

- Adagrad's first steps are its largest, so the harm seemed to be an early effect. Keeping all rows current at first gained nothing.
- The first `large_eta` had one tail of 30,000 rows of width 6, and passed with +0.35%. That did not show cold rows to be safe:
  the present one, ten independent copies of `skewed_eta`, has as few hot rows and failed. Delay costs most while a table still
  converges. `skewed_eta:sparse_adam` lost 2.2% in 800 steps, and 0.04% in 2,000 steps at the rate tuned for those.
