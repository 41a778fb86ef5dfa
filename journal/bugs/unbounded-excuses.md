# `ltps verify` and the oracle excused stalls of any length

**Found by** an independent model review of the journal, and a model tester of the known limits. A model that wrote none of the checks reviewed them.

**Symptom.** A 15 s stall near a lost worker passed as "missed" instead of "violated". So did any stall near an outage, a lost server,
a placement change without a leader, or a step with excess loss. The probes of any 0.1 s pause counted as 80% loss.
In the simulator, a worker's first step had an infinite script time.

**Cause.** These causes were conditions, without a duration, since no log had one.

**Fix.** Each cause has a duration, and they must add up to the miss; [the manual](../../docs/verification.md#deadline-misses) lists them.
Three durations are new in the logs, each from one process's clock: `node_lost.inactive_ms`, `peer_responsive` and `leader_regained`.
A pause or a slow script is spent by the misses that it explains. A worker that `step_delayed` names as required must be so by the logs of the closed steps.

The infinite script time had hidden seven causes that real logs lacked too, and that would have failed a good night: a worker that is lost or cut off
before its first push of a generation; the script time of a step that a rollback interrupted; that between a last push and `break`; a step
that only a rejoining worker was left to train; and a new process's wait for the older ones, or for a leader, in a first step. Each is now measured.

**Failed attempts.** Charging each miss to the straggler that explains the longest one of its step was wrong where two overlap (`10002730 --handovers --relays`);
only what no other cause explains is spent. A constant for the detection of a lost process would have to be 3.5 failure timeouts, for a worker that cannot receive, and
would hide a withheld eviction. It remains only where no leader measured the time.
Subtracting the datagrams that the first acknowledgment shows as lost missed those that a paused server's socket had dropped.

**Cost.** A log of 0.3.0 lacks the new events, so a step that waited for a lost worker during a long coordinator outage is now a violation there.

**Tests.** tests/simulation/test_excuse_limits.py.

## Verdicts on the checks that had been loosened

| Check | Verdict |
|---|---|
| Any miss near a worker's death | Wrong. Bounded |
| Lagging workers | Kept: the time is measured in the script. It is now spent only once |
| Waits for readers | Kept: the leader times them. "No worker left" had no bound, and now has the logged absence |
| Lost coordinator in a placement change | Wrong without a bound. Now the time that servers and workers had no leader |
| Slow script at 15% of the deadline | Kept: the step timer leaves that much. Only the measured excess counts |
| Network causes not weighed | Wrong. Bounded, coarsely for loss, whose duration no log has |
| Steps that a hop did not log are not checked for readers | Kept: the evidence is missing, and the verdict reports missing logs |
| One unread step per worker lost before its first push | Kept: it is promise 7's allowance for a lost worker, once per process |
| A repeated private message; the order of a remote replica and its acknowledgment | Still invisible in logs. The oracle checks both on values and disks |
| A relayed duplicate counts only once passed on; of a step closed twice, only the successor's | Kept: the other copy changed no state. Both count if the ids show that both were accepted |
| No seed fails for a miss under correlated loss, congestion, reordering or a reduced MTU | Narrowed to misses of at most one failure timeout |
| The oracle checks deadlines only before the first fault | Kept, since `ltps verify` checks all later ones with bounded causes |
| "No rollback" only up to half a failure timeout under loss | Kept: lost heartbeats lengthen the silence. But any earlier fault justified every later rollback; now only one since shortly before the previous generation |
| Unregistered and evicted processes at the end | Kept: they model the launcher, and tests check that a registered one must learn of the end |
| A lost relayed worker is due for two steps; an aggregator's earlier eviction | Kept: no server can know the relay's step. Each covers one step |
| The generator never loses a majority | Kept: such a job must stop, which tests/recovery checks |
| Deadline tests at `nice -20`, with a first interval of 10 s | Kept: promise 3 assumes a CPU, and the first step waits for the imports |
| The allowances of tests/promises, the quality suite's late cases, and the tests that changed before 0.3.0 | See [the test audit](../test-audit.md) |

## Verdicts on the tests that 0.4.0 made less strict

| Test | Verdict |
|---|---|
| The straggler of tests/promises; one paused worker of 48 | Each straggle is now waited for once, and the wait ends with the eviction. The old assertion, no miss at all, is back with a staleness bound that outlasts the fault |
| A staleness bound of 1; the paused worker of a relay; tests without periodic checkpoints | tests/simulation/test_deadline_waits.py checks which one step waits, and for how long |
| The wrong worker in a relay's `step_delayed` | Restored |
| A site that alone can read its data | The job must end with its last saved checkpoint |
| `--sequential` shortens a site's loss | Kept, since no simulated host replaces workers. A direct test covers the permanent loss |
| `stop_job` for `break`; averaging with a worker that has moved on; the slow worker of test_lossy_links | Kept. The behavior changed on purpose, and each asserts the new result exactly |
| Moved stores with `server_count`; arguments with one directory | Kept. They follow the upgrade steps of the changelog |
| Four tests without the detection of lost relays | Kept. With it they would test the rollback, not the fences. Sweeps run with it |
| Few tests with fp32 | Added to two simulated deadline tests, a lossy job, and half of the `--restarts` seeds from 10,000,000. Other seeds had a third already |
