# Dynamic tables

**Problem.** Tables keyed by any int64 must grow without pausing a step, cost at most 32 bytes per row beyond
values and optimizer state, and give the same model on any shard count. All times below are from a shared 32-core
virtual machine with a load average of 20 to 90.

## Storage

| Option | Result |
|---|---|
| Reallocate and copy | Not built: the pause is proportional to the table |
| Reserve address space for the largest possible table | Not built: 28 tables on 64 shards in one process would exceed 128 TB |
| Pages of rows | Not built: every optimizer kernel would need another indirection |
| **Anonymous maps, enlarged by `mremap`** | At most 2.3 ms per insertion of 5,000 ids up to 6.5 million rows, including the memory check. The kernels stay as they are; no view of a column may outlive an insertion |

Fixed and dynamic tables share one RowStore, so snapshots, the deltas of a handover and the patches of a warm
start are written once.

## Index

Linear probing over int32 positions, with the ids stored once, by row. The old index stays complete while each
insertion clears and then fills a part of the next one, so lookups never consult two indexes.

| Work per inserted id | Growth to 15 million rows on 3 shards, deadline 200 ms |
|---|---|
| Clear 256 slots, index 16 rows, from a load of 0.6 | 1 miss in 1,000 steps (201 ms); it and 3 more of the 14 slowest steps lay in the last rebuild |
| **Clear 64 slots, index 8 rows, from 0.57, without comparing ids** | 0 misses (maximum 198 ms under a higher load); 2 of the 14 slowest lay in that rebuild, now a tenth of the run |

The wrong guess was that clearing memory is free. The first touch of a page costs this virtual machine up to 5 ms per
MB, and all shards reach the threshold together. The gentler schedule holds both indexes longer: 30 to 33 bytes per row
during a rebuild, 20 to 23 otherwise, 23.0 at 50 million rows.

## Semantics

- **Initial values** come from a table of 65,536 quantiles, four per 64-bit hash: about 1 ns per value, against 22 ns
  for the Box-Muller transform of fixed tables. That generator also indexes by `row * width + column`, which would give
  equal rows to ids that differ only in their top bits.
- **The export has a third entry**, the initializer and seed. Without it, a server that builds the module with default
  arguments reads other values for unseen ids than training did.
- **Expiry is logical.** A row is absent from an exact step on, and a scan frees it later. If the scan defined expiry,
  results would depend on the shard count and on resumes.
- **Admission counts exactly.** A counting Bloom filter is smaller, but its false positives depend on the shard count,
  and it cannot be resharded. A shard sees only summed gradients, so a use is a step, not an example.
- **`overflow="error"` still stores the rows** of the last steps, so that the final checkpoint lacks no gradient.
- **In plain PyTorch**, `state_dict()` of the module or of its optimizer first sorts the rows by id in place. Sorting
  only the module's output would silently misalign a saved optimizer state.

## Measured costs

On a shared 32-core AMD EPYC virtual machine with a load average of 30 to 90, which inflates all times.

| Quantity | Result | Method |
|---|---|---|
| Memory beyond values and optimizer state | 23 bytes per row at 50 million rows; 30 to 33 while the index doubles | `python -m benchmarks.dynamic_table` |
| Memory with expiry | 1,182 MiB from step 1,200 to step 3,000, while 18 million new ids arrive | The same with `--expiry-step-count 300 --step-count 3000` |
| Median step time, relative to a fixed table | 1.01 | `python -m benchmarks.timings --models ranker ranker-dynamic`; one run each, on an idle machine |
| Deadline misses while a table grows to 15 million rows | 0 of 1,000 steps at 200 ms | `reference` with `--dynamic-table --segment-count=1000000000 --hidden-sizes=16`; 3 workers, 3 shards |
