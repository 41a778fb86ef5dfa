# A loader whose `__iter__` resets and returns it was refused

**Found by** an independent model tester of the client, with the widespread `FastTensorDataLoader`.

**Symptoms.** `iterate_batches` raised "cannot be read again after a rollback", although each `iter()` starts a new epoch.

**Cause.** `LoaderAdapter` refused every object with `__next__` that has no `state_dict`, since a generator cannot be read again.

**Fix.** It refuses an iterator only if its `__iter__` is built in, or names no attribute or global, so that it cannot reset anything.
Any other is an iterable that may hide state: its replay is compared with the digest, and a difference runs the script again.
Six loaders, three of which did not reset themselves, ran in three kinds of loop with 30 sets of faults each. That showed the bug below, and no other.

**Rejected.** Accepting every iterator would give `iter(loader)` empty later epochs, and a rollback a new run of the script.

## A rollback skipped an epoch that had exhausted its source

**Found by** the model that made that fix. Any iterable that keeps its position in an attribute had it.

**Symptom.** After a rollback from the last batch of an epoch to its start, that epoch was empty, without a message.

**Cause.** A position at the start of a pass is verified by the pass's first batch, so an empty pass was not verified.

**Fix.** An empty pass differs from the undone one, so the script runs again.

**Tests.** `test_loader_whose_iter_resets_and_returns_it_is_accepted` and the next three in tests/training/test_epoch_decisions.py.
