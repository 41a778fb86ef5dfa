# Placement changes without a rollback

One throttled server of six slowed a job threefold for as long as it stayed slow, and every added
server or lost aggregator rolled all shards back.

## Who decides a handover

| Option | Outcome |
|---|---|
| Record each epoch on a majority of the stores | Rejected on paper: an fsync inside the freeze, possibly on the disk that is slow |
| Source and target agree between themselves | Rejected on paper: when the target is silent, the source cannot know whether it owns the shard, and needs the coordinator anyway |
| Chosen: only the leader that started a handover commits it; a successor follows the servers' highest epoch | No durable write. The price: a coordinator that fails inside the freeze stops that shard until the next leader |

A new leader must hear from the target before it resumes a frozen source, so the source reports its
targets when it registers. A joining server gets its first epoch last; otherwise it alone could hold
an epoch whose number a later leader reuses.

## The length of the freeze

With the `demo` table the freeze takes 25-42 ms and hides in the computation. With `reference`
(44 MB per shard, 110 ms steps, 10% loss) it did not:

| Rounds of changed rows | Freeze, three runs | Longest step |
|---|---|---|
| As bulk traffic, while each shrinks by 30% | 268, 345, 405 ms | 207-325 ms |
| As background traffic, while each shrinks by 10% | 305, 397, 310 ms (medians of two) | Not comparable: the host was contended, and undisturbed steps took 157-336 ms |

Bulk traffic is capped at 32 MB/s and pauses for each exchange, so the rounds stopped shrinking at
8-21 MB. The second row shows no gain in milliseconds, and needs a rerun on a quiet host. The floor is the rows of one step in fp32. Replaying the int4 gradients on the target would
be several times smaller, but needs a second copy of the exchange; it was not built.

In those runs a throttled server's 44 MB shard had not moved after 27 s: it waited for another
handover, and then travelled as bulk data. It now starts at once as background traffic; that was not timed.

## Finding the slow server

The design proposed the server that is persistently the last to close. That was rejected on paper: a
server aggregates for several remote shards, so with 3 servers a slow one makes every shard late, and a
slow site link makes a healthy shard last. Each resource is measured directly instead.

The first rule, 2.5 times the median, blamed the *link* of a server whose CPU was throttled, on a
saturated machine. No fraction can be 2.5 times one of 40% or more, so a difference of 40 points now
suffices, and a raised CPU fraction takes precedence. With 48 real workers, a link limited to 6 Mbit/s
was named after 17 s (58% against 2%).

## What the tests found

- A returning server that was alone in its site got aggregators at once, which ended its probation.
- With probation for every move, a rolling restart of 6 servers took 19 handovers, since drained shards
  could go only to servers that were drained next. Probation now yields to a drain.
- Exact jobs lost their exactness when a server with only aggregators was killed: a message without a
  receipt may have been forwarded, so it cannot be sent again. With `sync.loss_limit = 0` they roll back.
- A final worker state that reached shard 0's old owner after the freeze was lost, and the last
  checkpoint never completed. Workers now repeat their recent states to the new owner.
