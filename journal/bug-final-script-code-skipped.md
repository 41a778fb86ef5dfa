# A job succeeded without the script's final code

**Found by** an independent model tester of the operator's tools.

**Symptom.** A check after the loop was killed, or had failed after `stop_job` and was not run by the retry. The job
exited with 0 and the verdict `good`. SIGTERM during the export was ignored.

**Cause.** A recorded `stop_job` ended a launch before any generation. A worker that died after the job's end counted as
restartable, and signals were counted only after the export.

**Fix.** The retry starts a generation and repeats the recorded request, so the scripts train nothing and run to their
end. A worker that dies after the job's end fails the job.

**Cost.** A retry restores the shards and the data position. A worker that is absent at the end still skips that code, as a second model tester showed.
The loss of a whole host during the final code still goes
unnoticed.

**Test.** `test_rerun_after_stop_job_runs_the_final_code_and_trains_nothing` in tests/launcher/test_gate.py, and
`test_job_whose_final_script_code_was_interrupted_does_not_succeed` in tests/launcher/test_incomplete_validation.py.
