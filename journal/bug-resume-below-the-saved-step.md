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
It now skips that check (`test_launch_stops_if_every_disk_with_the_newest_checkpoint_is_reverted_or_missing`), and [abandons the missing host's checkpoints](bug-revived-history.md).

**After a reboot.** Without witnesses, the launch started after its wait, and so still resumed an older checkpoint from a reverted disk while the other host was absent. That equals a power loss after which one host stays down,
and was first left open so that such a relaunch needs no operator. It now exits with 6 if fewer than `cluster.server_count` servers run and a used store has no witness. A replacement, a lower count or `--resume` states that the host is gone.
With etcd, which names every saved checkpoint, the launch still starts; a model tester showed that the first version stopped it needlessly.
Comparing a store's change times would have kept the automatic relaunch, but misses a volume's snapshot.

| What remains | Why |
|---|---|
| After a reboot, reverted disks and a host that is replaced or retired resume an older checkpoint | That equals the loss of one disk in a cluster whose containers or machines have all restarted. No further host is to come, so waiting shows nothing, and stopping would make every such loss need an operator |
| All stores are restored from a backup, and none is missing | That is how an operator returns to a backup |
| A volume advances on another host, is reverted, and returns to its first host | That host's witness is outdated too |

All three need a disk that undoes an `fsync`. Disks that are *lost*, on any number of hosts, never gave an older checkpoint: an empty store has a new id and no vote. The guarantee therefore needs no limit on their number.

**Cost.** Without witnesses, a launch with a missing server exits with 6, or with `--resume` starts after 294 s instead of 12 s, with default timeouts. That includes a power loss after which a host stays down. Each store has a file of about 150 bytes in `/dev/shm`.

**Tests.** tests/recovery/test_cold_start.py, and `test_stores_behind_a_link_are_exported_and_start_a_job` in
tests/recovery/test_replica_hosts.py.

**Open.** The older checkpoint after a reboot and a replacement has an expected failure in tests/known_issues/test_lost_hosts.py.
