# At a relaunch, a new host took a healthy host's worker index

**Found by** an independent model tester of the promises.

**Symptom.** With `data.scope = "worker"`, a replaced host that started first got another host's partition. The resume exited with 2, and so did every later one.
Lost coordinator metadata had the same effect.

**Cause.** Before the job started, every index whose process had not registered yet was free. Only the metadata recorded the indexes.

**Fix.** If `data.scope` binds a partition to a host or a site, a new worker takes a recorded index only once the workers that are present fill the job,
or once the job has started without the others. Each such worker also keeps its index in its directory, and gets it again if no record has it.

**Cost.** A replacement's script waits in `get_worker_index()` until the other hosts have started. Two replaced hosts still get their indexes by arrival.

**Test.** tests/launcher/test_worker_indexes.py.
