# A `--restart` that trained nothing erased the metadata of the run that it left intact

**Found by** an independent model tester of the fixes. The tentative `--restart` of this release had introduced it.

**Symptom.** After such a launch and the loss of all stores, an outdated `collected-checkpoint` was resumed without a warning.

**Cause.** The stores hold a tentative run's record only in memory, but the metadata store got it at once. A launch that ignored another run's value
also replaced it, before it was accepted.

**Fix.** A value that names a checkpoint is replaced only by one with a checkpoint or with a record that is not tentative. A coordinator that restarts
meanwhile reads the earlier run, and learns from the first registration that its launch has discarded it.

**Cost.** Until then, the processes' indexes are not persisted. Running processes report their own.

**Test.** `test_outdated_collected_checkpoint_is_not_resumed_after_a_failed_restart` in tests/recovery/test_standby_failures.py.
