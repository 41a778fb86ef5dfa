# A host without the job's result exited with 0, and a host with nothing left to do failed the job

**Found by** the project's own review, and by the script of an independent model tester of stress cases, which began to time out.

| How it showed | Cause | Fix |
|---|---|---|
| A host that was cut off after its scripts had ended exited with 0, although another host's script then failed | Without a result, a launcher returned the provisional outcome, or the exit code of one of its processes | Exit codes 0 and 3 come only from a coordinator's result. Otherwise the host exits with 5 |
| A host that was paused during the last evaluation failed a trained job after the stall timeout | Completed scripts were reported with the acknowledgment, which on a standby's host follows its evaluation, and the evaluation could start first | A launcher reports them when its workers have exited. The evaluation starts after all reports, which every launcher repeats to a later leader |
| A retry after `job.stop_time` exited with 3 without running the final code, if its start took over 3 s (a model tester of the operator's tools) | The coordinator ignored the request to stop, and the launcher then ended the job itself | The run's identity tells the launcher not to request it |
| A rerun of such a job with more epochs ignored `job.stop_time`, and then exited with 3 without saving (the same tester) | The same, and the coordinator kept ignoring it after new steps | The launcher requests the stop once a step is trained |
| A stop signal did not end the final download | Only the waits after it counted signals | The download counts them too |

The coordinator also sends the result to silent launchers, so a paused host usually finds it in its socket and exits with the job's code.

**Failed attempt.** The first fix acknowledged a host's own exit code as the job's failure, so SIGTERM on a host without a coordinator ended the last evaluation's job with 143. A second model tester found that.
A host that leaves without the result now reports only the failure of its scripts.

**Rejected.** Reporting earlier without delaying the evaluation only narrows the race. Running the final code of a host that is lost *within* that code again, in the same launch, was not built:
it needs a generation with all workers, so the scripts that have completed would repeat their effects, such as publishing a model, without anyone asking for it. That job still exits with 1,
and the same command completes it.

**Cost.** With `ltps node`, the final script code and the last evaluation no longer overlap. A spare host that misses the result waits for the stall timeout, and exits with 5 although the job may have succeeded.

**Tests.** The last two of tests/launcher/test_final_script_code.py, `test_outcome_of_an_earlier_night_does_not_end_the_next` in test_nights.py,
`test_stop_signal_ends_a_final_download_that_waits_for_a_coordinator` in test_node.py and `test_slow_rerun_after_the_stop_time_runs_the_final_script_code` in test_reruns.py.

**Open.** The host that is lost within its final code has an expected failure in tests/known_issues/test_lost_hosts.py.
