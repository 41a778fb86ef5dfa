# Recovery without a rollback

## Problem

At full size, one lost worker host cost 68 s: 6 s of detection, and 59 steps again for all 512 workers. With a failure every 30 s, a DataLoader job kept 31% of its speed.
The bucket exchange made it worse: a batch leaves in up to eight messages, so a killed worker of a stateless job more often left a partial batch, and that rolled back too.

## Options

**Forward repair**, the original plan, was worked out on paper and not built. Each owner would track the contributors of every range of every bucket; senders would resend per worker, and owners would drop what they had.
It pauses only the failure's neighbours, but needs a separate mechanism for each of these:

- An aggregator that has closed with a part of a relay's message lists that relay's workers, so its header would need the missing rows per contributor.
- A successor must read the version of a step whose first tile is applied and whose second is not. So owners need the previous values anyway.
- A replay for a lost server must repeat each close's bitmap and clipping factor, so those must be replicated before any value leaves: a round trip on the critical path.
- Rows that have moved, estimates and placement changes each interact with all of the above.

**A rewind** undoes the doubtful steps everywhere instead, and has workers send their gradients again. Nobody needs to know what a lost process had accepted, and nothing is replicated on the critical path.
It reuses the fencing and the start of a generation, so a second failure in the middle is an ordinary failure. Its price is that all processes pause, and resend one to three steps, or up to a standby's interval.
Every worker waits for every shard in any case. One mechanism covers workers, relays, aggregators and [servers](standby-copies.md).

Two choices within it:

| Question | Chosen | Alternative |
|---|---|---|
| A new generation, or a counter within one | A new one: stores fence competing leaders, and logs stay keyed by generation and step. The worker hides it from the script, and repeats the script's open requests | A counter would need its own fencing, and a second key in every event |
| How to resend a step | With the same row requests as the script's | Without reads, all resent rows are shared, while the successor's are private: a row's sum would have another order, and other bits |

## Results

`full` on 9 + 9 hosts at 2% loss; the longest interval between two new steps, of which 0.5 s is an ordinary step. See [the runs](full-size-failures.md), and [records](step-records.md) for smaller jobs.

| Failure | Pause | Of which detection |
|---|---|---|
| Worker host destroyed, with a spare | 5.8 s | About 4.3 s |
| Server destroyed | 7.6 s | About 3.6 s |

## Wrong guesses

- A version that every owner offers was expected to be whole. An eviction ends a worker's step at a hop that never got its message, and that owner then offered a version with half a batch.
  160 simulator seeds missed that; an existing test of exported values found it. A rewind now stays before the first incomplete step of every worker on whose eviction not all servers have reported.
- Stateless jobs were expected to need records too. Their successor starts like a rejoining worker, so they pay nothing.
- Exact mode was expected to follow. A stateless job evicted the worker and skipped one batch, so at a staleness bound of 0 the eviction now waits for a successor.

## What a rewind changes

A resent gradient was computed from the previous generation's version of its step. If a bucket closes early in either generation, the repeated version differs from that one by a late gradient.
Each gradient is still applied once. In exact mode the versions are identical, and so is the model.
