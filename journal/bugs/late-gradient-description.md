# A late or moved gradient lost its stages, tables or clipping

**Found by** independent model testers of the exchange.

| Symptom | Cause | Fix |
|---|---|---|
| A step lacked a worker's dense gradient, or skipped a table's momentum, at `sync.loss_limit = 0` | A relay added a late worker's chunks to its message, but kept the others' marker | It merges the markers, and names the worker as absent until its last stage has arrived |
| SparseAdam rows became NaN | Every private stage counted as a continuation, so the step count stayed 0 | Only tables that the first stage updated are continued |
| Shards deadlocked, or dropped the last accepted batch | A late message made one shard clip the step that it joined, and another released it only after its private stage | Only a step's own messages set its limit, and the first stage releases waiting shards |
| The last update was 52 times `lr * max_norm` | An estimate's correction joined an unclipped step | Clipped steps omit no worker. A lost chunk that joins an unclipped step gets its own step's scale |
| After a drain, a step was clipped with a partial norm, or a carried outlier lost its scale | The new owner reported the norm 0, and did not apply the clipping history | The frozen shard has its norms, and the history is applied |
| A clipped gradient of 2e18 was discarded | The magnitude limit preceded clipping | It does not apply if `max_norm` is within it |
| `minimize_loss` applied the rows of a non-finite gradient | Rows leave before the weights' gradients exist | The step is split only if the operands' magnitudes rule out an overflow |

**Failed attempt.** Lifting the magnitude limit for every clipped step let `max_norm=inf` pass 1e25 into Adam's state. A model reviewer found that.

**Cost.** Clipped jobs have no quorum. A split step reads each deferred layer's input and output gradient once more; this was not timed.

**Tests.** tests/exchange/test_step_description.py.
