# Optimizers on the workers

## Problem

The shards have seven update rules, written as row kernels. LAMB and Adafactor need norms of a whole tensor, and Muon and Shampoo a whole matrix, whose rows lie on
all shards. Even an empty subclass of AdamW was refused, since nothing shows that it computes the same.

## Options

| Option | Why not, or its cost |
|---|---|
| More kernels | A reduction between the servers per optimizer, and always a list that lacks the user's |
| The user's optimizer on one server per tensor | Servers would import the script's code, and the largest layer would cross one server's link |
| **The averaged gradient to every worker** | The same bytes as the values. Every worker repeats the update, and must see every version |

Only the last was built.

## How it works

- Such a group's rows on the shards hold the latest averaged gradient, so publication, handovers, standby copies and rewinds needed no new path. A row without a gradient holds the
  lowest float32, since PyTorch skips an unused parameter. NaN would have failed the checkpoints' test for divergence.
- The first tile carries the step's hyperparameters. A worker that waits without batches has a stale rate, and would otherwise drift.
- The lowest index that took part in a step is its **reference**. Only that worker adds the weights and the state to a checkpoint, and the others compare their checksums with its.
  A fixed worker 0 would not do: with uneven partitions it finishes early. For the same reason, a worker leaves only after it has applied its last step.
- Nothing is copied per step for a stop signal. The node's thread encodes the live state under a lock, which is possible because no step closes without that worker.
- Restores, successors, drifted workers and finished workers get a snapshot from the server of shard 0, which asks a live worker if it has none.

## Cost

Two workers, their relay and one server on three cores of a loaded machine; batches of 256, a table with Adagrad, and an MLP. The median step in ms, of three alternating runs each.

| Tower's optimizer | 1.0 million parameters | 9.8 million | Of which in `optimizer.step` | In copies |
|---|---|---|---|---|
| AdamW on the shards | 75.7, 59.9, 60.0 | 349, 352, 365 | | |
| A subclass of AdamW | 80.5, 65.8, 64.2 | 405, 404, 396 | 6-8 and 61 | 6-8 and 42 |
| The same with `fused=True` | 71.6, 64.6, 58.5 | 370, 340, 340 | 2-3 and 16 | 6-7 and 40 |
| LAMB of pytorch-optimizer | 70.2, 65.1, 65.8 | 430, 382, 445 | 7-8 and 64-79 | 6-7 and 36-43 |

The subclass costs 6-10% and 8-16%. With one server, the shards' own update is on the critical path too; with 64, it is not, so the whole 13 ms per million parameters would be
added, and the overlap of the later layers is lost. That is 3% of a 400 ms step (calculated, not measured).
The copies are four passes: the gradient, which the optimizer may keep, and the weights to and from a copy that stays valid while the script has swapped in others.

A snapshot of AdamW takes 21-28 ms for 12 MB and 210-280 ms for 118 MB, once per checkpoint on one worker. A restore sends it to every worker from one server:
6 GB for 512 workers and a million parameters. Relays do not share it yet.

## Saving the state

`state_dict()` omits what Lookahead and Prodigy keep in attributes, and `load_state_dict` replaces the groups that schedulers and wrappers share. So the Trainer saves `state`, and
each attribute and group key that a step has changed. A test runs the optimizers of PyTorch and pytorch-optimizer that need no further argument, over 100, through a restore, and compares the bits.
The tests found four wrong guesses:

| Optimizer | Guess | Fact |
|---|---|---|
| LAMB | `step` is the method, and no state | It is also a group's key |
| SOAP | Equal values give equal results | A column-major matrix came back row-major, and BLAS rounded differently |
| Magma, TorchRec's warm-up | The state is keyed by the model's parameters | By `id(parameter)`, and by a parameter of the optimizer's own |
| Kron | Random optimizers draw from PyTorch | It also draws from NumPy, so workers would have drifted |

## Clipping a subset

This mode could clip a subset, but a script's first `clip_grad_norm_` comes after the Trainer has assigned the optimizers. The owners instead leave the other rows out of the norm and the scale,
which keeps AdamW on the shards. A step still has one norm, and the unclipped rows still wait for it.

## A large moving average

The script updates an average itself, after `trainer.step()`, so it belongs to `state` and not to the optimizer's snapshot. Saving it by content hash would be exact for any state, but one late worker per step
makes every copy different: 20 GB at 512 workers and 40 MB. So worker 0's copy is saved, as DistributedDataParallel scripts do, and the others save a CRC, by which a restore names a difference.
