# Copies of a host directory evicted each other

**Found by** an independent model tester of recovery.

**Symptom.** After `hosts/` was copied to all hosts, launchers exited with 75.

**Cause.** The directory's name was the host's id.

**Fix.** A directory records its lock's inode and its host name and path. If neither matches, it is a copy: a launcher
prefers the original, and gives a copy an id of its own.

**Cost.** A directory of an earlier release has no such record, so it gets a new id if the host serves several.

**Test.** `test_copy_of_a_host_directory_gets_a_stable_host_id_of_its_own` in tests/launcher/test_new_runs.py.
