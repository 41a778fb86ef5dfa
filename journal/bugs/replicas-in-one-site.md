# Both replicas of a part stayed in one site

**Found by** an independent model tester of the core.

**Symptom.** A site was cut off for 20 s during a copy. The checkpoint was saved after the partition had ended, with both replicas in that site, and could not be restored once the site was lost.

**Cause.** Another site was only the preferred destination. Redundancy counted hosts, so neither the commit nor the repair saw anything missing.

**Fix.** While a store in a second site is running and usable, a part needs a replica there: before its checkpoint is saved, and later for the newest and the best one.
After two failed copies to each such store, a checkpoint no longer waits for them, but the copies go on.

**Cost.** A third copy after a partition. A checkpoint that is saved while only one site is reachable is still in one site until another returns.

**Test.** tests/recovery/test_replica_sites.py.
