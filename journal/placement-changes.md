# Placement changes without a rollback

One throttled server of six slowed a job threefold for as long as it stayed slow, and every added
server or lost aggregator rolled all shards back. The first part describes routings, on the [bucket exchange](bucket-exchange.md).
[The earlier handover](#the-earlier-handover) follows; its leader rule and its detector remain.

## Routings

A routing owns a range of steps, and a server runs one owner and aggregator per routing on shared shard states. The bucket
exchange keeps nothing for a resend, so the question was how to keep a client from pushing step N to the old servers.

| Option | Outcome |
|---|---|
| Every worker and relay agrees on N, with holds | On paper: 640 voters at full size, and a paused worker blocks a drain |
| Clients keep their gradients, and repeat them | On paper, the only option that moves a shard while no step runs. But an evicted worker cannot repeat, and hops would log a step twice |
| Only owners agree, and the old ones never publish version N | Built first. All of step N's reads then follow the last patch and the directory of homes: 1.12 and 1.23 times the median in the simulator at 20 Mbit/s, and 1,311 and 1,747 ms against 485 on 18 hosts |
| The old routing serves version N, but only to clients that know the next one (chosen) | At most 1.10 in the same simulations, which undisturbed steps also reach |

The price: a drain waits while the job takes no steps. The replay of gradient chunks and the pause of a slow owner are gone.

The first version rebuilt every directory of homes at N, and voided the announced moves and the use counts. At full size, seven changes in
100 s gave steps of 1.5-1.9 s, and kept 28-30% of the rows remote. N now follows the last announced move, directories and counts
continue, and owners announce only the slots that are new to a server. That has not run at full size.

Seeds whose coordinator changes the slots without a break, during restarts of workers, found two stalls that 700 ordinary handover seeds had not:

- A joining worker's merged offer was N, while one old owner held step N - 1 for it. It waited for the new routing's start.
- A job ended before the workers learned that the old routing was dropped, and their final reads went there. Aggregators now say so themselves.

### Real steps

`reference` with 3 workers and 3 shards in one site, at 2% loss, on 6 cores of a loaded machine. One server of three is drained.
The workers' mean step, in ms; undisturbed steps reach 77-86.

| Variant | Median | Longest during the copy | Step N |
|---|---|---|---|
| The target creates its state on the event loop | 67 | 288 | 110 |
| On the executor | 80 | 100 | 109 |
| The snapshot is paced at 32 MiB/s (chosen) | 64, 67, 68 | 77, under 81, 83 | 102, 96, 103 |
| The same with 2 workers and 4 shards in two sites | 64 | 83 | 129 |

**Step N misses the target of 1.25 times the median.** The last patch took 15 ms in one site and 40 in two. Probably more is due to the step
itself, which has no private bucket: the old owners lack the requests of step N + 1, and the new ones the marks. That was not measured alone.

## Slots by speed

The guess was that aggregation is most of a server's work, so that proportional shares would restore the step. In the jobs that fit on six cores it was wrong.
One server ran for 2 of every 4 ms; median steps in ms, one run each, all in one site:

| Job | Before | Even shares | Proportional share | No slots |
|---|---|---|---|---|
| `reference`, 3 workers behind a relay, 3 servers | 68 | 78 | 84-86 | 78, with few |
| `demo`, 16 direct workers, 3 servers | 112 | 128 | 132-134 | 135 |
| `reference`, 4 direct workers, 2 servers | 79 | 114 | 108-115 | 113-123 |

**None returned to within 10%.** A smaller share saves bytes but no messages, the slow server's own rows gain a hop, and the other servers had no idle core.
So a share is a trial, which stays only if it shortens the steps by 3%. Large sites should gain more, since their slow servers add about 150 ms per step; that is not measured.

| Wrong at 64 servers | Now |
|---|---|
| Each estimate changed the slots at once, seven times in 100 s | All slow servers share a trial, at most every 30 windows |
| A range could be 1/32 of a share, so a slow owner could get 20 more senders | A fifth |
| Servers that were 70% and 83% busy, against 31%, lost their shards to servers that had one. One of those was then last in 20 steps | Without a spare, that needs 85%, or four times the others |

# The earlier handover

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
8-21 MB. The second row shows no gain in milliseconds, and needs a rerun on a quiet host.

### Full-size shards

At full size the freeze took 3 s. A step changes 25,000 rows, or 6.7 MB, which take 134 ms of an idle
400 Mbit/s link. Rounds of rows shrink that far only above 15 MB/s, and checkpoints on the cluster got 6-10.
The chunks that cause these changes are 2.2 MB: 44 ms, or 5 MB/s.

In `benchmarks/shard_slice.py`, on a loaded machine; the first two rows had no spare servers:

| Each row adds to the one above | Last round | Freeze |
|---|---|---|
| Before | Everything that changed in 17 s | 2,053 ms |
| Count each changed row once | 14, 18 MB | 537, 590 ms |
| Replay the chunks (chosen) | 2.3-5.3 MB | 130-312 ms |

The guess that the rounds do not converge was half wrong: there were none. The size of the changes was the sum of
all writes, so after 12 steps it equalled the shard, and a second round looked pointless.

| Option | Outcome |
|---|---|
| Replay the summed gradient | On paper, as large as the rows |
| Post-copy | On paper, the first steps still fetch most of their rows, and now wait for them. A failure of either server loses the shard |
| Later rounds at the priority of cold gradients | One took half a second of a link, and a step took 1,040 ms. It is now the fallback |

A replay must be bit-exact. Compiled for x86-64, Haswell and Zen 5, the decoder and all optimizers give the same bits.
Row-wise Adagrad did not, because `fastmath` let its sum follow the vector width. Explicit partial sums raise its
time for 25,000 rows from 1.8 to 3.1 ms. Other C libraries may still round `pow` differently, hence the checksum.

Shard 0 carried the workers' states in its freeze: 17 MB for 512 workers. With states padded to that sum, it froze
for 1,039 ms. Sent ahead, they leave 235-268 ms.

### A slow owner

A server at a seventh of its speed missed its heartbeats during a handover. In the slice, the freeze blocked an
unthrottled event loop for 464 ms, and seven times that is about the failure timeout. NumPy's `unique` hashes integers: 0.8 s for
the 1.1 million written row indices, against 5 ms for a mask. Since any long iteration would do the same, the launcher now
vouches for a server whose event loop uses CPU time. A heartbeat thread would also vouch for a deadlocked one.

| A throttled owner's copy | Rate | Idle after the slowdown |
|---|---|---|
| Beside its steps, at the priority of cold gradients; 2% loss | 3 MB/s | Not within 40 s, twice |
| The shard pauses; bulk priority; 2% loss | 8 MB/s | 22, 23 s |
| The same at 10% loss, where the server seems to have served a checkpoint part too | 1-10 MB/s | 34 s, over 35 s |
| The same with three times the window | | 34 s |
| The shard pauses; priority of cold gradients; 10% loss (chosen) | 8 MB/s | 24, 24 s |

The pause stops the job for 10 s, which is less than the slow steps of a longer copy cost. The sender thread is then
the limit, at 13 microseconds per datagram, including the testbed's routing. Unpaused, that priority once stalled a
step for 11 s, probably because a connection sends messages before chunks, and so held up a retiring aggregator.

On 44 machines at 10% loss, the pause took 13 s, although steps already met their deadline once the aggregators had
moved. Skipping it would probably only postpone the stall: even paused, the copy got 6 MB/s, hardly more than the chunks
arrive at. Leaving such a shard in place would avoid it, but needs a rule in the coordinator, which is not built.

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

An aggregator sealed a late worker's dense message but not its first one, and was lost. The repeated first message still announced
the dense stage, so the new aggregator waited for it forever (`1105240 --handovers`). A marker now omits the stages that have a receipt.

## Measurements

These precede the exchange of [current reads](current-reads.md).
On 32 AMD EPYC cores, at 10% loss, with a deadline of 200 ms; three runs each. The 48 workers train the
`demo` model, padded by sleep to 80 ms, on 6 shards; undisturbed steps take 110-116 ms.

    python -m benchmarks.recovery reference server:2 server:0=drain server:6=slow --drop 0.1 \
        --set cluster.worker_count=48 --set cluster.server_count=9 \
        --set 'job.arguments=["demo","--compute-ms=80"]'
    python -m benchmarks.coordinator_load

| Condition | Result |
|---|---|
| One of 9 servers runs for a seventh of the time | Steps take 226-248 ms. It is named after 10.1-10.7 s and idle after 10.9-11.7 s; steps then take 111-113 ms |
| Each of 6 servers drained and restarted in turn | No rollback and no deadline miss; the longest step takes 156-163 ms, and a freeze 25-27 ms at the median |
| A server with only aggregators killed | No rollback; the longest step takes 133-153 ms |
| `reference` itself (12 workers, 44 MB per shard); one run on a loaded machine | Freezes take up to 90 ms. A server at a seventh of its speed is idle after 17 s |
| Coordinator of 512 workers, 64 servers and 128 launchers, without steps or loss | 6-8% of a core |

Four shards of the [`full` job's](../docs/full-size.md) size and row load (76 MB each), with 6 servers and 32 workers,
in network namespaces with 400 Mbit/s per host. The machine ran other jobs. Undisturbed steps take 420-455 ms,
and the deadline is 600 ms.

    python -m benchmarks.shard_slice --loss-percent 10 server:{0,1,2,3}=drain
    python -m benchmarks.shard_slice --loss-percent 10 server:1=slow

| Condition | Result |
|---|---|
| Four servers drained and restarted in turn | No deadline miss; the longest step takes 554 ms. A handover takes 8-12 s, and its freeze 130-253 ms. Checkpoints meanwhile take 12-21 s |
| One server runs for a seventh of the time, two runs | No rollback. It is named after 12-13 s and idle after 24 s; one step takes 10 s |
