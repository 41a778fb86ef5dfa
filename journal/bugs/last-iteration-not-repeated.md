# No rerun repeated the interrupted validation of the last step

**Found by** an independent model tester of the client.

**Symptom.** SIGTERM arrived in the in-loop validation after step `job.step_count` - 1. Every rerun failed the threshold by an earlier score, although the saved step passed it.

**Cause.** Only the start of a step repeated an interrupted iteration, and no step was left.

**Fix.** A worker that starts with its own such state skips to its loop and repeats the iteration, as in any resume.

**Rejected.** Saving no such checkpoint, which would lose up to a checkpoint interval at every stop in that validation.

**Cost.** The rerun repeats that iteration's validation.

**Test.** `test_rerun_repeats_the_interrupted_validation_of_the_last_step` in tests/training/test_selected_means.py.

## The export lacked the repeated code's changes of buffers

**Found by** the review of that fix.

**Cause.** The stop's checkpoint of `job.step_count` passed as the final one, and no step without batches can follow that step.

**Fix.** A rerun is a new generation, so a checkpoint of the same step has a new id. It is saved if a worker's final buffers differ from the restored ones. It inherits the threshold's result;
without that, an earlier best checkpoint became the job's result. A launcher downloads a best checkpoint of the same step separately.

**Cost.** One more checkpoint in such a rerun.

**Open**, found by a model tester of this fix. If the repeated iteration has the best score, `DIR/best` is still the stop's checkpoint of that step, with the earlier buffers. See exported-buffers.md.

**A race.** That checkpoint took the restored state if its announcement overtook the worker's final state, which failed the test once under load. A final checkpoint now waits for the
final state, and the test delays that message.

**Tests.** The two on the repeated last iteration in tests/training/test_selected_means.py.
