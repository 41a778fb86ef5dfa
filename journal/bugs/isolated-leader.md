# A leader that reached only etcd kept its lease

**Found by** an independent model tester of recovery.

**Symptom.** Two standbys reached the worker and a majority of the stores, but the job exited with 5.

**Cause.** The lease was renewed whatever else the leader reached.

**Fix.** A leader with standbys releases the lease after 2 T without a majority of the stores; before a start, after half the stall timeout without any other host.
It then abstains for 3 T per standby, which may be cut off too, or for T if missing processes reappear. Each coordinator does so once per loss of
contact: a new term restarts the stall timeout, so endless turns would never end a job that has lost its stores.

**Failed attempt.** With only that, the job finished, but the new leader's host exited over 15 s later. It waited for the last logs of the old leader's
host, which waited 20 s for its isolated coordinator. A launcher now ends a coordinator that has not answered for 2 T after the job's end, and a collector
waits only 5 s for a host that does not know of the end.

**Cost.** A job with standbys that has lost its majority exits up to about 3 T per coordinator later.

**Tests.** `test_standby_replaces_a_leader_that_reaches_only_etcd` and `test_job_ends_if_no_coordinator_reaches_the_stores` in
tests/recovery/test_standby_failures.py. The second guards the fix, and has no counterpart in the old code. The case before a start has no test.

A leader that took over without servers ended the job with only their count. It now names the missing voters (`test_job_ends_if_no_coordinator_reaches_the_stores`).
