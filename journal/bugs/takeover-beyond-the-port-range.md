# A takeover beyond `--port-range` failed the job

**Found by** an independent model tester of the operator's tools.

**Symptom.** With the documented number of ports, a leaving host ended the job with "worker process 6 keeps crashing".

**Cause.** The count omitted the workers that a host starts for lost ones.

**Fix.** A host starts no such worker without a spare port, and warns. The manual gives the count for a takeover. Requiring those ports was rejected, since it would refuse commands that work.

**Cost.** Such a job treats the partitions as unread until a host returns or another takes them.

**Test.** tests/launcher/test_takeover_ports.py, on a stubbed launcher.
