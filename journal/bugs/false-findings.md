# Findings of faults that did not happen

**Found by** independent model testers of stress cases, of recorded histories and of the operator's tools, and by simulator sweeps.
Each failed the gate of a good night, or a seed.

| Symptom | Cause | Fix |
|---|---|---|
| 2% loss with 1 ms of jitter was reported as 24-37% | Parity overtook a chunk, and the link dropped the original. A step could also close before it arrived | The link delivers it. The sender's next message subtracts those that arrived after the close |
| "Accepted the message of relay:0 a second time" with a spare host | A relay keeps the index of its first worker, also when that index moves to another relay | `step_closed` has the relays' ids |
| "The logs lack 53% of the steps of shard 2" after a kill and a resume on more shards | Every shard, and every worker with an incomplete log, was expected in every step | The summary keeps each generation's size |
| Equal loss of 6% between hosts named a relay | Its reference was a relay on its server's own host | Loss is compared per chunk that crosses the network. Traffic within a host is compared apart |
| The same after a drain (found by an independent model tester of the promises) | Each sender had one share of network traffic for the whole run, even over all servers that its site ever used | The share follows the chunks that each server received in each step bucket. A sender that alone crosses the network has no peer, which at first hid its 25% loss; it is now held to 10%. `test_uniform_loss_names_nobody_after_a_drain` |
| Unequal chunk totals on a standby's host that had lost its disk | An evicted worker had no log there, but its successor had | Totals are compared only if each dropped worker has a log |
| `1806385 --relays`: a duplicate | A relay's sum counted as applied once an aggregator had accepted it | That aggregator's step must have reached the shard |
| `1506571 --relays`: unequal chunk totals | A simulated relay that was killed before its first step had no log. A real one logs `process_started` | The simulator logs it too |
| `1700737 --restarts`, `1803540 --restarts --relays`: a step without readers | Steps without a substitute were counted per scope, across the absences of different workers | They are counted per partition |
| `1208698 --restarts`: the same | A substitution ended for a returning worker, which was lost again. Workers choose `sync.prefetch_depth` steps ahead, also the second time | The count restarts where the leader logged the new substitution |

**Rejected.** Unique names for relays: a relay outlives generations, and only the coordinator could tell which names are in use.
Taking the link's own loss count instead of chunks: it has no shard or step.

**Cost.** The link can deliver a gradient chunk both from parity and as its original, and its two tests of single delivery now count those apart.
About 11 bytes per relay in each `step_closed`. One step's `lost` can be low by the previous step's reordered chunks; sums are exact
unless a chunk arrives after its sender's next message.

**Tests.** tests/analysis/test_false_findings.py, `test_traffic_within_a_host_is_no_reference_for_the_network` and `test_rotation_begins_with_each_absence_or_substitution`.
