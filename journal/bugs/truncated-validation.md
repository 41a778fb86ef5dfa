# A stop signal truncated a validation, whose metric passed the threshold

**Found by** an independent model tester of the client.

**Symptom.** SIGTERM to all processes ended the `zcat` of the held-out data. A model with an error of 2 was delivered with the score 3e-10.

**Cause.** A worker survives the signal, and only the source of `iterate_batches` was checked for it.

**Fix.** If a worker has had child processes and a signal has arrived, the `average_metrics` of a validation does not return. The stop
checkpoint has the state from before the validation, so the resume repeats it. If the job is not stopping, as when only one host leaves, the script restarts, which costs a rollback.

**Failed attempt.** A model tester showed three faults of the first version. It ignored a signal before the last step, although a process may be older. It stalled
for the hang timeout after a signal to one worker or one host alone. One unreaped child delayed every mean.
The second never forgot a signal to one worker, and failed the final validation. One from before the last step now counts only if the launcher got it too.

**Cost.** A validation's mean waits 0.2 s if a child process has ended since the last one, since the signal may have reached that first.

**Test.** `test_validation_that_a_stop_signal_has_truncated_is_repeated` in tests/training/test_selected_means.py.

**Open**, found by a model tester of this fix. With two workers, SIGTERM to one of them and its children in the final validation restarts the script after the last step. The job then exits with 1
until a rerun. The mean may be of truncated data, and only a new process could repeat it. A finished job admits no worker, for the reason in unreceived-result.md, so no fix was written. tests/known_issues/test_script_restarts.py.
