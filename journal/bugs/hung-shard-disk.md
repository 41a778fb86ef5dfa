# A hung disk under a shard ended all checkpoints

**Found by** an independent model tester of the core.

**Symptom.** The disk of a host with 3 of 7 servers hung. Training continued, but saved nothing again, and exited with 5 at step 839 with
the checkpoint of step 43. The same happened with a single shard, and after a hang in the last checkpoint interval.

**Cause.** A shard's part is written by its own server. Only the slow-server detector moved a shard off a disk. It compares servers,
excludes at most a quarter of them, and does not run after the last step.

**Fix.** A store that neither replies nor writes for a third of `cluster.stall_timeout_s` loses its shards, whatever the other servers do,
provided that a majority of the stores replies. After the last step, the job rolls back and computes those steps again on other servers.

**Regression.** An excluded server lost its vote for good, so that the loss of one more of three hosts ended the job, as an independent model tester of the fix found. Keeping the vote always failed a job
with four hosts, a disk that stayed hung and one lost host, as another showed. Dropping the vote of every silent disk failed one with three hosts whose disk returned after the loss, as a third showed.
A silent disk now loses its vote only if three voters remain, and regains it when it replies.

**Cost.** A single `fsync` that takes longer than that, 100 s by default, moves the shard, or at the end repeats one checkpoint interval.

**A stop signal during the hang** saved nothing, as another model tester found: a stopping job neither looked for hung disks nor moved shards. It now does both while a shard is on a hung disk.
The stop still takes until the hang is detected, so a scheduler with a shorter grace period keeps only the previous checkpoint. So does a stop after the last step, which would need a rollback.

**Tests.** `test_only_shard_leaves_a_hung_disk`, `test_stop_signal_saves_the_shard_of_a_hung_disk_on_another_server` and `test_last_steps_are_computed_again_without_a_hung_disk` in tests/recovery/test_replica_hosts.py.
