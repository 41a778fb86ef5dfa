# A rerun of the final script code lacks the loop variable

**Found by** an independent model tester of the end of a job.

**Symptom.** The code after a `load_batch` loop failed once. The rerun raised NameError at `print(batch)`, although the launcher had said that the same command runs that code again.

**Cause.** The job is at `job.step_count`, so the rerun's loop has no iteration and never assigns its variable.

**Failed attempt.** The loop got one skipped batch. A script that ignores `is_skipping` then repeated that iteration's other effects: an independent model tester's script
overwrote its own file of the best weights with the final ones. That is worse than the exception, so it was undone.

**Open.** A script can assign the variable before its loop.

**Test.** `test_rerun_of_the_final_code_has_the_loop_variable` in tests/known_issues/test_repeated_failures.py, an expected failure.
