# Metrics of all workers

## Problem

`average_metrics` takes scalars, and a mean of per-worker AUCs was 0.49 where the AUC of all samples was 0.81. Under DistributedDataParallel, torchmetrics
gathers its states in `compute()`. A ported script has no process group, so the same line silently returned one worker's value.

## Options

| Question | Option | Result |
|---|---|---|
| The path of the sums | Through the shards, like gradients | It would scale further, but a validation may follow the last step, and gradients are fp32, which counts exactly only to 2^24. Not built |
| | **In the offers of `average_metrics`** | Waiting, uneven partitions, a new leader and rollbacks already work there |
| torchmetrics | Refuse `compute()`, and document `sum_tensors` | Every script must change, and the exact AUC keeps lists, which have no sum |
| | Its `dist_sync_fn` argument | One round trip per state, and in release 1.0 a worker without samples makes fewer calls than the others. Not built |
| | **Wrap `Metric.sync` and `_sync_dist`** | One call per `compute()`. A state that is not a sum gets a name per worker, so a gather needs no second mechanism. It uses three private names; the tests pass with 1.0.3, and with 1.9.0 except for TorchRec, which requires 1.0.3 |

## Consequences

- A checkpoint may have one worker's state before a call and another's after it, so the first must find the result in its state. Every worker therefore saves
  the sums since its last step, and their size is limited: 512 MiB for all workers. At that limit, with 32 workers on three busy cores, the two validations of a job took 6.9 s together.
  A real job of 512 workers was not run; the tests sum 512 workers' values in one process.
- A caller with a short partition repeats its offer after every idle step. With tensors, that would resend megabytes per step, so it waits in a barrier and offers once more.
- If some workers call `sum_tensors` while others call `average_metrics`, the smaller group is served first: it is in a call that the others omit.
  Always serving sums first would split a sum whenever worker 0 logs a metric of its own.

Two wrong guesses:

- That a tensor state has one shape on all workers. `PearsonCorrCoef` has `()` after one update and `(1,)` after two.
- That a class which overrides `_sync_dist` calls `torch.distributed` itself, and can be refused. That refused TorchRec's AUC, which only concatenates its lists first.
  A class is now refused if its call does not reach the base method.
