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
Format 3 does ([slots.md](slots.md)).

## Steps during a checkpoint

At full size, steps missed their deadline during checkpoints, but also without one. The suspects were the snapshot,
the GIL and the checksums. In `benchmarks/shard_slice.py` none of them blocked an unthrottled event loop for 50 ms.
The cost is the replica's traffic: a server's CPU time rises from 0.3 to 0.85 cores, of which hashing and the disk
take 0.1, and the rest is sending and one wake-up for every few datagrams.

| Option; 300 Mbit/s, 10% loss, three checkpoints | Checkpoint | Change of the mean step |
|---|---|---|
| Bulk traffic capped at 32 MB/s (kept) | 8.0-8.2 s | +17 to +32 ms |
| At 12 MB/s | 13.7-15.5 s | -10 to +4 ms |

With the lower cap, a server with two shards would exceed 20 s. Holding received bulk data for 4 ms before
Python sees it saved no CPU time (0.37 of a core in the event loop, against 0.34), and was dropped.

All workers send their states to shard 0 right after one push: 5.7 MB at full size. With 32 states padded to that
sum, the longest step of seven checkpoints took 555 ms, against 507 ms between them. With 512 senders it may be worse.
Staggering them was not built, because a restarted worker needs its newest state.

## Measured costs

One shard of a 1.2-billion-parameter model (76 MB), without network transfer. Medians of 3 runs, or of
all steps, on a shared 32-core AMD EPYC virtual machine that was running other jobs.

```
python -m benchmarks.checkpoint --row-count 18750000 --shard-count 64 --table-optimizer rowwise_adagrad
```

| Operation | Median | Maximum |
|---|---|---|
| Snapshot (copy-on-write; the step loop waits only for this) | 0.02 ms | 0.12 ms |
| Optimizer step on 20,000 rows | 3.6 ms | 4.4 ms |
| The same while a part is being written | 6.2 ms | 17 ms |
| Write, hash and sync a part | 0.16 s | 0.19 s |
| Verify and restore a part from the page cache | 0.16 s | 0.18 s |
| Restore from all 64 parts for another shard count | 7.7 s | 9.6 s |
| Generate normally distributed initial values | 0.42 s | 0.73 s |
| Export the whole 4.8 GB model (allocates 69 MB) | 15 s | 22 s |
| Read the rows of all 64 shards from that file, for `job.initial_state` | 8.9 s | 12 s |
| Verify the checkpoint and read them from it, for `job.initial_checkpoint` | 4.8 s | 5.4 s |

Replicas share the servers' links with training. On 300 Mbit/s links at 10% loss, three checkpoints of such
shards took 8.0-8.2 s. They raised the mean step from 462-466 to 479-497 ms, and none missed the 600 ms deadline.

```
python -m benchmarks.shard_slice --spare-count 0 --host-mbit 300 --loss-percent 10 --checkpoint-count 3
```

## A replica that a copy finds

A server was killed between renaming a replica and logging it. Its successor found the file and reported it without a `part_stored`
event, so the oracle saw one replica (`1405421 --handovers`). That file was durable, since a store syncs its directories when it opens.
Logging alone would still have trusted a file whose directory sync had failed. A copy now syncs the directory, verifies the file and logs it.
