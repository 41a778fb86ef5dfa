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

**Second fix.** A model tester of the first one found three more cases:

| Case | Cause | Fix |
|---|---|---|
| Two replaced hosts swapped partitions | Neither had a record, so they got indexes by arrival | A new host id contains a digest of the host name and the data directory (control/host_ids.py). A new worker gets the index of the only recorded one with its `job.arguments` or that digest |
| With two hosts lost, the first replacement waited silently for the second | It could have taken the wrong one of two indexes | One that matches a record does not wait. Any other waits, and the coordinator says so |
| A replaced coordinator's host took a late host's index, and every rerun exited with 2 | Without metadata, every index was unused, as in a first launch | An unused index is given out at once only if the metadata has survived or the stores show a new run. Otherwise it waits like a recorded one |

Host ids are opaque, so no format changed. They stay random: containers can share a name and a path, and a digest that two recorded workers have matches neither.
A host id of releases up to 0.3 has no digest.

It costs time at the start, unless `data.scope` is global: a new run's scripts wait for the servers, and an unmatched worker waits at least two failure timeouts.
Without that, a host that had just died still counted as present.

**A regression.** The first version withheld unused indexes in every resume. A model tester showed that a host which had missed the first launch then trained nothing while another was absent.
Trusting surviving metadata leaves a gap, known only from reading: a launch that had lost it, and started a generation without the late host, leaves incomplete records to the next one.

**What remains.** Two replacements with new names or directories and equal arguments get their indexes by arrival: nothing tells which partition each can read.
Refusing them would break spare workers and every relaunch on new machines, which are right if the script fetches its data by index. tests/known_issues/test_lost_hosts.py shows it.
The coordinator warns that it has guessed. A swap exits with 2 when the worker compares its batches with the checkpoint's, also in a running job; before the first checkpoint of trained steps, only the warning remains.

**Tests.** test_worker_indexes.py and test_replacement_indexes.py in tests/launcher.
