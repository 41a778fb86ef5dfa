# A checkpoint held an older state of a live worker

**Found by** independent model testers of data loading and of stress.

**Symptom.** After a resume, one worker's `state` was hundreds of steps older than the parameters, or was another worker's.

**Cause.** A worker that learned of a checkpoint too late sent a later state, and the server then took the previous one, however old.
The server also stopped waiting after 2 T and 40 steps, while a large state was in transit.

**Fix.** The workers' part needs every worker's state of exactly that step, or its final one. A later state makes the checkpoint a miss,
so the next is announced further ahead. The timeout is gone.

**Cost.** A stop saves nothing new while a worker cannot reach the current step.

**Test.** `test_checkpoint_has_the_state_of_a_worker_whose_announcements_are_late` in tests/training/test_checkpoint_consistency.py.
