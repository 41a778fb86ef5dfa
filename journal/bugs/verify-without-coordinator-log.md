# `ltps verify` crashed without the coordinator's log

**Found by** an independent model tester of stress cases.

**Symptom.** A KeyError, and exit code 1, which means a violation, instead of 2 for incomplete logs.

**Cause.** The check for unread partitions read settings that only that log has.

**Fix.** It skips a generation without settings, which is already reported as a gap.

**Cost.** None.

**Test.** `test_verify_reports_an_empty_coordinator_log_as_incomplete` in tests/analysis/test_missing_logs.py
