# A rollback keeps values of the undone steps (open)

**Found by** independent model testers of the client. Each case trained another model, with the verdict `good`.

| Value | Cause |
|---|---|
| The integer `pointer` of `self.queue[self.pointer : self.pointer + n] = keys` | By reading, the slice omits an assignment to a range, so the index reaches no step |
| An LSTM's `self.hidden`, a tuple that each epoch sets to `None`, after a rollback to an epoch's start | Not traced. A single tensor in its place is restored |
| The gradients of an optimizer in `state` that steps every n-th iteration | A checkpoint has them only [for a repeated iteration](local-gradients.md), so those of the undone steps count twice |

**State.** No fix was tried: each earlier widening of the restored values broke other scripts.

**Test.** `test_rollback_trains_the_same_steps` in tests/known_issues/test_inexact_resumes.py.
