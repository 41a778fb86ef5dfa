# The live monitor

## Cost at full size

`python -m benchmarks.log_collection` produces 4,000 events/s from 640 logs. The monitor's share of one
core, on a 32-core machine with a load average of 25 to 50; one run each:

| Change | Cores |
|---|---|
| Periodic tasks limited to 1% each | 0.23 |
| Records streamed per log, and one pass over the logs per poll | 0.19 |
| Series rows as tuples, and relayed workers as index ranges | 0.12 |

Parsing was the suspect, but decoding and validating an event takes 2.7 µs, and adding it to the summary
9.6 µs: 0.05 cores together. Garbage collection took 37% of the first figure. A poll's list of 8,000
records survived the young collections, and the resulting full ones traversed every row of every series.
Tuples of numbers are not traversed. The runs lasted 60, 280 and 100 s, and log shipping changed between the
last two, so the last gain is not from this change alone.

## Splitting the step time

Timestamps would give the critical path directly, but a maximum over 64 hosts selects the worst clock.
Each receiver therefore logs how long before its close the first, median and last message ended.
The first message is the common origin, because a shard's median message may be a worker's or an aggregator's.

Counting who was last named the wrong server. With one server of three stopped for 96% of the time, workers
waited last for another server's shard in 53% of the steps: that shard's aggregator was the slow server. Stalls
are now attributed directly, and override the servers that were only late because of them.
