# A restore separated aliases, and suppressed one-time branches

**Found by** an independent model tester of the restored variables. All were regressions of [restoring them](unrestored-variables.md). The tests are in `tests/training/test_restored_aliases.py`.

| How it showed | Cause | Fix |
|---|---|---|
| After `histories.append(history)` or `row = bank[epoch]`, a resume trained other weights, with the verdict `good` | A variable that had ever been assigned again got a copy | A resumed script builds such an object again before the loop, with all its aliases. It is loaded in place if the saved run changed it in place, and never assigned it within a loop |
| The same for a view that the batch loop assigns | The same | Not restorable without a record of the view. The pair is compared like a variable, and the verdict names it |
| A list's tensors lost `requires_grad`, or their optimizer | Items were always copied | An equal item is kept, and one that requires a gradient is loaded in place |
| After `memory["previous"] = batch`, a restore could write into a list of the dataset (found by reading) | Nested containers were always loaded in place | Only those that were part of a variable's first value, and each at most once |
| A set, a list of names, a tuple or a float kept a branch from registering its hook | Only scalar flags and keys counted as guards | Sets and lists of names, and dicts of flags count too. If the number of the script's hooks on the model differs, so does any value but a counter |

**Failed attempts.** Adding `set` to the guard types had no effect, since `add` makes a set a counter, and counters were exempt.
Once the branch ran again, the verdict still named the set; a collection that has its saved value at the first step is now not reported.
Recording each object's origin would also restore the views, but needs another checkpoint format.

**Cost.** One more search of the variables per loop. Each step lists the parts of the plain variables if one of them changes in place.
A set of names that reaches the loss gives a warning instead of being restored. Counting every set as a guard kept a set of skipped steps from being restored.

**Limit.** A float, or a list or set of integers, is a quantity, and is restored. If it guards a branch whose effect is neither a hook on the model nor a variable, that branch does not run again.

**Replaced test.** The two expected failures for aliases passed their values only to a mock, so no gradient depended on them, and they failed with or without the bug. They now reach a gradient.
