# One worker's metric passed as the mean

**Found by** independent model testers of data loading, of the value history and of the core.

**Symptom.** With partitions of 41 and 40 batches, worker 0 got 0.9 and the others 0.5, and 0.9 passed the threshold of 0.8.

**Cause.** Calls were matched by step. The longer partition's next step needs the other workers, so the mean could not wait for it.

**Fix.** Offers and declines carry the epoch and the batch count. While another worker has yet to reach the caller's position,
the caller pushes empty gradients and offers again. Its saved state stays the one before the call, so a restore repeats the validation.
A mean that lacks a lost worker, or one that has reported the metric before, selects nothing. When a further worker turns out to report
`best_metric`, the earlier means no longer reach the threshold.

A tester of this fix found four more cases. An epoch's call merged with another worker's call within the epoch; a later call now waits.
A scheduler that the script steps per batch differed after an idle step; the worker with the fewest now decides. The epochs of one loop were not
aligned. A stop checkpoint had one worker before a call and another after it; a state now carries the means that followed it.
The same tester had an idle worker's value of an older version pass a worse model. With `best_metric`, the wait now starts at the first forward pass
in evaluation mode after a loop. A third tester found that a copy of the weights from before the wait could not be restored, and that a
worker which got the best checkpoint's announcement and the means in one poll saved them, unlike the others. Both are fixed.

Only refusing partial means was rejected, since no job with uneven partitions could then pass. A barrier at the end of every epoch, as in
`Join`, would let all workers validate one version, but would idle workers in scripts that never validate.

**Cost.** Workers with shorter partitions idle until the longest has ended its epoch. Without that earlier wait, their values describe an older version.
Each idle step takes a round trip to the coordinator. Steps after it omit no worker, and only workers with equally many idle steps
compare their hyperparameters. Workers that take turns to validate alone select no best checkpoint.

**Tests.** Those on means and thresholds in tests/training/test_complete_data.py.

**Open.** A validation that neither calls `model.eval()` nor runs a forward pass reads an older version on a worker with a shorter partition, and selects nothing, with a warning that names the remedy.
Nothing marks its start, so only the rejected barrier could precede it, and that would make a worker miss the validations of a script that validates by step. No fix was written. tests/known_issues/test_partial_means.py.
