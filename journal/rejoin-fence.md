# One skipped batch per lost worker

Promise 7 had two known exceptions, which caused 5 of 11 known failing seeds; the other 6 were false findings. The oracle allowed `2 * (staleness_bound + 2)` unread steps, and `ltps verify`
`staleness_bound + 8` steps at `(1 - loss_limit)²`. Both now allow none: a partition has a reader if a
worker began the step or was due to. That rule found the gaps below.

## Evicted and silent workers

Hops applied the loss limit to the workers that they still expected, so evicted and silent workers could each reach it.

| Option | Why not |
|---|---|
| A lease from the coordinator | The gap also exists with a live coordinator, until it detects the failure |
| Count every evicted worker at the hops | A job with substitutes would lose its tolerance of stragglers |
| Send the count in the workers' end markers | A worker counts twice until its eviction reaches the hop, which can stall a step |
| **Send the count to the servers with the eviction** | Chosen. A substitution ends only after they have acknowledged the higher count |

## The first step of a successor

Each hop kept a rejoining worker out of `staleness_bound + 1` steps, a new hop did so for every worker, and a
new leader did so again for substitutes. A hop drops the unsealed messages of an evicted worker, so it knows
the exact step. Servers now report it in their acknowledgment, and admission waits for those. That costs one
round trip, and covers retiring aggregators and other sites, which a successor never contacts. Only a relay
that keeps running leaves a step in doubt.

Failing seeds of 240 with `--restarts`, half of them with `--relays`, under the new rule:

| Change | Seeds |
|---|---|
| Exact steps at each hop, and one further step at a new hop | 44 |
| An aggregator without workers closes a step only on the shard's request. It used to close the newest step at once, and so took it from the worker that returned | 12 |
| The coordinator distributes the steps, so a new hop adds none; a new leader's unknown workers count as undecided | 3 |

Those three came from one last substituted step for all partitions; it is now kept per partition.
Larger sweeps found more. The others trained up to the *latest* first step of the rejoining workers,
past a slow one that was needed earlier. A rejoining worker began a second step before its first was
confirmed. And one began a step before the others that the step needed were admitted. A lost
rejoining worker that was not evicted yet kept its reported first step, although the shards had passed it.

A relay of finished workers also closed the newest step at once. Letting a rejoining worker amend that step,
as late workers do, failed: the message named no worker, so a step without another contributor never closed.
Such a relay now reports that it is idle, and closes the step on request.

Closing the steps before a rejoin without any gradient would have covered all of these at once. It was not
built, since every partition would lose those batches.

Waiting for the fence also made a deadlock possible: with no worker left, nobody closed the step in doubt.
Shards now close it empty.

An aggregator that retired recorded no step, since it had evicted nobody. If a slow worker kept that step open and a
relay then died, a successor trained the batch again over the new route: 1 of 10,080 seeds, and 8 of 9 aimed
scenarios. A retiring aggregator now records the step of each of its workers.
A new relay started at the highest fence of its workers, so the others lost a step (seed 217271). Starting at the
lowest fixed that seed, but not a scripted case in which the worker with the higher fence returns first: its `Join`
made the idle relay close the earlier step. A relay now starts at the open step, and a `Join` closes only the steps
that the coordinator's wait permits.

A returning worker counted as unread before its admission step if its site had no admitted worker. The others
then never trained up to that step, which was a deadlock (seed 211372).

A late message requested the step that it joined, so that it is applied even if no worker trains again. An aggregator without workers
then closed that step during a wait for readers, and its returning worker lost it (seed 1105004). The request now follows only
once no worker of that hop can start the step.

A relay dropped an evicted worker for good. If that worker was paused, and then the server and the leader lost power, the next
generation admitted the same process and waited for it forever (seed 1203285). An eviction now binds a relay for one generation.

A wait that let training proceed to a step became immediate after a further loss. Only a change of `is_waiting` needed an
acknowledgment, so the eviction was announced while a partitioned worker still trained (seed 1308257). Any stricter wait now needs one.

A relayed worker that was lost at the final version got a fence beyond `job.step_count`, and nobody was admitted again (seed 1311610).

## False findings

| Finding | Cause | Change |
|---|---|---|
| A message or a batch accepted twice | A lost relay had accepted one copy | A copy counts once a next hop has accepted that relay's step |
| A relay's message accepted twice (seed 1302438) | Its successor's empty message was logged in the same group | Empty messages form their own group |
| A miss after a server joined | Receivers held bundles for an epoch that changed nothing for them | Bundles carry the last epoch that changed a route or an owner |
| A miss at a worker that found the new leader late | No leader timed that wait | The worker logs it. The unlimited allowance for such waits is gone |
| A miss after a leader was paused between ending a wait and saying so, or had ordered one that it could not log (seeds 1210771, 1209546) | Workers timed only the orders of lost leaders | Workers time every wait that blocks them. It counts beyond the leader's time only as far as the leader was lost or paused. Without that bound, the checker excused a wait without an absent worker, and a worker that ignored the end of a wait |
| A miss of 10 ms by a script that was 65 ms slower | The checker assumed that the timer leaves 25% of the deadline; it leaves 15% | The checker uses 15% |
| A miss while a relayed worker was still computing at the staleness bound (seed 1303646) | Servers name only the relay | The workers that this relay awaited in the step count, by their script time |
| A miss of a worker that was cut off and then skipped 21 steps (seed 1305550) | The evidence is at the first skipped step | None. Diagnosing that step too was reverted: it blamed a drained server whose log ends there |
| Totals of accepted chunks that differ by a few | The discard of a message without blocks was not logged | It is logged with a count of 0 |
| A miss while the coordinator was lost between telling the servers and the workers of a new route | Only frozen shards counted as evidence | A process logs the placement for which it held messages |
| An unread partition after an eviction in a private stage (seed 223408) | The oracle took the shard's complete version for the step in doubt, but workers start on the published one | The oracle uses the published version instead |
| Rows that no event listed | The oracle recognized a truncated list only if all tables' lists were missing | The event counts the omitted rows, and explains that many |

The simulator's profile is flat, with no function above 4%, so seeds were not made faster.
