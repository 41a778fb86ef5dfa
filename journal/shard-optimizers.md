# Optimizers and initializers on shards

Problem: shards must reproduce `torch.optim` on scattered rows of parameters that they hold only in
part, with results that do not depend on the shard count.

- **Update counts.** PyTorch skips a parameter without a gradient, so the job's step is the wrong input
  for bias correction. Dense rows count their own updates, and a table has one count. A property test
  shows that training, resharding and training again equals an uninterrupted run bit for bit.
- **Refused combinations.** PyTorch accepts SGD momentum on sparse gradients, but then updates every row
  that ever had a gradient, at every step. Lazy momentum would silently be another algorithm, so we
  refuse it by name.
- **A wrong guess.** We expected Adagrad's `initial_accumulator_value` to be a per-group option. The
  comparison failed by 0.02: PyTorch reads it only from the constructor.
- **Two deviations**, both where PyTorch produces NaN: `eps=0` is raised to 1e-30, because the padding of
  a dense row has a zero gradient, and centered RMSprop clamps a negative variance to zero.
- **Speed.** One fused Numba kernel per rule. For 20,000 rows of 64 values on a loaded VM, dense rules
  take 0.8 ms (SGD) to 2.7 ms (AMSGrad). On random rows of a 75 MB table, Adagrad took 4.0 ms and
  row-wise Adagrad 6.0 ms. After we let the row-wise sum vectorize, a second run gave 2.3 ms and 3.3 ms,
  so that change gained little beyond the noise. At about 1% of a step, we stopped there.
- **Initial values** are SplitMix64 of the seed, the parameter's name and the value's index. A sequential
  generator would make every shard generate all 1.2 billion values; this takes 0.44 s for its own 19 million.
