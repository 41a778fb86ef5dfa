# Continuing a loader at the right batch

Release 0.2.0 restored a loader's state by inspecting its attributes, and trusted the result. Resumes
repeated and omitted samples with a wrapped generator, `in_order=False` and a shuffled list of 250,001
items, and a wrapped `DistributedSampler` had one order in every epoch. All ended with the verdict `good`.

## Detecting another order

| Option | Result |
|---|---|
| Inspect more attributes | Never complete: closures, deques, C iterators |
| Require torchdata's `StatefulDataLoader` (not built) | Breaks every documented loader, and a dataset without a `state_dict` is replayed there too |
| Hash every byte of every batch (not built) | A map-style replay would have to load everything. NumPy's `log` rounds differently on different CPUs, so a requeued job could be refused |
| **CRCs of indices, or of sampled fields** | 0.11 ms for 1,024 indices, 0.7 ms for ten 1,024 x 20 tensors, 0.5 ms for 256 images, 1.9 ms for a list of 1,024 dicts (one core of a loaded machine) |

Equal indices miss an unseeded `random_split`, so the first batch of a map-style epoch is compared too.
One equal field suffices, because augmentations and sampled negatives may differ. That first accepted any
batch with constant offsets, or with noise from a generator that the replay had restored. On a difference, the
batch is now loaded with other random numbers, and another batch too, to exclude both kinds of field.

A `load_batch` function over an unseeded permutation is consistent within a process, so two equal calls prove
nothing. Its state holds the CRCs of every 16th batch. They are not compared after a change of the script, its
arguments, the seed or the worker count: release 0.2.0 documents those resumes, and a function that generates its
samples is right although they differ.

A source's own `state_dict` was first trusted. Streams with a shuffle buffer drop that buffer when they load
their state, and the batch after a checkpoint is unknown, so there was nothing to compare. A position now also holds the
state before the last batch. If that does not yield the batch again, the epoch is replayed instead of being refused.
The position holds three states instead of one. After one batch, the tested state is the initial one, which was right
even in a source that is off by one, so that case is always replayed.

A digest needs its batches in their old sizes. Skipping a sample offset after a change of the batch size
also dropped the log of random states, so a stream that shared a generator with the script continued in
another order. Replaying the old sizes and then switching on the live iterator replaced the offset.

## Rebuilding what inspection misses

Replaying all earlier epochs rebuilds any deterministic state. As the only mechanism it would read the
data once per finished epoch at every restore, and run the script again at every rollback. It is
therefore the second attempt, and inspection remains as the first; checkpoints of 0.2.0 need it anyway.

Random faults on loaders with hidden state, compared with plain PyTorch, found three faults in the first version:

- A mismatch raised in a generator's finalizer, after `break`, was lost. It now takes effect at the next loop.
- The history was copied from the checkpoint. After a resume between two epochs, which no digest covers,
  it no longer described the loader, and the next resume was refused. It now lists what this process has read.
- Persistent processes reloaded the earlier epochs a second time.

Between two epochs, the first version replayed the history if the next epoch started like an earlier one.
That missed a wrapper that takes a number of batches per epoch from one endless iterator.

The first refusal was an ordinary exception. Its workers were restarted, empty steps ran for them, and the
next run's report counted 14% skipped batches. It now ends the job at once, without a checkpoint.

## `set_epoch`

Attributes cannot show whether the script has called `set_epoch(0)` again, so the method is wrapped.
Following closures and globals to find wrapped loaders was written and dropped: a miss has no digest to
catch it. `DataLoader.__iter__` is wrapped instead, and prepares any loader that starts during a read.

## `enumerate(tqdm(...))`

Its index is still written to memory (same-data.md). The alternatives are to yield the consumed batches
again, or to refuse a documented and very common loop.

Around the script's own generator, which may filter, group or span epochs, only a saved index would be right.
Saving it needs a reference to the `enumerate`, which cannot be weak, and a strong one keeps the loop open after
`break`. So it is refused. The first version waited for its index to move, which missed `zip` and `islice`, since
they expose no count, and any counter around `filter` or an iterator class. The referrers of all iterators that await the first
batch are now searched, once per loop of the source code.

Wrappers of a `load_batch` loop were not advanced at all, against the docs: `enumerate` restarted at 0.

## Stop signals

SIGTERM to all processes ended a dataset's `zcat`, and the job finished after 11% of its data.

| Option | Result |
|---|---|
| Block the signal in children, as 0.2.0 did in loader processes | Their programs ignore `terminate()` |
| Give workers their own session (not built) | Slurm and systemd signal by cgroup |
| Stop reading at the signal (not built) | A leaving host needs further steps for its checkpoint and its handover |
| **Let children die, and replay the position** | Covers every kind of child, and the digest checks the result |

## A host that leaves

A DataLoader belongs to one worker index, so nobody could read a removed host's partitions and the job
ended. Finishing without them would break promise 7. Another host now starts a worker, which joins as a
spare. The first version waited until the old launcher counted as lost, which takes a failure timeout
and excluded a worker that is cut off. The delay of a third of the limit lets a preempted host return
first, since the adopting host stays overloaded for the rest of the launch.
