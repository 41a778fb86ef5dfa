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
distillation needs: tests/known_issues/test_validated_exports.py. Refusing every validation that ran a modified copy was written and run. It passed that test, and failed the one below,
which has the documented teacher. It would also refuse a correct call with the metrics of both models, so it was undone.

**Test.** `test_best_metric_of_other_weights_is_refused` in tests/training/test_selected_means.py.

## Compiled validations

**Found by** a model tester of that fix.

**Symptom.** Weights that were swapped in after `eval()` passed under a compiled function, and so did a copy after `Module.compile`. A compiled model beside an eager teacher was refused.

**Cause.** Compiled passes run no hook.

**Fix.** With `checkpoint.best_metric`, the compiler's stance is `force_eager` from `model.eval()` or a loop's end until `model.train()`, the next loop or the end of a step.
A stance of the script's own takes precedence. `flex_attention`, `torch.cond` and `torch.export` ran under that stance with PyTorch 2.13.

**Failed attempt.** At first, `model.train()` ended the stance within a compiled function too. A model tester showed that PyTorch then raises for `fullgraph=True`, since it has compiled no frame.
By reading, such a call on another thread raises too if it spans the end of a validation.

**Rejected.** A side effect in the traced hook shows that the model ran, but not with which weights. A custom operator would stay in exported graphs.

**Cost.** Such a validation loses the compiler's speedup. A script that trains in evaluation mode runs one eager step after each `model.eval()` within its loop.
The private `torch._dynamo.export` and `explain` fail under that stance, so a script must call them after its `with` block.

**Limit.** A compiled validation within a loop stays invisible without `model.eval()`, or if that call is itself compiled. The weights at `average_metrics` then decide.

**Tests.** The two on compiled code in tests/training/test_selected_means.py.
