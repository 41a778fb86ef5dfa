# Returning to a data position without loading the trained batches

**Problem.** A rollback reloaded the trained part of the epoch, and a resume every trained batch of a `load_batch` function. At 150 ms per batch, step 70,000 meant 2.9 hours, and with
a host lost every minute a job never advanced again. The replay had three purposes: it moved the sampler, it advanced the random generators, and it compared the data.

## Moving

| Option | Result |
|---|---|
| Require `StatefulDataLoader` (not built) | Breaks every documented loader, and its state omits the generators of its processes |
| Skip indices, but keep the digest of all of them (not built) | The digest takes 0.11 ms per batch of 1,024, so 8 s at step 70,000 |
| **Skip indices, and compare those of the sampled batches** | See the figures below |

The random log of a map-style loader now covers only the sampler's reads. Before, a dataset's augmentations and the script's dropout made it grow in every step.

## Random numbers

| Option | Result |
|---|---|
| Seed each batch from its index (not built) | Constant time, but other numbers than PyTorch's, which is the oracle of the tests and what a ported script expects |
| Wrap the dataset to set states (not built) | `get_worker_info().dataset` would be the wrapper, and `worker_init_fn` reads its attributes |
| **States return with the batch, and go out with the indices** | `collate_fn` reports the generators that a load drew from. A task sets them when its process unpickles it |

PyTorch deals batches to its processes in turn, so a skip would shift them. Padding tasks of one sample keep each batch on its process.
After a `break`, persistent processes have also loaded the prefetched batches. Draining them was planned, but skipping to the end of that pass prefetches the same batches by itself.
A generator in a global variable of `__getitem__` was the most likely state that only a replay rebuilt, so those that the loading functions name are now part of the position.
The 625 integers of Python's `random` state made a position with eight samples slow to encode, so samples hold them as bytes.

## Comparing

| Option | Result |
|---|---|
| The last batch only | Accepted two swapped samples earlier (bugs/changed-batches.md), and misses a changed file before the current one |
| Compare all in the background (not built) | Doubles the loading for hours, and finds a difference after the next checkpoints have replaced the good one |
| Ignore fields that depend on random numbers (not built) | A flip with a batch size of 1 agrees by chance in half of the loads, so seeded scripts would be refused |
| **Eight batches, each with the states that its load drew from** | The first, a recent one, and the lowest Fibonacci hashes of the index. The sample is full at step 8, so its cost is constant |

The price is that an edit of a few trained samples goes unnoticed. A stateful source has its first eight batches as the sample, since each other one would need a state of any size, and torchdata
needs time proportional to the position to load a sampler's state.

A dataset whose `__getitem__` depends on earlier calls fails the comparison, and is then replayed as before. An unseeded augmentation fails it too, but no replay helps there. The first batch
of a fresh process tells them apart: if even that differs, the replay skips the rest.

## Wrong guesses

- The replay machinery would go. Streams and datasets with hidden state still need the history, the random log and the digest, so `torch/data` grew by a fifth. What went is the
  log of a function's calls, the replay of a stateful epoch, the reseeded probes, and the digest of indices.
- A field could count as random if two whole replays differ. One that had stopped after its first batch differed from the next in every field, and changed labels were accepted. The existing tests caught that.
- A function's batches may not change with the worker count. `global_batch(step)[partition::count]` changes them and is right (partitions.md).

## Figures

`python -m benchmarks.restore_time`, with 150 ms per batch of 64, on four cores of a machine with a load average of 30 to 50. The runs alternated.

| Source | Seconds to the first step at step 100 | At step 70,000 | Ratio of the medians | Of that, for the position | Loaded batches |
|---|---|---|---|---|---|
| Function | 6.14, 6.46, 6.74 | 6.44, 6.77, 6.23 | 1.00 | 1.5; 1.5 | 10 |
| Map-style | 6.94, 6.82, 7.33 | 7.84, 7.23, 7.78 | 1.12 | 1.8; 2.0 to 2.2 | 8 to 9 |
| Map-style, two processes | 6.07, 6.70, 6.45 | 6.83, 6.45, 7.27 | 1.06 | 1.4; 1.5 to 1.8 | 8 to 9 |
| Stateful stream, one process | 7.22, 6.99, 6.58 | 6.66, 6.48, 6.73 | 0.95 | 1.8; 1.8 | 9 |

Skipping remains linear: 70,000 sequential batches of 1,024 take 1.0 s of CPU. torchdata loads the state of a shuffled sampler of 6.4 million samples in 2.4 s at batch 100, and in 2.5 s at batch 70,000.

After a lost worker, its successor began its replay only once the survivors had finished theirs: they reported the new generation after their in-process restore, and a new process waits for
all such reports. Since every restore starts the script anew, all report before they read.
