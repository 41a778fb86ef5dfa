# The close rule of the bucket exchange

The [bucket exchange](bucket-exchange.md) passed thousands of random seeds, but the scripted tests of the old exchange found rules that it had lost.
All figures are from the simulator.

| Problem | Evidence | Decision |
|---|---|---|
| An absent worker counted as at least one chunk. A relay's small message has one, so one late worker of 24 was half of its site | No step behind a relay omitted a worker | A worker counts by its share of the site, and chunks only measure loss. Fractional chunk counts in the logs were tried first; they changed the types of every reader, and `end_to_end_missing_fraction` is exact already |
| A relay with a slow worker waited for its own timer in steps that the owners had closed | It fell 285 ms further behind in each step, with its punctual worker's gradients | A hop stops waiting once a version shows that a tile has closed without it |
| A worker that exits without a leader was waited for at the staleness bound | A stall until the leader returned | Its first hop ends its membership as in an eviction, and it counts as absent until that. Keeping its messages outstanding instead would keep every step's state, and admit a gradient of any age |
| A relay past its timer closed at half of its workers | 12 of 24 workers, which ended within 1.5 ms, left in messages of their own | The old grace of 5% of the timeout |
| No step waits for a worker that has left, so nothing limited the versions sent to it | 63 or 64 versions in a pause of 1.4 s | Such a client acknowledges each version, and gets none while it lags by more than the staleness bound |
| One table with momentum made every table's private rows urgent | They closed with the critical buckets in 40-48% of the steps of a real job | Only a table that has gained momentum does |

Wrong guesses:

- Any newer version was first taken as proof that the owners had closed a step without the hop. The hop's own tiles cause one too, so its shared rows lost their timer. A unit test found that; the simulated tests did not.
- Steps without an exited worker first ran at full speed. They then skipped 100 of its 120 batches before the leader returned, so the timer sets their pace.

The old worker waited until its earlier messages had left. That was not restored: the lateness budget makes the steps wait for a slow uplink after
`sync.staleness_bound` omissions, which bounds its queue.

A reply or a tile with too few values was read past its end, and a short bitmap was padded with zeros. Both now raise an error, as does a key outside its table.
The checks are where payloads are decoded, and not in `Rows`, which would repeat them at every sum.
