# One read error of a log ended its host

**Found by** an independent model tester of the core.

**Symptom.** A single `EIO` from a log file ended the launcher with exit code 1 and no path. On the coordinator's host, that ended the job without a save.

**Cause.** The shipping of logs tolerated write errors and missing files, but no other read error, and the launcher raises the exceptions of its file tasks.

**Fix.** A failed read returns no lines, and the next batch repeats it. Lines that stay unreadable are missing from the report, whose verdict says so.

**Cost.** None.

**Test.** `test_read_errors_of_logs_lose_no_event` in tests/recovery/test_log_disk_failures.py.

**Open.** A read error of an evaluation's score on the coordinator's host still ends the job, as an independent model tester of this fix found. Taking it for a missing score could
silently drop the best checkpoint, so no fix was tried. Its expected failure is in tests/known_issues/test_coordinator_hosts.py.
