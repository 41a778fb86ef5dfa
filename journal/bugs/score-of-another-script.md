# A corrected evaluation script kept the earlier script's best checkpoint

**Found by** an independent model tester of the operator's tools.

**Symptom.** The served model scored 33 by the job's evaluation script, at a threshold of 90, with the verdict `good`.

**Cause.** A rerun after exit code 1, or with `--resume`, accepts another evaluation script, but kept the best score in the run's record and in `DIR/best`.

**Fix.** Such a launch marks that score as outdated in the record. Before any other checkpoint, a coordinator's host evaluates the best one again, and the new score replaces the
old one even if it is worse. A job whose script cannot score it fails, and keeps it.

**Failed attempt.** The first fix discarded the best checkpoint. A second model tester showed that a comment in a module which both scripts import then deleted a night's only passing
checkpoint, also in a launch that was refused. That tester then found two faults of the second fix: a standby's late score replaced a newer best checkpoint, and the verdict
compared the best with the earlier script's logged scores. A host now uses its score only if it is the first, and the verdict ignores scores before `scores_superseded`.
A third: an evaluation that does not log the metric erased a score of `average_metrics`, or passed by the earlier script's. The record now names the score's source, so
a best checkpoint of release 0.3 is not scored again.

**Cost.** One more evaluation. Other earlier checkpoints are gone, and are not compared again.

**A corrected training script** keeps the scores of its `average_metrics`. Take a run whose best score is 1000, and whose edited script then reports 1. If the edit redefined the metric,
the new checkpoint is the best. If it raised the epoch count or removed an exception, and the model has overfitted, the old one is. ltps sees the same digests and scores in both cases.

| Option | Result |
|---|---|
| The first new score replaces the old one | Rejected: every edit, even after an exception in the final code, would replace the night's best checkpoint by a worse one, or fail its threshold. The failed attempt above showed that for evaluation scripts |
| The same, and keep the old checkpoint in another directory | Rejected: it loses no data, but `best` and the exit code are still wrong after the far more common edit |
| Compare the two scripts' scores of one version | Rejected: most resumes validate no version twice, and equal code need not give equal bits |
| Restore the best checkpoint, let the new script validate it, then restore the newest | Would be right. Not built: it needs a generation below the saved step that abandons nothing and saves nothing, which the catalog, the workers and `ltps verify` all exclude |

The first option was then written for the coordinator and run. After only a comment was added, a run whose best score was 9 at a threshold of 7 kept 6 and exited with 1. It was undone before the launcher
was adapted, so `DIR/best` never followed it. A refusal has no way out either, since `--resume` is already the override.

The old checkpoint therefore stays, but no longer passes the gate silently. The verdict is a warning in the ambiguous case: the changed script has reported that metric, and the old score is still the best.
A rerun after an exception in the final code reports no new value, and gets no warning. An edit that only adds epochs, none of which is better, gets one.
The first version excused a script that reproduced an earlier value at the same step. Three test scripts in a row never logged one again after their resume, so that comparison was deleted.

A metric with a new name starts a new comparison (`test_renamed_metric_replaces_the_best_score_of_the_earlier_script`).

**Tests.** Those about the earlier best checkpoint's score in tests/launcher/test_reruns.py.
