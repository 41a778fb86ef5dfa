# The export of a failed job of release 0.2 started a job

**Found by** an independent model tester of the known limits.

**Symptom.** `job.initial_state` accepted a file that `ltps export` of release 0.2.0 had written after its job had failed.

**Cause.** Releases up to 0.2 recorded the outcome only in the logs. Without them, a failed job's file equals a good one's, and was accepted.

**Fix.** A file with exactly their metadata, `format` and `step`, is refused unless logs beside it show that job's ending at that step, or it is a best checkpoint's.

**Cost.** Copies of good exports are refused too, and so is another tool's file with exactly those two keys. The message and the changelog have the upgrade step.
Copies of those releases' *stores* without logs are still accepted: with `--data-directory` they never had logs, and refusing them would leave no way to open them.

**Test.** `test_export_of_a_failed_job_of_release_0_2_starts_no_job` in tests/launcher/test_releases.py.
