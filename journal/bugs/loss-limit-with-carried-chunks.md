# Carried chunks and later stages let a step exceed the loss limit

**Found by** a failure of `test_loss_limit_holds_across_two_hops` in CI, and by a model reviewer who read the stages' rule.

**Symptom.** At a limit of 25%, a step was applied without 31% of a site's rows.

**Cause.** The aggregator's message had 13 chunks of the step and 4 of a late worker's previous one. A quarter of 17 allowed 4 lost chunks,
and all of them were the step's own. Also, a shard could use the whole limit in a step's first stage, and the aggregator again in a later one.

**Fix.** An end marker states how many of its chunks are carried. The limit, the size of an absent sender and `ltps verify` refer to the others.
In a later stage, an aggregator subtracts what its shard's receipts list as missing, and until they arrive all that the shard could have omitted.

An independent model tester then found a third way. A site's absent private message counted as its smallest recent one, so after one small
batch, 75% of a site's rows missed their step and were logged as 3%. A later stage now waits until at least one message of each site has ended.

**Rejected.** A shard that waits for every chunk of a stage that others follow needs several round trips at 10% loss.

**Cost.** A missing carried chunk counts as one of the step's own, so a step with many of them requests slightly more retransmissions.

**Tests.** The last three of tests/exchange/test_later_stages.py, and the test above, which is unchanged.
