# A resume with other arguments kept the earlier best score

**Found by** an independent model tester of the operator's tools.

**Symptom.** The held-out path in `job.arguments` was corrected with `--resume`. The best checkpoint kept its score on the old data, and won or passed the threshold with it.

**Cause.** Only a changed evaluation script marked the score as outdated, although `job.arguments` is that script's `sys.argv` too.

**Fix.** Other arguments mark it too, on the leader and in the trace of `DIR/best`, so the best checkpoint is evaluated again.

**Cost.** One more evaluation, also if only the training script reads the changed argument.

**Test.** `test_resume_with_other_arguments_scores_the_best_checkpoint_again` in tests/launcher/test_reruns.py.
