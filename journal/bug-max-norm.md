# A lookup without a gradient did not renormalize its rows

**Found by** an independent model tester of the documented limits.

**Symptom.** With `max_norm`, rows that only a validation looked up were exported with a larger norm than in PyTorch. With momentum, later
steps differed too. A frozen table was never renormalized.

**Cause.** The shards renormalized only the rows of a gradient.

**Fix.** A worker notes the looked-up rows whose stored norm exceeds the limit. Before its next push, mean or final state, it asks their servers to
renormalize those without a gradient, and waits. The operation is idempotent, so it needs no deduplication and invalidates no cache.
A frozen shard makes the worker ask again, and a handover then copies rows instead of replaying gradients.

**Rejected.** Zero gradients move rows under SparseAdam, and none can follow the last step. Renormalizing on reads would include rows that are only announced.

**Cost.** One round trip to the shards' own servers in a step that has such rows.

**Open.** A periodic checkpoint of the validated step can precede the validation. Its restore then lacks that one renormalization until the rows' next lookup.
A model that listed the open bugs reproduced it with a stop signal: a row was exported with twice PyTorch's norm. Resumed jobs also lost the renormalization of the validation after their
last step, which no uninterrupted job did in four runs; that was not traced. Both depend on the checkpoint's timing: the test showed it in 2 of 7 runs. No fix was tried, for lack of time. tests/known_issues/test_renormalized_rows.py.

**Tests.** tests/training/test_max_norm.py.
