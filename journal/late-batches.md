# Late batches at a job's end, and false evictions

## After a `break`

Nobody knows that a step is the last before a `break`, so it can close without late workers. Their gradients then waited
for a step that never came. Of 70 simulated jobs with late workers in the last three steps, 25 lost a part of a batch, and
3 of those ended with shards at different versions. Most had relays: a shard's direct senders already forced a further step.

| Option | Result |
|---|---|
| Every step waits for every worker | Gives up promise 3 |
| The worker reports the step that its message joined | Not built: it does not learn that its relay's message was late |
| A shard reports a missed final checkpoint | Not built: a best or periodic checkpoint at that step ends the job without a final announcement |
| **A checkpoint part states whether its step omitted workers, and the final step is then one later** | Chosen. 0 of 230 jobs lose anything |

Lost chunks alone add no step: it would be a full step of Adam for less than the loss limit of one gradient.
A relay's residual now leaves with a late gradient that amends an open message, since that may be the last.

## At a stop

The step before the stop's checkpoint is a flush. If steps rest, the checkpoint is still taken at once, because SIGKILL may follow;
the job then waits five failure timeouts for a complete one. Before, 9 of 9 scripted stops with a slow worker lost a batch.
Periodic checkpoints do not flush, since a slow worker within the loss limit must not make a step miss its deadline.

A silent worker's batch still expires. Reports that need no GIL require the [link thread](link-thread.md).

## An evicted worker behind a live relay

Servers fenced the steps up to their open one, and told the relay by a message. Versions are chunks and can overtake it, and
a relay that subscribed after the eviction was never told. The worker then trained on beside its substitute, in 4 of 4 scripted cases.

| Option | Why not |
|---|---|
| Refuse the relay's sums until it confirms | They hold the other workers' gradients too |
| Acknowledge the eviction only once the relay has confirmed | A paused relay would delay every substitution |
| **Withhold versions from a relay while it names an evicted worker** | Chosen. It costs one round trip, and whole values if a version fell into it |

## Slack for repairs

Seed `321002 --relays` (10% loss without parity, a 10 ms round trip, a staleness bound of 1) missed its deadline by 44 ms. Its scenario with 40 seeds:

| Change | Seeds with an unexplained miss | Worker steps of 285-360 ms, of 6,120 |
|---|---|---|
| None | 7 | 202 |
| Private rows leave when their step's timer expires, and a relay forwards a gradient at the bound without waiting for its timer | 1 | 132 |
| Also a relay's timer halfway between an undisturbed step and the next hop's timer; not kept | 1 | 119 |

The first half alone left that seed at 333 ms. What remains is the tail of repeated losses in the last 15% of the deadline.
