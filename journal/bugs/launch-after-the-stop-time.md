# A launch after `job.stop_time` had one of two results

**Found by** intermittent failures of two tests: in 2 of 4 runs of one, and 1 of 16 of the other.

**Symptom.** A new job that was launched too late usually exited with 1, but sometimes exported a model of a few steps and exited with 3.
An extended run exited with 3 or 2.

**Cause.** The launcher requests the stop once the run is accepted, and the first steps raced with that request.

**Fix.** Such a launch starts no generation, unless it only repeats a failed end. An extended run counts as unfinished, so its saved model is exported.

**Cost.** None.

**Tests.** `test_past_and_future_stop_times_export_the_saved_checkpoint` in tests/launcher/test_run.py, and
`test_job_that_starts_after_its_stop_time_reports_no_success` in tests/launcher/test_result_checks.py.
