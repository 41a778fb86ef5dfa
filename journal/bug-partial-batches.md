# A batch that was applied in part counted as trained

**Found by** an independent model tester of the loss accounts.

**Symptom.** A worker of a stateless job was killed while it pushed. One shard had its batch and another did not, or its rows were applied
without its dense gradient, and the report counted it as trained. Batches that a rollback undid counted too, which lowered the skipped fraction.

**Cause.** Counts came from the workers' logs, and a restarted worker's absence began after the last step of which any hop had accepted anything.

**Fix.** Each hop that drops an evicted worker logs the steps of which it lacks a part (`worker_dropped`). The report counts those
batches as skipped, and omits undone steps from both counts.

**Failed attempt.** Counting every step from the oldest such one reported 283 trained batches for 287, as an independent model tester showed:
one carried chunk stood for all later steps. End markers now count their carried chunks by origin, and a hop tracks each worker's residual.
With 7 kills at 10% loss, the counts of all six partitions then equalled the values.

**Rejected.** A rollback. A worker has a batch in transit for most of a step, so nearly every lost worker of a stateless job would cost
half a checkpoint interval, to remove a part of one batch. The applied part is correct gradient with the usual weight.

**Cost.** One event per hop and eviction.

**Tests.** tests/exchange/test_loss_accounting.py
