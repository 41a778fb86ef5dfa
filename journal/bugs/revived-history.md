# A returning host revived the history that `--resume` had abandoned

**Found by** an independent model tester of the end of a job.

**Symptom.** Two hosts were restored from a backup of step 20, and `--resume` delivered
step 30 while the third was down. That host returned with the abandoned step 40. The next launch continued it and exited with 0, or with 6 if a part was missing.

**Cause.** The restored stores granted generation 2 a second time, so the catalog ranked the abandoned manifest as the newest.

**Fix.** A `--resume` that starts although a missing store may have a newer checkpoint appends an id to `RunRecord.branch_ids`. The generations of branch N begin
after N * 100,000, so the existing order of records and checkpoints abandons whatever the missing stores hold. Two records of which neither list is a prefix of the other
cannot be ordered, and the job exits with 2. Earlier records have an empty list.

**Rejected.** Erasing the returning store would need a new store operation, since both lines use the same checkpoint ids. Generations from the wall clock would guess the order of two branches.

**Cost and limits.** Generation numbers jump. A branch is assumed to have fewer than 100,000 generations. An abandoned checkpoint may remain as an older one until retention prunes it.

## Four gaps of that fix

Independent model testers of the fix found them.

| How it showed | Cause | Fix |
|---|---|---|
| A backup also resumed without `--resume`, and the returning host's checkpoint outranked the steps delivered since | Only that option started a branch | With a replacement or a lower `cluster.server_count`, that launch starts a branch. With a missing server, this is still open |
| After a `--resume` with a replacement for the missing host, the old host returned and its step 40 was continued, with exit code 0 | The replacement gets the missing vote, so no server counted as missing | Unless the witnesses prove the checkpoint to be the newest, every `--resume` starts a branch, and so does a launch with all expected servers that lacks a recorded store |
| A returning coordinator's host made an abandoned step the best checkpoint and the model | The leader took the manifest in its outdated metadata for a retained one, the launcher offered its score by step, and it kept the better score in `DIR/best` | Of the checkpoints before the newest branch, only the base and the record's best count, on the leader and in `DIR/best`. An earlier launch's score names its branch |
| `ltps export` of two diverged branches chose the abandoned one | `select_run` did not compare the branches | It refuses them |

Since more launches start a branch, one whose grant was interrupted no longer counts as diverged, and the id is added only once the quorum has passed.

**Rejected.** `is_abandoned` cannot judge the best checkpoint: it knows only the last restore. The launcher could ask for the record before it offers its score, but a rerun without a step may end before the answer.

**Cost.** After a reboot, a `--resume` or a replaced disk raises the generation number.

A model tester of these fixes found two bugs. The first version ignored every earlier score for a branch's checkpoint, which lost a last evaluation that the stores had missed; the score now carries the branch's index.
And a returning coordinator whose rerun was refused kept an abandoned model of the run's step, which passed the gate. Its launcher now sets that model and the collected checkpoint aside, although a refused launch otherwise changes none.
The abandoned `DIR/best` still stayed. It is now removed too, but only if its checkpoint precedes the newest branch: a refused launch restores nothing, so the record's base may be older than a valid best.

**Limits.** The logs of a returning coordinator's host name the abandoned steps, so `ltps verify` reports promise 4, and the launch exits with 6 if the branch has not reached them. The manual says to empty that directory; moving `DIR/logs` does not suffice, since the host sends its own logs again.

## A backup that is resumed without `--resume`

After a reboot, that launch equals an ordinary one, so it starts no branch: a newer checkpoint that arrives late must still be restored (promise 4).
The host that was missing, or that had joined after the backup, later outranked the delivered steps, with exit code 0.

Nothing shows the revert at that launch, but something does when the two sides meet. Every grant reads a majority, so it knows each earlier grant that led to a checkpoint.
A record now has the highest generation of each leader that it knows. Two stores of which neither knows the grant of the other's newest checkpoint have diverged (checkpoint/lineage.py).
The launch exits with 2, or a running job refuses the host.

| Option | Result |
|---|---|
| [Stop the launch that resumes the backup](resume-below-the-saved-step.md) | Tried and undone: every power loss with one host down needed an operator |
| Detect copied files by their birth time | Not built: it misses a volume's snapshot, and flags stores that were moved to another disk |
| Let the side with a majority win | Not built: both sides use the same checkpoint ids, so the other side's stores would have to be erased |
| Compare what the records know | Chosen. It needs no clock, and costs about 40 bytes per leader in the record |

The exhaustive quorum model asserts that no two stores count as diverged unless a disk was reverted. It refuted the first version within seconds: a launch from an imported copy knew the reserved generation,
but not its leader. The metadata now has both. A branch supersedes only the stores that were absent when it began; otherwise a backup that was resumed after a branch would lose to it.
The first version also ended the launch at the registration, so hosts that had not yet found the coordinator waited for the whole stall timeout.

**Tests.** tests/recovery/test_abandoned_histories.py, `test_host_that_returns_after_a_forced_resume_does_not_revive_its_checkpoint` and `test_stores_of_diverged_branches_are_refused`.
