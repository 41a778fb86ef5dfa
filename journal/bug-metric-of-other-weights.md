# The gate passed an export by the metric of a moving average

**Found by** an independent model tester of the client.

**Symptom.** A script swapped in averaged weights, or validated an `AveragedModel`. That metric selected the best checkpoint and reached
the threshold, although a checkpoint has only the shards' weights.

**Cause.** Nothing tied a metric to the weights that had computed it.

**Fix.** With `checkpoint.best_metric`, each validation pass compares the dense checksums, and `average_metrics` refuses that metric by name
if any pass had other weights, or if only a modified copy ran. Without a visible pass, as under `torch.compile`, the weights at
`model.eval()` and at the call decide.

A model tester found that the passes of skipped epochs counted toward the next validation, which refused every resume. They no longer do.
A `torch.compile` wrapper now counts as a pass of its modules, and `functional_call` with equal values as one of the model.

**Rejected.** Exporting the validated weights. They would have to travel to the stores outside any version, differ between workers, and
match no optimizer state. An average in the model's buffers is exported already.

**Cost.** One checksum of the dense parameters per validation pass. A script that validates both sets of weights needs two calls.

**Limit.** A metric is a number, so its origin cannot be proved. One of a copy is accepted if the model ran in the same validation, which
distillation needs. So is one of a compiled model whose weights are swapped in after `eval()` and restored before the call, and one of a copy after `Module.compile`.
A model that runs only within a compiled function is refused if an eager teacher of its shapes runs beside it.
The finder's script for `torch.compile(module)` passes, but these three cases still show: their passes run no hook. No fix was tried. tests/known_issues/test_validated_exports.py.

**Test.** `test_best_metric_of_other_weights_is_refused` in tests/training/test_selected_means.py.
