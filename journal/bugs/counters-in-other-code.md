# A restore restarted counters that the slice did not see

**Found by** an independent model tester of the client. Each case ended with other weights and the verdict `good`. The tests are in `test_script_objects.py`, `test_epoch_decisions.py` and `test_restored_script_state.py` of `tests/training`.

| How it showed | The slice's assumption | Fix |
|---|---|---|
| `utils.adjust_learning_rate(optimizer, global_step)`, or `utils.train_step(trainer, beta=...)` | A call of another file's function trains nothing | It may, if an argument's value is the Trainer or an optimizer |
| A Noam scheduler class of the script's own | An object matters only if a loss reads it | One that holds an optimizer is sliced like the others |
| `for step in range(N): next(batches)` trained N more steps | A `for` target has its earlier value again | If no loop's header reads the batches, integer targets are compared, and the verdict names them |
| `if global_step % 10 == 0` moved the validations, also between workers | Only the tests around a step matter | So do those around `average_metrics` |
| An epoch's partial total became the best score; a counter that `model.set_step` or `scheduler.step` gets started again | Such an argument is only logged | It is restored like a returned total, so without a warning if that fails. One that changes in under half of the steps is left alone: restoring a flag kept a one-time `model.set_stage()` from running again, and restoring `best` without `best_epoch` crashed a script |
| A returned `AverageMeter` started again | A result is a plain value | Its attributes are restored |

**Rejected.** Counting every unknown call as training would make each logged total an input, so that jobs would stop being stateless and edited scripts would fail their gate.
Restoring every number that changes in each step would restore an index without its list.
The `range` iterator is on the frame's stack, where it cannot be advanced. Refusing that loop would also stop one whose count is only an upper bound.

**Failed attempt.** These arguments first joined the loop's other variables, which are restored together or not at all. An independent model tester showed that a `best_step` or a long list of losses
in `utils.save_checkpoint(optimizer, ...)` then kept a warm-up counter from being restored. Each scalar argument of a step is now restored by itself. Lists and a metric's totals form one group: restoring `labels` without the larger `outputs` crashed the rerun. A list that a step assigns is left to the repeated iteration: an existing test showed that labels which a stop signal had truncated were restored. A batch loop with only such calls also hid the objects of its caller's loop. A logging hook and a deque of flags blocked restores in the same way, and no longer do.

**Limit.** A value that changes in under half of the steps is neither restored nor compared if it reaches a step only as such an argument, since it cannot be told from a logged best score (`tests/known_issues/test_inexact_resumes.py`).

**Cost.** A counter that is only logged by a function which also gets the Trainer makes a job sequential. The verdict also names the index of a `for` loop around `next(batches)` whose count is only an upper bound. The variables of each frame are listed once per loop.

**Open.** `group.update(lr=rates[step])` still hides `step`: `group` has no value when the loop starts, and recognizing the keyword would be one more pattern (`tests/known_issues/test_inexact_resumes.py`).

**Regression that stays**, found by the same tester. A counter that is only logged, or that only gates a validation, is now restored too. An initialization under `if step == 0` then does not run, and the counter can exceed
a list that was too long to save, so such a script raises at every resume (`tests/known_issues/test_refused_restores.py`). The earlier bugs gave wrong models with the verdict `good`.
