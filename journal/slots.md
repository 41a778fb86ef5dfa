# Slots and checkpoint format 3

Problem: a row's shard was a function of the shard count, and its hash ignored the high bits of an id. Map cells, whose low
bits are all equal, landed on one shard. A resume on another shard count made every server read the whole checkpoint. And rows
are to move between sites, which storage that computes `id // shard_count` cannot express.

## The hash

| Option | Result |
|---|---|
| A mixing hash of the id (estimated by drawing shards at random) | 2,816 dense rows on 64 shards: 26 to 56 each. It has no inverse, so every table needs an index |
| Each run of 4,096 ids covers all slots once, in steps of a golden section, from a hashed start (chosen) | 42 to 46 each. Invertible, so default rows need neither an index nor stored ids |

Locating a row takes 1.9-3.2 ns, against 3.2-4.1 before. `read_rows` and `apply_rows` took 28-32 and 125 ns per row of width 64
in the quieter runs, against 30 and 135. Strided ids are not as even as consecutive ones. Of the strides 1 to 1,000 over a million ids and
8 shards, the median loads its busiest shard 6% above the mean, and the worst (multiples of 115) 56%.

With 65,536 slots, consecutive rows of an export would come from the file 256 bytes at a time. 4,096 keep that at one page per
window, and cost at most 2.5% of imbalance up to 100 shards.

## Default homes

The first plan was a second hash per row. Then a third of every slot's rows belongs to each home, default rows need an index, and
a change of the number of sites reads each slot three times. Instead, all shards divide the slots into equal contiguous ranges, and a
slot's default home is that of its shard. Because shard s is in home `s % home_count`, that range lies within the shard's range in its home,
also if homes have unequal shard counts. So the default placement does not depend on the number of sites.

## Rows that have moved

A direct index over a shard's slots costs 12 bytes per owned row with three homes, also while nothing moves, which triples a table of
width 1. So default rows have no index, and only *movable* tables use the store of dynamic tables: trained ones of width 16 or more, in a job with several homes.
At width 64 that costs 4-7% more memory, and a read takes 50-53 ns per row instead of 28-32. The first version converted a table when its first row moved.
That copy took 160-830 ms for 75 MB on a loaded machine, so a state now starts with the keyed store.

A manifest that gave only a part's home slots would make every shard read three parts, since their dense rows might be anywhere in that range.
It therefore has both ranges and the movable segments, and a slice has a range per segment. An unchanged cluster reads one whole part per shard, and compares its checksum.
Only tables that were movable keep their homes. Otherwise a checkpoint of one site would put the whole table in that site.

A shard no longer knows how many rows it should restore. Summing all ids' hashes on the coordinator would stall it for a large table.
Instead each shard reports the count and the hash sum of its rows minus those of its default rows, and the totals must be zero.

Medians of one run each on three cores of a machine with a load of 65, for 12 shards of 77 MB (`python -m benchmarks.checkpoint --row-count 3500000 --shard-count 12
--table-optimizer rowwise_adagrad`, and with `--site-count 3`):

| ms | One site | Random homes |
|---|---|---|
| Optimizer step on 20,000 rows | 3.0 | 7.1 |
| Write a part; restore it | 175; 189 | 184; 113 |
| Export 900 MB | 2,283 | 2,091 |
| Serve `job.initial_checkpoint` | 1,571 | 1,669 |

## The format

Rows are sorted by slot, so a shard's rows are one range of bytes per tensor. The server that stores a part cuts the slice and checks
a CRC of each page; the manifest's hash of those CRCs also detects an intact part of another run. A shard that needs exactly one whole part still checks its SHA-256.

Medians in three alternating runs of each version, on four cores of a loaded machine, for shards of 76 MB:

```
python -m benchmarks.checkpoint --row-count 18750000 --shard-count 64 --table-optimizer rowwise_adagrad
```

| Operation | Format 1 | Format 3 |
|---|---|---|
| Write a part | 103-115 ms | 123-136 ms |
| Restore it | 60-74 ms | 88-92 ms |
| Restore one of 65 shards | 3,700-4,900 ms | 215-273 ms |
| Export 4.8 GB | 5.2-7.2 s | 3.8-4.3 s |
| Serve `job.initial_state` | 4.6-5.4 s | 3.8-4.2 s |
| Serve `job.initial_checkpoint` | 2.5-3.0 s | 3.4-4.0 s |

The CRCs take 17 ms of a write, and memory is in the order of ids, so rows are gathered and scattered. That is worst for a table of width 1:
a part takes 370 ms to write and 310 to restore, against 115 and 63. Going through the ids took 690 and 710.
Computing the SHA-256 in a second thread brought a write to 106-117 ms, but raised its CPU time from about 110 to 140 ms, and a restore
took 250 ms for a reason that we did not find. We dropped it.

## The time to save

A full-size checkpoint took 30-34 s, of which writing is 0.1 s. The rest is the second replica, which crosses a site link as bulk traffic. Its destination ignored
those links: in 16 simulated orders of 64 parts, the busiest of six links carried 11 to 17 parts, and 13 or more in 11 of them. It now carries 11.
Those take 2.7 s of a 2.5 Gbit/s link, or 18 s at the 15% that bulk traffic gets of a saturated one (calculated), so a faster save needs links that training
does not fill. We have not measured it at full size.
