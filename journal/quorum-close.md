# Quorum close, and late workers

## Problem

Every hop waited for its slowest sender, until a timer. And a worker that missed the timer by more than
the staleness bound lost its gradient: 0 of 18 expensive batches were applied, with the verdict `good`.

## Quorum

A hop closes shortly after a site is within the loss limit, from a token bucket of 6% of the site's
workers per step. With a fixed grace of a few milliseconds, ordinary jitter would keep the bucket empty,
and a real straggler would find no budget. So the grace is 2% of a step divided by the bucket's filling.

Simulated, 24 workers, 100 ms of computation, a 30 ms round trip, each 60 ms late in 2% of its steps: the
step is under 6% longer than without lateness, and over 12% longer if hops wait (`tests/exchange/test_quorum.py`).

- With a staleness bound of 1, quorums discarded gradient: a late message held a residual. They need a bound of 3.
- A relay's absent worker was weighed by that relay's message, which is twice as large when it holds that worker's
  late gradient. The next hop then saw the loss limit exceeded, and waited. It is now weighed by the site's mean.
- A relay pads its message to one chunk per worker. With a stock receive buffer, the padding needed a grant, and
  cost a round trip. Messages of real jobs are rarely that short, so we left it.

## The estimate

| 6% of each site late by one step | b3ec22c, one seed | With the estimate, three seeds |
|---|---|---|
| `mlp:momentum`, random workers | +4.4% | -0.2% |
| `mixed_units_mlp:adagrad`, the same workers with extreme labels | +5.4% | -0.2% |
| `routes:rowwise_adagrad`, random; the same with the rarest ids | +0.6; +0.7% | +0.7; +1.1% |

At 12% late, closed by the timer, `routes` with the rarest ids gave +1.97% in one seed: rows get no estimate, and have no margin at the loss limit.

The estimate is a multiple of the corrected sum, not of the punctual workers' sum, which the shard does
not keep apart. Its error thus recurs with the factor `-ratio`, so the ratio is limited to 1/7.

Checkpoints do not carry the pending correction. A step before an announced checkpoint gets no estimate. In an
immediate checkpoint the late gradient is lost too, and the estimate stands in for it: the other
batches of that one step keep a weight of at most 8/7, which is promise 7's limit. Handovers carry it.

## Waiting at the staleness bound

A worker reports that it is computing only once it has seen its step close, so a punctual one sends nothing.
A hop counts a newly absent worker as computing for one step timeout, which covers the report's way. So does a new hop with a worker
that subscribes from behind: a shard that moved during such a wait took it for silent, and refused its gradient (`716691 --handovers`).
A moved shard's timer started at its first message. A relay sends that only after its own timeout if a worker is late, so the two waits added up
to a missed deadline (`922102 --relays --handovers`). The timer now also starts at the first subscription.

A script that holds the GIL stops those reports: 0 of 8 such batches were applied. Its relay now asks the
operating system whether the process is stopped. A worker without a relay still turns silent; a link thread
without the GIL would cure that.

## Skipping

| Rule | Failure |
|---|---|
| Skip to the open step after every late push | Drops the batch whose loading caused the lag |
| Also keep `prefetch_depth + 1` steps if the lag arose between the push and the next start | A stream reads ahead before the push: 0 of 8 expensive batches trained. Runs of three expensive batches: 8 of 24 |
| **Catch up; skip only beyond the bound, after a wait for the network, or after 16 slow steps** | Chosen. A host that is slow for good sets the job's pace for those 16 steps |

A wait for the network first meant any new version since the script finished. But a worker's own late push releases
a step: 0 of 5 expensive batches of a stream were trained, and 4 of 12 consecutive ones. It now means two versions.

## Later stages and the loss limit

Three of 10,080 seeds stalled, because a later stage waited for a sender that had missed the first one.

| Seed | Why the stage exceeded the limit | Why the sender never delivered |
|---|---|---|
| `637255 --handovers` | The sender counted by its own usual size, which is a larger share of the dense stage than of the first | Its flush waited for the receipts of its late messages, which follow the stage |
| `636206` | The same, in the private stage | It was rerouted, and its subscription then named the next step |
| `650255 --restarts` | A partition lost its reader between the stages, which lowered the limit on absent workers | Not examined |

Fixing each wait would leave the next: a worker may also skip the step. So the messages that the first stage announced must
suffice. The others count with at most their share of the first stage, and its absent workers stay accepted.
`floor(0.35 * 180)` is 62, so the limit also needs a rounding tolerance for that to hold.

## A budget per sender

The site's budget let one sender be late in every step, and no estimate stands in for parameters that only it writes. So each sender
has a budget of its own: 6% of the steps, of which it saves 3 omissions. With 2, the 24-worker case above was 6.8% slower than without lateness, which misses its target.
At full size this budget costs about 15 ms per step ([full-size.md](full-size.md#current-reads-in-stages)).
