# A script that a rollback ran again differed from a new process

**Found by** an independent model tester of the client; the last row by reading the code of the rollback for lost workers.

| How it showed | Cause | Fix |
|---|---|---|
| 138 of 200 held-out samples were trained; a tensor was scaled twice | An imported module that seeds, or holds data, did not run again | The script runs again in a new process |
| The first step used undone weights | A `finally` block swapped them back after the restore | The same |
| A step was lost | A bare `except` caught the restart | Every later call raises it again |
| Scripts that cannot run twice in one process could restart in turns | Each new process caused a rollback, by which time the previous one had trained a step | New processes wait until every older one has followed the rollback |

**Failed attempt.** Unloading the script's modules and running it again in its process applied their patches of libraries twice: a rollback doubled
the result of a wrapped `torch.ones`. Every restart now gets a new process, and the code for a second run in one process is gone.

**Cost.** A restart costs a process start and a second rollback to the same checkpoint. That one does not count toward the repeated rollbacks that end a job, or a long replay between two restarts would. A stateless job's worker that restarts may skip a batch, as after a crash.
A new process restores its data position only after the others have restored theirs.

**Tests.** `tests/training/test_script_restart.py`, and `test_scripts_that_cannot_run_twice_do_not_restart_in_turns` in `test_epoch_loop.py`.

A restart skips the exit handlers, and so leaked each `TemporaryDirectory` of the script (found by a model tester of this fix). It now runs the `weakref` finalizers: `test_restarted_script_leaves_no_temporary_directory`.
