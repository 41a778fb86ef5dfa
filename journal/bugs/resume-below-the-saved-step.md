# A launch resumed below the saved step, or could not resume an intact checkpoint

**Found by** independent model testers of recovery, of stress cases and of the known limits.

**Symptom.** With one disk restored from a backup, one lagging store and one host that started 22 s late, a job resumed at step 47
instead of 360 and used a generation twice. With an empty coordinator's disk it started at step 0. One remaining store hid the
collected checkpoint, and a link at `DIR/hosts` hid all stores from exports.

**Cause.** Any majority counted as proof, 4 T after the last arrival, although a reverted store looks like a current one.
Without a record, one server was a majority. The collected checkpoint was imported only on a host without stores.

**Fix.** A cold start waits for every recorded voter and expected server until 2 T before the stall timeout, and then warns.
If a store arrives later with a newer manifest of the running generation, the job restores that checkpoint; it used to call it
saved while the shards held other values. A server offers the collected checkpoint in place, read-only and without a vote.
No restore goes below a saved step that the logs or a running process know of.
The search for stores follows links at and in `hosts`, but no others, which may lead to another run.

A shorter wait for disks that are not copies was rejected: a reverted snapshot of a volume is no copy. Starting at once when fewer
servers serve all recorded stores was tried and undone: with an old backup of all stores on one host, a job resumed at step 65 instead of 304.
Servers beyond `cluster.server_count` cannot be awaited once every record of them is lost.

**Witnesses.** That wait only postponed the wrong resume, and it delayed every launch with a missing server. No content of a disk shows that it was reverted, but the host's memory can: after each update,
and before its reply, a server writes the store's record order and newest manifest id to `/dev/shm`. A store that is not behind that file has lost nothing that it acknowledged, so a majority of such stores needs no wait.
A store that is behind names the manifest that it has lost, and the launch exits with 6 unless the other stores rule that checkpoint out. Unlike inode numbers or change times, this also detects a volume's snapshot.

A model tester of the job's result found that the witnesses blocked a restored backup with exit code 6, even with `--resume`, if another host was permanently lost: the option only counted once no server was missing.
It now skips that check (`test_launch_stops_if_every_disk_with_the_newest_checkpoint_is_reverted_or_missing`), and [abandons the missing host's checkpoints](revived-history.md).

**Tried and undone.** After a reboot, a launch with fewer than `cluster.server_count` servers exited with 6 unless it had `--resume` or etcd named the checkpoint. That made the expected failure pass.
A model tester then showed that an ordinary power loss after which one of three hosts stays down needed an operator, as did every such relaunch in new containers, although the manual promises that a majority resumes.
The old bug needs a disk that undoes an `fsync`, and still gives a right model, so it is the lesser one. Comparing a store's change times would detect a backup, but not a volume's snapshot.

| What remains | Why |
|---|---|
| After a reboot, reverted disks and a host that is replaced, or absent for the whole wait, resume an older checkpoint | That equals a power loss after which one host stays down. Stopping there would make every such relaunch need an operator |
| All stores are restored from a backup, and none is missing | That is how an operator returns to a backup |
| A volume advances on another host, is reverted, and returns to its first host | That host's witness is outdated too |

All three need a disk that undoes an `fsync`. Disks that are *lost*, on any number of hosts, never gave an older checkpoint: an empty store has a new id and no vote. The guarantee therefore needs no limit on their number.

**Cost.** Without witnesses, a launch with a missing server starts after 294 s instead of 12 s, with default timeouts. Each store has a file of about 150 bytes in `/dev/shm`.

**Tests.** tests/recovery/test_cold_start.py, and `test_stores_behind_a_link_are_exported_and_start_a_job` in
tests/recovery/test_replica_hosts.py.

**Open.** The older checkpoint after a reboot has an expected failure in tests/known_issues/test_lost_hosts.py. That launch warns, also with a replaced host, and the absent host is [found to have diverged](revived-history.md) if it returns to a later launch.
