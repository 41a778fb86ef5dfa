# An accepted backup kept the abandoned best checkpoint and saved step

**Found by** an independent model tester of the operator's tools.

**Symptom.** The stores and the metadata were restored from a backup, and `DIR/logs` was moved away, as the manual says. The job finished with the verdict `good`, but `DIR/best` was an abandoned step.
If it was preempted below the abandoned step, the next launch exited with 6.

**Cause.** The launcher kept any copy of the same run whose score was better than the record's. `DIR/summary.msgpack` still had the saved step of the moved logs.

**Fix.** Once a launch is accepted, the launcher removes a copy that is later than the restored checkpoint, unless the record names a best one with the same checksums; ids do not suffice, since a backup uses them again.
A summary is ignored if none of its logs remains.

**Cost.** One request for the run's record in each launch that finds a best score.

**Test.** `test_moving_the_logs_away_abandons_their_best_checkpoint_and_saved_step` in tests/recovery/test_abandoned_histories.py.
