# A restore recomputed the gradients of an optimizer in `state`

**Found by** an independent model tester of the restored totals.

**Symptom.** A script stepped a second optimizer, of parameters outside the model, after `trainer.step()`. After a stop signal and a resume, the model differed by 0.0013, with the verdict `good`.

**Cause.** The checkpoint fell between the two calls. The repeated iteration got back the variables of the earlier weights, but not the gradients.

**Fix.** The dense gradients of each optimizer that is an entry of `state` are among the iteration's results, under the same size limit.
They are further keys of that dict, so the format is unchanged.

**Failed attempt.** Assigning `parameter.grad` separated it from a flat buffer that the script zeroed, as an independent model tester of the fix showed. Unread gradients also displaced other results, so they are now selected last. A gradient is now copied in place (`flat_gradient` in tests/training/test_epoch_decisions.py).
Another tester found that an `Optimizer` subclass without `param_groups` raised in the first step; its gradients are now left alone (`wrapped_optimizer`).

**Cost.** One or two copies of those gradients per step; none for a script without such an optimizer.

**Open.** A sparse gradient, one beyond the size limit, and that of a tensor without such an optimizer, is still recomputed (`gradient` in tests/known_issues/test_inexact_resumes.py).
No fix was tried: the encoding has no sparse tensors, and the gradients of all variables would compete with the other results of every script for the size limit.

**Test.** `test_resume_keeps_the_gradients_of_an_optimizer_in_the_state` in tests/training/test_restored_script_state.py.
