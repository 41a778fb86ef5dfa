# Number formats

## Problem

int4 blocks with adaptive widening (last in b3ec22c) erased a minority of small values: 9-37% worse on
models with unequal feature scales. Error feedback carried the rounding error of a clipped outlier into
the next steps: 11%. int8 rows cost a precise warm start 4.4%.

## Gradients: E4M3, stochastic

The plan was E4M3 with error feedback, multiplied by the clip factor. That needs the factor at every
sender, and an array per encoder. Stochastic rounding is unbiased without any state, so a clipped step
carries no rounding error at all. Its noise is about 4% of each value per hop. We did not measure
feedback beside it; without it, all 73 cases of the suite pass.

The scale is a power of two, so encoding adds a dither to the fp32 bits and shifts them. There are no
subnormals. A gradient block whose nonzero values span more than 2^15 is sent as bf16, so the bound on
the relative error has no exception. The price is that blocks do not have one fixed size.

### Error feedback

It was added after all. Unbiased errors are a random walk in the directions of low curvature, which cost models with uncentered features up to 100%.
At first an error reached only the next step. That left out values that have a gradient in every second step. Real jobs, excess by seed:

| Workload | Before | Change | After |
|---|---|---|---|
| `shift_heads:momentum` (no gradient) | +15, +13% | A dense value keeps its error | +0.1, +0.1% |
| `dense_shifts:momentum` (a zero gradient) | +16, -11% | The same | +0.2, +0.8% |
| `shifts:sparse_adam` | +6.6%; +7.0% with fp32 rows | bf16 for tables with momentum | +1.1% |

Keeping every table row's error would take the table's memory in each sender. Tables without momentum need neither: emulated noise of 4% cost
14 such models, with SGD and Adagrad, at most 0.5%.

Late blocks had no feedback at first, so a late dense gradient was rounded without it at the relay and again at the aggregator. With 6% late workers,
`temperatures:adam` ended 1.6% worse on eight seeds, and 1.3% once late dense blocks shared the hop's errors. That difference is within the noise of 0.35 points,
but an emulation with 24 seeds gives 0.6 ± 0.2% for one such rounding. There, the E4M3 differences alone cost 0.8%, and lateness in fp32 nothing, even by two steps.
Sending late blocks as bf16 was not built: it would double the bytes of a host that is already late.

A `shifts` with 24 rows gave +19% and +41% with E4M3, and +19, +1, -4 and +6% with bf16. It was left out of the suite until fp32 became the default (it is now `few_shifts`): a 1% perturbation of its
initial values moves one seed by 2.4% in PyTorch, and gradient noise of 0.2% by 4%. `kilns:sparse_adam` is as sensitive. Halving their rates makes them stable, but 20-100% worse.

## Dense deltas: E4M3, not E4M1

E4M1 had passed in emulation on 23 workloads, and was built first. A new workload, with feature scales
1e5 apart under Adam, showed it to be too coarse:

| Deltas | Real jobs, 9 seeds | Emulated, scales 1e-5; 3e-5; 1e-4, 16 seeds |
|---|---|---|
| E4M1, 50 bytes per block | +1.7% | +1.7; +5.4; +8.5% |
| E4M3, 66 bytes | +0.1% | -0.3; +0.6; +2.1% |
| fp32, initial values perturbed by 1% | | +0.1; +0.2; +1.5% |

The likely cause: Adam moves a large feature's weight by far more than the precision that it needs, so 12%
of one update is noise in the next gradient.

## Rows: 8, 12 or 16 bits per block

The error limit is a quarter of the table's recent updates. A mean over the table would let a few new
rows or one dominant column raise it, so it is the median over a sample of rows, in the column with the
smallest updates. Each block then gets the bits that its own magnitude needs. A version that may be
the last is sent as fp32.

## What a clipped step carries forward

Lost chunks, late gradients and the estimate's correction remain. Multiplying them by the step's clip
factor would clip them twice in a job that always clips: with a factor of 0.1, a late worker would have
a tenth of the others' weight. They are multiplied by that factor over the median of the last nine.
A first version started that history with nine factors of 1, which clipped the first steps twice; the
promise check found it. [Rare bad seeds](number-formats-seeds.md) belong to the workloads.
