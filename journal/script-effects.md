# What a script does that the shards never see

## Problem

A worker sends only gradients and hyperparameters. Everything else that a script did to its model or its
optimizers was dropped, with exit code 0: a clamp through `parameter.data` (the export had -1 for a weight that
was constrained to be at least 0), optimizer hooks, TorchRec's optimizers in backward (0 of 50 rows trained), and
a learning rate lowered after validation, which reverted on resume.

## Parameters: compare values

| Option | Result |
|---|---|
| Autograd's version counter alone (the earlier check) | Misses `.data`, NumPy and `F.embedding(max_norm=...)` |
| Push the script's change as a delta | Not built. Workers can differ, a delta can be late or lost, and a late clamp is no clamp |
| Keep a second copy and compare | Not built: it doubles the worker's dense memory |
| A checksum per parameter (chosen) | No memory; the sum of each 32-bit word times an odd factor of its index |

On one core of a shared machine, for 1.06 million values in 19 parameters, a step spends 0.11 ms to record the
checksums, 0.14 ms to check them, 0.04 ms on the list of parameters and 0.06 ms on hyperparameters: 0.1% of 400 ms.
The comparison is exact, so `add_(noise)` followed by `sub_(noise)` is refused. The version counter stays, since
it refuses a clamp in the first step, not in the first step in which the clamp binds. The node used to write the
snapshot when the job ended, even while the script was computing; it now does so only while the script waits.

Refusing every parameter that requires a gradient and has no optimizer would break a common way to fine-tune.
Such a parameter is therefore examined at its first gradient: if the process has another optimizer for it, that
one was forgotten; otherwise a warning names it. Optimizer hooks are refused, not run, because the averaged
gradient and the optimizer's state, which they expect, exist only on the shards.

## Tables: the Parameter is the leaf

Each lookup had a private leaf, so nothing that names the weight worked. Now the weight is an input of the
lookup's autograd node. Without hooks, the node adds into the row cache as before and returns no gradient.
With a hook, or under `autograd.grad`, it returns PyTorch's sparse gradient.

- Letting `backward(inputs=...)` through with subclass dispatch disabled would leave it disabled for the whole
  pass, and a recomputed lookup would read the placeholder's NaNs. The inputs become graph edges instead.
- `swap_tensors`, which moves a meta-device parameter to the CPU, leaves its hooks attached to the Python object
  but not to the new storage. They never ran; they are now registered again.

## Hyperparameters: save only the script's edits

Saving all options would make an edited schedule ineffective on resume. Replaying the script cannot repeat a
decision that came from a metric. So a checkpoint holds the options that differ from what the Trainer last set,
with their initial values, and the schedulers are still recomputed. Since that also undoes changes in skipped
epochs, a scheduler in `state` works per epoch without further code. Older checkpoints have no such entry, and
keep the replay.

Whether a scheduler in `schedulers` counts epochs cannot be known, so that remains a warning about its effect. It
sets the verdict, so that a gate stops such a night. A refusal would also stop an inverse square root schedule.

A LambdaLR whose function read `factor`, which the script lowered after a validation, reverted on resume.

| Option | Result |
|---|---|
| Compare the rates on resume (not built) | Cannot tell a lost variable from an edited schedule, and fails only once the value is lost |
| Call the function again to test its purity (not built) | Changes the schedule of one that reads an iterator |
| Restore its variables (not built) | Would overwrite a loop variable while earlier epochs are skipped |
| **Refuse a change of a number that it names** | Stops at the first change. It misses a variable that only a method or another file's function reads |

## Gradients: linear changes only

`clip_grad_norm_` in a ported script clipped each worker's gradient instead of the average, without a message.

| Option | Result |
|---|---|
| Refuse every change, by version counters (not built) | Breaks `grad /= count` and masks, which are right, and misses `.data` |
| Trace which values flow into a change (not built) | Misses the usual hand-written clip, which passes through `item()` |
| A hook per parameter (not built) | Costs every step, and prevents the split backward pass |
| **`grad` is a property that marks what the script reads** | A change is refused if the step has applied a nonlinear function to a gradient. Scripts that never read `grad` run no marked operation |

