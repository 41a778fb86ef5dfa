# `stop_job` survived a rollback, and did not reach the others without a coordinator

**Found by** an independent model tester of the core.

**Symptom.** After a rollback, the recomputed last step was never validated, so a good job missed its threshold. During an outage of the
coordinator, the other workers trained hundreds of steps without the caller's partition.

**Cause.** The request had no generation. The caller left the exchange at once, which shards take for the end of its data.

**Fix.** A restore below the request's step undoes it. A worker leaves only when the coordinator confirms that all have the request.

**Cost.** One round trip at the end of such a job, or the length of the outage.

**Tests.** The two on `stop_job` in tests/training/test_complete_data.py.
