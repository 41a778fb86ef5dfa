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

## Results of release 0.4

The table is for commit `d7eb460` and the encodings of `--set transport.encoding=compact`. **There, 132 of 135 cases pass, and three fail.**
The run took 42 minutes on 32 cores, and lacks `few_shifts`, `regions`, `segments`, `unfrozen_boilers` and `dense_boilers:adam`.

**With the default, fp32, half of the 144 cases have been run at commit `3f7ae2d`** (parts 0 to 2 of 6), 19 of them with late workers or 96 workers. All 72 pass.
The largest excess is +1.1%, for `lots:sgd` at `late-random`; the others are between -0.1% and +0.3%. Of the other 72 cases, one of three seeds ran at `24e0463` (part 3), with -0.6% to +0.9%.
The whole suite takes about 20 core-hours.

The failing workloads of `"compact"`, `assays:rmsprop` and `kilns:sparse_adam`, vary too much for three seeds to resolve 2%. Over 37 seeds at `loss-10`, their
mean excess is -3.3% and +0.3%, and one seed's has a standard deviation of 22 and 4 points. PyTorch [varies by 11 and 3 points](number-formats-seeds.md#workloads-that-any-rounding-moves)
if its gradient is rounded to bf16. With `transport.encoding = "fp32"`, both are within 0.2%.

`temperatures:adam` has little margin with late workers: the mean of 8 seeds was +1.3%. A `late-` case can also fail because too few sleeps made a gradient late.

