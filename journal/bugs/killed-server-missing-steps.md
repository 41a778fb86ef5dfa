# A killed server gave a warning about a failed log disk

**Found by** an independent model tester of recovery.

**Symptom.** After the SIGKILL of a server in a short job, the verdict said that "the logs lack up to 2.3% of the steps of shard 1, whose host or log disk failed".

**Cause.** Every shard was expected to have logged each step that any shard had closed. The others had closed one more before the rollback.

**Fix.** Shards differ by at most one step, so each rollback accounts for one.

**Cost.** One step per rollback that a failed host did lose can go unnoticed.

**Test.** `test_step_that_a_killed_server_never_closed_is_not_missing` in tests/analysis/test_missing_logs.py.
