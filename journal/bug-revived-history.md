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

**Open.** A launch without `--resume` starts no branch, since nobody has accepted a loss: a newer checkpoint that appears later is still restored. But a backup also resumes without that option, if its logs are
as old or were moved away, and no witness remains. The returning host's checkpoint then outranks the steps that were delivered since, and the job exits with 6 if that host lacks a part of it.

A model tester of this fix found three more gaps. No fix was tried for any of the four, for lack of time. tests/known_issues/test_abandoned_histories.py.

| How it showed | Cause |
|---|---|
| After a `--resume` with a replacement for the missing host, the old host returned and its step 40 was continued, with exit code 0 | The replacement gets the missing vote, so no server counts as missing and no branch starts |
| A returning coordinator's host made an abandoned step the best checkpoint and the model. Its logs also gave a false violation of promise 4 | By reading: its `DIR/best` is matched by step and history id, without the branch |
| `ltps export` of two diverged branches chose the abandoned one, although a launch exits with 2 | `select_run` does not compare the branches |

**Tests.** `test_host_that_returns_after_a_forced_resume_does_not_revive_its_checkpoint` and `test_stores_of_diverged_branches_are_refused`.
