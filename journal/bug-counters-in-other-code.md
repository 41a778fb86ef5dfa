# A restore restarted counters that the slice did not see

**Found by** an independent model tester of the client. Each case ended with other weights and the verdict `good`. The tests are in `tests/training/test_script_objects.py`.

| How it showed | The slice's assumption | Fix |
|---|---|---|
| `utils.adjust_learning_rate(optimizer, global_step)`, or `utils.train_step(trainer, beta=...)` | A call of another file's function trains nothing | It may, if an argument's value is the Trainer or an optimizer |
| A Noam scheduler class of the script's own | An object matters only if a loss reads it | One that holds an optimizer is sliced like the others |
| `for step in range(N): next(batches)` trained N more steps | A `for` target has its earlier value again | If no loop's header reads the batches, integer targets are compared, and the verdict names them |

**Rejected.** Counting every unknown call as training would make each logged total an input, so that jobs would stop being stateless and edited scripts would fail their gate.
Restoring every number that changes in each step would restore an index without its list.
The `range` iterator is on the frame's stack, where it cannot be advanced. Refusing that loop would also stop one whose count is only an upper bound.

**Cost.** A value that is only logged by a function which also gets the Trainer counts as an input. The variables of each frame are listed once per loop.
