# An outdated or changed warm start was accepted

**Found by** an independent model tester of the operator's tools, and a model tester that reproduced the documented
limits.

**Symptom.** `best` on a preempted coordinator's host started the next night although the job had finished elsewhere.
Files that differed in 3,000 rows counted as equal, and a resume missed that its source had been extended.

**Cause.** `best` has no record of the run's end, 4 MiB of each tensor were compared, and a checkpoint was identified by
its run alone.

**Fix.** `best` is judged by the newest checkpoint beside it. Whole files are hashed, and that digest or the step is a
new input; the sampled digest remains, since release 0.3 recorded it.

**Failed attempt.** The first fix recorded the step of the leader's copy even if that was outdated, so a resume under
another leader was refused. A second model tester found that.

**Cost.** Each host reads its whole file at the start. A copy of `best` without its directory is still accepted.

**Test.** `test_warm_start_uses_no_outdated_best_checkpoint` in tests/launcher/test_result_checks.py, and the
last two tests of tests/launcher/test_changed_inputs.py.
