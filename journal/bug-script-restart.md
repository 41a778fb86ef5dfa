# A script that a rollback ran again differed from a new process

**Found by** an independent model tester of the client; the last row by reading the code of the rollback for lost workers.

| How it showed | Cause | Fix |
|---|---|---|
| 138 of 200 held-out samples were trained; a tensor was scaled twice | An imported module that seeds, or holds data, did not run again | Modules outside the installed packages are unloaded, and the working directory is restored |
| The first step used undone weights | A `finally` block swapped them back after the restore | The next run reads the parameters again |
| A step was lost | A bare `except` caught the restart | Every later call raises it again |
| Scripts that cannot run twice in one process could restart in turns | Each new process caused a rollback, by which time the previous one had trained a step | New processes wait until every older one has followed the rollback |

A new process for every restart would cover installed packages too, but would cost a sequential job a second rollback each time.

**Regression, still open.** A module that wraps a PyTorch function at import now wraps it twice. Only a new process is exact for both cases.

**Cost.** A restart imports the script's modules again. A new process restores its data position only after the others have restored theirs.

**Tests.** `tests/training/test_script_restart.py`, and `test_scripts_that_cannot_run_twice_do_not_restart_in_turns` in `test_epoch_loop.py`.
