# Restoring a script by observation

## Problem

A backward slice of the script's source decided which variables a restore needed. Every miss was another model with
exit code 0: a torchmetrics total, a replaced criterion, a counter that a hook read. 13 known issues had that cause.
Flags were not restored, so that their branches would run again, and each such rule needed further exceptions.

## Options

| Option | Result |
|---|---|
| Extend the slice | Five extensions had not exhausted its misses, and it cannot enter installed packages |
| All plain variables, by name | Not built. It restores a flag without the hook that the flag guards, and separates aliases |
| Pickle the frames | Not built. It runs code from a checkpoint, and copies the data set at every step |
| A graph of the reachable objects, polled at each step (chosen) | Below |

## Design

- An object that exists at the first loop is identified by its path, and only its changed members are saved. Later objects are saved whole.
- A poll compares the ids of each object's members, and reads only those that differ. Each node keeps the contents that a live snapshot needs,
  so a snapshot is a version number, and another thread can encode it when a stop signal arrives.
- Hooks and other closures are rebuilt from the script's own code objects. That is what makes it safe to restore flags.
- Arrays of over 1,024 values and long containers are sampled. Steps 1, 2, 4, ... and checkpoints compare up to 64 MiB of them completely,
  and one that has changed is compared completely from then on. A change that only the encoder finds is named.
- Liveness needs no analysis. A tensor that did not fit becomes a subclass that reports its first use, so a temporary causes no warning.
- What the first three reads of the source change is a cache, and is ignored.
- A rollback of a sequential job restarts the script. Iterators and freed objects cannot be rewound in a process. It costs a second generation.
  A stateless loop still continues in its process, since a restart would make it miss steps.

## Figures

`python -m benchmarks.step_record`, CPU time on a machine with a load of about 30 on 32 cores. A step has two polls, of which one precedes its computation.

| Script | Poll, median | Record, median | Record, 99% | Record's size |
|---|---|---|---|---|
| 4 layers, `load_batch` | 0.45-0.56 ms | 1.2 ms | 1.6 ms | 17 KiB |
| 4 layers, shuffled DataLoader, torchmetrics, a list of losses | 0.6-0.9 ms | 1.6 ms | 2.0 ms | 30 KiB |
| The same with 50 layers | 1.8-2.0 ms | 1.7 ms | 2.7 ms | 30 KiB |

Before the encoder stopped formatting a path for each item, the three records took 1.6, 1.9 and 2.2 ms.

`tests/training/ordinary_loops.py` has 40 model-written loops. Their author knew the mechanism, so they are no blind test.
The first version lost the results of one silently: a list comprehension over the batches. That is now named, and the loop has a `for` statement.
As one-worker jobs with real processes, all 40 then gave the same model and result without a warning, after SIGTERM and after SIGKILL.

A tester that had read only the docs wrote 40 other loops, and ran each with five stop signals and one kill. By the worst result of each (model-labelled):
33 were exact, 3 exact with a false warning, 2 different and named, and **2 silently different**. The aim was at least 36 exact, no false warning and none silent.

- Silent: a `WeightedRandomSampler` that is built between epochs has outdated weights. Restoring the variables before `seek_position` did not help, probably because it has copied them by then. And `bar.n` of a progress bar is not observed.
- False warnings: `weight = 0.5 + train_epoch(weight)`, and "never stepped" for a scheduler in `state` when the job is stopped in its first epoch.

## Wrong guesses

- **That all state is in variables.** The interpreter's stack holds a comprehension's list, a `for` loop's range, and `total` in `total += train_epoch()`.
  They are found from the running instruction or from the next assignment, and only named.
- **That a variable which keeps its value for some steps is carried.** `is_late = random() < 0.01` is assigned in each step, and would have made a benchmark sequential.
  Integers, flags and strings are exempt.
- **That writing in place is always right.** A variable held the reused buffer of a `collate_fn`, which already had the next batch.
  Only an object that was seen to change, and is no part of a skipped batch, is overwritten.
- **That only arrays need a budget.** 24 MiB of bytes in `state` were saved a second time as a member, and a third time as its first value.
- **That weak references can be followed.** A node keeps its object alive, so only those of hook handles are.
- **That it would be 2,000 lines shorter.** It deleted 2,300 lines and added as many. Aliases, views, closures, size limits and the migration each need code.
  Skipped epochs and counting wrappers, which the estimate had refused, keep working.
