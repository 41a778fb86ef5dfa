# At a relaunch, a new host took a healthy host's worker index

**Found by** an independent model tester of the promises.

**Symptom.** With `data.scope = "worker"`, a replaced host that started first got another host's partition. The resume exited with 2, and so did every later one.
Lost coordinator metadata had the same effect.

**Cause.** Before the job started, every index whose process had not registered yet was free. Only the metadata recorded the indexes.

**Fix.** If `data.scope` binds a partition to a host or a site, a new worker takes a recorded index only once the workers that are present fill the job,
also after the job has started without some. Each such worker also keeps its index in its directory, and gets it again if no record has it.

A review found two gaps. If both records were lost, the new worker took an unused index; until the job starts, the worker that had that index now evicts it.
And a spare of another site completed the count; a worker no longer takes the index of another configured site.

**Cost.** A replacement's script waits in `get_worker_index()` until the other hosts have started.

**What remains.** Two replaced hosts get their indexes by arrival: neither has a record, and nothing else tells which partition each can read. No fix was tried; per-host `job.arguments` bind a partition.
tests/known_issues/test_lost_hosts.py shows it.

A model tester of this fix found two more, for which no fix was tried (tests/known_issues/test_replacement_indexes.py):

- **A regression.** If two hosts are lost and one is replaced, the replacement gets no index until all workers are present. Training stays stopped, without a message, although one absent partition is within the loss limit.
  With two vacant indexes, it could otherwise take the wrong one.
- If the coordinator's host is replaced, its worker takes an unused index at once and stores it. If the index's owner arrives after the first generation, or that launch is stopped, the two swap permanently, and every rerun exits with 2.

**Test.** tests/launcher/test_worker_indexes.py.
