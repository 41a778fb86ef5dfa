# The export of a failed job of release 0.2 started a job

**Found by** an independent model tester of the known limits.

**Symptom.** `job.initial_state` accepted a file that `ltps export` of release 0.2.0 had written after its job had failed.

**Cause.** Releases up to 0.2 recorded the outcome only in the logs. Without them, a failed job's file equals a good one's, and was accepted.

**Fix.** A file with exactly their metadata, `format` and `step`, is refused unless logs beside it show that job's ending at that step, or it is a best checkpoint's.

**Cost.** Copies of good exports are refused too, and so is another tool's file with exactly those two keys. The message and the changelog have the upgrade step.
Copies of those releases' *stores* without logs are still accepted: those of a job that failed after its last step equal a good job's byte for byte, and those of one that failed earlier
equal a preempted job's. Refusing stores without a known outcome was tried and undone: it also refused the archived checkpoint of `test_format_1_checkpoint_is_an_initial_checkpoint`, and the killed run of `test_killed_run_exports_starts_another_job_and_resumes`. Stores that are still in their `--data-directory`
are now judged by the logs of the output directory that `owners/` names (`test_data_directory_of_a_failed_job_of_release_0_2_starts_no_job`).

**Test.** `test_export_of_a_failed_job_of_release_0_2_starts_no_job` in tests/launcher/test_releases.py. The copied stores have an expected failure in tests/known_issues/test_earlier_releases.py.
