# A lookup without a gradient did not renormalize its rows

**Found by** an independent model tester of the documented limits.

**Symptom.** With `max_norm`, rows that only a validation looked up were exported with a larger norm than in PyTorch. With momentum, later
steps differed too. A frozen table was never renormalized.

**Cause.** The shards renormalized only the rows of a gradient.

**Fix.** A worker notes the looked-up rows whose stored norm exceeds the limit. Before its next push, mean or final state, it asks their servers to
renormalize those without a gradient, and waits. The operation is idempotent, so it needs no deduplication and invalidates no cache.
A frozen shard makes the worker ask again, and a handover then copies rows instead of replaying gradients.

**Rejected.** Zero gradients move rows under SparseAdam, and none can follow the last step. Renormalizing on reads would include rows that are only announced.

**Cost.** One round trip to the shards' own servers in a step that has such rows.

**Tests.** tests/training/test_max_norm.py.

## A restore lost one validation's renormalization

**Found by** a model that listed the open bugs: after a stop signal, a row was exported with twice PyTorch's norm.

**Cause.** A shard takes its snapshot when it reaches the step, but a worker took its state after the validation of that step. The restore had neither the change nor the lookup.
After the last step, a periodic checkpoint of that step passed as the final one in the same way.

**Fix.** Once a lookup between two steps has changed a row, the worker's state for that step stays the one from before the lookup, so a restore repeats it. After the last step,
one step without batches follows if a checkpoint of that step may have begun.

**Rejected.** Dropping such a checkpoint would save none of a script that validates after every step. Storing the ids changes the checkpoint format, and they can exceed the state's limit.

**Failed attempt.** The first version kept the earlier state although buffers had changed, and a model tester got a best checkpoint without its last update of a moving average. Changed buffers now take precedence.

**Cost.** Such a restore repeats the validation, and the last iteration if the validation is within the loop. A script that omits `trainer.step()` while `is_skipping` then loses the code after that call
once, with a warning, also after a crash. An independent model tester of this fix found that; it is an expected failure in tests/known_issues/test_validated_exports.py.
Without the repetition, the same script would lose the renormalization without a warning.

**Open.** If buffers change between the step and the checkpoint's state, that one renormalization is still lost. tests/known_issues/test_validated_exports.py.

**Limit**, by reading. The final state of a worker whose partition ends early follows its last lookups, which a periodic checkpoint of exactly that step can lack.

**Tests.** The last three of tests/training/test_max_norm.py. `test_periodic_checkpoint_loses_no_renormalized_row` does not depend on the checkpoint's timing, and failed in both forms without the fix.
