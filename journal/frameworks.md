# Lightning and Hugging Face

**Problem.** As a new user ported them, a Lightning script needed four workarounds and a `transformers.Trainer` script five. `model.to("cpu")` raised for a table,
and `TrainingArguments()` raised since workers have `WORLD_SIZE` but no `MASTER_ADDR`. Without `use_cpu=True`, each worker silently became a process of its own that read all data.

**Yardstick.** One script per framework runs under torchrun with DistributedDataParallel and under ltps, with dropout, clipping, accumulation, schedulers and validation.
The ltps job is stopped, resumed, and loses a worker. Weights and all logged values must agree within 1e-4 (tests/integrations).

## The loop

| Option | Result |
|---|---|
| Wrap the loader, and let the framework's loop run through skipped epochs | Not built. Each skipped epoch would run a validation and its checkpoint callback, and transformers counts its steps with `range` around `next`, which [no restore can set](bugs/range-around-next.md) |
| Save the framework's own checkpoint in `state` | Not built. It lacks the module's attributes and most callbacks' state |
| Replace only the loop over one epoch, and restore the framework's objects as the script's | Chosen. The framework's inner frames are left out of the snapshot, and its loop continues from the restored counters |

Two kinds of object did not survive the general restore. Lightning creates an object with closures for each `self.log` name, so an epoch's mean loss was 0.651 instead of 0.637,
with a warning; the totals are now plain values in `state`. After a resume, `eval_on_start` logged the restored weights' loss for step 0 (3.515 instead of 3.651), without a warning; the first entry is now saved.

## Collective operations

Overriding accelerate's `gather` and `reduce` methods would have left its module-level functions, and transformers' own calls, silently local. A Gloo group would hang after a lost worker.
So the default process group is a Python class over `sum_tensors`. Lightning routes everything through its Strategy, and with a process group it broadcasts a signal flag in each step, so it gets none.

Nothing connects the workers before the Trainer has declared its model, so earlier collective operations are refused. Lightning's `prepare_data` runs under a file lock instead.

## Wrong guesses

- The first comparison with Lightning differed by 0.05, and looked like a restore bug. `DDPStrategy` resets the seed after the model is built, so dropout had drawn other numbers.
- An import hook on `accelerate` never ran: transformers calls `find_spec` on the package first, which consumed the hook. It is on `accelerate.state`.
- Accelerate's `clip_grad_norm_` no longer calls PyTorch's, so the Trainer's interception did not see it.
- A gather that lacks a worker first raised an error. With the default `job.max_restart_count` of 0, that would turn a lost worker into a failed job.
