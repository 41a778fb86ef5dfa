# `ltps verify` called explained deadline misses violations

**Found by** an independent model tester of the bounded excuses. Any miss fails the gate, so its result was the same.

| Symptom | Cause | Fix |
|---|---|---|
| A hung script is evicted and restarted | The process logged `account_closed`, so it counted as finished. `inactive_ms` also began up to a heartbeat period too late | `account_closed.is_evicted` and `node_lost.is_responsive` identify it as lost. The time counts from the previous heartbeat |
| The coordinator restarts while a step waits for a slow worker, which then dies | The new leader measured inactivity from the registration | Each leader logs `worker_inactive` once per failure timeout while others wait, and the leaders' times add up |
| `31700623 --relays --sequential`: a rollback ends a wait for readers | A bug of the worker. The next generation's orders arrived before its states and ended the wait, so the worker trained a step of the replaced generation | Orders of a later generation start no step |
| `42030477 --restarts`: a step closes during a wait for readers, just before a server is lost | The leader logged no end of a wait that a rollback ended | It repeats `readers_changed` when it replaces the generation |
| A worker that cannot reach a server stalls a step for about 10 s, which only the constant of 3.5 failure timeouts covered | Servers are probed in rotation, so the detection grows with their number | Heartbeats carry the time since the server's last answer, and `inactive_ms` includes it. The lost worker's own unended outages no longer add the constant |
| Logs of 0.3.0: a step waited for a lost worker during a coordinator outage | They lack `leader_regained` | The leader's own pauses before `node_lost` count. After a failover only different processes' clocks show the duration, so that miss is "not checkable" |

**Failed attempt.** Counting every evicted process as lost also explained one that was silent without any pause or outage in its log, as when ltps
blocks it. `test_last_step_waits_for_a_paused_worker_until_its_eviction` caught that. Only a worker that still sent heartbeats counts now.

Counting unanswered probes of an excluded server that no worker used let `inactive_ms` grow without bound; a review found that.

**Cost.** One integer per heartbeat.

**Tests.** tests/analysis/test_false_violations.py, and tests/simulation/test_lost_worker_causes.py, which also checks that a longer miss stays a violation.
