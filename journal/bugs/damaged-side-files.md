# A damaged file beside the stores blocked every resume

**Found by** an independent model tester of stress.

**Symptom.** A zeroed `best/metrics.json` or owner file, or a flipped bit in `restart-id` or SQLite's schema, made each
launch fail although the stores were intact.

**Cause.** These files only repeat what the stores hold, but an error in reading them was fatal. `restart-id` and the
owners were not synced.

**Fix.** A damaged one counts as absent and is written again from the run's record, with fsync.

**Cost.** None.

**Test.** `test_damaged_files_beside_the_stores_do_not_block_a_resume` in tests/launcher/test_new_runs.py.
