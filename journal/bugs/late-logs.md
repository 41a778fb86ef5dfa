# Late logs replaced the state of the current launch

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job that resumed in a new output directory had the status `stopped` while it trained, which disabled the stall alerts.
A standby that had missed a failed launch failed the gate of the corrected rerun. A report that was rebuilt after a failover and a failback said that nothing was trained.

**Cause.** The summary took starts and ends in arrival order, but a host ships the logs of earlier launches only once the current one is accepted.

**Fix.** A start or end that precedes the newest `job_started` only joins the history. An exception counts unless its process ended with an earlier launch.

**Regression.** If a standby's clock was behind the first leader's by more than the launch's duration, its outcome was not shown, as an independent model tester of the fix found. An earlier-dated outcome now counts
if its saved step is beyond the one from which the current launch started, and its leader has logged no earlier generation, which would mean abandoned steps.

Another model tester showed the same with one leader whose clock was set back during the launch. An outcome now never precedes the start in its own log.

**Open.** That standby's outcome is still hidden if the launch has saved no step, and in a summary that is rebuilt without `summary.msgpack`, which reads its log first (tests/known_issues/test_coordinator_hosts.py).
Adopting an outcome that was read before the start was rejected: a launch that has lost all state repeats generations, and would be shown as finished. A clock that is set back between two launches can
leave the earlier status too.

**Test.** tests/analysis/test_late_logs.py. The other two symptoms were checked with the finder's scripts; that of the standby timed out before its check in one of two runs.
