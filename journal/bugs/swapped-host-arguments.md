# Hosts that swapped their arguments read each other's partitions

**Found by** a model tester that reproduced the documented limits.

**Symptom.** After a resume, 184 of 800 samples were trained twice and 184 never.

**Cause.** The record held the arguments as a set, and a worker's index followed its host.

**Fix.** The record holds them by partition. On a resume, the coordinator restarts each misplaced worker with the index
of its arguments, or refuses the launch if there is none.

**Rejected and failed attempts.** Refusing every mismatch: after the loss of the metadata, indexes follow the order of
arrival, so an unchanged command would be refused.

**Cost.** One restart of those workers. A later worker waits until a partition of its arguments is unread.

**Test.** `test_hosts_that_swap_their_arguments_train_each_sample_once_or_are_refused` in
tests/launcher/test_changed_inputs.py.
