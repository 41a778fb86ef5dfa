# Workers kept a copy of initial weights that a rollback had replaced

**Found by** an independent model tester of the core.

**Symptom.** An unseeded script copied the model into a target network in `state`, within the `with` block. After worker 0 restarted before the first checkpoint, the others trained against their old copies, without a warning.

**Cause.** The rollback to step 0 takes new values from the restarted worker. The others ran their scripts again only if its buffers had changed.

**Fix.** They also do so if the dense parameters have another checksum, and the code before their first loop has changed `state`.

**Rejected.** Restarting after any change of the initial weights would cost every unseeded job a second rollback.

**Cost.** That second rollback for such a script, and one checksum of the dense parameters at the start of a job with `state` or buffers.

**Limit**, by reading. A copy outside `state`, or of a table's rows, stays the old one, like [any value that the block derives from the initial weights](../../docs/known-issues.md).

**Test.** `test_rollback_to_other_initial_weights_repeats_their_copy_into_the_state` in tests/training/test_restored_script_state.py.
