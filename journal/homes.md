# Learned homes

With hashed homes, two thirds of the rows cross a site link twice per step: 352 ms of each link in `full`, and 285 ms in `reference`.
The bucket exchange alone was therefore no faster than its predecessor. [The manual](../docs/homes.md) describes the result.

## The policy

A model of one owner's rows, with the generator's distribution and a delay of six steps. Remote share, and in brackets the rows moved per row used in that step:

| Rule, `full` | Step 10 | 30 | 100 | 1,000 |
|---|---|---|---|---|
| Any lead moves a row | 0.388 (0.21) | 0.262 (0.09) | 0.207 (0.025) | 0.179 (0.000) |
| The lead is a standard deviation: its square is at least the sum of both counts (chosen) | 0.390 (0.20) | 0.269 (0.07) | 0.213 (0.015) | 0.180 (0.000) |
| The same, a quarter shuffled | 0.527 | 0.432 | 0.389 | 0.348 |
| The same, all shuffled | 0.664 (0) | 0.669 (0) | 0.663 (0) | 0.666 (0) |

Counts are bytes, and are halved when one reaches a limit, so no row needs a time stamp for its decay. After all regions have changed sites:

| Limit | 100 steps later | 300 | 700 |
|---|---|---|---|
| 32 | 0.616 | 0.376 | 0.207 |
| 16 | 0.502 | 0.301 | 0.197 |
| 8 (chosen) | 0.406 | 0.240 | 0.183 |

Gradients are counted, not reads: one validation on one worker would otherwise pull every unused row to its site.

A first use must move a row, or the share stays high for thousands of steps, but with shuffled data that would move rows forever. So a table's rows move only while its counts
predict its uses better than the sites' shares do. That score is 0.73 for regional data, 0.45 with a quarter shuffled, and 0.00 with all.

Wrong guesses:

- The model had one score for all owners, and the product one per owner, which took the sites' shares from its own rows. Once rows have settled, an owner's site has nearly all of its uses,
  so the score fell to zero and nothing moved again. A real job whose regions changed stayed at a remote share of 0.75. Shares are now those of the workers.
- Three standard deviations, tested in every step on every owner, let uniform data move rows in a test. It is now 4.5.
- Every change of the aggregators reset the counts and cancelled the announced moves. On noisy machines, seven changes in 100 s kept the share at 0.28.

## The protocol

| Question | Options | Choice |
|---|---|---|
| A gradient arrives after its row has left | Wait for all late gradients before each move; forward them | Forward. Rows move in nearly every step, so waiting would end the tolerance of slow workers |
| When is it forwarded? | When the old owner sums it; on arrival | On arrival. Before a checkpoint, two owners would each wait for the other's sum |
| A late worker reads a row that has left | Redirect it; keep the last values | Both. A redirect alone deadlocks if the new owner waits for that worker before it takes the row. Values are kept only while a gradient is outstanding |
| How do rows travel? | All at the move; most of them early | Early, at the lowest priority. In `full`, 25 of 27 MB per step left early |
| The directory | An array per fixed table; the store of dynamic tables | The store: one implementation, and no memory for rows at their hashed home |
| Counts in checkpoints | Save them; derive the directory from the restored rows | Derive. A restored row that has moved starts with a count of 2 |
| `max_row_count` | Move the quota with the rows; do not move such tables | Do not move. With expiry, quota would drain from one shard to another |

The simulator's first regional workload changed all regions at once every 12 steps. The policy rightly stopped moving, so a planted bug in the forwarding went unnoticed.
Each row now changes its site at its own step.

## Gain

`reference`, 10% loss, default settings, on an idle 32-core virtual machine; mean ms.

| Variant | Steps | Runs |
|---|---|---|
| No row moves, because servers were numbered by arrival and shards were not in their sites (a bug, since fixed) | Last 80 of 200 | 362, 445, 459 (with steal) |
| Homes | Last 80 of 170 | 200, 194 |
| Homes, `--shuffle-sites` | Last 30 of 70 | 344 |

With homes, windows of 20 steps took 301, 230, 209, 204, 199, 200 and 197 ms, and moves were 0.4 of 12.7 MB per step on the site links. With shuffled sites, no row moved.

Of 360 new seeds with `--homes` and relays or handovers, none had a wrong value. Seed 910088 with `--relays` has a deadline miss that `ltps verify` does not explain.
