# A rerun exited with 2 under a standby that had missed the earlier launch

**Found by** an independent model tester of the operator's tools.

**Symptom.** After exit code 1 or 3, the same command was refused on all hosts ("a run that the output directory of the coordinator has no trace of") if the lease went to a standby that had been down.

**Cause.** Only the leader's own logs and metadata counted as a trace of the run.

**Fix.** The logs of any coordinator's host count, if that host holds the same run and the leader's directory is not another than the record names. While a coordinator of the record is absent, the leader waits for it.

**Cost.** If that coordinator stays down, exit code 2 comes after `cluster.stall_timeout_s` instead of at once. `--resume` does not wait.

**Test.** tests/recovery/test_standby_reruns.py.
