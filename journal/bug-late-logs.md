# Late logs replaced the state of the current launch

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job that resumed in a new output directory had the status `stopped` while it trained, which disabled the stall alerts.
A standby that had missed a failed launch failed the gate of the corrected rerun. A report that was rebuilt after a failover and a failback said that nothing was trained.

**Cause.** The summary took starts and ends in arrival order, but a host ships the logs of earlier launches only once the current one is accepted.

**Fix.** A start or end that precedes the newest `job_started` only joins the history. An exception counts unless its process ended with an earlier launch.

**Cost.** If a standby's clock is behind the first leader's by more than the launch's duration, its outcome is not shown, and the verdict is not `good`. A clock that is set back between two launches can likewise
leave the earlier status. An independent model tester of the fix showed both; the expected failure is in tests/known_issues/test_coordinator_hosts.py.

**Test.** tests/analysis/test_late_logs.py. The other two symptoms were checked with the finder's scripts; that of the standby timed out before its check in one of two runs.
