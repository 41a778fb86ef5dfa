# A resume trained with other learning rates, or failed in a scheduler

**Found by** independent model testers of the Trainer and of the client.

| Symptom | Cause | Fix |
|---|---|---|
| An edited rate was ignored if the script had read `step_index` before its loop | That read fixed the initial options, since a resume showed its step there, and a rate computed from it looked like an edit | `step_index` is 0 before the first loop, so the script computes what it did at the start |
| A rate computed from a key such as `peak_lr` reverted | Only the optimizer's options were saved | Every key whose value a checkpoint can hold is |
| A scheduler that was built after a warm-up restarted | Only the first loop looked for unregistered schedulers | Every scheduler's step is checked, and its constructor takes one |
| A resume from the last validation raised in `OneCycleLR` | A skipped epoch stepped the restored, exhausted scheduler | Each `OneCycleLR` holds its last value |
| A wrapper's rate froze after a rollback | The snapshot copied its inner scheduler, and with it the optimizer | Copies keep the optimizers |
| A `SequentialLR` never left a `OneCycleLR` | An exhausted member stopped its parent | Only that member holds its value |

With the step visible, no rule can tell the two kinds of script apart: both reach their loop with another rate than the saved initial one.
A tester of this fix found that a warm-up wrapper was refused when it stepped its inner scheduler. Members of the known objects now count as known.

**Cost.** A script cannot read the resumed step before its first loop. A scheduler that is built under the Trainer is refused, although it worked without a restore.

**Tests.** tests/training/test_resumed_rates.py, and `sequential_lr` in test_pytorch_constructs.py.
