# One failed or hung copy ended all checkpoints

**Found by** an independent model tester of recovery.

**Symptom.** After one EIO, or with a hung disk on a server without a shard, training went on and nothing was saved again:
SIGTERM at step 848 left step 72.

**Cause.** A rejected replica was corrupt for good, so the copy had no source. A copy to a server with heartbeats had no
timeout. No checkpoint is announced while one is pending.

**Fix.** If a part has no other source, its store verifies it once more. If that fails, a periodic checkpoint is abandoned; one that
no later checkpoint can replace rolls the job back. A store that has not answered an update for 5 T is no destination, and its
replicas are planned elsewhere. Its copies still count if they end.

A timeout on a copy's total duration was rejected: at full size a healthy copy takes up to 19 s, and longer on a busy link.
Downloads already time out on a silent source, so only a blocked disk thread was left to cover, and updates pass through that thread.

**Cost.** A disk that is busy for over 5 T causes additional copies.

**Tests.** `test_checkpoints_continue_after_a_fault_of_the_only_replica`, `test_final_checkpoint_that_lost_a_part_is_computed_again`
and `test_checkpoints_avoid_the_hung_disk_of_a_server_without_a_shard` in tests/recovery/test_replica_hosts.py.
