# Restored variables and loop sites broke scripts that release 0.3 had restored

**Found by** an independent model tester of the client, who compared both releases. The tests are in `tests/training/test_epoch_decisions.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rollback reset sample weights, a position cache or a teacher that had been set between two epochs. One job exported a wrong model with the verdict `good` | A value that cannot be saved is recorded by its type. If the script's value had that type too, it counted as unchanged, and got its first value | A value that is recorded by its type is never loaded | `grown_variables` |
| A resume exited with 2 if `tqdm` was disabled in only one of two runs | A loop's site had the line in `tqdm.__iter__` | It omits the generators of installed packages | `disabled_progress_bar` |

## Open: a variable beside a restored one

A returned `count` is restored, but not the `correct_count` that is only logged with it, so that epoch's accuracy is too low. Two such lists get different lengths, on which the script can raise at every rerun.
`best_error` is restored, but not the `best_weights` that only the code after the loops reads, so they keep their initial value. The verdict is `good`, and the job's own export is right.
In release 0.3 both started again together, with a warning for the best score.

**Cause.** The slice holds only what reaches a step, a `return` or a metric.

**State.** No fix was tried. A wider slice adds long lists and large copies to the groups, which [then are not restored at all](bug-unrestored-totals.md).
Undoing the restore would again give a scheduler the mean of a part of an epoch, and an early stop another epoch, which both change the model.

**Test.** `test_resume_keeps_the_variables_that_change_with_a_restored_one` in tests/known_issues/test_inexact_resumes.py.
