# Rare bad seeds under the float formats

## Problem

A single-process emulator (48 workers on 6 hosts, no packet loss) was used to choose E4M3 gradients and E4M1 differences. Two results
did not fit. 3 of 230 quantized runs of `unscaled_mlp:adam` ended 131-799% worse than fp32, whose own worst run was 24% worse.
And 2 of 80 runs of `factorization:adagrad` with late workers ended 42% worse. Both had the estimate of late row gradients, and
40 late runs without it had no such result. If a format or the estimate caused these, it could not be a default.

## `unscaled_mlp:adam`: a loss spike of Adam kills a layer

Each bad run follows its fp32 twin for 140-480 steps. Then the loss jumps, and the second layer's 20-30 active ReLUs fall to 0-8.
With none left, the model predicts a constant, which is the +799%. The fp32 run that was 24% worse has the same
spike, and kept 14 units. The tuned rate, 0.064, is high for inputs at a scale of 40.

Counts in 540 seeds, all variants on the same batches. A spike is a training RMSE above twice its recent median.

| Variant | With a spike | Over 2% worse than the median | Over 10% | Over 100% | Median RMSE |
|---|---|---|---|---|---|
| fp32 | 21 | 4 | 3 | 2 | 0.10183 |
| fp32, initial values perturbed by 1e-6 | 31 | 7 | 6 | 5 | 0.10183 |
| E4M3 gradients | 20 | 3 | 2 | 2 | 0.10183 |
| E4M1 differences | 13 | 4 | 4 | 4 | 0.10188 |
| Both | 15 | 6 | 4 | 4 | 0.10188 |
| Both, and 6% of the hosts late | 18 | 3 | 3 | 2 | 0.10195 |

fp32 ends over 10% worse in 9 of 1,080 runs (0.8%), and the formats in 13 of 2,160 (0.6%). Of the 27 runs that were over 2% worse, 26 had a spike.

## `factorization:adagrad`: a saddle point

The model has exactly the teacher's rank, 16. Every bad run stays at an error of about 0.23 for 100-200 steps, near the 0.25 that one missing
component of 16 costs. It then converges as usual, but the rate decays from step 300, so a late escape leaves an error that is concentrated in one or two
singular values. No row diverges.

The table counts the step at which the error falls below 0.2, in 685 seeds. The fp32 run that escaped at step 285 ended 9% worse, and one at step 330 ended 41% worse.

| Variant | Mean step | From step 250 | From 280 | From 330 |
|---|---|---|---|---|
| fp32 | 155.9 | 15 | 7 | 0 |
| fp32, perturbed by 1e-6 | 155.9 | 15 | 7 | 0 |
| The formats | 157.1 | 14 | 8 | 5 |
| fp32, 6% of the workers late | 158.2 | 15 | 8 | 3 |
| The same with the row estimate | 158.5 | 18 | 8 | 3 |
| Formats, late workers and the estimate | 159.7 | 21 | 12 | 4 |

The last column looked like an effect, so the first and last variants got 1,147 more seeds. In all 1,832:

| Variant | Mean step | From step 250 | From 280 | From 330 | From 400 |
|---|---|---|---|---|---|
| fp32 | 157.6 | 46 | 24 | 5 | 0 |
| Formats, late workers and the estimate | 159.5 | 54 | 28 | 7 | 3 |

Only one seed is among both the 24 and the 28: noise draws the escape time again. The mean delay is 1.9 ± 0.8 steps.

## Decision

Both are instabilities of the workloads, at about 1% of the seeds, so they count against no format. The samples exclude a doubling of that rate, but not a small rise.
(E4M1 differences were dropped for [another reason](quality-suite.md#what-the-added-workloads-found).)
The workloads stay in the suite too, and its manual says what to do if one seed fails.

## Wrong guesses

- "The row estimate causes the bad factorizations." One of those seeds escapes at step 365 in fp32 without the estimate, and at 285 with it.
- "fp32 is at most 24% worse" was a sample of 220 runs at a rate of 0.6%.
- A perturbation of 1e-6 is a control only for a chaotic workload. It changed none of the counts of `factorization`, which
  made every quantized outlier look caused. The right control is the distribution over seeds.

## Workloads that any rounding moves

`assays:rmsprop` went from -0.4% to +16.5% between two runs of the suite, and `kilns:sparse_adam` fails with +3.5%. The guess was a defect in the error feedback.
Mean excess over 37 seeds, with the standard deviation of one seed's:

| Variant | `assays:rmsprop` | `kilns:sparse_adam` |
|---|---|---|
| ltps at 10% loss | -3.3%, 22 points | +0.3%, 4.1 |
| ltps with `transport.encoding = "fp32"`, 7 seeds | 0.0%, 0.0 | +0.2%, 0.3 |
| PyTorch, initial values perturbed by 1% | -0.3%, 23 | -0.1%, 2.3 |
| PyTorch, the summed gradient rounded to bf16 | -5.2%, 11 | +0.7%, 3.1 |

So there is no sign of a bias, and three seeds cannot resolve 2%: the earlier pass was chance. A wider format would not help, short of fp32.
The tuning accepted both rates because it perturbs by only 1e-6. We changed neither the rates, the seeds nor the limit, so the suite reports both as failed.
