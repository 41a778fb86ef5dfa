# Restored variables and loop sites broke scripts that release 0.3 had restored

**Found by** an independent model tester of the client, who compared both releases. The tests are in `tests/training/test_epoch_decisions.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rollback reset sample weights, a position cache or a teacher that had been set between two epochs. One job exported a wrong model with the verdict `good` | A value that cannot be saved is recorded by its type. If the script's value had that type too, it counted as unchanged, and got its first value | A value that is recorded by its type is never loaded | `grown_variables` |
| A resume exited with 2 if `tqdm` was disabled in only one of two runs | A loop's site had the line in `tqdm.__iter__` | It omits the generators of installed packages | `disabled_progress_bar` |
| An early stop's `best_error` was restored without `best_weights`, so the script ended with its initial weights and the verdict `good` | A variable that only the code after the loops reads was in no slice | One that a branch assigns together with a variable of the slice is restored in a group of its own. If it cannot be saved, the verdict names it | The two tests of `BEST_WEIGHTS` |

**Cost.** That warning also comes if a later epoch replaces the value, or if it is only printed. Release 0.3 warned of the score in those scripts.

## Open: a total beside a restored one

A returned `count` is restored, but not the `correct_count` that is only logged with it, so that epoch's accuracy is too low. Two such lists get different lengths, on which the script can raise at every rerun.
In release 0.3 both started again together.

**Cause.** The slice holds only what reaches a step, a `return` or a metric.

**State.** No fix was tried. A wider slice adds long lists and large copies to the groups, which [then are not restored at all](unrestored-totals.md).
Undoing the restore would again give a scheduler the mean of a part of an epoch, which changes the model.

**Test.** `test_resume_keeps_a_total_that_changes_with_a_restored_one` in tests/known_issues/test_inexact_resumes.py.
