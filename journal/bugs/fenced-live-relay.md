# A server fenced a live relay, and the job stalled for good

**Found by** a sweep of the simulator: `8100056 --restarts --relays`, on abeddbf.

**Symptom.** After a placement change, one server never answered one relay. No node was lost, so nothing recovered.

**Cause.** A server fences a relay once all workers that it has announced are evicted. A relay announces workers only to its current next hops.
A server that had served the relay earlier kept the old list, and fenced it when those workers had restarted one after another.
The seed's lost aggregator now causes a rollback, but a drain has the same effect.

**Fix.** A server forgets the list once it is no route of the relay's site and none of its hops has that sender.

**Cost.** None is known; it was not measured.

**Test.** `test_relay_can_return_to_a_server_that_knew_only_its_evicted_workers` in tests/simulation/test_eviction_stalls.py.
