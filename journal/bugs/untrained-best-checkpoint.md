# A night that served the previous night's model passed the gate

**Found by** a model that compared the documents: the runbook chains and serves `best`, but the verdict described the job's result.

**Symptom.** A script validates before its loop, and no later step improves on that metric, but the last one reaches `checkpoint.best_threshold`. `best` then holds the warm start unchanged, and the verdict was `good`.

**Cause.** The verdict warned of step 0 only if that was also the job's result.

**Fix.** It warns whenever the best checkpoint of a job that trained is step 0.

**Cost.** Such a night fails `ltps report --check`, also for a user who serves `model.safetensors`.

**Test.** `test_best_checkpoint_without_a_trained_step_fails_the_gate` in tests/launcher/test_gate.py.
