# The Trainer could not be imported from a read-only installation

**Found by** an independent model tester of supported environments.

**Symptom.** `python train.py` raised Numba's "no locator available", as did `ltps run` with a read-only
NUMBA_CACHE_DIR.

**Cause.** Only the command set up a temporary cache, from its own guess of the directories that Numba would try.

**Fix.** The kernel locator creates that cache when none of Numba's locators has a writable directory.

**Cost.** None.

**Test.** `test_trainer_is_imported_from_a_read_only_installation` in tests/launcher/test_environments.py.
