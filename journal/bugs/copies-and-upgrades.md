# A copy, an outdated directory or a record of release 0.3 was misjudged

**Found by** independent model testers of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--restart` on a copy of an output directory erased the original's stores in a shared data directory | Every host directory with the copy's run id was claimed | A restart that owns none of the run's stores leaves those whose owner exists | `test_restart_of_a_copy_leaves_the_stores_of_the_original` |
| `ltps export DIR/best` on a standby that was lost early exported an old best checkpoint | Only the newest checkpoint needed half of the stores | So does the record that names the best | `test_best_checkpoint_is_not_exported_from_a_minority_of_the_stores` |
| A warm-started run exited with 2 ("job.initial_checkpoint changed") under another coordinator | Absolute paths differ between coordinators. They were excused only by a content id, which release 0.3 did not record, and which a host without the file lacks | The parent's step stands in for that id, and paths are also compared relative to the output directories | `test_run_of_release_0_3_resumes_with_another_copy_of_the_warm_start` and the next |
| `LTPS_RESTART=1 python SCRIPT` deleted its own worker's log (a model tester of the promises) | That log precedes the launcher, which took it for the earlier run's | The worker names its log to the launcher | `test_restart_under_plain_python_keeps_its_own_log` |
| A corrected evaluation script kept the best score of release 0.3 | That record does not name the score's source, which counted as the training script | An unknown source is evaluated again, and keeps its score if the script does not log the metric | `test_best_score_of_release_0_3_is_outdated_unless_the_training_script_computed_it` |
| `ltps report --check` passed on a coordinator's host that had missed the export, and had no model or an older one | The logs describe the job, not the host | The gate compares the file's step with the job's | `test_gate_fails_on_a_host_whose_model_is_outdated_or_missing` |
| It also passed on a host that had missed a corrected rerun, and whose model of the same step had `ltps_failure` (an independent model tester of the end of a job) | The gate compared only the step | A model with that key fails the gate | The same test |

The tests are in tests/launcher/test_reruns.py and tests/recovery/test_run_tracker.py.

**Cost.** A copy that is launched without `--restart` still continues the original's stores, since it is the same run.

**A regression.** The gate's check of `ltps_failure` imported the export module, so every command loaded Numba and an image compiled its kernels again. The key is now defined in checkpoint/format.py, at no cost.
