# Snapshots, parts and export

Problem: a full-size shard has 76 MB of state (150 MB with Adagrad), a step has about 50 ms of slack,
a server must stay under 1 GiB, and the 4.8 GB model must be exportable on a small host. Figures come
from `benchmarks/checkpoint.py` and variants of it, on a shared 32-core VM under heavy load.

## Snapshot

| Option | Step loop stall, 150 MB | Extra memory |
|---|---|---|
| Copy all arrays at the step boundary | median 33 ms, maximum 614 ms | the whole state |
| Copy-on-write by row (chosen) | 0.01 ms; steps during the write take 6.7 ms instead of 4.6 ms, maximum 36 ms | rows changed during the write |

A fully dense model gains nothing, because its next step changes every row: with 100 MB of state the
slowest step during a write took 45 ms, against 15 ms for the copy plus 6 ms for a step.

The writer releases the GIL in NumPy, hashlib and system calls. A thread sleeping for 1 ms beside it
woke after at most 1.2 ms during a write, 1.3 ms during initialization and 2.7 ms during a restore.

## Parts

The safetensors library writes only whole tensors and reads bfloat16 only through PyTorch, so we encode
the header ourselves and stream 1 MiB pieces. Tests open our files with the library. Copying, SHA-256
and the finiteness check make a 76 MB write take 144 ms against 76 ms for a bare write and fsync. This
is off the step path, so we kept the standard hash. Five parser configurations each took 300,000 mutated
inputs (`LTPS_FUZZ_COUNT`) without an exception other than `CorruptDataError`.

## Export

Export was the worst gap: 24 s for 4.8 GB. Hashing 9.6 GB of parts took only 3 s of that, and the final
fsync 1.3 s. The rest was system time in writes to new page cache.

| Option | Two runs |
|---|---|
| Bare sequential write and fsync of 4.8 GB, no export | 24.7 s, 19.3 s |
| Four threads writing 16 MiB windows | 22.7 s, 15.4 s |
| Writes serialized by a lock (wrong guess: inode lock contention) | 14.7 s, 15.0 s |
| `fdatasync` and `POSIX_FADV_DONTNEED` after each window (chosen) | 9.1 s, 7.3 s |

The cost is a cold cache for the next reader: a warm start directly after the export went from 0.13 s
to 1.1 s. Parts stay cached, because replication reads them at once.

The first export took the highest manifest in any store. That is wrong: a manifest that reached only a
minority can be skipped by the next generation, which then prunes its parts. Export now reads the
restored checkpoint from the stores' grants and applies the coordinator's rule.

## Resharding

Rows are placed by hash, so each new shard needs rows from every old part, and a checksum covers a whole
part. Each server therefore reads the whole checkpoint: 6.7 s at full size, plus the transfer.
On real processes, `reference` with 3 workers resumed in 3.1 s on the same 6 shards and in 6.4 s on 4.
Filtering rows at the source would divide the traffic by the shard count, but needs a second transfer
protocol without end-to-end checksums. We did not build it for an operation this rare.
