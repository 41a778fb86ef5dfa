# A launch started at step 0 before the servers beyond `cluster.server_count` had arrived

**Found by** an independent model tester of the known limits.

**Symptom.** One host ran the coordinator and all of `cluster.server_count` servers, and a second host two more. The first lost its disk. The next launch started at step 0 before the second host,
which had the saved checkpoint, had started.

**Cause.** Only the lost disk recorded that the run had further servers.

**Fix.** With each saved checkpoint, a coordinator's launcher writes the number of servers to `/dev/shm`, by output directory and `cluster.server_count`. A launch without a record of a run waits for that many,
as for any missing server. It does not refuse: a night that was deleted in order to train it again looks the same.

**Cost.** A deleted night that is trained again with fewer servers, but the same `cluster.server_count`, starts 2 T before the stall timeout, unless it has `--restart`.

**Open.** A host that was rebooted or replaced has no such file, and [equals that of a first launch](../indistinguishable-launches.md). tests/known_issues/test_unawaited_servers.py.
When the other host arrives, the coordinator warns, and says how to resume its run. Stopping the job there was rejected: a leftover host of a deleted night looks the same, and must not end the next one.

**Test.** tests/recovery/test_additional_servers.py.
