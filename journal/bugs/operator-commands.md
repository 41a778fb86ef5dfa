# Commands that fail with standbys or frequent checkpoints (open)

**Found by** independent model testers of the operator's tools and of the core. No fix was tried: each needs a change of retention or of every host's start.

| Symptom | Cause | What a fix needs |
|---|---|---|
| No host starts if a lost standby's name does not resolve | `_resolve_coordinators` requires every name | An entry without an address in the coordinators' list, and a rule for a host's own late name |
| `ltps export` of a running job fails if the download outlasts the checkpoint's retention. By reading, so does an evaluation without `checkpoint.best_metric` | A download pins nothing, and pins apply only with that setting | Pins for all jobs, released when a client vanishes |

**Tests.** tests/known_issues/test_operator_commands.py.
