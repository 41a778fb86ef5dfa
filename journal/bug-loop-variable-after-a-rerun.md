# A rerun of the final script code lacks the loop variable

**Found by** an independent model tester of the end of a job.

**Symptom.** The code after a `load_batch` loop failed once. The rerun raised NameError at `print(batch)`, although the launcher had said that the same command runs that code again.

**Cause.** The job is fully trained, so the rerun's loop had no iteration and never assigned its variable. Only a script's own epoch loop got a skipped batch.

**Fix.** A script's only loop gets one too: a function's last batch, or an iterable's first. Its changes to `state` and buffers are undone.

**Cost.** One batch is loaded and computed. A script that ignores `is_skipping` repeats that iteration's other effects: a tester's script overwrote its own file of the best weights with the final ones.

**Test.** tests/training/test_rerun_variables.py.
