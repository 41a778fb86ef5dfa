# A script was stopped for changing a variable of its LambdaLR

**Found by** a model that reran the case of [unrestored variables](unrestored-variables.md), whose job now stopped without any restore.

**Cause.** No checkpoint held such a variable, so a change was refused. Following methods and other files extended that refusal to scripts of earlier releases.

**Fix.** Each number that the function names is saved and restored with the loop's variables, and the rates are then recomputed. An assignment to it counts as a change of the rate, so the variables that decide it are restored too. If it cannot be restored, as in an edited script, the verdict names it.
An integer or a flag is still refused at its first change, since it may guard a branch. So is any number of a scheduler whose rates depend on their earlier values.

**Cost.** A restore steps the schedulers again for each variable that it changes.

**Tests.** `test_float_that_a_schedule_reads_is_restored` in tests/training/test_script_variables.py, and `test_resume_keeps_a_variable_that_a_schedule_reads` in test_restored_script_state.py.
The latter replaces an expected failure that accepted a warning, and whose reference stepped the scheduler before the change. The Trainer steps it at the end of the iteration, as for an entry of `state`.
