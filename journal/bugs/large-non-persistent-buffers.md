# Workers kept different non-persistent buffers beyond 8 MiB

**Found by** an independent model tester of the Trainer.

**Symptom.** A 9 MiB buffer of random indices differed between workers, unlike under DistributedDataParallel, without a message.

**Cause.** They travel in worker 0's initial state, which omitted those beyond a fixed budget, and all of them if the state was full.

**Fix.** They use all that the state's 32 MiB have left. The others travel as digests, and a worker that has built other values is refused
by the buffer's name. Large buffers are usually constants, which pass. A job with one worker compares none, since that refused its restart. Adopted values are no longer dropped from a full state; they count toward its limit.

**Not built.** A transfer of any size. Each worker's checkpointed state would need the adopted values too, and a frozen parameter does all that already.

**Cost.** Up to 32 MiB instead of 8 per worker from one server at the start, and a SHA-256 of larger buffers.

**Tests.** tests/training/test_large_buffers.py.
