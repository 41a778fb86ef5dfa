# Verifying promises from logs

## Order of events

Merging hundreds of logs by time breaks on clock steps and offsets. Each check therefore reads one
incarnation at a time and keeps a small state, indexed by generation and step, for the checks across
logs. The only required order is coordinators first, because a rerun may change the settings.

Measured on synthetic logs, on one core of a loaded machine: 60,000 events/s at 512 workers and 64 shards
(41,000 including start-up and reading files), and 26 MB more memory after 72,000 steps of a small job.

The cost: a planted bug that acknowledged requested copies went unnoticed when the late copies were all
on other hosts. It is found when one is on the coordinator's host. The checker now counts the
replicas whose order it cannot check.

[Background verification](background-verification.md) makes the result independent of that order.

## When a deadline miss is a violation

Trusting the shard's `delay_cause` would excuse every miss, since 10% loss delays most steps
somewhere. The checker requires independent evidence instead: the worker's own compute time,
`process_stalled`, and transport counters.

The first rules raised false alarms in ten simulator seeds:

- First and last steps wait for every worker, so one slow worker explains a miss there.
- Workers whose data had ended were counted in their site's size.
- The loss limit weighs workers by chunks, not equally.
- With `loss_limit = 1`, no share of slow workers exceeded the limit.
- A worker whose first step took 293 of 300 ms was healthy relative to itself.
- A rollback can follow receipts for a step that never closes, so senders counted more than receivers.

After these fixes, a planted 400 ms stall at 10% loss was a violation in 30 of 30 simulator seeds.
On an overloaded machine, real `process_stalled` events can explain a miss that a bug also caused.

## Loss in bursts

At a mean loss of 10% in bursts of 20 datagrams, misses were excused. The outage rule was the
suspect, but with a miss planted at each of 180 steps of a real log it excused none of them. The test
for loss above 10% excused 168, since one burst in a short message is impossible under independence.

A fixed allowance for such bursts (a variance factor of about 40) would need about 12,700 datagrams
to recognize independent 20% loss. The factor is estimated instead, and both tests use it.

| Log of `ltps run demo` | Estimated factor | Planted misses excused by loss or outage: before | After |
|---|---|---|---|
| 10% in bursts of 20 | 22 | 168 | 0 |
| 10%, independent | 1 | 0 | 0 |
| 3%, and a further 20% for 3 s | 1 | 70 | 70 |

## Unexplained misses in the simulator

In 38 of 10,000 seeds, a miss had no cause. In the three that were examined, the verifier was wrong:

- Seed 77: an epoch's last step waits for every worker, but the log did not mark such steps.
  `worker_step` now has `is_flush`.
- Seeds 141 and 545: a worker's slow last step delayed the others' next step, at which it already
  counted as finished.

After both fixes, 1 of 4,656 seeds has one: seed 2537 misses by 6 ms at 12% loss in bursts, which 40
steps cannot distinguish from 10%. On a network within the promise, such a miss now fails the seed.

## Planted bugs

Five of the first eleven appeared to go unnoticed. One was the limit above. The other four never
produced their violation: for example, with three chunks per message every loss exceeds the limit and is
retransmitted, so there was no residual to drop. Each test now requires the specific violation with
the bug, and a pass without it.

## A checker that excused everything

With a server stopped for 700 ms in every 750, 49 of 60 steps missed and the result was "passed". So it
was with a sleep or a busy loop in a shard or in `push_gradient`. There were four separate causes:

| Cause | Change |
|---|---|
| An explained miss counted as a pass. | The status `missed` and exit code 3 |
| A stall was elapsed time minus CPU time, which includes a sleep in a handler. | A stall needs the kernel's run queue delay, or a watchdog thread that stopped too. The rest is `busy_ms`. A SIGCONT handler was rejected: a cgroup freezer or a paused virtual machine sends none. |
| A blocked server looks like an outage, loss and a slow path to its peers. | `busy_ms` that exceeds all external delays takes precedence over network evidence. |
| A worker's computation was its interval minus its waits, which includes ltps. | `script_ms` is measured outside the calls of ltps. |

Any slow step also excused a miss of any length within four steps, and a dead worker excused every later
miss in a small site. Delays must now add up to the excess. A sleep of 60 ms in `push_gradient`, with
250 ms of computation and a deadline of 300 ms, is a violation.

