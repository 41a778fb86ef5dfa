# A short synchronous exchange

**Problem.** The first release hid its exchange behind pipelining, stale hot rows and int4 row pulls.
Those defaults multiplied the error of models that they were not tuned on. Without them, `reference`
took 208 ms per step for 72 ms of computation, and at full size a server handled 512 worker-shard pairs.

## What a step waits for

Per site link and step, `reference` has about 430 KB of critical traffic, half of it hot rows, and twice
that in cold rows. Only the cold rows can leave the critical path. Excess held-out error over PyTorch:

| Cold rows | `skewed_eta`, Adagrad | `large_eta`, Adagrad |
|---|---|---|
| Current, as hot rows | | 0.0% |
| Read one step early, gradients on the critical path | 0.9% plus encodings | 1.8% |
| Read early, gradients joined to a later step (two hops: two steps) | 3.7% | 4.7% |
| Read early, gradients in a second stage of their own step, int4 between sites | | 2.1%; 2.4% with 24 workers |
| The same with int8 | | 1.3%, as with fp32 |
| **The same with int6** | | **1.4%** (three seeds: 1.3-1.5) |

The last three rows are at 10% loss; docs/quality.md has the whole suite.

- **Failed: deferring cold gradients.** The harm was not confined to the first steps, and grew with the
  worker count (4.4% at 48). `sync.min_hot_row_count` made the suite's small models pass, but only because
  they then had no cold row. The suite gained large models for that reason.
- **Failed: int4 cold gradients**, although stochastic rounding made them unbiased. int8 doubles their
  bytes between sites, off the critical path.
- **Replaced: applying cold rows lazily at the shard.** The second stage does the same.
- A worker without aggregators sends its cold message once it has the next step's rows, so that it does not compete with them.
  That deadlocked when a prefetch and the push shared a poll, because the request then asked for a version
  that needed the withheld message. Any request after the push now releases it.

Each worker decides from its own counts which rows are hot, which needs no protocol. A row that is hot
for only some workers gets two updates in one step.

## The cold chain

The cold gradients of step t crossed a site link, were applied, and only then did the prefetched rows of
step t + 2 cross it. On `reference` that chain took about as long as a step, which is why pipelining gained
only 5 ms. The link's rate control changed at the same time, so step times do not separate these changes.

| Change | Its own effect |
|---|---|
| Rows that step t did not read leave before its cold stage closes | They have the same values (`test_early_rows.py`). Not timed alone |
| int6 cold gradients between sites | 3.2 to 2.45 MB per step |
| Workers send cold messages once their aggregators have closed; an aggregator holds the sum until the next version arrives | The last cold stage ends 72 instead of 117-122 ms after the last push, and the last cold rows arrive at 9 instead of 41-52 ms, with the next step starting at 50. The dense version came 3 ms later. These are the three of six runs with little CPU steal |

**A late sender stayed late.** Small jobs cannot show this, because a site may omit a relay only if it has
at least eight. With 11, a hop that omitted a relay refused its cold message, which became a residual of the next
*critical* message: 94 chunks instead of 9. That push took 75 ms instead of 18, so the relay was omitted again, and
hops waited up to 280 ms for it. Cold residuals now join cold messages, and late cold messages are accepted;
full-size.md has the runs. The first half of that alone was worse on a slow uplink: each refused cold message
doubled the next, and 87% of the blocks expired.

## Encodings

Dense gradients and parameter differences are int4, because both carry their rounding errors forward.
Table rows cannot, so they get at least int8. With a fixed width, a block with one dominant value loses
its other values; the encoder therefore widens each such block. `unscaled_linear` was 1.5% worse until
blocks widened to int16 sooner, and is now equal to PyTorch.

Residuals stay the default over rescaling: they apply each value exactly once, and a lost chunk is sent
again unchanged, which costs no encoding. For parity against retransmission see
forward-error-correction.md, and for pushing during the backward pass dense-models.md.

## CPU time

- The codec takes 13-27 ns per block in cache, but real steps are bound by memory. Caches therefore keep
  rows encoded, a message is written in one pass, and receivers sum chunks on arrival.
- A relay reduces a server's senders at full size from 512 to 64. Removing three copies and the shuffle
  cut its summing time from 24 ms to 11-13 ms.
- On cluster machines that still took 24-29 ms, plus validation. Chunks from shared memory are now neither
  validated nor copied: a slot stays with the reader until its last view is dropped. The sum parses, looks up and adds
  eight chunks at a time. On the same three hosts, summing fell from 28, 29 and 17 ms to 17, 16 and 14, and the time from
  the median worker's `step()` to the relay's close from 46, 46 and 30 ms to 28, 25 and 20. Faster block kernels are part of that.
  The step gained only 7 ms (512 to 505), because that slice was bound by its three servers' links.
- Adding eight plain fp32 arrays takes 3.2 ms where the sum of records takes 8.1, so a raw path could gain 5 ms more.
- A relay that was woken waited up to 8 ms for a core. Event loops now ask for a 0.5 ms time slice, which on a loaded
  machine cut a sleeping thread's p99 wake-up delay from 1.5-2.4 ms to 0.7-1.2. Its effect on steps was not measured alone.
- **A wrong guess:** a relay's Python time per shard. Queueing, markers and receipts for 64 shards take 1.3 ms.
- Loading the next batch delayed the push by up to 4 ms, through the GIL.
- A fixed timer at 70% of the deadline fired in every healthy full-size step. It now adapts, up to 85%.

## Not built

- Hot rows as differences, which would save an estimated 5 ms on `reference` and on `full`.
- fp32 without a codec over shared memory.
- A worker's cost still grows with the number of servers, from 16 ms with 1 to 157 ms with 256: each peer
  costs Python calls in the link layer and in its sender. With a relay, only the relay pays it.

## The share of absent workers

An absent sender's chunk count is rounded down, which let one step close without 20% of a site's workers (promise-check.md).
The limit now also applies to the exact share of workers. Rounding up was rejected by calculation: one absent worker of eight
is exactly at the default limit, and would then usually have delayed the step.
