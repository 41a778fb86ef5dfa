# `best/metrics.json` vanished while it was replaced

**Found by** a failure of `test_best_checkpoint_of_a_running_a_killed_and_a_copied_job`, which reads that file during a job.

**Symptom.** For a moment after each better score, `best` did not exist, so a reader or an export of it failed.

**Cause.** The launcher removed the old copy together with its score, and then wrote the new score.

**Fix.** It keeps the score file, and replaces it atomically.

**Cost.** None.

**Test.** `test_score_of_the_best_checkpoint_is_replaced_atomically` in tests/training/test_model_selection.py
