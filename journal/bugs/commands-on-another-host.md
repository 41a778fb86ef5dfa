# `ltps export` and `ltps drain` failed on other hosts

**Found by** an independent model tester of supported environments.

**Symptom.** With a shared output directory, both exited with "Cannot assign requested address".

**Cause.** They bound the address of the coordinator's host, from the launch record.

**Fix.** If that address is not local, they bind the one that routes to the coordinator.

**Cost.** None.

**Test.** `test_running_job_is_exported_and_drained_from_another_host` in tests/launcher/test_environments.py.
