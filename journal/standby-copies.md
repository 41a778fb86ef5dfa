# Standby copies and undo logs

A lost server cost a rollback to the last checkpoint: up to a minute of steps for every worker. A rewind needs every shard at one recent version, so the
surviving owners must be able to undo steps, and another server must hold the lost shard. The targets were 8 s for a lost host, of which detection takes 3.6 s,
and under 3% of a step without failures.

## Following every update, or replaying since a snapshot

Workers keep their recent gradients anyway, and sums have a fixed order. So the two designs are one mechanism with an interval: at 1 the standby follows
every update, and at 8 the survivors resend the steps since its last version. Versions are multiples of the interval, so that two lost shards have one in common.

    python -m benchmarks.standby_cost slice off 8 1 --step-count 64
    python -m benchmarks.standby_cost reference off 8 1

`slice` has two shards of the `full` job's size and row load, 28,000 written rows per step. All runs had 4 cores of a machine with a load of 40-60 on 32, without packet loss, and alternated.
A server is killed 7 steps after a multiple of 16, which is the worst moment for an interval of 8 whose round has arrived. Figures are per server and step.

| Job | Interval | Step, ms | CPU time, ms | Sent, MB | Memory, MiB | From the kill to the next new step, s |
|---|---|---|---|---|---|---|
| `slice` | No rewinds | 524, 442, 441 | 69, 57, 60 | 7.3 | 345 | Rollback |
| | Undo log only | 435 | 58 | 7.4 | 659 | Rollback |
| | **8** | 461, 449, 458 | 73, 74, 82 | 11.0 | 794 | 1.7, 1.4, 1.7 |
| | 4 | 440 | 69 | 12.6 | 764 | 0.8 |
| | 1 | 483, 429, 445 | 87, 79, 87 | 15.1 | 749 | 0.6, 0.5, 0.5 |
| `reference` | No rewinds | 401, 335 | 83, 67 | 7.1 | 254 | Rollback |
| | **8** | 382, 401 | 85, 88 | 9.5 | 636 | 2.0, 2.6 |
| | 1 | 375 | 87 | 11.7 | 609 | 1.0 |

The machine's noise exceeds the differences in time. Within one run, the step that carries a round can be compared with the seven others:

| Job, interval 8 | CPU time of that step; of the others, ms | Mean extra CPU time | Step time from the round on, ms | Mean extra step time |
|---|---|---|---|---|
| `slice` | 162; 76 | 10.8 ms | 499, 502, 500, 501, 504, 496, 492, 483 | None visible |
| `reference`, 20 processes on 4 cores | 130; 76 | 6.8 ms | 418, 376, 357, 358, 351, 354, 349, 354 | 3.0% |
| A tower of 2 million parameters | 77; 44 | 4.1 ms | 112, 109, 108, 108, 109, 110, 109, 109 | 0.4% |

A round starts when a step's private rows are applied, so a server with an idle core sends it while the workers compute. Where all cores are busy, it costs its CPU time.
With a stopped server in place of a killed one, the next new step followed after 4.6 and 4.8 s in `slice`, and 5.2 and 5.3 s in `reference`.

**The default is 8.** It halves the bytes of an interval of 1, and its resent steps cost 1-2 s, which the target allows. The guess was that it would save far more, but most rows of a Zipf
distribution are written once in 8 steps, and a new value does not compress. For the same reason, 16 should save only another quarter (extrapolated). It would double the replay, and come close to
the 20 steps that a worker of `full` retains, so an interval that follows the step time was not built.

## What a round contains

| Option | Outcome |
|---|---|
| A handover's patch, which names rows by id | On paper: a hash, a lookup and an index update per row and round, and the receiver holds the whole first round beside its state |
| Rows by their index in the owner's store (chosen) | The receiver only scatters. The index is built once, at the takeover: with the last rounds, 250 ms for 2 million rows |
| An undo log on the standby, for its second version | On paper, one more copy per row. It keeps the last two rounds unapplied instead |
| The summed gradients | As large as the rows at an interval of 1, and they do not merge |

The stream does not depend on generations: an undo is one more write, so a lost worker causes no new copy.

## The undo log

`StoreSnapshot` allocates per row of the store, so each write appends a before-image instead. CPU time per step, in ms, for 35,000 rows of 64 values with cold caches:

| Change | Applying a step | Sending | Receiving |
|---|---|---|---|
| No undo log | 3.0-3.5 | | |
| Undo log with NumPy's `take` | 5.2 | | |
| With standby copies | 7.6 | 3.2 | 3.2 |
| Prefetching kernels for `take` and `put` | 6.4, 6.6 (4.6, 4.9 without copies) | 2.5, 2.8 | 1.7, 1.8 |

While the log grows to its budget, page faults add 1-9 ms per step. The rest of a round's 3 ms per MB is encryption, the kernel and copies, of which none dominates.
A snapshot now shares the before-images; that gain was not measured alone.

The guess that fusing the copy with the update would save a fetch of each row was wrong. With cold caches, row-wise Adagrad took 125-167 ns per row, and 168-224 with the before-image.
Alternating the two in blocks of 512 or 2,048 rows gave 166-230: the cost is the write to the log's memory. In `reference` on 3 cores, in one run each, rewinds raised a server's CPU time from 63-70 ms to 80-87,
while a worker's went from 71-75 to 75-78. The before-images were 3% of that server's samples. On machines, a quarter of a server's bytes are the standby's, and they pass the socket's thread too.

## Versions that lack late gradients

With early closes, nearly every version of a large job lacks some worker. Making every eighth step a flush would bring back the wait for the slowest one. Instead, a version
keeps the gradients of earlier steps that were summed after it, and the correction of its estimate, which is one more late gradient. A late gradient passes every owner
that its row has had since, so the one that held the row at that version keeps it, and no rewind has to route rows.

## What the tests found

- A copy was dropped as soon as a handover was announced, up to 50 steps before it took effect. In the simulator, 11 of 32 second losses rolled back, most for lack of a copy. The old owner now feeds it until its routing ends, and it stays on offer while its successor fills.
- That delay came from resent steps of 5 ms, by which owners converted the lead of a handover into steps. The lead is now at most the generation's age.
- A takeover took 3.2 s instead of 0.2 s: the recovery counted a server with two shards twice, and waited for a path probe that did not exist.
