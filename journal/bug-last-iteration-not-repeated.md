# No rerun repeated the interrupted validation of the last step

**Found by** an independent model tester of the client.

**Symptom.** SIGTERM arrived in the in-loop validation after step `job.step_count` - 1. Every rerun failed the threshold by an earlier score, although the saved step passed it.

**Cause.** Only the start of a step repeated an interrupted iteration, and no step was left.

**Fix.** A worker that starts with its own such state skips to its loop and repeats the iteration, as in any resume.

**Rejected.** Saving no such checkpoint, which would lose up to a checkpoint interval at every stop in that validation.

**Cost.** The rerun repeats that iteration's validation.

**Limit.** No checkpoint can follow the saved one, so the export lacks a change of a buffer that the repeated code makes (tests/known_issues/test_validated_exports.py).

**Test.** `test_rerun_repeats_the_interrupted_validation_of_the_last_step` in tests/training/test_selected_means.py.
