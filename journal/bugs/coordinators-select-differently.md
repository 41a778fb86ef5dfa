# Coordinators with different scripts or thresholds formed one job

**Found by** an independent model tester of the operator's tools.

**Symptoms.** After an incomplete deployment, a standby's old evaluation script selected the best checkpoint for all hosts. A leader without the other host's `checkpoint.best_threshold` let a rejected model pass that host's gate.

**Cause.** A coordinator's inputs were compared only with those of the earlier host of the same index.

**Fix.** The leader refuses a coordinator's host whose evaluation script, `checkpoint.best_metric`, `best_mode` or `best_threshold` differs from its own. Other hosts select nothing, and may differ.

**Cost.** The refused host's workers and servers do not join either. A coordinator's host rejoins a running job only with its original `best_*` settings.

**Test.** `test_standby_with_another_evaluation_script_or_threshold_is_refused` in tests/recovery/test_standby_failures.py.
