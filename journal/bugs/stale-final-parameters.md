# A finished worker ran its final code with stale parameters

**Found by** an independent model tester of the core.

**Symptom.** A worker with a short partition and a slow link left the `with` block with a mix of old versions, with exit code 0.

**Cause.** Steps do not wait for a finished worker, so old versions queue up. It waited only 2 failure timeouts for the last one, and then used what had arrived.

**Fix.** A worker that lacks the saved step's version waits `cluster.stall_timeout_s` longer, and then fails instead of running that code.

**Cost.** The job ends as late as its slowest link allows. With `transport.encoding = "compact"`, the exact copy that follows the last version still gets only 2 failure timeouts, after which the worker keeps the rounded values.
That is open, and shows after `break` or `stop_job`, since the version that ends the data is exact. Waiting for that copy too was not tried: it would stall or fail a trained job that loses a server at its end.

**Test.** tests/training/test_final_parameters.py. The failure after the timeout has no test; one run at 3 Mbit/s with a timeout of 15 s exited with 1, without running that worker's final code.
The rounded values are in tests/known_issues/test_rounded_parameters.py.
