# A corrected evaluation script kept the earlier script's best checkpoint

**Found by** an independent model tester of the operator's tools.

**Symptom.** The served model scored 33 by the job's evaluation script, at a threshold of 90, with the verdict `good`.

**Cause.** A rerun after exit code 1, or with `--resume`, accepts another evaluation script, but kept the best score in the run's record and in `DIR/best`.

**Fix.** Such a launch discards a best checkpoint that an evaluation selected, in both places. One that `average_metrics` selected stays.

**Cost.** Earlier checkpoints are not evaluated again, so the best is then chosen among the later ones and the final one. A corrected *training* script keeps the scores of its `average_metrics`:
most corrections do not change the metric, and discarding would lose the best checkpoint after every exception.

**Test.** `test_corrected_evaluation_script_selects_the_best_checkpoint_anew` in tests/launcher/test_reruns.py.
