# The gate passed a night that lacked whole logs

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the coordinator's host lost its disk, 40% of a worker's steps were in no log, among them 50 non-finite batches. The verdict was `good`.

**Cause.** Only a process with an incomplete log was suspected, and the run was taken to begin at the first generation in a coordinator's log.

**Fix.** The run begins at the first step of any shard's log. A worker is also checked if it has no logged step in a generation that has steps.

**Cost.** None.

**Test.** `test_steps_of_processes_without_any_log_are_named` in tests/analysis/test_missing_logs.py
