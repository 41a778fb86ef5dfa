# A worker that exited without a leader stalled training

**Found by** an independent model tester of the known limits; see [the eviction stalls](eviction-stalls.md).

**Symptom.** After a worker had exited during a coordinator outage, no step was trained until there was a leader again.

**Cause.** A step waits at the staleness bound until a worker delivers or is evicted, and only a leader evicts.

**Fix.** A launcher whose heartbeats go unanswered tells the servers of each worker that has exited, and they tell its relay. In a stateless job, hops then no longer wait
for that worker at the staleness bound or for its lateness budget. It stays a member and counts as absent, so the loss limit, the wait for readers and the checkpoints' steps are unchanged.
The next leader gets the report too, or its first checkpoint would wait for a failure timeout.
140 simulated jobs with a lost leader and one to three killed workers kept the promises.

**Cost.** Launchers get the list of servers. Until the eviction, each step lasts until its timer expires, and nobody substitutes for the worker.

## What still waits for a leader

| Case | Why no hop may go on by itself |
|---|---|
| A silent worker or a lost host | Silence does not show that a worker is dead. Passing the bound would drop a paused or cut-off worker's batches without an eviction (promise 7), and hops on either side of a partition would drop different parts. They would have to agree, which is what the leader is for |
| A lost relay; any lost worker of a sequential job | Both need a rollback, and a generation must be granted durably by one leader (promise 2) |
| Complete steps | Not attempted: a close by the timer adds an estimate for the absent worker, whose effect on these optimizers is not measured |

Standby coordinators bound this wait by a failover.

**Tests.** tests/simulation/test_leaderless_exits.py. The lost host is in tests/known_issues/test_leaderless_eviction.py.
