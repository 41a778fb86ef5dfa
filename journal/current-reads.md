# Every read is current

## Problem

Commit b3ec22c read infrequent rows one step early, and chose them by each worker's history. Ids that
were frequent for only 12 steps cost SGD 33-57% of the held-out metric, and a route model 6-7.5%. At
512 workers, 60% of the hot rows were cold for another worker, and got two optimizer updates per
step. With all rows current (`prefetch_depth = 0`), `reference` took 240 ms per step instead of 130.

## Options

| Option | Result |
|---|---|
| Hot rows from the step's own counts | Emulated: fixes bursty ids, but the route model keeps 3-4.6%. Still a heuristic |
| Marks as a message of their own, fixed by a timer during step t | Not built. A reader that misses the timer waits for the private stage, so it announces late again, in every step |
| A private gradient simply joins step t + 1 | Not built. A checkpoint would lack half of a step's rows, and validation would read without them |
| **Ids two steps ahead; marks in the reply that delivers the row** | Chosen. It needs no timer and no message, and every writer that has read a row has its mark |

With `prefetch_depth = 1` no announcement precedes the marks, so all gradients are critical; early
replies still work.

## Why it is right by construction

- Early replies are only an optimization. Each update removes the rows that it changed from the plans,
  and the final reply sends what the client lacks. Tables whose rows change without a gradient
  (momentum, expiry, eviction) are compared by value.
- The shard does not trust a sender's split: it withholds private rows of a critical message until the
  second stage. A shard that has just moved knows no marks, so it withholds all rows, and every read waits.
- Residuals join a critical message, because their marks were for another step.

The simulator's oracle now requires each read to equal its own step's version, and each row to change
in only one stage. Three planted bugs check that. A real job with six kinds of tables, 10% loss and fp32
values equals PyTorch to 1e-4.

## What failed

- An early reply whose rows were all zero had no data, and was not sent, but counted as sent. The worker
  decoded uninitialized memory. 480 seeds missed it, because their rows were random; a restored
  checkpoint of zeros found it. Decoding a block without a value now raises an error.
- Row requests had a lower priority than gradients. Behind a slow uplink, a worker then waited for its
  rows inside the step, and 18-31% of its relay's gradient expired. With the highest priority: none.
- An aggregator held its private message for up to 20 ms while reads of the next step were pending, also for an unannounced
  read, which waits for that message. That cost a deadline (`1008106 --handovers`). Such a read now releases the message: in a
  simulated job of 16 workers, the longest wait of a worker fell from 33 ms to below 20.

## The threshold

`sync.current_row_threshold` leaves an announced row private if fewer workers read it than that fraction of the readers of its table's most used row
on the shard. Hops that merge requests report the use counts, so the choice does not depend on the merging.

At 0.25 it cost `routes:rowwise_adagrad` 4.3% and `news:sgd` nothing, so it is off by default. On half a site at MTU 9000 it gained
nothing: a p50 of 479 ms, against 465 for the default's steps without a stalled host (one run each). There the final rows arrive before the
dense deltas. At full size they queue ahead of the deltas, but the threshold was not measured there.

## Deleted

The last commit with each of these is b3ec22c: the hot-row detector, pipelining, extrapolation and
lookahead (the pipelined TCP peer keeps its copy), `stale_hot_rows`, spare rows and the fallback to an
older version near the deadline, `rescale`, `retransmission = "until_deadline"`, and the TCP replay, which
modelled the old flows.

## Not done

Gradient chunks still carry ids, and each hop looks them up. End markers remain, and everything runs on
the event loop. [The link thread](link-thread.md) lists what moving it requires.
