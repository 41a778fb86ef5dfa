# A job succeeded without the script's final code

**Found by** an independent model tester of the operator's tools.

**Symptom.** A check after the loop was killed, or had failed after `stop_job` and was not run by the retry. The job
exited with 0 and the verdict `good`. SIGTERM during the export was ignored.

**Cause.** A recorded `stop_job` ended a launch before any generation. A worker that died after the job's end counted as
restartable, and signals were counted only after the export.

**Fix.** The retry starts a generation and repeats the recorded request, so the scripts train nothing and run to their
end. A worker that dies after the job's end fails the job.

A second model tester showed that a worker which was absent at the end, or whose host was lost in that code, still skipped it.
Nothing counted the scripts that had ended: the coordinator only collected failures. Now each launcher reports the indexes whose scripts
returned, and a success needs all of them. No record is needed for a rerun, since it has to collect all of them itself. `JobEndedError` with
code 0, which unwinds a script that starts too late, had passed for `sys.exit(0)`. A tester of this fix found that a script which ends with `os._exit(0)` sent no report; that exit code now counts.

For a worker that is absent at the last step, the job saves its final checkpoint, has some host start that index, and restores. Letting
the worker rejoin the ended generation would avoid the restore, but a rejoin can close further steps, and the checkpoint would have to wait for it.
Restarting a worker after the job's end was not built: a script's final code may have had a part of its effects, and a rerun does the same.

**Cost.** A retry restores the shards and the data position. So does a job with an absent worker, after a wait of 5 T and a script's start. With
`data.scope = "worker"`, a host that is lost for good now fails a job that has reached `job.step_count` or `stop_job`. A host that is lost
in the final code delays the failure by `cluster.stall_timeout_s`.

**Test.** tests/launcher/test_final_script_code.py,
`test_rerun_after_stop_job_runs_the_final_code_and_trains_nothing` in tests/launcher/test_gate.py, and
`test_job_whose_final_script_code_was_interrupted_does_not_succeed` in tests/launcher/test_incomplete_validation.py.
