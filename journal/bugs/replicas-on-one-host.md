# Both replicas of a saved checkpoint were on one disk

**Found by** independent model testers of recovery and of the known limits.

**Symptom.** A checkpoint was saved while one storage host was up, and stayed on it after others had joined. Losing that
host ended the job with 6, or lost the best model. A store that was emptied under its running server still counted.
A host with half of the stores that returned empty blocked every resume. `ltps drain` reported success although the host kept
its replicas and its votes.

**Cause.** Replicas and votes were counted by store, from the leader's memory of finished copies. A voter's successor had to
be in its slot, whose host id was on the lost disk.

**Fix.**
- A part is complete on two hosts whenever the running servers and the absent voters span two. A replica counts only while
  its store's latest report lists it, and stores report every 3 T.
- A new manifest needs two hosts as well as a majority. So the stores of all other hosts show the newest one, even if the lost host had
  the majority. Records of earlier releases lack `counts_hosts`, and keep the old rule for reads.
- Once all expected servers run, any server without a vote succeeds an absent voter. A launch with a lower
  `cluster.server_count` may replace the voters if its stores show the newest manifest. A copied host directory gets new stores.
- A drain ends when the store is no voter any more, and fails if it would leave one server.
- A job on one host says so, as does a store whose file system cannot sync directories. Neither can be repaired by ltps.
- A manifest whose directory sync has failed is written again before it is reported.

Requiring two hosts for grants too was rejected: a two-host job could then never be relaunched on one. A first design
refused every drain of one of two servers, but on one host the store stays on its disk, so that case succeeds.
A second refused the other cases before moving any shard, which took away a way to relieve a server; they now move the shards, and then fail.

Waiting for the vote exposed an older defect: a change of the voters that a failover had interrupted was never completed, so
that drain hung. The next leader now proposes it again.

**Cost.** A job with servers on exactly two hosts saves nothing while one is down or its disk fails, and ends with 5 if that lasts. Each server gets one more update every 3 T.

**Tests.** tests/recovery/test_replica_hosts.py, `test_host_with_half_of_the_stores_or_more_returns_empty` in
tests/recovery/test_cold_start.py, and `test_every_read_set_meets_every_majority_on_two_hosts` in tests/recovery/test_quorum.py.
