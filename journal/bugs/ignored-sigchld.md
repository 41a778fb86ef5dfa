# An ignored SIGCHLD failed a finished job

**Found by** an independent model tester of supported environments.

**Symptom.** The job exported its model, and exited with 1: no child processes.

**Cause.** The launcher inherited the disposition, so the kernel discarded its children's exit statuses.

**Fix.** Each command restores the default disposition.

**Cost.** None.

**Test.** `test_job_finishes_if_its_parent_ignores_sigchld` in tests/launcher/test_environments.py.
