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

**Open.** A corrected *training* script keeps the scores of its `average_metrics`. Only that script can compute them, within its loop, and discarding them fails as above.

**Tests.** Those about the earlier best checkpoint's score in tests/launcher/test_reruns.py; tests/known_issues/test_rerun_results.py for the open case.
