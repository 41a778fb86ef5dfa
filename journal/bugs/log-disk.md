# A full log disk delayed a stop, and an exited process's log was not synced

**Found by** independent model testers of recovery and of the fixes.

**Symptom.** With a full disk on the coordinator's host, every host took 120 s more to exit. A power loss could erase the whole log of an evaluation.

**Cause.** A shipper resent refused lines for as long as the collector answered. A process synced its log every 5 s, and nobody did after its exit.

**Fix.** At the end, a shipper gives up on a collector that has refused lines for 5 s; they stay on its host. The launcher syncs a log when its process exits.

**Cost.** None.

**Tests.** tests/recovery/test_log_disk_failures.py.
