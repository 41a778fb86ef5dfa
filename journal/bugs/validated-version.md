# A mean described another model than the exported one, or a validation hung

**Found by** independent model testers of the client.

| Symptom | Cause | Fix |
|---|---|---|
| With uneven partitions, a worker validated an earlier version, and the mean passed the threshold | The wait for longer partitions began at the first forward pass in evaluation mode. A compiled model runs no hook, weights were swapped before it, and a worker without a batch skipped it | `model.eval()` and any forward pass wait. The coordinator selects no mean whose offer was repeated after an idle step, or whose worker had restored an older copy |
| The same with a mean in every step | A barrier passed as soon as the other workers were in any call | Offers are served in the order of their positions in the epoch |
| The same with a `step` after the loop | A worker at the barrier's position counted as arrived, although it had a gradient left | Only a later position or its own offer does |
| A new coordinator accepted the mean of a subset | Only the leader knew who had validated | Each result has that set, and workers repeat their last result to a new leader |
| A copy of the weights could not be restored (exit code 1) | The push of an accumulated remainder forgot the earlier version's checksums | It keeps them, as an idle step does |
| A hang after a NaN in worker 0's last batch | A bad step withdraws the offered state, from which the buffers were served | Buffers have offers of their own |
| A hang after worker 0 restarted | The survivor asked for its buffers before it had entered the generation, whose confirmation the new process awaited | The request enters it |
| After `epoch_count`, a worker with a shorter partition validated with its own buffers | It asked the others for those of its own last step | Once the job has finished, the server of shard 0 provides the export's. Without a reply within the stall timeout, the mean selects nothing |
| A rerun's final `average_metrics` returned the means of the last validation | Restored means went to whichever call came next | The end of the job discards them |
| A rerun's final `average_metrics` had no effect | `is_skipping` stayed set after a loop of a job without steps left | It ends with that loop |
| A NaN in an epoch's last batch lost its best checkpoint | That checkpoint needed the withdrawn state | A checkpoint with a score takes it, since the metric shows that the model has not diverged |
| With gradients left over, worker 0 validated other buffers than the checkpoint had | The checkpoint's precede the open step | It asks itself for those too |
| After a higher `job.step_count`, a mean was split | The earlier limit had ended the wait of a shorter partition, whose final state then followed the call | That final state is the one from before the call |

**Failed attempt.** Every loop's end first waited, which needs no sign of a validation. A tester of that fix showed that it split the means of workers
with one loop per file and different numbers of files, and idled at every file. A `break` could not wait anyway: it reaches the loop as a finalizer's
`GeneratorExit`, exactly as an exception does. So the wait still begins at a sign, but a missed sign now costs the selection instead of passing a wrong model.
The same tester found that a wait in an epoch's last iteration split a validation by step. It now ends if another worker offers values at that step.

**Cost.** With uneven partitions, a script that reads weights before `model.eval()` or a forward pass reaches no threshold.

**Not fixed.** That cost remains. Without a sign, the end of a shorter partition's epoch equals the end of one of several loops per epoch, where a wait splits the mean.
A restart that waits at every loop's end once a mean has turned out to be outdated was not built: all workers would need that flag, or each length of partition would cost a rollback.

**Tests.** tests/training/test_validated_version.py.
