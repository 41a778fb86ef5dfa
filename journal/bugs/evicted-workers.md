# A partition evicts workers although all reach one server

**Found by** an independent model tester of the hosts.

**Symptoms.** Both workers lost their paths to two of three servers. Both were evicted, and the job exited with 5 instead of moving its shards to the third server (2 of 2 runs). With one such server, it finished.
In the simulator, two of four workers that are cut off in this way stall the job too.

**Cause**, by reading. `_cover_paths` in `placement.py` removes the node with the most failed paths, and of equals a worker. Each of the four has two. After the first worker is removed, the second has the most.

**Fix.** The server that all reach [forwards their traffic](../detours.md), so no path counts as failed. Preferring servers would change the outcome of every tie, and cost a rollback where a single worker has one failed path.

**Test.** `tests/simulation/test_lasting_partitions.py`.
