# A loader whose `__iter__` resets and returns it is refused (open)

**Found by** an independent model tester of the client, with the widespread `FastTensorDataLoader`.

**Symptoms.** `iterate_batches` raises "cannot be read again after a rollback", although each `iter()` starts a new epoch.

**Cause.** `LoaderAdapter` refuses every object with `__next__` that has no `state_dict`, since a generator cannot be read again.

**State.** No fix was tried. Accepting every class would also accept an iterator whose `__iter__` does not reset it.

**Test.** `tests/known_issues/test_refused_restores.py`.
