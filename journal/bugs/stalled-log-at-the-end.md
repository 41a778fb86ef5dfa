# A stalled log disk of a worker blocked the end of the job

**Found by** an independent model tester of the core.

**Symptom.** Training and the final checkpoint completed, but no model was written and no host exited, without a message or a timeout.

**Cause.** A process closed its log before it reported its outcome. The launcher waits without a limit for a worker's final script code, and could not tell the two apart.

**Fix.** A process reports its outcome first. The launcher kills one that has not exited 3 failure timeouts later, and writes its buffered lines itself.
At the job's end it does not wait for a worker that survives SIGKILL in a disk wait. That first held only for a worker with an outcome; an independent model tester
of the fix showed it with `fsfreeze` and a killed worker. tests/launcher/test_unkillable_workers.py checks the repair on the supervisor alone.

**Cost.** None without the fault. The faulty host's launcher still exits only when its disk returns, and the verdict reports the missing lines.

**Test.** `test_job_finishes_although_the_log_disk_of_a_worker_stalls` in tests/recovery/test_log_disk_failures.py.
