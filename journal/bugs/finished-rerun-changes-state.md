# The rerun of a finished job kept the changes of its skipped batches

**Found by** an independent model tester of the client.

**Symptom.** After a SIGTERM in the final code, the rerun validated with BatchNorm statistics that the export lacked, and `state` counted 280 examples for 240.

**Cause.** A script that starts after the last step gets one skipped batch per loop on a path of its own, which restored nothing.

**Fix.** Each such loop ends with the saved state, up to the loop in which the job finished. Later loops undo only their batch, since the first
run had also executed the code between them after its final state.

**Cost.** None.

**Test.** `test_final_validation_of_a_rerun_has_the_buffers_and_state_of_the_first_run` in tests/training/test_selected_means.py.
