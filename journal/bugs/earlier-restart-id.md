# A requeue with an earlier restart id discarded a later run

**Found by** an independent model tester of the operator's tools: after launches with `--restart` and the ids a and b, a requeue of a erased b's finished run, with exit code 0.

**Cause.** The run's record had only the last id.

**Fix.** The record also lists the ids of the runs that it has replaced, and a launch with one of them exits with 2. It does not resume, since the run is another submission's.

**Cost.** An optional field in the run's record, which grows by one id per `--restart`. Ids that release 0.3 has replaced are unknown.

**Test.** tests/launcher/test_restart_ids.py.
