# Values were rounded by default

**Found by** independent model testers of the Trainer and of the exchange.

**Symptom.** Without any fault, a frozen table of coordinates raised a model's error by 81%. Three cases of the quality suite
missed promise 6, and a fourth had been removed from it. It was the third default encoding that passed the suite and then
harmed a new model.

**Cause.** No rounding error bounds every model's metric.

**Fix.** fp32 is the default. The encodings remain as `transport.encoding = "compact"`, with these defects removed:

| Symptom | Cause | Fix |
|---|---|---|
| Frozen rows were rounded, and lost their small columns | int16 was the floor, and 32 rows of one read decided on fp32 for a whole table | Each block gets the narrowest encoding within the error, which is 0 without an update. The sample and its constant are gone |
| Rows had 4.8 times the documented error | Updates were measured on the first 32 rows of the first stage, the frequent ones | Random rows of every stage |
| A frozen -inf became NaN | Its difference from itself was sent | Equal values have the difference 0 |
| Gradients of 1.003 and -1 cancelled for 1,000 steps | bf16 was rounded to nearest, without feedback | It is rounded stochastically |
| After `break` or `stop_job`, a script kept rounded parameters | Only a step that was known to be the last was published exactly | A finished job's shards repeat their last version as fp32 |

**Cost.** On `reference` at 10% loss, at commit abeddbf, the mean step was 422 ms with fp32, 152 ms with these encodings and
628 ms with tuned TCP (medians of three). In three alternating runs of 120 steps, abeddbf took 136 ms (133-142) with its default, and
54d4f26 took 413 ms (378-422) with the new one and 145 ms (138-145) with `"compact"`; that commit also has other fixes.
With [all fixes of 0.4.0](../../docs/benchmarks.md), a step takes 2% longer than on abeddbf with `"compact"` and 8% longer with fp32; the ranges overlap.
With `"compact"`, frozen tables and rows whose updates are below int16's resolution take twice
the bytes, and one bf16 value's largest error doubles.

**Tests.** tests/exchange/test_exact_values.py, `test_rounding_to_bf16_is_unbiased` in tests/exchange/test_error_feedback.py, and the
tests of precision in tests/exchange/test_encoding.py.
