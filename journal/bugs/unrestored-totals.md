# Totals and loader seeds that a restore missed

**Found by** independent model testers of the restores. Each case ended with a wrong mean or model, exit code 0 and the verdict `good`. The tests are in `tests/training/test_epoch_decisions.py`.

| How it showed | Cause | Fix |
|---|---|---|
| `totals = {key: totals[key] + ...}` and `recent = recent[-4:] + [loss]` started again (a regression) | Every container that a step assigns was left to the repeated iteration, since a stop signal may have truncated it | It is restored if a statement computes it from its previous value, and it had the same type when first seen. The first condition alone also holds for the truncated `labels = labels or read_labels()` |
| A returned `defaultdict(float)` and a namedtuple started again | The encoding has neither type | They are saved as a dict and a tuple, and get their type from the variable's first value. The format is unchanged |
| A variable that held the result of `Tensor.max(dim)` was not restored, nor was a counter beside it | PyTorch's named tuples have no `_make` | They count as namedtuples |
| Persistent loaders in a dict swapped their seeds, and one that was also read as a function's argument lost its seed (a regression) | A seed was named after a variable that is the loader itself, and no longer after its batch size | The name has the batch size again, and may be that of a member of a dict, list, tuple or record |

**Undone.** A returned `totals.items()` is not matched with `totals["loss"]`, so such totals start again. Reading `items` and `values` as the whole container fixed that, but a returned dict of
long lists then blocked the restore of a total that had been exact, as an independent model tester of the fix showed.

**Rejected.** Giving a loader of unknown name any saved seed of its kind: one that first starts after the restore would take another's.

**Limits.** A `defaultdict` or namedtuple within another container is not saved. Loaders that are nested more deeply are named as before.

## Open: a total beside a long list

An epoch's totals and lists are restored together or not at all. A list of over 1,023 items is not saved, so a `total` beside it starts again (`long_list` in `tests/known_issues/test_inexact_resumes.py`).

**Failed attempt.** With one group for the lists and one for the scalars, `total` was right (21 instead of 15), but `total / len(predictions)` became 2.33 instead of 1: the whole epoch's sum over the remaining batches' count.
A mean of the remaining batches is the smaller error, so this was undone. A higher limit was not tried: the list is compared and encoded in every step.

## Open: totals in nested dicts

`totals["train"]["loss"]` starts again if a `defaultdict` creates the inner dict, since a resumed script has none to restore it into. `totals[split][name]` starts again
in plain dicts too, since the slice follows only one computed key (`nested_defaultdict` and `computed_keys` in `tests/known_issues/test_inexact_resumes.py`).

No fix was tried. The first needs the inner dict's type, which the format lacks and only a call of the script's factory shows. The second needs a wider slice, and each earlier widening blocked other restores.
