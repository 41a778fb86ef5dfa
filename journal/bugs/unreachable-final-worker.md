# A saved job failed because one worker could not reach one server

**Found by** an independent model tester of the late fixes.

**Symptom.** One of two workers lost its path to one of two servers for good. The other trained and saved the last step, and the job then exited with 5 and no model.

**Cause.** Of the two ends of a failed path, the worker is evicted, which saves a rollback. But a job succeeds only once every worker's script has run to its end. The restarted worker held its index, so no other host
was asked to start one, and it either stayed out or was evicted again after each restore.

**Fix.** Once the final checkpoint is saved and a script is missing, the servers of the failed paths leave instead. The job restores that checkpoint on the others.

**Cost.** One restore without a step, which the returning script needed anyway. The worker's batches until then are still skipped or substituted, and reported. A worker that reaches no server still fails the job.

**Test.** `test_job_finishes_although_a_worker_never_regains_the_path_to_a_server` in tests/recovery/test_partitions.py.
