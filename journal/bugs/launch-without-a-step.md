# A launch that trained no step erased a run, or cleared its failure

**Found by** an independent model tester of the operator's tools.

**Symptom.** A `--restart` that validated before its loop and then failed replaced the finished run by step 0. A diverged job that was requeued after `job.stop_time` exited with 3, and its model
started the next night.

**Cause.** The best checkpoint of step 0 was written like any other, and the first write erases the discarded run. A stop replaced the ending of the same checkpoint. By reading, SIGTERM and a stall did too.

**Fix.** Until the first step of a `--restart`, servers hold parts of step 0 in memory. A failure stays with its checkpoint until a launch judges that model again, and `job.stop_time` repeats it,
unless the failure itself came after a stop time, as in the last evaluation. That first kept a fully trained job from ever delivering after its stop time, as a second model tester showed; a launch that
only repeats a failed end now ignores that time.

**Cost.** One more copy of each shard in memory during that first step.

**Tests.** `test_restart_that_only_validates_erases_nothing` in tests/launcher/test_reruns.py, and `test_launch_that_trains_nothing_keeps_the_failure` in tests/recovery/test_run_tracker.py.

## The verdict of a finished run

`--resume` on a finished run, and an extension after `job.stop_time`, trained nothing and turned `good` into a warning. That warning also keeps a `--resume` with new inputs that trains nothing
from passing the gate, so it could not simply go. `job_ended` now says whether the model was delivered before with the same training inputs, and the summary then keeps the earlier outcome.
A launch after the stop time records no new step count, which had made its repetition exit with 2. Tests: `test_resume_without_a_step_keeps_the_verdict` and `test_extension_after_the_stop_time_stays_unfinished`.

## A failed script of such a launch

**Found by** an independent model tester of the job's result.

**Symptom.** The final script code of such a `--resume` raised. The delivered model was rewritten with `ltps_failure`, and the verdict became `failed` until a rerun.

**Cause.** The launch's failure was attributed to a checkpoint that it had not changed.

**Fix.** With the delivered checkpoint, training inputs and step count, a script's failure is recorded like a refusal. The launch keeps its exit code. A failed evaluation or a missed threshold
still rejects the model, since those judge it.

**Limit.** A coordinator that takes over in such a launch does not know that the inputs are unchanged, and records the failure.

**Tests.** `test_resume_without_a_step_whose_final_code_raises_keeps_the_delivered_model` and the next in tests/launcher/test_reruns.py.
