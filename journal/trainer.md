# The PyTorch interface

## Table lookups

The Trainer's work is on the critical path of every step. The test case is one mean-mode
`EmbeddingBag` call with 20,000 Zipf(1.05) ids (8,106 unique rows of width 64) in 2,000 bags. Times
are the median thread CPU time of 60 batches on a shared AMD EPYC, PyTorch 2.13 and NumPy 2.4. They
cover deduplication, forward, backward and one gradient row per id, without the network.

| Design | ms |
|---|---|
| Plain PyTorch, whole table, `coalesce()` | 4.3 |
| Compact local weight, sparse gradient, `coalesce()` | 5.5 |
| Compact local weight, dense gradient | 4.4 |
| **Compact local weight, Numba scatter-add as the backward pass** | **2.7** |

The expected winner, a dense gradient of a compact weight, gained nothing over plain PyTorch. The
chosen design spends 0.6 ms in the scatter-add, 0.4 ms in PyTorch's forward kernel, 0.4 ms in the
hash table and 0.3 ms finding the unique ids. For the last, a sort and a mask (0.25 ms) beat
`np.unique` (2.2 ms; 0.9 ms with `return_inverse`) and `torch.unique` (1.8 ms).

Dense parameters are views of the pulled snapshot, so only gradients are copied: 0.15 ms for 0.5
million parameters and 9.4 ms for 25 million.

In a py-spy profile of the `reference` model (3 workers, on an oversubscribed machine), `ltps.torch`
took 5% as many samples as the model's computation. Two of those five points are the embedding's
forward and backward passes, which any implementation pays. Time blocked on the worker's protocol
thread is not included.

Lookups are intercepted by `__torch_function__` on the weight, not by replacing modules. That covers
subclasses, shared weights and `F.embedding`, and names any other use. Two cases failed at first:

- A nested tensor of ids dispatches first and bypasses the weight's hook, so the lookup silently read
  the placeholder's zeros. The placeholder is now NaN, and a function mode around the module's
  `forward` handles nested ids.
- `torch.compile` tried to trace the lookup. Table modules are now excluded from compilation.

## Schedules

Shards stop the job if workers disagree on hyperparameters. Saving scheduler state would need a
serializer for arbitrary schedulers and would override a learning rate edited before a resume.
Schedulers are instead replayed from step 0, or from an in-memory snapshot. Replaying 72,000 steps of
a `SequentialLR` takes 0.48 s, once per process.

## Keeping a good checkpoint

Divergence is declared after 20 bad steps, and a checkpoint saved during them would become the newest
one. A worker therefore submits its part of checkpoint N only after a good step N or later, whose loss
tests the saved parameters. This delays each checkpoint by one step and needs no protocol message.

The first reference for "exploding" was the median of the first losses. A loss that fell to nearly
zero at once and then returned to half its initial value was reported as diverged, so the reference
is now at least the first loss.

## Matching PyTorch

In exact mode, 53 cases of modules, optimizers and schedulers (3 workers, 2 shards, 12 steps) differ
from single-process PyTorch by at most 3.8e-6. The DistributedDataParallel example and its port differ
by 5.4e-7 after 200 steps. With Adam's default `eps=1e-8` and clipped gradients, one weight differed by
1.4e-5: the update of a near-zero gradient scales its rounding error by up to `lr / eps`. The cases
now use `eps=1e-5`, with the tolerance unchanged.

## A crash in the DDP reference

The comparison with `train_ddp.py` failed once in three runs of the suite, with heap corruption in a
process that does not import ltps. Run for 60 s, the script crashed in 3 of 4 runs, and in 0 of 4
with one all-reduce at a time. The test therefore serializes them; the example is unchanged.

## A restart after a rollback skipped data

One run of the suite lost an epoch and 2.7% of the gradient after all workers restarted for a rollback.

- A new process skipped the batches of every step since its state, although its predecessor had
  trained on none. The receivers now tell it where its predecessors stopped. Skipping only up to there
  would lose nothing after any restart, but the worker would then train alone on one partition at the
  end, for as long as it was absent. So it skips nothing if no predecessor contributed in this
  generation, and otherwise stays aligned and logs what it skips.
- No step waited for a rejoining worker before its first message. With `staleness_bound = 0`, that
  message is late and refused. Synchronous steps now wait for it from its subscription on.

## The result of `clip_gradient_norm`

It returned the worker's own norm, which noise makes larger than the averaged norm that `max_norm` limits.

| Option | Assessment |
|---|---|
| Wait for the average | The gradient would have to leave before `step`, and the script may still edit it |
| Return the previous step's averaged norm | A script that skips a step after a spike would see that spike forever |
| Send the norm in a reliable message | Under loss it can arrive after the parameters |
| **Return a tensor with an estimate, and overwrite it in `step`** | Exact where most scripts log it. The estimate follows this step's spikes and NaN |

The norm travels in a header field that dense chunks did not use, so it costs no byte and no wait.
