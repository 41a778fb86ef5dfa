# A restore dropped the gradient that was late at the checkpoint

**Found by** independent model testers of the known limits and of the value history.

**Symptom.** After a rollback, or the resume after an exception, late batches were missing from the model, and the other batches
of their step kept the weight 8/7. Under packet loss, hundreds of rows that waited in a relay were lost without any count.

**Cause.** Data positions passed batches whose gradients were still in flight. Only a stop signal made the checkpoint's step a
flush, and shards reported only omitted workers, not residuals.

**Fix.** Every announced step is a flush. A worker can miss the announcement, so each hop also tracks whether gradient of a closed
step may still arrive, and forwards that in its end marker. The coordinator abandons a checkpoint of such a version.
A best version cannot be taken again, so it is kept without a manifest in the stores: only the run's record names it, and no restore sees it.
If such versions displace a due checkpoint, every step is a flush until one is saved.

Flushing every step of a job with `best_metric` was rejected, since packet loss would then delay all of them.

**Cost.** One step per checkpoint waits for every worker and every lost chunk, so a straggler or a paused worker can make it miss the
deadline. An exception or a stop in a step with late gradients keeps the previous checkpoint, and its steps are computed again.
A job that ends with `break` under packet loss can get one more step, without batches.

**Tests.** The tests with a late batch or with packet loss in tests/training/test_checkpoint_consistency.py, and
`test_checkpoint_with_a_residual_is_not_saved` in tests/analysis/test_restore_discards.py. The simulator checks every saved checkpoint.
