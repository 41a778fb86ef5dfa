# A resume from the collected checkpoint left the best one on a single host

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a resume with empty data directories, the only copy of the best checkpoint was one host's `DIR/best`. A standby without it exited with 1, and so did the job if that host was lost.

**Cause.** A server offered only `DIR/collected-checkpoint`, so the repair of the best checkpoint's replicas had no source.

**Fix.** That server also offers the parts in `DIR/best`, once a leader's record names that checkpoint as the best and a newer one exists. Offering them earlier could let outdated metadata resume from them.

**Limit.** Until that copy has ended, which begins with the first generation, the host still has the only replica.

**Test.** tests/recovery/test_collected_best.py.
