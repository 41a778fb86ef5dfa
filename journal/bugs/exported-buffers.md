# The exported buffers did not belong to the exported parameters or to their metric

**Found by** independent model testers of the Trainer, of data loading, of the value history and of the client.

| Symptom | Cause | Fix |
|---|---|---|
| BatchNorm statistics of an early step, and up to 24 times the loss | Worker 0's were exported, although it was lost or its partition had ended | A state records the steps since its last batch. Each buffer comes from the worker that trained last among those that ever changed it. Taking all from one worker lost a threshold that only worker 0 set |
| A calibration after the last validation was missing | A best or stop checkpoint of the last step passed as the final one | A worker reports that its buffers have changed, and one step without batches gives the final checkpoint its own id. It inherits the threshold's result |
| The recorded error was 0.097, and the export's 3.92 | Each worker validated with its own statistics | With `best_metric`, a forward pass in evaluation mode between steps first fetches the exported buffers. The worker's own return for its next batch |
| NaN statistics in every later night | Only the gradient of a non-finite batch was discarded | Buffers that it made non-finite return to their previous values |
| `update_bn` of a worker with a shorter partition was not exported | Its buffers counted as those of its last batch, and it used older parameters | A forward pass in training mode between loops waits for the epoch's end. The final state names the buffers that changed after the loop. Giving the whole state the last step would export that worker's other, outdated buffers |

A revision in the checkpoint id would have avoided the added step, but changes the format, the events and every lookup by step.
Broadcasting buffers in every step, as DistributedDataParallel does, would overwrite each worker's own and add a message to the critical path.

**Cost.** Such a job reports one more step. A validation with buffers and `best_metric` needs a live coordinator at its start.

**Limits.** A validation between a batch and its `trainer.step()` uses the worker's own buffers, as does one without `best_metric`.
No step can follow `job.step_count`, so a best checkpoint of that step waits for the final states and has their buffers.

**Tests.** Those on buffers in tests/training/test_checkpoint_consistency.py and test_validated_version.py.

## Open: a best checkpoint lacks the buffers that changed before its validation

**Found by** an independent model tester of the job's result; release 0.3 has it too.

**Symptom.** After an epoch, a script ran `update_bn` and validated. The error of 0.136 passed the threshold, and the best checkpoint's was 1074, with the verdict `good`. A moving average in buffers
that is updated after `trainer.step()` is exported one update too early.

**Cause.** The best checkpoint has the state from `trainer.step()` or from the loop's end, since a restore repeats the code after that. Its export has the same buffers.

**Failed attempt.** Offering the current buffers with that earlier position gave the right export. A resume from that checkpoint then applied the change twice (a count of 3 instead of 2), so it was undone.

**Rejected.** Refusing such a mean would fail the documented `update_bn` after the last loop, whose final checkpoint is right.

**Not built.** A state needs two sets of buffers, one for the export and one for the restore. That extends the checkpoint format.

A state that follows the validation, such as the next step's, would have the right buffers and position. If only some workers changed buffers, the others would repeat the mean alone after a restore.
A checkpoint that serves only exports needs a message that tells the coordinator so, and a step that is saved already gets no second checkpoint. Neither was built.

**Mitigation.** The export is still wrong, but it fails `ltps report --check`. At a validation's first forward pass, or else at its mean, a worker compares the values of its buffers with its last snapshot.
If the job was restored at that step, it compares them with the restored state: the rerun of an interrupted iteration had scored a count of 3 for a checkpoint with 2.
A mean that improves on the earlier ones then logs a notice that the verdict names as a problem. The result and the exit code are unchanged.
A first version also warned when a later, right checkpoint had become the best, so the notice names its step and the verdict compares it with the best one's.

**Cost.** One comparison of the buffers per validation. `update_bn` after the last loop gets the warning if a validation follows and is the best: the final export is right, but `out/best` is not.

**Not detected.** A change between two forward passes in the same mode, with no step or mean between them, counts as the validation's own.
A mean that is worse than an earlier one which selected no checkpoint logs no notice. A best checkpoint at `job.step_count` has the final buffers, also if they changed after its validation.

**Tests.** tests/training/test_validated_buffers.py for the warning, and tests/known_issues/test_validated_exports.py for the export.
