# A rollback of the step before a validation stalled the job

**Found by** an independent model tester of the client.

**Symptom.** A server was killed in the step before an in-loop validation, in a job with buffers and `checkpoint.best_metric`. Every worker hung in `model.eval()`.

**Cause.** `trainer.step()` had returned in the new generation. Each worker asked worker 0 for that generation's buffers, which it offers only once its loop continues.

**Fix.** A validation of an undone step fetches none. Its `average_metrics` restarts the script, as before.

**Cost.** None.

**Test.** `test_rollback_of_the_step_before_a_validation_repeats_both` in tests/training/test_selected_means.py.
