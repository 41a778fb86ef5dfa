# A lasting partition between two hosts ended the job without a model

**Found by** an independent model tester of the core, in two forms.

**Symptoms.** Two of three hosts lost the path between them. The job alternated between their servers, with 5 rollbacks in 31 s, and exited with 5 since the other side's workers could not finish.
And if the workers could not reach the only server on a second host, training continued, but nothing was saved again.

**Cause.** One list, `usable_servers`, decided where both shards and replicas could be. A server that only workers could not reach got no replica.
If fewer than two servers were usable, all counted as usable, so workers were evicted instead.

**Fix.** If the usable servers are on one host, the other servers that have no failed path to them store replicas too (`Connectivity.replica_servers`). One usable server then suffices for the shards.

**Cost.** While the partition lasts, all shards can be on one server. A job with two servers now rolls back onto one if several workers cannot reach the other; it used to evict those workers.

**What remained.** With several sites, the job can still alternate. A worker in a generation probes only its own site's servers, while an evicted one's successor probes all, so the side in use always has
more reported failed paths. In the simulator, three sites with one server each settled after three rollbacks; with two each, they rolled back until the partition ended.
Ignoring the successors' reports would keep their site out, and so lose the model. Remembering an exclusion needs evidence that the path works again, which no process collects for a restarted server.
Neither was tried. The site that reaches both now [forwards their traffic](../detours.md), so no path counts as failed. This choice of servers still applies where no server reaches both ends.

**Test.** tests/simulation/test_lasting_partitions.py.
