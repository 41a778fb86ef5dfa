# Fault rules did not reach datagrams to the coordinator

**Found by** independent model testers of the known limits and of stress cases.

**Symptom.** `destination = "coordinator"` with `drop = 1` dropped no heartbeat, and neither did a rule for its
site. Tests that cut off a coordinator had cut one direction. `server:3` was refused in a job of 4 servers and 2 shards.

**Cause.** The sender selects rules by the destination's `Peer`, which no node had for its leader. A process had none
for itself until it had registered. The range check of selectors used the shard count.

**Fix.** A heartbeat's reply names the leader's index and site, which become a label of the connection, and of the
discovery connection to the same address. A process labels itself when it starts.

`add_peer` for the leader was rejected: it also moves the connection to its site's congestion state, so a fix of the
fault layer would have changed jobs without faults.

**Cost.** Up to 34 bytes per reply. A coordinator that has never answered is still selected only by its role.

**Tests.** `test_rule_for_the_coordinator_or_its_site_drops_heartbeats` and `test_rule_selects_a_server_without_a_shard`
in tests/recovery/test_partitions.py.
