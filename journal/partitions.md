# Batches that are trained twice because of the partitioning

Both faults ended with exit code 0, the verdict `good` and a passing `ltps verify`, since the logs name partitions and steps, not samples.

## Another worker count for a `load_batch` function

With `step * worker_count + partition`, a resume from 4 to 2 workers at step 20 trained 40 batches twice. The comparison of trained batches was switched off for another count.

| Option | Result |
|---|---|
| Refuse every change (not built) | Breaks functions that generate their batches, and elastic ones that divide a global batch |
| Refuse if a sampled batch differs | The first version. It would refuse `global_batch(step)[partition::count]`, which an existing test resumes exactly |
| Accept if the batch size has changed (not built) | Accepts contiguous partitions with a constant global batch size, which overlap |
| **Accept if the batch size has changed, and partition 0 starts each sampled step with the same sample** | Right for the seven layouts of tests/training/test_partitions.py, from 4 to 2 and from 2 to 3 workers |

A change to one worker has a blind spot: contiguous partition 0 looks unchanged, and a worker receives no state of the removed ones. That change gives a warning. So does a changed batch
in a position of an earlier release, which lacks the first samples.

## Workers that read the same batches

Lightning and accelerate insert a `DistributedSampler`, so a ported script may lack one.

| Option | Result |
|---|---|
| Warn of a DataLoader without a `DistributedSampler` (not built) | False for a dataset per worker, and blind to functions and streams |
| Compare losses (not built) | Dropout with a seed per worker hides equal batches, and the loss is optional |
| **Compare a CRC of each source's first three batches** | One event per worker and source |

A tensor of indices may select each worker's own data, so it counts only with equal first losses. The first version treated `range(n)` likewise, and flagged three tests that use it to count iterations;
plain integers and constant batches are now ignored. Workers that read the same dataset in different orders, or with different augmentations, are not detected.

## The count of skipped batches

`skipped_batch_count` summed what workers logged after their restart, so it stayed 0 for a host that never returned, while `partition_batches` was right. It is now the sum of the latter, and the second count is gone.
