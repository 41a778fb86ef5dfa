# One slow fsync discarded the best checkpoint

**Found by** an independent model tester of the core.

**Symptom.** One fsync took 30 s. The shard moved, and the job later failed its threshold.

**Cause.** The coordinator dropped every pending checkpoint of the slow server, also a scored one, which cannot be taken again.

**Fix.** The job rolls back instead, and repeats the validation.

**Cost.** The steps since the previous checkpoint.

**Test.** `test_best_version_on_a_hung_disk_is_computed_again` in tests/simulation/test_best_checkpoint.py.
