# An incomplete or edited evaluation decided the result

**Found by** an independent model tester of the operator's tools.

**Symptom.** A killed evaluation's partial mean passed the threshold, crashed ones left the verdict `good`, and an edit
of the script changed the scale of the scores. At `job.stop_time`, a failed evaluation or a job without a step gave exit
code 3.

**Cause.** Only an exception withdrew a score or was logged, each evaluation read the files again, and any non-zero
outcome hid the evaluation's failure.

**Fix.** A score counts only after a successful exit, the launcher logs a crash, and evaluations run the launch's
snapshot. Both cases of `job.stop_time` exit with 1.

**Cost.** A periodic evaluation that the job's end interrupts selects nothing.

**Test.** The tests of evaluations in tests/launcher/test_incomplete_validation.py, and of the stop time in
tests/launcher/test_result_checks.py.
