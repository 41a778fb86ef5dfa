# A run inherited another's metadata from etcd

**Found by** independent model testers of stress, of recovery and of the operator's tools.

**Symptom.** A new night exited with 6 about the previous night's checkpoint, after an etcd outage at its start or if a
new standby started first. A restored backup counted as discarded.

**Cause.** Each coordinator tried once to delete the previous value, and only if etcd had another directory for its own
index.

**Fix.** The deletion is gone. Every leader compares the value with its own run when it reads it, and otherwise starts
with empty metadata.

**Rejected and failed attempts.** A key per run: the coordinators of a new run share no id before one of them leads.

Ignoring a value that lists the host's run as discarded let a standby that had missed a `--restart` continue that run,
as a second model tester showed.

**Cost.** A backup of a discarded run needs `--resume`.
A new standby that leads before it has seen the run relies on the stores and the other coordinators' logs.

**Test.** `test_new_standby_ignores_the_metadata_of_the_previous_night` and
`test_backup_resumes_although_etcd_has_the_run_that_discarded_it` in tests/launcher/test_nights.py.
