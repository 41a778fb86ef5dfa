# A batch that was applied in part counted as trained, and then stayed in the model

**Found by** an independent model tester of the loss accounts.

**Symptom.** A worker of a stateless job was killed while it pushed. One shard had its batch and another did not, or its rows were applied
without its dense gradient, and the report counted it as trained. Batches that a rollback undid counted too, which lowered the skipped fraction.

**Cause.** Counts came from the workers' logs, and a restarted worker's absence began after the last step of which any hop had accepted anything.

**Fix.** Each hop that drops an evicted worker logs the steps of which it lacks a part (`worker_dropped`). The report counts those
batches as skipped, and omits undone steps from both counts.

**Failed attempt.** Counting every step from the oldest such one reported 283 trained batches for 287, as an independent model tester showed:
one carried chunk stood for all later steps. End markers now count their carried chunks by origin, and a hop tracks each worker's residual.
With 7 kills at 10% loss, the counts of all six partitions then equalled the values.

**Second fix.** Counting left the applied part in the model, so the export did not lack exactly the counted batches. A rollback had been rejected
on the guess that nearly every lost worker would need one. That holds only for direct workers at high loss (see the rates below): a hop drops what it has not sealed.
Hops now report the steps that they have accepted and those that they lack, and the job rolls back only if these overlap
(coordinator/partial_batches.py). The simulator's oracle checks from the counters' values that no batch survives in part; it found real
ones in three existing tests, which had expected no rollback.

Rollbacks in 30 simulated kills at evenly spread times (6 workers, 2 sites, 2 shards, 30 ms of computation):

| Worker | Loss | Rollbacks |
|---|---|---|
| Behind a relay, one push per step | 10% | 0 |
| Behind a relay, 30% of the computation after the rows | 10% | 4 |
| Direct | 0 | 3 |
| Direct | 10% | 3 |

Real processes roll back far more often than these simulated direct workers. An independent model tester of this change measured:

| Worker | Loss | Rollbacks per lost worker |
|---|---|---|
| Direct | 10% | 5 of 7 |
| Direct | 3% | 2 of 9 |
| Behind a relay | | 3 of 69 |

A relayed worker has one hop, over shared memory, so its rate should not depend on the number of workers or shards. A direct worker's should grow
with the shards. Neither was measured at 512 workers.

The first version crashed a relay that reported to the hop of a new route, to which it had yet to connect.

**Cost.** Up to one checkpoint interval for such a loss. A stop signal at that moment saves no further checkpoint. The test errs toward a rollback
if the worker's route has just moved, since its new hop knows nothing of the earlier messages.

**Not fixed.** A model tester showed that the rollback also repeats a batch that has killed its worker, which used to be skipped. With direct workers and 5% loss,
a batch that raises failed the job in 1 of 7 runs at `job.max_restart_count = 1`. One whose loading kills the worker cost 5 rollbacks, and 68 of 240 batches were skipped instead of 9
(21 in another run, with a higher `sync.loss_limit`). A relayed worker that is killed in its deferred weight gradients cost 2 rollbacks without any packet loss.
No export held a partial batch. The rollback stays, since without it the model is wrong.

Skipping only the partial batch in the replay would not suffice: with prefetching, the batch whose loading kills the worker is a later one.
The replay has to skip the lost worker's batches from the first incomplete step through the prefetched ones, by partition, also under a later leader,
and count them. That is not implemented. tests/known_issues/test_repeated_failures.py shows the replay.

**Tests.** tests/simulation/test_partial_batches.py, and test_loss_accounting.py and test_interrupted_stages.py in tests/exchange.
