# `stop_job` survived a rollback, and did not reach the others without a coordinator

**Found by** an independent model tester of the core.

**Symptom.** After a rollback, the recomputed last step was never validated, so a good job missed its threshold. During an outage of the
coordinator, the other workers trained hundreds of steps without the caller's partition.

**Cause.** The request had no generation. The caller left the exchange at once, which shards take for the end of its data.

**Fix.** A restore below the request's step undoes it. A worker leaves only when the coordinator confirms that all have the request.

The same tester found that an outage lost a divergence, and failed a validation after the last step, because the worker gave up
after 2 T and 3 T. It now waits for the stall timeout in both cases.

**Cost.** One round trip at the end of such a job, or the length of the outage.

**Tests.** tests/training/test_lost_script_requests.py.