The price is that logging a norm and then scaling by a constant is refused; the other order works. Writes through
NumPy cannot be seen, so that array is read-only. `clip_grad_norm_` calls `clip_gradient_norm`. The shards have one clipping scale per step, which
also applies to all that they carry forward, so clipping a subset is refused.

## Aliases

Dense parameters become views of the worker's snapshot, so an earlier `state_dict()` kept the initial values.
Rebinding the aliases that the garbage collector finds would free the memory under a NumPy array. Instead, a
parameter whose storage has another user stays where it is, and gets a copy per step. A table's alias cannot
follow. Every tensor on its storage therefore refuses its use. The first version spared the argument of
`from_pretrained`, as the initial rows, but PyTorch trains that tensor too. A NumPy view cannot be found.

## Variables outside `state`

`beta *= 0.99` in the loop, or a learning rate from the script's own step counter, started again at a resume,
with the verdict `good`.

| Option | Result |
|---|---|
| Compare every variable at a restore (not built) | Nearly every script has a running loss or a timer, so every night with a rollback would fail its gate |
| Restore the variables (not built) | Restoring a count without its list, or a flag without what it guards, makes a right script wrong |
| Refuse at the first change (not built) | Stops scripts of release 0.2.0, also on nights without a restore |
| **Slice the loops' source backward from the training calls, and compare those variables at a restore** | In the tests, it names all 9 variables that change a step, and none in 13 scripts whose steps are unchanged, each under 5 kinds of restore |

False reports of the first version came from the loops of the script's callers, from an accumulation counter of which
only the remainder is used, and from a variable that a later step assigns anyway. A finding is part of the
checkpoint, because the verdict reads only the last launch's notices.

## State inside objects

An independent check compared preempted jobs with uninterrupted ones, in exact mode. These ended with other
weights (by 0.03 to 0.15) and the verdict `good`: a second loader read with `next`, the script's own random
generator, a dropout rate set at one step, a counter in another file's class, a teacher model, and a memory bank.

| State | Treatment | Reason |
|---|---|---|
| A random generator that the step names; `requires_grad`, `training`, dropout rates | Restored, at the point where variables are compared | They guard no other value. A warning would fail the gate of most scripts that sample negatives |
| Attributes and globals of the script's classes and modules | The same slice, over all their functions; only cumulative ones are compared | Comparing every attribute would report lazy caches |
| Another module | A checksum of a sample of its tensors | Its updates usually go through loop variables, which no slice follows |
| An iterator | The number of steps for which it has existed | Its position cannot be read |

A generator that the loader also holds stays with the loader's position, which accounts for reading ahead.

## A checkpoint within an iteration

A worker that is busy after `trainer.step()` is saved from the state of its push. With a validation every
10 steps, followed by `scheduler.step()`, SIGTERM during the validation lost that call: the sum of the
learning rates was 22.5 instead of 18.75. A moving average in `state` lost one update in the same way.

| Option | Result |
|---|---|
| Wait for the end of the iteration (not built) | A validation can outlast the grace period |
| Copy the state again when a validation starts (not built) | Misses the code after the validation |
| **Repeat the iteration, and undo what precedes its `trainer.step()`** | 18.75; `state` equals an uninterrupted run's |

The first version kept the skipped batch's random draws if the script left the loop without calling
`trainer.step()`. The comparison with plain PyTorch under random faults found that. It also showed that
a replay must not load the last batch itself: its draws changed a sampler that shares their generator.

One repeated batch would shift a script's own accumulation count, so such loops first omitted the code.
Repeating it once per batch of the step leaves the count's remainder unchanged.

## TorchRec's `state_dict()`

Pulling every table at the end of the `with` block would cost each of 512 workers the whole model. The rows are
pulled only on request, and servers wait for the script's end if the model has such a table.
