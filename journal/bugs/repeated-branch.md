# A resume lowered the rate twice

**Found by** the model that fixed the [restored guards](restored-aliases.md).

**Symptom.** With `if step >= 2 and not is_decayed: group["lr"] *= 0.1; is_decayed = True`, a resume within that loop continued at 0.01 instead of 0.1, without a warning.

**Cause.** The rate is restored. The flag is not, so that a branch with other effects runs again. Its difference was dismissed once the script had assigned it.

**Fix.** If a variable regains its saved value in a step that changes an option, and the next step changes none, the verdict names it.
Restoring the flag would lose the branch's other effects. Undoing the edit would also undo one that is due in that step.

**Cost.** A false warning if another edit is due in exactly that step.

**Open.** A repeated change of `state`, or of a rate that each step changes, cannot be told from the step's own (`tests/known_issues/test_inexact_resumes.py`).

**Test.** `test_one_time_branch_that_changes_the_rate_twice_is_named` in tests/training/test_restored_aliases.py.
