# `ltps verify` calls three explained deadline misses violations

**Found by** an independent model tester of the bounded excuses. None is fixed, and no fix was tried yet. Any miss fails the gate, so its result is the same.

| Symptom | Cause |
|---|---|
| A hung script is evicted and restarted | The evicted process logs `account_closed`, so it counts as finished and its `inactive_ms` is not used |
| The coordinator restarts while a step waits for a slow worker, which then dies. The unbounded excuse had covered this | The new leader measures inactivity from the registration |
| `31700623 --relays --sequential` | A rollback ends a wait for readers, and the leader logs no end of it |

**Tests.** tests/known_issues/test_false_violations.py
