# etcd's record was applied to a backup, a copy or a replacement of its run

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a `--restart`, a plain launch on an earlier backup erased it and trained from step 0, with exit code 0. A preempted night that was moved aside could not be trained again, and a
launch on a copy made the original exit with 6.

**Cause.** etcd outlives directories, and a leader took its record as its own on the evidence of a run id or a path alone.

**Fix.** A discard that no store confirms erases nothing: the launch exits with 2, or with 6 if the new run has saved a checkpoint elsewhere. Such a launch logs no saved step from etcd, which
had blocked the later `--resume`. A record whose run is in a sibling directory belongs to that directory. With `--resume`, a record
is ignored if it has another output directory for any coordinator than this host and its collected checkpoint know. Comparing only the leader's had failed under a standby.

A deleted night looked like the loss of all disks. The record now has the id in `.ltps-id` beside each coordinator's output directory, which a deletion keeps and a new disk lacks. A device and inode number was rejected:
it differs between the clients of a shared file system, and is equal on clones of a machine image.

**Cost.** The original of a copy that was launched later needs `--resume`: without it, that directory cannot be told from an outdated copy. A night whose parent directory is gone too, or that was deleted
after a crash, which may itself have cost the directory, exits with 6 until it gets another path or `--restart`.

**Tests.** tests/launcher/test_etcd_records.py, the first two in tests/launcher/test_reruns.py, and `test_preempted_night_that_was_moved_aside_is_trained_again_despite_etcd` in tests/launcher/test_nights.py.

**A failed attempt.** Accepting `.ltps-id` also after a crash made the deleted night train from step 0, with exit code 0. But a crashed job whose directory was lost or removed by accident, as by a cleaner of
scratch space, has the same record and the same id, and would silently start below its saved step. Promise 4 outranks a launch that needs `--restart`, so the change was undone.

**Open.** The night that is deleted after a crash has an expected failure in tests/known_issues/test_lost_hosts.py.