The stricter rules raised three false alarms in the simulator, each of which needed a sum instead of a maximum:
a lagging worker finishes its old step before the awaited one; a worker's own slow step adds to its
wait for a straggler; and a slow uplink was rate limited for 72% of the time, but for a whole deadline per step.

## Misses without a named cause

22 of 17,900 simulator runs had a miss that the checker could not explain:

| Runs | Cause | Change |
|---|---|---|
| 8 | With `staleness_bound = 0`, a relay waited for every worker, whatever the loss limit | Product: it omits slow workers, and accepts a late message for the step that it has just forwarded |
| 1 | A relay waited for half of its workers although the limit was higher | Product: it applies the higher of the two |
| 2 | A last step waited for a worker behind a relay, and shards named only the relay | Product: relays log `step_delayed` |
| 6 | A step waited for a worker that had fallen several steps behind while steps omitted it | The script times of its late messages add up, back to its last wait for ltps |
| 2 | Only an absent worker had data left | A step that expected no worker |
| 1 | A last step waited for a worker that had been paused since many steps before | The pause of its last step counts wherever it was awaited |
| 2 | Two delays that were each too short: a straggler and a paused coordinator; a step closed by its timer and a slower script | They add up |

Later sweeps added stragglers in consecutive steps, and a coordinator whose pause cost it the leadership. A sweep of 10,080 found
three more false alarms: an awaited worker's slow gradient joined only a later step; a finished worker still counted toward
the size of its site; and one worker's waits under two lost leaders were not summed.
The first idea for lagging workers was to count any worker that never waits. With pipelining that is every
worker, so a message that ltps itself had delayed would have been excused.

A wait for readers that lasted from step 6 to step 10 was logged as one interval, so the checker had it only at step 10, and could not
explain a miss at step 7 (`1004399 --restarts`). The leader now logs each step that a wait reaches. Crediting the whole wait to each step would have
excused too much. Those 376 ms remain: after its pause, a worker needs three unanswered heartbeats to look for the new leader.

Open (seed 1103520): a flush waited for a worker that is 1.5 times slower in every step, and a row pull at 10% loss then exceeded the deadline by 5 ms.
The checker measures a straggler against its own median, so it does not count that worker as one.

## Which process forwarded a step

Next hops log a sender's name, not its incarnation. A killed aggregator and its successor both closed step 5, and the checker took
both sums for applied (`1017156 --relays --restarts`). For relays it had taken neither, which could hide a real duplicate. A step that
both closed now counts for the successor. Comparing only the predecessor's last step failed (`1101843`): an exiting relay closes one more.

## Promise 7

The coordinator's `readers_changed` events have the step of the latest heartbeats, which in a fast job is many
steps old, so they cannot show that training went on while it should have waited. The checker uses the
workers' pushes and the shards' worker counts instead. Before the mechanisms were fixed, it found repeated
batches and unread partitions in the same seeds as the simulator's oracle, and a repeated batch in one more.

A finished worker that restarts is absent until it finds the end of its data again. If the generation ended just
then, the checker took its partition for unread since its last push (6 seeds). Counting an absence only from the
coordinator's event would have hidden every late eviction, so workers log `data_ended` instead.

## Rewinds

Counts cannot show that a shard undid one step too few: the following steps look the same. So each step logs a CRC of up to 32 dense rows,
and a rewound shard logs it again. Undoing one step too few or too many is then found. A first rule also forbade late gradients across the rewound version,
but shards keep those and add them again, and no independent count of them exists.

The first version had two false findings: `data_ended` precedes the event of a worker's last step, and a successor can be lost before its first push.

## Absent workers per bucket

A step's chunk counts are sums over its buckets, so one bucket without a quarter of a site's workers could pass at a limit of 20%.
Hops now log each bucket's absent and due workers, and which senders only the row buckets lacked, since no estimate may stand in for those.

## A link that is briefly too slow

The suspect was the counters' interval of 2 s. But with a 10 Mbit/s uplink for 2 s, the pacer reported 0.03-0.2 s of waiting per 0.5 s, while
datagrams queued in the network for 130-140 ms, against none before. The queue delay is now logged, and explains itself.
