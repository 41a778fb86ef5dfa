# A late relay counted without a worker that had just rejoined it

**Found by** an independent model tester of the promises, from exported values: a step lacked 3 of 18 batches at a limit of 12.5%, and logged 12.3%.

**Cause.** An absent relay counted with the workers of its last end marker, which preceded the rejoin. The coordinator had already stopped counting that partition as unread.

**Fix.** Workers that a relay announces are added to its count until an end marker includes them. Using the announced count alone would also count finished workers for ever.

**Cost.** Between its admission and its first step, such a worker counts twice if its relay is late, so that step may wait.

**Test.** tests/simulation/test_rejoined_relay_workers.py.
