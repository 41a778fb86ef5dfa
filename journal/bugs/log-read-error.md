# One read error of a log ended its host

**Found by** an independent model tester of the core.

**Symptom.** A single `EIO` from a log file ended the launcher with exit code 1 and no path. On the coordinator's host, that ended the job without a save.

**Cause.** The shipping of logs tolerated write errors and missing files, but no other read error, and the launcher raises the exceptions of its file tasks.

**Fix.** A failed read returns no lines, and the next batch repeats it. Lines that stay unreadable are missing from the report, whose verdict says so.

**Cost.** None.

**Test.** `test_read_errors_of_logs_lose_no_event` in tests/recovery/test_log_disk_failures.py.

**The same for a score.** A read error of an evaluation's score on the coordinator's host also ended the job, as an independent model tester of this fix found. Taking it for a missing score could
silently drop the best checkpoint. During training, it is now a warning and the newest checkpoint is evaluated again; the verdict names a logged score that is better than the best checkpoint's.
After the last evaluation, that host has no model, as after a write error, and a rerun delivers it. Tests: `test_job_survives_a_read_error_of_a_score` and `test_unreadable_final_score_fails_the_job_until_a_rerun`.
