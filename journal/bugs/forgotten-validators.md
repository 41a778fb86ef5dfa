# A resume accepted the mean of a subset

**Found by** an independent model tester of the client.

**Symptom.** Both workers validated at step 2. After a resume, worker 0's value alone passed the threshold. A best score that had
turned out to lack a worker passed after a resume too.

**Cause.** Only the running processes knew which workers report `checkpoint.best_metric`.

**Fix.** The run's record has them, and the first step whose mean was complete. No manifest is written before that record.
The set is dropped if the inputs or the metric's name change, since another script may validate elsewhere.
Workers that a launch adds may join its first mean.

**Failed attempt.** If all workers had validated, so had all of another worker count. A model tester showed that this refused
every mean of a script that validates on worker 0, after a resume from one worker to two.

**Cost.** One revision of the record per change of the set. Earlier releases' records lack the field, so their first mean defines it.

**Tests.** `test_resumed_job_*` in tests/training/test_selected_means.py.
