# Idle connections to the metrics port failed the job

**Found by** an independent model tester of stress cases.

**Symptom.** About 1,000 idle connections exhausted the launcher's descriptors: exit code 1 and no model.

**Cause.** The endpoint kept a thread and a descriptor for each connection, without a limit.

**Fix.** Beyond 16 connections, the oldest is ended. A timeout alone would not bound their number, and refusing new ones
would let idle ones block scrapes.

**Cost.** Over 16 simultaneous scrapes interrupt each other.

**Test.** tests/launcher/test_unauthenticated_input.py
