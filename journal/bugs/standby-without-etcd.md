# A standby without etcd ended its host

**Found by** an independent model tester of the core.

**Symptom.** A standby that could not reach etcd for `cluster.stall_timeout_s` ended its host with exit code 5, although the leader was training and saving.
That cost a rollback, and with two such hosts the job.

**Cause.** Each coordinator had its own timeout for the metadata store, whether or not another one led.

**Fix.** That timeout is deleted. Every host already gives up after the same time without a leader, and names the error of the metadata store.

**Failed attempt.** With only that deletion, a host whose etcd failed before the confirmation of the result waited for its coordinator forever, as an independent model tester of the fix found.
That wait now ends with the same timeout.

**Cost.** None.

**Tests.** `test_standby_that_cannot_reach_etcd_keeps_its_worker` and `test_job_exits_if_etcd_is_lost_in_its_last_evaluation` in tests/recovery/test_standby_failures.py.
