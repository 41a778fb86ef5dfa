# A job started from the initial values of another worker

**Found by** an independent model tester of the core.

**Symptom.** A script loaded pretrained weights on worker 0 alone, as with DistributedDataParallel. The export had worker 1's random weights, with exit code 0, if that load took over 30 failure timeouts,
or if worker 0's host rebooted before the first checkpoint.

**Cause.** A generation without a checkpoint read the values of the lowest ready index. A start waits only 30 failure timeouts for missing workers, and a rollback not at all.

**Fix.** Such a generation waits for worker 0. If no process has that index, another host is asked to start one, as for an unread partition. The simulator's workers have equal values and no launcher, so it does not wait.

**Regression, open.** No host is asked for an index that none has had, so a new run whose first site is down exits with 5, as an independent model tester of the fix found
(tests/known_issues/test_first_worker.py). Requesting index 0 then too was tried and undone: if that site was only 35 failure timeouts late, another site's host took the index and read
its own local data twice, with the verdict `good`. Limiting the request to a global scope failed, since a DataLoader narrows the scope only after the first generation has started.

A partition before the first checkpoint could also evict worker 0 and a shard's server, and the rollback then waited for good. The servers that worker 0 cannot reach now leave instead. That tester's script checks this on real processes, and tests/recovery/test_connectivity.py the selection.

**Open, and older.** If worker 0 cannot reach one server from the start, the restore is repeated on that server until the stall timeout (2 of 2 runs). No fix was tried.

**Rejected.** Comparing digests of the workers' values needs a new field in the control protocol, and cannot judge a worker 0 that has not declared its model.

**Cost.** Losing worker 0's host before the first checkpoint pauses training for 5 failure timeouts and the script's start. The job exits with 5 at the stall timeout if worker 0 does not become ready:
with `data.scope = "worker"` and no replacement, with a longer load, or while it cannot reach a server at the start.

**Tests.** tests/recovery/test_initial_values.py.
