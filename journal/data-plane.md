# Data plane

## One representation for dense and sparse gradients

Dense parameters are rows of 64 values with ids, like table rows. The alternative, offset-addressed
dense chunks, needs a second residual, a second sum and a second codec. The cost of ids is zero bytes
while they are consecutive, and 1 byte per 128 for a residual. "No gradient" is an absent row.

Ids are gaps of one fixed width per message part rather than varints. Calculated for `reference`
(mean gap 39), varints would save 1 of 68 bytes per int8 row, but chunk lengths would differ, and
segmentation offload needs equal lengths.

## Store chunks, sum at the close

The first plan was to accumulate on arrival. With pipelining, a message of step t + 1 can arrive
while t is open; rescaling needs the final count; and an evicted worker's partial message must be
removable. Keeping the chunks solves all three. Measured for 2,700 rows: encode 30 us (bf16) and
47 us (int8), pack 28-36 us, decode 60 us, a whole message 240 us, a sum of four messages 0.7-0.8 ms.
On 96 x 12 real machines, `searchsorted` inside the sum was 5% of a server's samples; a hash index
replaced it.

## Chunks of one origin step

If residual rows are mixed in id order, then at 10% loss and 10 rows per chunk, 65% of chunks state
an older origin (calculated), and an aggregator ages all of their rows. Blocks are therefore packed
by origin step. The price is a partly filled chunk per origin, which for tiny messages dilutes the
missing fraction: the promise check saw up to 32% of a site's elements deferred in one step at 10%
loss, with 0.09% never applied.

## Who repairs what

Parameter chunks are repaired by their sender from the acknowledgments that rate control needs
anyway. Receiver-driven re-pulls would add an end marker and a request to every round. Gradient
retransmission stays receiver-driven, since only the receiver knows a site's total: a per-message
threshold at 10% loss would retransmit about 1% of 34-chunk messages (calculated); the site total
measured 0.03% on `reference`.

## Naming a degraded link

A fixed window cannot serve both 20 chunks per step and 5,000. A likelihood-ratio sum between 0.8 and
1.2 times the limit needs about 1,300 chunks for 15% against 10%, and at least 6 steps.

## The script's thread

The first client handed every call to the network thread: push, begin and lookup. A profile of
`reference` on a loaded machine showed the script blocked for 22% of its samples, because each handoff
queued behind encoding and sending. Now the gradient is split on the script's thread and prefetched
rows are read there, which leaves one handoff. This change was not timed alone.

## Mistakes that the simulator found

- With `loss_limit = 1`, a shard closed a step without a site, that site's workers skipped the step,
  and its aggregator waited forever. A wholly absent site now always delays the step.
- Late messages had a positive receipt but vanished unlogged if a rollback came before the close.
- A generation restored at the last step left scripts with int8-rounded parameters.
