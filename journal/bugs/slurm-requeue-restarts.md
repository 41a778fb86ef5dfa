# A requeued Slurm job discarded its checkpoints

**Found by** an independent model tester of other environments.

**Symptom.** With `--export=NONE`, or `ENVIRONMENT=production`, each attempt of a job with `--restart` started at step
0.

**Cause.** Only `ENVIRONMENT=BATCH` identified a batch job.

**Fix.** `SLURM_RESTART_COUNT` and `squeue` identify it too. A launch that still cannot tell appends a random suffix to
the job id, which a requeued attempt recognizes.

**Rejected and failed attempts.** Using every job id: a second `--restart` in an interactive allocation would silently
resume.

**Cost.** One call of `squeue`.

**Test.** `test_requeued_restart_resumes` in tests/launcher/test_new_runs.py.
