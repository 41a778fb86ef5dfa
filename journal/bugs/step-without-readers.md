# After overlapping restarts, a step lacked its readers

**Found by** simulator seed `1601803 --restarts --relays` on abeddbf: "shard 0 applied step 37 although partitions [0, 1] had no reader".

**Cause.** A returning worker is admitted after the last step for which another worker has chosen its partition, and until then that partition counts as read.
Here the choice was that of a rejoining worker whose first step the shards had closed without it. Its own partition counted as unread, since it might be lost,
but its choice still counted. So the others were told to train up to the admission, through a step that only that worker could have read both partitions for.

**Fix.** While a rejoining worker's first step is in doubt, so is the admission step of each partition that it has chosen. Training waits until it reports
a current first step or is evicted. Both happen without a further step, so this is not the deadlock of [seed 211372](../rejoin-fence.md).

**Cost.** That wait, at most the detection of a lost worker.

**Tests.** tests/simulation/test_returning_partitions.py. The seed no longer reaches the fault; abeddbf with only this change passes it.
