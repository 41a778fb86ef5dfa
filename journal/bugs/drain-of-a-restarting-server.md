# A drain failed if its server was restarting

**Found by** the test suite, in two runs under load.

**Symptom.** `ltps drain` exited with 2, "is no server or host of this job", after that server was killed during its handover.

**Cause.** A pending request was judged as a new one whenever the next generation started before the server had registered again.

**Fix.** A request whose node has been running waits for it, up to the stall timeout.

**Cost.** The drain of a server that never returns fails only after that time.

**Tests.** tests/recovery/test_drain_requests.py. `test_fault_during_a_handover_leaves_the_exact_state[kill]` in tests/recovery/test_handover_phases.py shows it only
if the restart is slower than the rollback.
