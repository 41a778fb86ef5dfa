# A `range` around `next(batches)` starts again at a restore (open)

**Found by** an independent model tester of the client.

**Symptoms.** After a restore, `for step in range(N): batch = next(batches)` trains up to N more steps, and a rate that follows `step` warms up again.

**Cause.** The data continues at the checkpoint, but the `range` iterator is on the frame's stack, where it cannot be advanced.

**State.** The index is [compared](counters-in-other-code.md), so the verdict is a warning; the result is still wrong. The warning is false if N is only an upper bound and the index is unused. No further fix was tried.

**Test.** `range` and `unused_index` in `tests/known_issues/test_inexact_resumes.py`.
