# A job finished without part of its data

**Found by** independent model testers of the value history and of data loading. Every case ended with 0 and the verdict `good`.

| Symptom | Cause | Fix |
|---|---|---|
| A killed worker ended the job with 180 of 1,000 batches untrained | Finished workers counted as readers of its partition | Only `job.step_count` and `stop_job` end a job with an unfinished partition |
| A resume trained no step, or the wrong file | The script's own conditions saw the restored `state` plus the change of a skipped epoch, or the restored `step_index` | The script runs again as a replay. If that too leaves before the position, the job exits with 2 |

Python has no hook between `state["epoch"] += 1` and the next condition, so the change cannot be undone in time. Starting every entry from its
initial value is wrong for one that the script advances only when it is not skipping. So a replay does that only for the entries that the script
was seen to change. It also returns the earlier run's means and step indexes, for the first 1,000 loops.

That failed for early stopping: the restored best loss never changed, so every recorded mean counted as worse. A probe with all
entries replayed now finds such entries. Computing them from their initial values also failed, as a second tester showed: a validation
of the restored parameters never improves, so it triggered early stopping. The log now has the small entries' values at each loop's end.
A noisy loss could still reach the limit from a logged count, so two last attempts use the initial values for all but the last skipped loop.

**Cost.** Such a script starts up to a few more times on a restore. A job whose departed host has an unfinished partition
waits at its end for another host to start that worker, which now takes 5 T if nobody can train.

**Tests.** Those on resumes and the killed worker in tests/training/test_complete_data.py.
