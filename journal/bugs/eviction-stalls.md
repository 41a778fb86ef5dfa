# An eviction stalled training if the leader or other workers paused

**Found by** an independent model tester of the known limits, and by reading `may_announce_evictions`.

**Symptom.** One lost worker within the loss limit stopped training for as long as the leader was paused, if the pause began within a round trip
of the loss being noticed. At `sync.loss_limit = 0.5`, two silent workers of five stopped it when a third was lost.

**Causes.**
1. Every eviction took two messages, so that no site would use the whole limit while another had stopped counting the lost worker.
   Between them, hops waited for that worker at the staleness bound.
2. A substitution counts once a step cannot omit all readers that have acknowledged it. At a limit of 0.5, two of four never suffice.
3. A returning worker ended its substitution at once, although its admission needs an answer from every reader, also the silent ones.
4. During a wait for a rejoining worker, training continues up to its first step. An eviction was then announced without the
   readers having the substitutions on which those steps rely. This is no stall, but a step without readers.

**Fixes.**
1. If each site's losses are within its limit and no wait is needed, the first message evicts. Hops keep counting the worker as absent from
   its own site until the second, so no site needs to know of another's loss. Beyond the limit, training has to wait anyway, and the order is as before.
2. Servers get the names of the readers that have the order, and count the partition as read in a step that has one of them.
3. The substitution continues until every reader has acknowledged the current order.
4. Such an eviction waits for the acknowledgments of the latest order.

**Review of 3be2aca.** Its subtraction of only the absent lost workers is right. It documented cause 1 instead of fixing it, for relays only.

**What remains.** Only a leader can evict, and only an eviction ends the wait at the staleness bound. A leader that fails before its first message,
or before the rollback that a lost relay needs, therefore stops training until there is one again, [unless the worker has exited](leaderless-exits.md). The tester's script loses a host with a relay.
It passes, but that shows little: it measures the steps within a generation, and that loss now causes a rollback.

**Cost.** A list of the lost workers in one assignment.

**Tests.** tests/simulation/test_eviction_stalls.py, and `test_eviction_during_a_partial_wait_needs_an_acknowledgment_of_the_substitutions`.
The silent-worker test had also measured the paused workers' own steps, and its checkpoint's step waits for everyone, so it could not pass.
It now measures the hops, without periodic checkpoints. The two tests on real processes lost a relay, and simulated ones replace them.
