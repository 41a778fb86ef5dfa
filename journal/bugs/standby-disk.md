# A standby's disk blocked or failed the job, and a lost standby stopped pruning

**Found by** an independent model tester of recovery.

**Symptom.** With a hung disk on a standby's host, a finished job never exited. With a full one, the leader's intact model was marked as
failed. After the loss of a standby during a download, a store held 42 checkpoints instead of 8.

**Cause.** The launcher did its last file operations on the thread that acknowledges the end, without a timeout. Any collector's failure to
export was the job's. An evaluation pins all checkpoints from a step on until it knows which one it has, and only its launcher closed that range.

**Fix.** Those operations run on the file thread. While the launcher waits for them, for a download or for the last evaluation, it syncs a small file
every second, and gives up if that does not return until 2 T before the stall timeout. It still reports its workers' scripts. A failed
export is the job's failure only if no host has exported. An open range shrinks to its first checkpoint if its launcher is
silent, or after the stall timeout.

**Rejected.** A timeout in the coordinator cannot tell a hung disk from a long export or evaluation, and would lose the report of that host's scripts.
Exit code 0 on the standby would let its gate publish a missing or earlier model, so that host alone exits with 1.

**Cost.** The other hosts wait for a hung disk for almost the stall timeout. An evaluation script that itself fails on a standby still fails the job, whatever the cause.

**Tests.** `test_job_finishes_although_the_disk_of_a_standby_fails`, `test_job_fails_if_the_disk_of_its_only_coordinator_hangs_and_a_rerun_exports` and
`test_stores_are_pruned_after_a_standby_was_lost_during_a_download` in tests/recovery/test_standby_failures.py.

## A full data directory

**Found by** an independent model tester of the operator's tools.

**Symptom.** With a full or read-only `--data-directory` on a standby's host, all hosts exited with 1, and the leader's model was marked as failed.

**Cause.** The output directory had room, so the standby ran the last evaluation. The error of writing its score counted as the script's failure.

**Fix.** Without `checkpoint.best_metric`, nothing reads that file, and the error is ignored. With it, the error counts as that host's failure to export.

**Test.** `test_job_finishes_although_a_standby_cannot_write_its_score` in tests/recovery/test_standby_failures.py.
