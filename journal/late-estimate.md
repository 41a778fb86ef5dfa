# Late gradients with momentum

The detector and the estimate of table rows were later [deleted](bugs/omitted-workers.md).

## Problem

[Quorums](quorum-close.md) leave up to 6% of a site's gradient for the next step, and only dense parameters got an estimate of it. The suite
had one table with late workers, under row-wise Adagrad. With momentum on uncentered features, `kilns:momentum` diverged and `kilns:sparse_adam` ended 106% worse.

## Measurements

An fp32 emulation in PyTorch: 48 workers, one of each site's 16 late by one step, rates tuned without lateness. Each figure is the mean excess of two or three seeds, in %.
It gives +112% for `kilns:sparse_adam`, so it is close to the real job. Dense parameters always have the estimate. A *hot* row had a gradient in 7 of the last 8 steps.

| Rows | Optimizer | No estimate | Hot rows | All rows |
|---|---|---|---|---|
| `kilns`: in every step, many writers | Momentum | Diverges | 0.0 | 0.0 |
| | SparseAdam | +112 | +1.7 | +1.7 |
| `boilers`: in 2 of 3 steps, about one writer | Momentum | +17.5 | +13.5 | -0.3 |
| | SparseAdam | +8.9 | +8.6 | +2.1 |
| | Adagrad | +0.7 | +1.8 | +5.9 |
| | SGD, close to divergence | -15 | +17 | +153 |
| Skewed ids | Momentum | +418 | 0.0 | 0.0 |
| | Adagrad | +0.6 | +1.3 | +4.1 |
| In every second step, many writers | SparseAdam | +53 | +42 | +45 |
| In 6 consecutive steps of 18 | Momentum | +12 | +12 | +1.6 |
| | SparseAdam | +674 | +1,036 | +565 |
| `kilns` partitioned by id, and the same worker late within its own budget | Momentum | | | Diverges |

| Dense parameters, with the estimate | Momentum | Adam |
|---|---|---|
| `round_robin`: a step trains one of 4 heads | Diverges | +2.6 |
| `shift_heads`: one of 2 heads, on uncentered features | Diverges | +91 |
| A dense embedding like `dense_boilers`, partitioned by id, the same worker late | +11,000 | -0.3 (seeds -11 and +11) |

There are two causes that no estimate reaches:

- **An additional update.** SparseAdam skips a row without a gradient, and every optimizer skips a parameter without one. A late part
  arrives in such a step, and applies the whole momentum once more. So does the subtraction of an estimate.
- **A single writer.** The others' sum says nothing about its rows. A sender's own budget of one late step in 17 is not enough near the largest stable rate.

## Options

| Option | Result |
|---|---|
| Estimate hot rows | Built first, since it repairs both `kilns` workloads. The next models that we wrote failed, as above. Deleted |
| Estimate all rows | Right for SGD momentum while workers' data is alike, and harmful without momentum |
| Amend a row's last SparseAdam update instead of making another | Not built. Aggregators merge late and punctual parts, and a shard would need each row's last step |
| **Wait** | Chosen |

A worker sets `needs_complete_steps` in its markers if a table has momentum, or once a dense parameter with momentum has lost its gradient, or if such a parameter
without Adam has a gradient that is over 7/8 zeros. Each hop then has no quorum, and requests lost private rows. Without a deadline it also ignores the timer.
Such a job pays for its slowest worker in every step, and waits for a dead one's eviction. With a deadline, the timer still closes the step, and the rows with SGD momentum get the estimate.

The density is measured once, in the fourth step. Repeating that would take the quorum from ordinary MLPs: with batches of 8, the density
of `mlp:momentum` falls from 84% to 15% as ReLUs die. `tenants` has 2%. Adam is exempt: it bounds each update, and dense embeddings with Adam are in most models.

## Wrong guesses

- An estimate seemed exact if every worker's gradient is equal. But when a late worker's relay is late in the next step too, that gradient arrives one step after the
  subtraction. Delaying half of the late gradient in a quarter of the steps changed five emulated workloads by -1.3 to +0.9 points, so we left it.
- The subtraction would count as a second use of an id that a dynamic table has not admitted. Such ids get no estimate.