|Workload|PyTorch's metric|Excess at `loss-10`|Its worst slice|Other conditions|
|-|-|-|-|-|
|`mlp:sgd`|0.1901|+0.5%|||
|`mlp:momentum`|0.1075|+0.3%||`bursts` +0.3%, `late-random` +0.2%, `no-loss` +0.3%|
|`mlp:rmsprop`|0.1205|-0.7%|||
|`mlp:adagrad`|0.1223|+0.3%|||
|`precise_mlp:adam`|0.005106|0.0%|||
|`warm_precise_mlp:adam`|0.005088|0.0%|||
|`unscaled_mlp:adam`|0.1019|0.0%|||
|`unscaled_linear:adam`|0.02009|0.0%||`no-loss` 0.0%|
|`mixed_units:adam`|0.1018|-0.2%|||
|`extreme_units:adam`|0.3783|+1.2%|||
|`mixed_units_mlp:rmsprop`|0.1035|+0.1%||`no-relays` 0.0%|
|`mixed_units_mlp:adagrad`|0.1039|+0.5%||`late-biased` -0.5%|
|`outlier_linear:sgd`|0.103|0.0%||`late-random` -0.3%, `no-relays` 0.0%|
|`transformer:adamw`|1.478|-0.2%|||
|`clicks:sgd`|0.419|0.0%|0.0%|`bursts` 0.0%|
|`short_clicks:sgd`|0.461|0.0%|0.0%|`96-workers` -0.1%|
|`clicks:momentum`|0.4184|0.0%|0.0%||
|`long_tail_clicks:adagrad`|0.4521|+0.2%|+0.2%||
|`large_clicks:sgd`|0.4981|+0.1%|+0.2%||
|`factorization:adagrad`|0.03094|0.0%|||
|`warm_factorization:adagrad`|0.005251|0.0%|||
|`eta:adagrad`|0.09239|0.0%|||
|`warm_eta:adagrad`|0.08893|0.0%||`bursts` 0.0%, `no-loss` 0.0%|
|`skewed_eta:adagrad`|0.09921|+0.1%|+0.2%||
|`skewed_eta:sparse_adam`|0.1001|0.0%|0.0%||
|`large_eta:adagrad`|0.1007|0.0%|0.0%||
|`routes:rowwise_adagrad`|0.141|+0.2%|+0.4%|`late-biased` +0.3%, `late-random` +0.9%|
|`mixed_units_eta:sparse_adam`|0.08667|+0.1%|||
|`news:sgd`|0.3784|0.0%|0.0%|`no-relays` 0.0%|
|`news:sparse_adam`|0.3618|0.0%|0.0%||
|`short_news:sparse_adam`|0.3746|0.0%|0.0%|`96-workers` 0.0%|
|`rare_eta:sgd`|0.5812|0.0%|||
|`ranker:rowwise_adagrad`|0.08118|0.0%|||
|`warm_ranker:adagrad`|0.07838|0.0%|||
|`stores:sgd`|0.08751|0.0%||`late-biased` 0.0%|
|`stores:momentum`|0.0506|0.0%||`late-biased` 0.0%, `late-random` 0.0%|
|`stores:sparse_adam`|0.05101|-0.1%||`late-biased` +0.1%|
|`tenants:momentum`|0.1021|+0.1%||`late-biased` 0.0%|
|`temperatures:adam`|0.07248|+0.6%||`late-random` +0.8%|
|`temperatures:momentum`|0.07049|0.0%|||
|`wide_temperatures:momentum`|0.06558|+0.1%||`bursts` +0.1%|
|`kilns:momentum`|0.05039|0.0%||`late-biased` 0.0%, `late-random` 0.0%|
|`kilns:sparse_adam`|0.05512|+3.5% (FAIL)||`late-random` +2.2% (FAIL)|
|`barometers:sparse_adam`|1.072|0.0%|||
|`lots:sgd`|0.002148|+0.3%||`late-random` +1.5%|
|`boilers:momentum`|0.08286|0.0%||`late-random` -0.2%|
|`boilers:sparse_adam`|0.07567|+0.3%||`late-random` +0.4%|
|`dense_boilers:momentum`|0.05236|+0.9%||`late-biased` -0.4%|
|`shifts:sparse_adam`|0.2681|-0.3%|||
|`dense_shifts:momentum`|0.08685|+0.5%|||
|`shift_heads:momentum`|0.05076|0.0%|||
|`round_robin:adam`|0.1027|0.0%|||
|`round_robin:momentum`|0.1049|+0.5%||`late-random` +1.5%|
|`distances:adagrad`|0.4145|+1.7%|||
|`distances:momentum`|0.3419|-0.3%|||
|`convnet:nesterov` (held out)|0.3623|+0.9%|||
|`gru:rmsprop` (held out)|0.05389|+0.1%||`bursts` +0.1%|
|`fares:adam` (held out)|0.1017|0.0%|+0.1%|`no-loss` 0.0%|
|`autoencoder:adamw` (held out)|0.009511|0.0%|||
|`warm_autoencoder:adagrad` (held out)|0.009491|0.0%|||
|`ratings:sparse_adam` (held out)|0.07629|-0.1%|-0.3%||
|`warm_ratings:adagrad` (held out)|0.05075|0.0%|0.0%|`no-loss` 0.0%|
|`reviews:adagrad` (held out)|0.1023|0.0%|0.0%||
|`dlrm:sgd` (held out)|0.4793|0.0%|+0.1%||
|`short_dlrm:adagrad` (held out)|0.4842|0.0%|+0.1%|`96-workers` 0.0%|
|`retrieval:momentum` (held out)|0.8143|0.0%|0.0%||
|`rare_accounts:rowwise_adagrad` (held out)|0.1139|+0.2%|||
|`assays:rmsprop` (held out)|0.1452|+16.5% (FAIL)|||
|`meters:momentum` (held out)|0.1415|+1.0%||`late-random` +0.3%, `no-relays` +1.6%|
|`listings:sgd` (held out)|0.21|+0.1%|||
|`listings:adagrad` (held out)|0.2207|0.0%|||
|`short_baskets:sparse_adam` (held out)|0.111|0.0%|0.0%|`96-workers` 0.0%|
|`warm_positions:sparse_adam` (held out)|0.003041|0.0%|||
|`species:momentum` (held out)|0.2466|0.0%||`late-biased` +0.1%|
|`species:adam` (held out)|0.2826|+0.1%|||
|`lstm:sgd` (held out)|1.326|-0.1%||`late-random` 0.0%|
|`spam:adagrad` (held out)|0.1173|0.0%|||
|`claims:adamw` (held out)|0.1577|+0.3%||`late-random` -0.5%|
|`experts:amsgrad` (held out)|0.2459|+0.8%|||
|`demand:high_momentum` (held out)|0.7883|+1.4%|||
|`forecasts:centered_rmsprop` (held out)|0.06261|+0.4%|||
|`terrain:sparse_adam` (held out)|0.009212|-0.8%|||
|`skip_gram:sgd` (held out)|1.68|-0.1%|||
|`vehicles:sgd` (held out)|0.05225|+0.2%|||
|`vehicles:rowwise_adagrad` (held out)|0.05402|+0.5%||`late-random` +0.5%|
|`ads:sparse_adam` (held out)|0.4411|0.0%|||
|`dialects:adamw` (held out)|0.3874|+0.3%||`late-random` +0.4%|
|`dialects:momentum` (held out)|0.409|+0.2%|||
|`matches:momentum` (held out)|0.9113|0.0%||`late-random` 0.0%|
|`matches:sparse_adam` (held out)|0.8041|0.0%||`late-random` 0.0%|
