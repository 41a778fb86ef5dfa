# The cost of collecting logs

At full size, the coordinator's launcher used over a core for logs. `benchmarks/log_collection.py` replays
4,000 events per second from 640 logs on 128 hosts. All runs shared a 32-core VM with other jobs, at load
averages of 20 to 220, and vary by about 0.03 cores. The replay cost 0.66 cores, less than the real job.

| Change, cumulative | Collector | Monitor | Total |
|---|---|---|---|
| Batches every 0.5 s, polls every 0.25 s (32 KiB segments) | 0.23 | 0.43 | 0.66 |
| Cached paths, 3 system calls per read, 2 sequence numbers parsed per batch | 0.22 | 0.41 | 0.65, at four times the load |
| Batches every 1.6 s, polls every 2 s | 0.15 | 0.20 | 0.36 |
| Benchmark only: real 1 MiB segments, with rotation (0.02) timed separately | 0.08 | 0.19 | 0.30 |
| `gc.freeze()` and a higher collection threshold (under a profiler) | 0.12 | 0.14 | 0.29 |
| Batches every 2 s, one JSON decoder | 0.08 to 0.09 | 0.13 | 0.24 to 0.25 |

The cost was per file visit, not per line, so both intervals now grow with the load; small jobs keep
the short ones. Small segments, meant to include rotation in a short run, overstated it 32 times in
file operations. A third of the monitor's time looked like JSON decoding, but was the garbage collector.

One merged file per host was not built: it would change the layout that released tools read, for at most
the 0.04 cores that appends and reads still take. The largest remaining cost is decoding each line to a
dictionary and converting it twice, where a typed decoder would do.

## Power loss

Logs were never fsynced. After a power loss of all hosts, the report counted 0 of 411 skipped batches (promise-check.md).
Each process now fsyncs its log every 5 s, a compressed segment is fsynced before it replaces the plain one, and a launcher
fsyncs all logs at its exit. Repeating the power loss then showed no violation. The cost at full size is not measured.

Rejected without a measurement: `syncfs`, which also flushes other programs' data, and periodic fsyncs of the collector's
roughly 700 copies, which their hosts can send again.

## Cost at full size

With the 4,000 events per second of 512 workers and 64 servers on 128 hosts, collecting the logs and
monitoring them takes 0.24 to 0.25 cores on the coordinator's host (three runs of
`python -m benchmarks.log_collection --duration-s 30`; synthetic events, a fully loaded 32-core VM).
