# A restore left the script with other values

**Found by** independent model testers of the client. The tests are in `tests/training`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `state["total"] += loss.item()` after `trainer.step()` added a recomputed loss | The repeated iteration has the newer weights | A mid-iteration state holds the numbers and new arrays in the script's variables, which replace those of the repetition | `test_interrupted_iteration.py` |
| A weight that a method overwrote, or that changed through an alias, started again; others only warned | Variables were found by their assignments, and only compared | Each plain value that the slice reads is compared with its first value, saved once it differs, and restored | `test_script_variables.py`, `test_script_objects.py` |
| A copy of the initial weights held the checkpoint's | The `with` block has the job's parameters | An input that equals a parameter at the first loop is always saved | `test_restored_script_state.py` |
| A rate that a LambdaLR read through a method or a module started again | The refusal followed only plain functions of one file | It follows those too. Even without a restore, such a change applied one step earlier than in PyTorch | The same |
| An early-stopping object, or an epoch's returned total, started again | Only the innermost loop's inputs counted | Also the outermost loop's, and what reaches a `return` or a scheduler's `step` | `test_epoch_decisions.py` |
| A resume trained a finished phase again, or skipped epochs of the next | A position only counts loops | It holds their source lines. Another line starts the replay of `state`, and is refused if that does not help | The same |
| A `StatefulDataLoader` in `state` lost 32 of 320 samples | Undoing a skipped batch loaded its state, which continued an ended pass | The position alone restores a source | The same |
| Its processes drew other augmentations | Its state omits their generators | If the state does not repeat the last batch, the pass is replayed | The same |
| A shuffled loader in `zip` repeated 10 of 48 samples | It drew its order before the generators were restored | The state has their values at the loop's first batch | The same |
| A generator that drew an epoch's order and a step's negatives failed each resume | It was restored after that order was drawn | Also at the end of the previous loop | The same |

[script-effects.md](../script-effects.md) rejected restoring variables, because a flag without what it guards makes a right script wrong. So a group, which is the loop's
variables or one object's attributes, is restored only if it has no differing value that is too large or not plain. A reading of a clock is never restored.

**Failed attempts.** A tensor counted as a view of a parameter if its storage was not resizable, but `numpy()` makes any storage so.
Results were named by their path from each frame, so a helper's reference to a lasting object looked new, and its counter was reset.

**Cost.** Each step walks the script's variables, and copies new arrays of up to 64 KiB. A mid-iteration checkpoint of a script with `state` can hold a step's tensors.

**Later fixes** (`test_epoch_decisions.py`, `test_restored_script_state.py`). None has a measured cost, except that more checkpoints hold a step's tensors.

| How it showed | Fix |
|---|---|
| A skipped validation loader with `persistent_workers` drew its base seed in a later epoch, which shifted all random numbers | The generator state of that draw is saved. A loader that existed at the restore draws from it; one that each validation builds draws as before |
| An edited script restarted the total that its epoch returns | Such totals are restored in any version of the script, unless it adds one or changes their structure |
| A result above 64 KiB that reached a variable, in a script without `state`, was silently recomputed | Such a script has the limit and the warning of one with `state` |

**Not fixed** (`tests/known_issues/test_inexact_resumes.py`).
A value that is derived from the initial weights cannot be told from one that is derived from the data or the settings, which a resume may change.
Saving every float of the first loop passed that test, but a resume with `job.step_count` raised from 6 to 12 then silently kept `12 / step_count`, and trained 24 instead of 18. That attempt was undone.
An edited script, a module, an iterator and a large value still get a warning instead of a restore or a refusal.

**Regressions**, found by a reviewing model. A restored flag or cache key kept its branch from registering a hook or refilling a buffer, which gave wrong weights silently.
A differing integer, flag or string that is no counter now prevents the restore of its group. A tensor whose `grad` the script may read is not replaced,
and a stateful source whose consumed data is gone is compared in its last batch only.
The tests are in `test_restored_caches.py` and `test_epoch_decisions.py`.

A script with `state` that only logged an oversized result was refused on every resume. That refusal is undone: the first read of the tensor gives a warning
(`test_restored_script_state.py`). The cost is that a script which does put it into `state` continues with one value from weights that are one step newer (`test_inexact_resumes.py`).

A variable with a complex128 tensor crashed a script without any fault, which an existing test showed. Tensors of a dtype that safetensors lacks are now saved as bytes (`test_serialization.py`).

An independent model tester of restored variables found more such crashes: a tensor from `torch.func`, a deque that a thread refills, and a file name that is not UTF-8 ended
step 0; a `np.timedelta64` or a long list with a `datetime` kept a stop signal from saving; and a restored tensor lacked `requires_grad`. Values that cannot be encoded are now
left out, containers are copied before they are read, and `requires_grad` is kept. A rollback no longer writes to an unchanged first value, which may be read-only. None of this has a measured cost (`test_variable_kinds.py`).

**Regressions that stay**, because the earlier bugs trained other steps silently (`tests/known_issues/test_refused_restores.py`).

- A skipped epoch that takes a branch with another loop is refused. A replaced loop and an omitted one give the same source lines, X Y Y before and Y Y Y now,
  but the second shifts every later epoch. Comparing only the position's own loop was rejected: after a missed `break`, that can be the right line in the wrong epoch.
- A phase whose `break` follows a skipped validation is refused. The earlier result was the wrong phase.
- A rollback of a `StatefulDataLoader` with random loader processes reloads the epoch: 631 loads instead of 363 in a job of 320 samples. Otherwise its augmentations would differ.

Three more regressions are in [restored-aliases.md](restored-aliases.md).
