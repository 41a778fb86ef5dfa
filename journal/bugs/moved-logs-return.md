# Logs that were moved away to accept a backup returned

**Found by** an independent model tester of the operator's tools.

**Symptom.** With `ltps node` and a coordinator's host that was not restored, the backup was resumed, but the report showed the abandoned saved step. After a preemption, all hosts exited with 6.

**Cause.** The host shipped its own copy of the earlier logs to `DIR/logs` again, and the summary keeps the highest saved step.

**Fix.** If the output directory holds a run but no logs of its saves, the host withholds its earlier logs until it knows the accepted launch's saved step. If they name a later one, it moves them to `abandoned-logs`.

**Rejected.** Always moving them would lose the history of a run whose `DIR/logs` was only deleted.

**Cost.** Such a launch reads the host's logs once at its start. Hosts without a coordinator that were not restored still ship their earlier logs, which name no saved step.

**Test.** `test_logs_that_were_moved_away_do_not_return` in tests/recovery/test_abandoned_histories.py.
