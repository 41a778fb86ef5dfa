# An outage during the final download failed a trained job

**Found by** an independent model tester of the core.

**Symptom.** The coordinator's host was cut off for 25 s while it downloaded the final checkpoint, and exited with 1 although the servers kept waiting.

**Cause.** While the servers were unresponsive, the leader listed no replicas, and five attempts failed within 2 failure timeouts.

**Fix.** For the final checkpoint, such a reply costs no attempt until `cluster.stall_timeout_s` has passed.

**Cost.** If both replicas of a part are really lost at that moment, the failure takes that long.

**Test.** `test_final_download_waits_for_servers_that_are_unresponsive` in tests/launcher/test_node.py.
