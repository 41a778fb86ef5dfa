# Lost hops dropped batches uncounted, and two hops exceeded the loss limit

**Found by** independent model testers of the documented limits and of value histories.

**Symptom.** Two killed aggregators lost or half applied 12 batches, and a relay 4, of which the report counted none. A model that lacked 1.5% of its gradient was
reported as lacking 0.3%. Steps were applied without 23% of a site's gradient, and logged as 11%. The verdict omitted up to 5% of skipped batches.

**Cause.** A receipt leaves one volatile copy of a gradient. Each hop used the whole limit, and the logged fraction was a mean over sites.

**Fix.** The loss of a server with aggregators, or of a relay's last worker, rolls the job back. A shard allows only what the aggregator has left of the limit,
and logs the least complete site. The verdict's headline has any skipped count.

**Failed attempt.** A later stage could lower the allowance below what an earlier one had used, and then waited forever. It now waits only for chunks that can still arrive.
A new leader missed a lost relay if it evicted the workers one at a time, as a model reviewer found. Counting the lost workers of one address
missed a relay with one live worker. Each worker's entry in the member list, which servers repeat to a new leader, now names its relay.
Sending lost sums again was not tried: it needs deduplication across hops.

**Cost.** Up to one checkpoint interval for each lost or leaving host, also in a job without state.

**Tests.** tests/exchange/test_loss_accounting.py.

A report that replacing a relay often costs two rollbacks did not repeat: eight killed or paused relays, in stateless and sequential jobs on one and two sites, cost one each.
A rollback into an earlier loop restarts the script, which adds a second to the same checkpoint.

**A relay whose last evicted worker had finished.** The oracle's check of partial batches found this in seed 43010019 with `--relays`. The loss counted only if the
workers of that last eviction were unfinished, so the gradients that the relay held of the others were lost without a rollback. The leader now remembers each relay
that has lost an unfinished worker, and a new leader assumes that of every relay. That can cost a rollback that was not needed. The test is in tests/simulation/test_partial_batches.py.
